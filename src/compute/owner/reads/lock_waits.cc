#include "compute/owner/reads/lock_waits.h"

#include <algorithm>

#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using rpc::Code;

// Older than any transaction. So none can lock a key behind the drain's back, whatever the clocks.
constexpr Rank kDrainRank = 1;

}  // namespace

LockWaits::Keys LockWaits::KeysOf(const wire::Hold& hold) {
  Keys keys;
  Reader reader(hold.listed.value);
  for (std::string_view key; !reader.done();) {
    if (keys.size() == wire::Hold::kListedCountMax || !reader(key) || key.size() > kKeySizeMax)
      return {Bounds()};
    keys.push_back({std::string(key), std::string(key) + '\0'});
  }
  if (!keys.empty()) return keys;
  const auto& [start, end] = hold.keys.value;
  return {{start.substr(0, wire::kBoundSizeMax), end.substr(0, wire::kBoundSizeMax)}};
}

bool LockWaits::AreLocked(std::span<const Bounds> keys) const {
  return std::ranges::any_of(keys, [this](const Bounds& some) { return locks_.Hides(some); });
}

void LockWaits::Await(Keys keys, const wire::Drain& drain, Done done) {
  const auto wait = waits_.emplace(waits_.end());
  wait->keys = std::move(keys);
  wait->drain = drain.id;
  wait->rank = drain.id != 0 ? kDrainRank : loop_.WallTime();
  wait->began = loop_.now();
  wait->done = std::move(done);
  if (drain.id != 0) {
    wait->lapse.emplace(loop_, [this, wait] { End(wait, Code::kRetry); });
    wait->lapse->After(std::min<Duration>(drain.length_ms * 1ms, wire::Hold::kLengthMax));
  }
  TakeTickets(wait);
}

void LockWaits::EndDrain(uint64_t id) {
  if (id == 0) return;
  for (auto next = waits_.begin(); next != waits_.end();) {
    if (const auto wait = next++; wait->drain == id) End(wait, Code::kRetry);
  }
}

void LockWaits::TakeTickets(Place wait) {
  std::vector<Locks::Ticket> tickets;
  for (const Bounds& some : wait->keys) {
    tickets.push_back(
        locks_.AwaitKeys(some, wait->rank, [this, wait](bool is_free) { OnWoken(wait, is_free); }));
  }
  wait->awaited_count = tickets.size();
  wait->tickets = std::move(tickets);
}

void LockWaits::OnWoken(Place wait, bool is_free) {
  if (!is_free)
    return End(wait, loop_.now() - wait->began >= Locks::kPatience ? Code::kBusy : Code::kRetry);
  if (--wait->awaited_count > 0) return;
  // An older transaction may have taken the keys that were free first.
  if (AreLocked(wait->keys)) return TakeTickets(wait);
  wait->drain != 0 ? std::exchange(wait->done, nullptr)(Code::kOk) : End(wait, Code::kOk);
}

void LockWaits::End(Place wait, Code code) {
  Done done = std::exchange(wait->done, nullptr);
  waits_.erase(wait);
  if (done != nullptr) done(code);
}

}  // namespace weir::owner
