#include "client/writes/writes.h"

#include "common/base/counter.h"
#include "common/base/hash.h"
#include "common/base/kept_bytes.h"
#include "protocol/wire/operations.h"

namespace weir::client {
namespace {

using rpc::Code;

constexpr Duration kRefusedPatience = 1s;
constexpr Duration kUncertainPatience = 5s;
constexpr Duration kProlongationMax = 20s;
// If they all went again at once, overtaken writes could keep a slow link so full that each came
// late again.
constexpr size_t kResentSizeMax = 64 * kKiB;
// A write that was held gets a new number if its own is older.
constexpr Duration kNumberAgeMax = wire::Write::kHorizonLag / 6;

constexpr std::string_view kFenced = "the node lost its lease before the write was done";

constexpr size_t kInlineSize = 448;
constexpr uint64_t kShrinkPeriod = 65536;

Counter unknown_writes("weir_client_unknown_writes_total",
                       "Writes whose outcome was never learnt.");

}  // namespace

class Writes::Write final : public PendingCall {
 public:
  Write(Writes& writes, std::span<const Operation> steps, size_t size, Allowance& allowance,
        Callback&& done)
      : PendingCall({kRefusedPatience, kUncertainPatience}),
        writes_(writes),
        share_(allowance, size),
        done_(std::move(done)),
        step_count_(steps.size()),
        birth_(writes.origin_ != nullptr ? writes.origin_->birth : lease::Birth()),
        progress_(writes.origin_ != nullptr ? writes.origin_->progress : nullptr),
        began_(writes.loop_.now()),
        barrier_(writes.BarrierFor(steps)),
        puts_(wire::HasPut(steps)),
        is_long_(writes.origin_ != nullptr && writes.origin_->is_long) {
    may_shed_ = true;
    Buffer& scratch = writes.scratch_;
    scratch.Reserve(size);
    scratch.Append(steps.front().key);
    for (const Operation& step : steps) wire::EncodeOperation(scratch, step);
    const std::string_view bytes = bytes_.Take(scratch);
    key_ = bytes.substr(0, steps.front().key.size());
    operations_ = bytes.substr(key_.size());
  }

 private:
  friend class Writes;

  bool Prepare(Link& link) override {
    owner_ = &link;
    const bool is_dated = TryToDate();
    if (!uncertain_ && fenced_) return GiveUpSoon();
    if (!is_dated || (was_late_ && writes_.resent_size_ >= kResentSizeMax) ||
        !writes_.FloorHasPassed(barrier_) || (before_ != nullptr && !MayFollow(*before_, link))) {
      Prolong();
      return false;
    }
    // Under its old number it would hold back the floor, and so what all owners must remember.
    if (std::exchange(put_off_, false) && before_ == nullptr && FirstUnrefused() == nullptr)
      writes_.Renumber(*this);
    if (writes_.AwaitsOtherBranch(*this)) {
      Prolong();
      return false;
    }
    if (stale_ && !TryRenumber()) return false;
    attempt_ = ++writes_.attempt_count_;
    return true;
  }

  void Refresh() override {
    TryToDate();
    if (number_ + kNumberAgeMax.count() < writes_.NumberByClock() && FirstUnrefused() == nullptr)
      writes_.Renumber(*this);
  }

  uint64_t chain() const { return group_ + branch_; }

  bool has_birth() const { return birth_.lease_period != lease::kNoLeasePeriod; }

  // Sets the next attempt's deadline, or fences the write. False if it must wait for either.
  bool TryToDate() {
    if (!has_birth() || withdrawn()) return true;
    Renew();
    const Deadlines::Verdict verdict = writes_.deadlines_->For(*owner_, birth_, deadline_);
    fenced_ |= verdict == Deadlines::Verdict::kRefuse;
    if (verdict == Deadlines::Verdict::kSend || fenced_) return true;
    // With far memory nodes, a reading takes up to a lease's length to be confirmed.
    patience_.waiting = std::clamp(kRefusedPatience + writes_.origin_->lease_periods.length(),
                                   patience_.waiting, patience_.total);
    return false;
  }

  // Has it born anew, as far as it may be. False if it is overdue for good.
  bool Renew() {
    if (progress_ == nullptr || given_up_) return false;
    const lease::LeasePeriods& lease_periods = writes_.origin_->lease_periods;
    birth_.at = progress_->Renewed(birth_.at);
    return birth_.lease_period == lease_periods.current() &&
           writes_.loop_.now() < birth_.at + lease_periods.length();
  }

  // True if it is to be sent again.
  bool OnLate() {
    was_late_ = Renew();
    hopeless_ |= !was_late_;
    if (was_late_) patience_.waiting = patience_.total;
    return was_late_;
  }

  void UncountResent() {
    if (!std::exchange(is_resent_, false)) return;
    writes_.resent_size_ -= operations_.size();
    writes_.dispatcher_.Wake();
  }

  bool withdrawn() const { return uncertain_ && (fenced_ || denial_ != nullptr); }

  // Whether it would rather wait for a busy owner than be refused.
  bool IsPatient() const {
    const Instant now = writes_.loop_.now();
    return !hopeless_ && !withdrawn() && patience_.waiting != 0ns &&
           now - began_ < kProlongationMax && writes_.patient_parties_.Contains(party_, now);
  }

  // Starts a patient party's write on its patience anew. False if it is to end as any other would.
  bool Prolong() {
    if (!IsPatient()) return false;
    const Duration age = writes_.loop_.now() - began_;
    patience_ = {age + (uncertain_ ? kUncertainPatience : kRefusedPatience),
                 age + kUncertainPatience};
    put_off_ = true;
    return true;
  }

  bool GiveUpSoon() {
    patience_.waiting = 0ns;
    writes_.dispatcher_.Wake();
    return false;
  }

  // Sending sooner would be safe, but would only earn a kOutOfOrder.
  bool MayFollow(const Write& before, const Link& link) const {
    if (out_of_order_ && before.number_ == sent_after_ && before.attempt_ < attempt_) return false;
    return before.in_flight_to() == &link || before.given_up_;
  }

  // The whole rest of the chain must get new numbers with this write, so all of it must have been
  // refused.
  const Write* FirstUnrefused() const {
    for (const Write* write = this; write != nullptr; write = write->behind_) {
      if (write->uncertain_ || write->overtaken_ || write->is_on_its_way()) return write;
    }
    return nullptr;
  }

  bool TryRenumber() {
    if (const Write* write = FirstUnrefused())
      return (write->uncertain_ || write->overtaken_) && GiveUpSoon();
    writes_.Renumber(*this);
    return true;
  }

  rpc::Caller::CallId Send(rpc::Caller& caller) override {
    sent_after_ = before_ != nullptr ? before_->number_ : number_;
    out_of_order_ = false;
    is_resent_ = was_late_;
    if (is_resent_) writes_.resent_size_ += operations_.size();
    const bool insists = is_long_ || (step_count_ > 1 && IsPatient());
    return caller.Call(
        wire::Write{.client = writes_.client_,
                    .number = number_,
                    .floor_distance = number_ - writes_.lowest_->number_,
                    .after_distance = number_ - sent_after_,
                    .operations = operations_,
                    .party = party_,
                    // The owner would log a refusal, after which it cannot be sent again.
                    .in_doubt = uncertain_ && !IsPatient(),
                    .lease_period = birth_.lease_period,
                    .deadline = deadline_.time,
                    .withdrawn = withdrawn(),
                    .unreached = has_birth() ? writes_.deadlines_->UnreachedIn(birth_.lease_period)
                                             : std::vector<std::string>(),
                    .overdue_us = {deadline_.overdue_us},
                    .insists = {insists}},
        [this](const auto& result) { OnAnswer(result); }, this, sheddable_);
  }

  void OnAnswer(const rpc::Result<wire::Write::Reply>& result) {
    if (behind_ == nullptr) writes_.chain_ends_.prefetch(chain());
    UncountResent();
    Code code = result.code;
    const bool refused_for_good = result.ok() && result.reply.outcomes == wire::kRefusedOutcomes;
    std::optional<Status> status;
    if (result.ok() && !refused_for_good) {
      const bool is_plain =
          result.reply.outcomes.empty() && std::holds_alternative<WriteCallback>(done_);
      status = is_plain
                   ? Status{}
                   : wire::DecodeOutcomes(result.reply.outcomes, step_count_, writes_.outcomes_);
      if (!status) code = Code::kLost;
    }
    Dispatcher& dispatcher = writes_.dispatcher_;
    Link& link = dispatcher.Answered(*this, code);
    if (code == Code::kOk) {
      dispatcher.Finish(*this);
      overtaken_ = true;
      return status ? End(*status, writes_.outcomes_) : EndAsRefused();
    }
    if (code == Code::kDenied && uncertain_) denial_ = std::make_unique<std::string>(result.detail);
    hopeless_ |= code == Code::kStaleNumber ? uncertain_ : IsFinal(code) && code != Code::kBusy;
    const bool is_late = code == Code::kBusy && result.detail == wire::Write::kOvertaken;
    // The lane may have another clock by now, or its last reading may have been slow.
    if (has_birth() && (is_late || code == Code::kRetry)) writes_.deadlines_->Probe(link);
    if (code == Code::kElsewhere) owner_ = nullptr;
    const bool is_born_anew = is_late && OnLate();
    const bool waits = Prolong() || uncertain_ || is_born_anew;
    if (!waits && (IsFinal(code) || (code == Code::kOutOfOrder && shed_))) {
      if (code == Code::kOverloaded || (code == Code::kBusy && was_out_of_order_))
        ShedRestOfChain();
      dispatcher.Finish(*this);
      return End(ToStatus(code, IsFinal(code) ? result.detail : ""));
    }
    if (code == Code::kOutOfOrder) out_of_order_ = was_out_of_order_ = true;
    if (code == Code::kStaleNumber) {
      writes_.RaiseNumbersPast(result.detail);
      stale_ = !uncertain_;
    }
    dispatcher.Retry(*this, code, result.detail);
  }

  // A busy owner refuses only a chain's first write as kBusy, and the rest as kOutOfOrder. Once
  // that has happened twice, resending the rest for each further refusal would add to the overload.
  // An erasure, or another party's write, may well be let in.
  void ShedRestOfChain() {
    for (Write* write = behind_; write != nullptr && !write->shed_; write = write->behind_) {
      if (write->party_ != party_ || (puts_ && !write->puts_)) return;
      write->shed_ = true;
    }
  }

  void OnUncertain() override {
    UncountResent();
    uncertain_ = true;
    may_shed_ = false;  // That would settle nothing.
    patience_.waiting = patience_.total;
  }

  void OnGivenUp(Code code, std::string_view why) override {
    if (!uncertain_) return End(ToStatus(code, fenced_ ? kFenced : why));
    unknown_writes.Add();
    given_up_ = true;
    writes_.NoteUnknown(*this);
    End({Status::Code::kUnknown, why});
  }

  void EndAsRefused() {
    const std::unique_ptr<std::string> denial = std::move(denial_);
    End(denial ? ToStatus(Code::kDenied, *denial) : ToStatus(Code::kBusy, fenced_ ? kFenced : ""));
  }

  // May destroy this write.
  void End(Status status, std::span<const Outcome> outcomes = {}) {
    Callback done = std::move(done_);
    Writes& writes = writes_;
    share_.Return();
    if (given_up_) {
      bytes_.Drop();
      operations_ = {};
      writes.dispatcher_.Wake();
    } else {
      writes.Remove(*this);
    }
    writes.AdvanceFloor();
    Run(done, status, outcomes);
  }

  Writes& writes_;
  Allowance::Share share_;
  Callback done_;
  std::string_view operations_;
  uint32_t step_count_;
  Slab<Write>::Index place_ = 0;
  lease::Birth birth_;
  const lease::Progress* progress_;
  Instant began_;
  uint64_t barrier_;
  // Its neighbours by number, among all unresolved writes.
  Write* lower_ = nullptr;
  Write* higher_ = nullptr;
  uint64_t number_ = 0;
  uint64_t group_ = 0;
  Fork::Serial issue_ = 0;
  Fork::Branch branch_ = 0;
  // And in its chain.
  Write* before_ = nullptr;
  Write* behind_ = nullptr;

  // Of the last attempt: its place among all of this client's, and the number that it followed.
  uint64_t attempt_ = 0;
  uint64_t sent_after_ = 0;
  Deadlines::Deadline deadline_;
  Link* owner_ = nullptr;  // Null while it is sought.
  bool out_of_order_ = false;
  bool is_resent_ = false;  // It counts in Writes::resent_size_.

  bool puts_;
  bool is_long_;
  bool fenced_ = false;    // No owner could tell whether it was overtaken.
  bool was_late_ = false;  // Another party's request overtook it, and it was born anew.
  bool was_out_of_order_ = false;
  bool shed_ = false;       // See ShedRestOfChain().
  bool put_off_ = false;    // It was prolonged since its last attempt.
  bool hopeless_ = false;   // It was refused for a cause that no waiting mends.
  bool stale_ = false;      // It needs a new number, and may have one.
  bool uncertain_ = false;  // Some attempt may take effect.
  bool overtaken_ = false;  // It or a later write of its chain was acknowledged.
  bool given_up_ = false;   // It ended as kUnknown, and stays until the floor passes it.
  // Why an attempt was denied while an earlier one was in doubt. The write is then withdrawn.
  std::unique_ptr<std::string> denial_;

  KeptBytes<kInlineSize> bytes_;  // The first key, then the encoded steps.
};

Writes::Writes(io::Loop& loop, Dispatcher& dispatcher, lease::Origin* origin)
    : loop_(loop), dispatcher_(dispatcher), client_(loop.Random()), origin_(origin) {
  if (origin == nullptr) return;
  deadlines_.emplace(loop, origin->lease_periods, [this] { dispatcher_.Wake(); });
  dispatcher.locator().move_listener().set_on_standby(
      [this](Link& standby) { deadlines_->Anticipate(standby); });
}

Writes::~Writes() = default;

size_t Writes::SizeOf(std::span<const Operation> steps) {
  // Covers a step's tags and lengths, and the room that the encoder asks for ahead.
  constexpr size_t kStepOverhead = 13 + kVarintSizeMax;
  size_t size = steps.front().key.size();
  for (const Operation& step : steps) {
    size += kStepOverhead + step.key.size() + step.value.size() + step.expected.size();
  }
  return size;
}

void Writes::Start(std::span<const Operation> steps, size_t size, Allowance& allowance,
                   Callback&& done) {
  // Parties share a chain, as a client that gave a write up may be back as another party.
  const uint64_t group = Hash(GroupOf(steps.front().key));
  // After a burst the table would stay too sparse for the cache.
  if (++started_count_ % kShrinkPeriod == 0 && 8 * chain_ends_.size() < chain_ends_.capacity()) {
    chain_ends_.rehash(0);
  }
  if (const auto found = chain_ends_.find(group); found != chain_ends_.end()) {
    PrefetchLine(found->second);
    PrefetchFromTo(&found->second->number_, &found->second->attempt_);
  }
  const auto place = unresolved_.Add(*this, steps, size, allowance, std::move(done));
  Write& write = unresolved_[place];
  write.place_ = place;
  Number(write);
  write.group_ = group;
  write.issue_ = started_count_;
  if (origin_ != nullptr) ChooseBranch(write);
  write.before_ = std::exchange(chain_ends_[write.chain()], &write);
  if (write.before_ != nullptr) write.before_->behind_ = &write;
  dispatcher_.Start(write);
}

void Writes::ChooseBranch(Write& write) {
  const uint64_t party = dispatcher_.party();
  if (!forks_.contains(write.group_)) {
    if (!EndsWithLoad(write.group_) || patient_parties_.Contains(party, loop_.now())) return;
    for (const Write* old = chain_ends_[write.group_]; old != nullptr; old = old->before_)
      forks_[write.group_].Add(old->issue_, 0, Fork::TagsOf(old->party_, old->operations_));
  }
  Fork& fork = forks_[write.group_];
  Fork::Tags tags = Fork::TagsOf(party, write.operations_);
  const std::optional<Fork::Branch> shared = fork.BranchFor(tags);
  write.branch_ = shared.value_or(fork.newest_branch());
  if (!shared && EndsWithLoad(write.chain())) write.branch_ = fork.AddBranch();
  fork.Add(write.issue_, write.branch_, std::move(tags));
}

bool Writes::EndsWithLoad(uint64_t chain) const {
  const auto end = chain_ends_.find(chain);
  return end != chain_ends_.end() && patient_parties_.Contains(end->second->party_, loop_.now());
}

bool Writes::AwaitsOtherBranch(const Write& write) {
  if (forks_.empty()) return false;
  const auto fork = forks_.find(write.group_);
  const bool awaits = fork != forks_.end() && fork->second.AwaitsOtherBranch(write.issue_);
  any_awaits_branch_ |= awaits;
  return awaits;
}

void Writes::LeaveFork(const Write& write) {
  const auto fork = forks_.find(write.group_);
  if (fork == forks_.end()) return;
  fork->second.Remove(write.issue_);
  if (fork->second.empty()) forks_.erase(fork);
  if (std::exchange(any_awaits_branch_, false)) dispatcher_.Wake();
}

void Writes::Run(Callback& done, Status status, std::span<const Outcome> outcomes) {
  std::visit(Overloaded{[&](WriteCallback& callback) { callback(status); },
                        [&](TransactionCallback& callback) { callback(status, outcomes); }},
             done);
}

void Writes::NoteUnknown(const Write& write) {
  last_unknown_ = std::max(last_unknown_, write.number_);
  std::vector<Operation> steps;
  if (write.step_count_ > 1 || !wire::DecodeOperations(write.operations_, steps) ||
      steps.front().kind != Operation::Kind::kEraseRange) {
    return;
  }
  Bounds keys{std::string(steps.front().key), std::string(steps.front().value)};
  if (!FloorHasPassed(last_unknown_erase_)) {
    keys.start = std::min(keys.start, unknown_erased_.start);
    if (keys.EndsBefore(unknown_erased_.end)) keys.end = unknown_erased_.end;
  }
  unknown_erased_ = std::move(keys);
  last_unknown_erase_ = std::max(last_unknown_erase_, write.number_);
}

uint64_t Writes::BarrierFor(std::span<const Operation> steps) const {
  if (steps.front().kind == Operation::Kind::kEraseRange) return last_unknown_;
  if (FloorHasPassed(last_unknown_erase_)) return 0;
  const auto is_erased = [&](const Operation& step) { return unknown_erased_.Contains(step.key); };
  return std::ranges::any_of(steps, is_erased) ? last_unknown_erase_ : 0;
}

bool Writes::FloorHasPassed(uint64_t number) const {
  return number == 0 || lowest_ == nullptr || lowest_->number_ > number;
}

void Writes::Number(Write& write) {
  write.number_ = last_number_ = std::max(last_number_ + 1, NumberByClock());
  write.higher_ = nullptr;
  write.lower_ = std::exchange(highest_, &write);
  (write.lower_ ? write.lower_->higher_ : lowest_) = &write;
}

void Writes::Unlist(Write& write) {
  (write.lower_ ? write.lower_->higher_ : lowest_) = write.higher_;
  (write.higher_ ? write.higher_->lower_ : highest_) = write.lower_;
}

void Writes::RaiseNumbersPast(std::string_view stale_detail) {
  Fixed64 floor;
  // No owner admits that much, and numbers that followed it could wrap around.
  constexpr uint64_t kFloorMax = UINT64_MAX - Duration(std::chrono::years(10)).count();
  if (!Decode(stale_detail, floor) || floor > kFloorMax) return;
  // A floor that no clock reads trails none, and may lie just under the highest number admitted.
  const Duration lag = floor <= uint64_t{INT64_MAX} ? wire::Write::kHorizonLag : 0ns;
  const uint64_t owners_time = floor + lag.count();
  const uint64_t own_time = loop_.WallTime();
  if (owners_time > own_time) clock_offset_ = std::max(clock_offset_, owners_time - own_time);
}

void Writes::Renumber(Write& first) {
  for (Write* write = &first; write != nullptr; write = write->behind_) {
    Unlist(*write);
    Number(*write);
    write->stale_ = false;
  }
  AdvanceFloor();
}

void Writes::Remove(Write& write) {
  if (write.before_ != nullptr) {
    write.before_->behind_ = write.behind_;
    write.before_->overtaken_ |= write.overtaken_;
    dispatcher_.WakeFor(*write.before_);
  }
  if (write.behind_ != nullptr) {
    write.behind_->before_ = write.before_;
    dispatcher_.WakeFor(*write.behind_);
  } else if (write.before_ != nullptr) {
    chain_ends_[write.chain()] = write.before_;
  } else {
    chain_ends_.erase(write.chain());
  }
  if (!forks_.empty()) LeaveFork(write);
  Unlist(write);
  unresolved_.Remove(write.place_);
}

void Writes::AdvanceFloor() {
  while (lowest_ != nullptr && lowest_->given_up_) Remove(*lowest_);
}

}  // namespace weir::client
