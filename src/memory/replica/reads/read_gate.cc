#include "memory/replica/reads/read_gate.h"

#include <bit>

#include "common/base/counter.h"

namespace weir::replica {
namespace {

constexpr size_t kAheadSizeMax = 4 * kMiB;
constexpr size_t kRequestOverhead = kKiB;
// So short a line is not the cause when too many wait.
constexpr size_t kModestLineLength = 16;
constexpr Duration kPatience = 1s;
// A stream does not say when part of its output has left.
constexpr Duration kPollPeriod = 250us;

Counter delayed("weir_replica_delayed_reads_total", "Large reads that had to wait for memory");
Counter refused("weir_replica_refused_reads_total", "Reads that were refused for lack of memory");

}  // namespace

ReadGate::Pass::Pass(ReadGate& gate, const store::ReadCost& cost)
    : gate_(&gate), reply_size_(cost.reply_size), memory_(gate.working_, cost.memory_size) {
  gate.under_way_ += reply_size_;
}

ReadGate::ReadGate(io::Loop& loop, rpc::Server& server, size_t memory_size)
    : loop_(loop),
      server_(server),
      working_(memory_size / 8 * 5),
      small_waiting_(memory_size / 8),
      small_waiting_for_writes_(memory_size / 8),
      large_waiting_(memory_size / 8),
      timer_(loop, [this] { Review(); }) {}

ReadGate::LineName ReadGate::NameOf(const Read& read) {
  return {read.to.session, read.for_write, std::bit_width(read.cost.reply_size)};
}

ReadGate::Pass ReadGate::TryPass(const Read& read) {
  if (awaits_memory_ || lines_.contains(NameOf(read)) || !HasLittleAhead(read.to) ||
      !HasMemory(read)) {
    return {};
  }
  return {*this, read.cost};
}

void ReadGate::Wait(const Read& read, Begin begin, Refuse refuse) {
  const size_t size = kRequestOverhead + read.request_size;
  const auto [known, is_new] = lines_.try_emplace(NameOf(read));
  if (is_new) known->second = turns_.insert(turns_.end(), Line{known->first});
  std::deque<Waiting>& reads = known->second->reads;
  if (reads.size() >= kModestLineLength && !large_waiting_.HasRoom(size))
    return Fail(read.to, refuse);
  delayed.Add();
  reads.push_back({read, std::move(begin), std::move(refuse), loop_.now(), {large_waiting_, size}});
  timer_.Within(is_new ? 0us : kPollPeriod);
}

Duration ReadGate::delay(const Read& read) const {
  const auto line = lines_.find(NameOf(read));
  return line == lines_.end() ? 0ns : loop_.now() - line->second->reads.front().since;
}

Quota::Charge ReadGate::ChargeSmall(size_t request_size, bool for_write) {
  const size_t size = kRequestOverhead + request_size;
  Quota& quota = for_write ? small_waiting_for_writes_ : small_waiting_;
  return quota.HasRoom(size) ? Quota::Charge(quota, size) : Quota::Charge();
}

size_t ReadGate::Unsent() {
  if (std::exchange(counted_at_, loop_.now()) != loop_.now()) unsent_ = server_.unsent();
  return unsent_;
}

bool ReadGate::Refuses(rpc::ReplyTo to) {
  if (server_.unsent(to) <= kBackedUpSize || Unsent() < working_.size()) return false;
  refused.Add();
  return true;
}

// A read that needs more than there ever is runs alone.
bool ReadGate::HasMemory(const Read& read) {
  return working_.HasRoom(std::min(read.cost.memory_size, working_.size() / 2), Unsent());
}

bool ReadGate::HasLittleAhead(rpc::ReplyTo to) const {
  return under_way_ + server_.unsent(to) < kAheadSizeMax;
}

void ReadGate::OnEnded(const Pass& pass) {
  under_way_ -= pass.reply_size_;
  if (!turns_.empty()) timer_.Within(0ns);
}

void ReadGate::Fail(rpc::ReplyTo to, Refuse& refuse) {
  refused.Add();
  refuse ? refuse(kRefused) : server_.Fail(to, rpc::Code::kBusy, kRefused);
}

// A line that has had its turn goes to the back, and so comes up again in this loop.
void ReadGate::Review() {
  awaits_memory_ = false;
  for (auto next = turns_.begin(); next != turns_.end();) {
    const auto line = next++;
    std::deque<Waiting>& reads = line->reads;
    if (!server_.IsOpen(reads.front().read.to)) reads.clear();
    for (; !reads.empty() && loop_.now() - reads.front().since >= kPatience; reads.pop_front()) {
      Fail(reads.front().read.to, reads.front().refuse);
    }
    std::optional<Waiting> first;
    if (!reads.empty()) {
      if (awaits_memory_ || !HasLittleAhead(reads.front().read.to)) continue;
      awaits_memory_ = !HasMemory(reads.front().read);
      if (awaits_memory_) continue;
      first = std::move(reads.front());
      reads.pop_front();
    }
    if (reads.empty()) {
      lines_.erase(line->name);
      turns_.erase(line);
    } else {
      turns_.splice(turns_.end(), turns_, line);
      if (next == turns_.end()) next = line;
    }
    if (first) first->begin({*this, first->read.cost});
  }
  if (!turns_.empty()) timer_.Within(kPollPeriod);
}

}  // namespace weir::replica
