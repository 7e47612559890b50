#include "client/writes/writes.h"

#include "client/writes/spread.h"
#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/fetch_ahead.h"
#include "common/base/hash.h"
#include "common/base/kept_bytes.h"
#include "protocol/wire/home_step.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/ordered_calls.h"

namespace weir::client {
namespace {

using rpc::Code;

constexpr Duration kRefusedPatience = 1s;
constexpr Duration kUncertainPatience = 5s;
constexpr Duration kProlongationMax = 20s;
// A party's lines stand still if none of their writes has succeeded for so long.
constexpr Duration kStallTime = kRefusedPatience / 4;
// A write gets a new number before it is sent, if it may and its own is older.
constexpr Duration kNumberAgeMax = wire::Write::kHorizonLag / 6;

constexpr std::string_view kFenced = "the node lost its lease before the write was done";

constexpr size_t kInlineSize = 416;
constexpr uint64_t kShrinkPeriod = 65536;

Counter unknown_writes("weir_client_unknown_writes_total",
                       "Writes whose outcome was never learnt.");

constexpr Outcome kApplied{.applied = true};

// For a lane that takes no batches, and for a write that is too large for one.
wire::Write AsSingleCall(wire::WriteBatch batch, const wire::WriteBatch::Item& item) {
  return {.client = batch.client,
          .number = item.number,
          .floor_distance = item.floor_distance,
          .after_distance = item.after_distance,
          .operations = item.operations,
          .party = item.party,
          .in_doubt = item.in_doubt,
          .lease_period = batch.lease_period,
          .deadline = item.deadline,
          .withdrawn = item.withdrawn,
          .unreached = std::move(batch.unreached),
          .overdue_us = {item.overdue_us},
          .insists = {item.insists},
          .silence = {batch.silence},
          .sent_at = batch.sent_at};
}

// Of its Spread and its place in the Turns, whose tables grow by doubling.
constexpr size_t kSizePerGroup = 512;

size_t EncodedSizeOf(std::span<const Operation> steps) {
  size_t size = 0;
  for (const Operation& step : steps) size += wire::EncodedSizeMax(step);
  return size;
}

}  // namespace

class alignas(kCacheLineSize) Writes::Write final : public PendingCall {
 public:
  Write(Writes& writes, std::span<const Operation> steps, Allowance::Share&& share, Completion& to,
        uint64_t tag)
      : PendingCall({kRefusedPatience, kUncertainPatience}),
        puts_(wire::HasPut(steps)),
        is_long_(writes.origin_ != nullptr && writes.origin_->is_long),
        step_count_(steps.size()),
        writes_(writes),
        share_(std::move(share)),
        completion_(to),
        tag_(tag),
        birth_(writes.origin_ != nullptr ? writes.origin_->birth : lease::Birth()),
        began_(writes.loop_.now()),
        barrier_(writes.BarrierFor(steps)) {
    may_shed_ = true;
    if (steps.size() > 1 && wire::SpansGroups(steps)) {
      EncodeAcrossGroups(steps);
      return;
    }
    char* const start = bytes_.Make(share_.size());
    char* end = start;
    for (const Operation& step : steps) end = wire::PutOperation(end, step);
    operations_ = {start, end};
    key_ = operations_.substr(wire::KeyOffsetOf(steps.front()), steps.front().key.size());
  }

 private:
  friend class Writes;

  // What is known of its attempts. It only rises.
  enum class Fate : uint8_t {
    kUnlogged,  // All that have ended were refused.
    kPassed,    // It or a later write of its chain was acknowledged, so it keeps its number.
    kInDoubt,   // One may take effect.
    kUnknown,   // It has ended so, and stays until the floor passes it.
  };
  // Whether it may still succeed. It only rises.
  enum class Outlook : uint8_t {
    kOpen,
    kHopeless,  // It was refused for a cause that no waiting mends.
    kFenced,    // No owner could tell whether it was overtaken.
    kDenied,    // While in doubt. See `denial_`.
  };
  // What the last answer demands of the next attempt.
  enum class Demand : uint8_t { kNothing, kPredecessor, kNewNumber };
  // It only rises.
  enum class Order : uint8_t {
    kKept,
    kBroken,  // An attempt was out of order.
    kShed,    // The next that is ends the write: see ShedRestOfChain().
  };

  template <class State>
  static void Raise(State& state, State least) {
    state = std::max(state, least);
  }
  bool in_doubt() const { return fate_ >= Fate::kInDoubt; }
  // Its attempts only find out whether an earlier one was logged.
  bool withdrawn() const { return in_doubt() && outlook_ >= Outlook::kFenced; }
  bool has_birth() const { return birth_.lease_period != lease::kNoLeasePeriod; }
  uint64_t chain() const { return group_ + branch_; }

  bool awaits_turn() const { return number_ == 0; }

  void EncodeAcrossGroups(std::span<const Operation> steps) {
    spread_ = std::make_unique<Spread>();
    const size_t room = Spread::RoomFor(steps);
    char* end = spread_->steps = bytes_.Make(room + EncodedSizeOf(steps)) + room;
    for (const Operation& step : steps) {
      const char* const key = end + wire::KeyOffsetOf(step);
      end = wire::PutOperation(end, step);
      spread_->Add(step, {key, step.key.size()});
    }
    operations_ = {spread_->steps, end};
  }

  void SetHome(size_t index) {
    key_ = spread_->keys[index];
    NameRecovery(0);
    ++step_count_;
    group_ = PartyInGroup(party_, spread_->groups[index]);
  }

  // Before an attempt, which may be the first to land.
  void GuessRecovery() {
    if (fate_ != Fate::kUnlogged || was_told_recovery_) return;
    if (const uint64_t guess = writes_.RecoveryAt(key_); guess != recovery_) NameRecovery(guess);
  }

  void NameRecovery(uint64_t recovery) {
    recovery_ = recovery;
    Buffer step;
    wire::EncodeOperation(step, wire::HomeStep(key_, recovery));
    char* const start = spread_->steps - step.size();
    std::ranges::copy(step.view(), start);
    operations_ = {start, operations_.data() + operations_.size()};
  }

  // Only a write that has landed nowhere may go on.
  void OnRecovered(uint64_t recovery) {
    writes_.NoteRecovery(key_, recovery);
    was_told_recovery_ = true;
    if (fate_ == Fate::kUnlogged) return NameRecovery(recovery);
    Raise(fate_, Fate::kInDoubt);
    Raise(outlook_, Outlook::kHopeless);
    GiveUpSoon();
  }

  // All that its neighbours use of it.
  void PrefetchLinks() const { PrefetchFromTo(&fate_, &group_); }

  void ForeseeBegin() override {
    const auto end = writes_.chain_ends_.find(group_);
    if (end != writes_.chain_ends_.end()) end->second->PrefetchLinks();
  }
  void Begin() override { writes_.Begin(*this); }

  bool Prepare(Link& link, Needs& needs) override {
    WEIR_CHECK(fate_ != Fate::kUnknown);
    if (awaits_turn() && !TakeTurn()) return false;
    // Its `sent_at` would be left out until the handshake has ended.
    if (writes_.clock_offset_ != 0 && !link.caller().connected()) {
      link.Connect();
      return false;
    }
    const bool is_dated = TryToDate(link);
    if (!in_doubt() && outlook_ == Outlook::kFenced) return GiveUpSoon();
    if (!is_dated || !writes_.FloorHasPassed(barrier_) ||
        (before_ != nullptr && !MayFollow(*before_, link))) {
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
    if (demand_ == Demand::kNewNumber && !TryRenumber()) return false;
    if (spread_) GuessRecovery();
    attempt_ = ++writes_.attempt_count_;
    needs = {is_marked_ ? Frame::Kind::kAlone : Frame::Kind::kWrites,
             birth_.lease_period,
             operations_.size(),
             before_,
             in_doubt(),
             /*follows_all=*/is_marked_};
    return true;
  }

  void CountPatienceFromProgress() {
    const Instant progress = writes_.turns_.ProgressOf(party_);
    if (progress > began_ && patience_.waiting != 0ns) {
      patience_ = {std::max(patience_.waiting, progress - began_ + kRefusedPatience),
                   std::max(patience_.total, progress - began_ + kUncertainPatience)};
    }
  }

  bool TakeTurn() {
    CountPatienceFromProgress();
    if (!writes_.turns_.TryToBegin(turn_)) {
      Prolong();
      writes_.ParkIfMoving(*this);
      return false;
    }
    writes_.Join(*this);
    writes_.BeginParked();
    return true;
  }

  // Sets the next attempt's deadline, or fences the write. False if it must wait for either.
  bool TryToDate(Link& link) {
    if (!has_birth() || withdrawn()) return true;
    const Deadlines::Verdict verdict = writes_.deadlines_->For(link, birth_, deadline_);
    if (verdict == Deadlines::Verdict::kRefuse) Raise(outlook_, Outlook::kFenced);
    if (verdict == Deadlines::Verdict::kSend || outlook_ == Outlook::kFenced) return true;
    // With far memory nodes, a reading takes up to a lease's length to be confirmed.
    patience_.waiting = std::clamp(kRefusedPatience + writes_.origin_->lease_periods.length(),
                                   patience_.waiting, patience_.total);
    return false;
  }

  // Until the lease has run out for the ranges that it misses, their nodes may yet return in time.
  bool StaysOld() const {
    return has_birth() &&
           writes_.loop_.now() >=
               writes_.origin_->lease_periods.ExceptionsOf(birth_.lease_period).expiry;
  }

  // Whether it would rather wait for a busy owner than be refused.
  bool IsPatient() const {
    const Instant now = writes_.loop_.now();
    return outlook_ == Outlook::kOpen && patience_.waiting != 0ns &&
           now - began_ < kProlongationMax && writes_.patient_parties_.Contains(party_, now);
  }

  // Starts a patient party's write on its patience anew. False if it is to end as any other would.
  bool Prolong() {
    if (!IsPatient()) return false;
    const Duration age = writes_.loop_.now() - began_;
    patience_ = {age + (in_doubt() ? kUncertainPatience : kRefusedPatience),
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
    if (demand_ == Demand::kPredecessor && before.number_ == sent_after_ &&
        before.attempt_ < attempt_) {
      return false;
    }
    return before.in_flight_to() == &link || before.fate_ == Fate::kUnknown;
  }

  // The whole rest of the chain must get new numbers with this write, so all of it must have been
  // refused.
  const Write* FirstUnrefused() const {
    for (const Write* write = this; write != nullptr; write = write->behind_) {
      if (write->fate_ != Fate::kUnlogged || write->is_on_its_way()) return write;
    }
    return nullptr;
  }

  bool TryRenumber() {
    if (const Write* write = FirstUnrefused())
      return write->fate_ != Fate::kUnlogged && GiveUpSoon();
    writes_.Renumber(*this);
    return true;
  }

  // All before the first is encoded, since a write renumbers others too.
  void Refresh(Frame& frame) override {
    Link& link = *in_flight_to();
    // The deadlines were for attempts that leave in the same turn, on the same connection.
    const bool needs_dates = frame.stage == Frame::Stage::kHeld || !link.caller().connected();
    writes_.ReadClock();
    for (PendingCall* pending_call : frame.calls) {
      Write& write = *static_cast<Write*>(pending_call);
      if (needs_dates) write.TryToDate(link);
      if (write.number_ + kNumberAgeMax.count() < writes_.NumberByClock() &&
          write.FirstUnrefused() == nullptr) {
        writes_.Renumber(write);
      }
    }
  }

  rpc::Caller::CallId SendBatch(Frame& frame) override {
    return writes_.dispatcher_.SendBatch<Write>(frame, Header(),
                                                [](Write& write) { return write.Attempt(); });
  }

  rpc::Caller::CallId Send(rpc::Caller& caller, rpc::Sheddable sheddable) override {
    const auto done = [this](const rpc::Result<wire::Write::Reply>& result) {
      OnAnswer(writes_.dispatcher_.Answered(*this, result.code), result.code,
               result.ok() ? result.reply.outcomes : result.detail);
    };
    wire::Write call = AsSingleCall(Header(), Attempt());
    call.is_marked = {is_marked_};
    return caller.Call(call, done, this, sheddable);
  }

  wire::WriteBatch Header() const {
    wire::WriteBatch batch{.client = writes_.client_, .lease_period = birth_.lease_period};
    if (writes_.clock_offset_ != 0) batch.sent_at = {writes_.wall_time_ / (1ms / 1ns)};
    if (has_birth()) writes_.deadlines_->AddSilence(*in_flight_to(), batch);
    return batch;
  }

  wire::WriteBatch::Item Attempt() {
    sent_after_ = before_ != nullptr ? before_->number_ : number_;
    demand_ = Demand::kNothing;
    return {.number = number_,
            .floor_distance = number_ - writes_.lowest_->number_,
            .after_distance = number_ - sent_after_,
            .operations = operations_,
            .party = party_,
            .deadline = deadline_.time,
            .overdue_us = deadline_.overdue_us,
            // The owner would log a refusal, after which it cannot be sent again.
            .in_doubt = in_doubt() && !IsPatient(),
            .withdrawn = withdrawn(),
            .insists = is_long_};
  }

  void ForeseeAnswer() override {
    completion_.Foresee(tag_);
    behind_ != nullptr ? behind_->PrefetchLinks() : PrefetchKey(writes_.chain_ends_, chain());
    if (lower_ != nullptr) PrefetchLine(static_cast<void*>(&lower_->higher_));
    if (higher_ != nullptr) PrefetchLine(static_cast<void*>(&higher_->lower_));
  }

  void OnAnswer(Link& link, Code code, std::string_view body) override {
    if (code != Code::kOk) return OnFailure(link, code, body);
    if (body == wire::kRefusedOutcomes) return EndAsRefused();
    if (is_marked_) completion_.OnMarked(tag_, wire::Mark::Take(body).at);
    if (body.empty() && step_count_ == 1) return EndAsLogged({}, {&kApplied, 1});
    if (const auto status = wire::DecodeOutcomes(body, step_count_, writes_.outcomes_)) {
      const std::span<const Outcome> outcomes = writes_.outcomes_;
      return EndAsLogged(*status, outcomes.subspan(spread_ && !outcomes.empty() ? 1 : 0));
    }
    link.Note(Code::kLost);
    OnFailure(link, Code::kLost, {});
  }

  void OnFailure(Link& link, Code code, std::string_view detail) {
    if (code == Code::kStaleNumber ? in_doubt() : IsFinal(code) && code != Code::kBusy)
      Raise(outlook_, Outlook::kHopeless);
    if (spread_ && code == Code::kRetry) {
      if (const auto recovery = wire::RecoveryInDetail(detail)) OnRecovered(*recovery);
    }
    if (code == Code::kDenied && in_doubt()) {
      outlook_ = Outlook::kDenied;
      denial_ = std::make_unique<std::string>(detail);
    }
    if (code == Code::kBusy && detail == wire::Write::kOutOfTouch && StaysOld())
      Raise(outlook_, Outlook::kHopeless);
    const bool is_late = code == Code::kBusy && detail == wire::Write::kOvertaken;
    // The lane may have another clock by now, or its last reading may have been slow.
    if (has_birth() && (is_late || code == Code::kRetry)) writes_.deadlines_->Probe(link);
    if (is_late) Raise(outlook_, Outlook::kHopeless);
    const bool waits = Prolong() || in_doubt();
    if (!waits && (IsFinal(code) || (code == Code::kOutOfOrder && order_ == Order::kShed))) {
      if (code == Code::kOverloaded || (code == Code::kBusy && order_ != Order::kKept))
        ShedRestOfChain();
      writes_.dispatcher_.Finish(*this);
      return End(ToStatus(code, IsFinal(code) ? detail : ""));
    }
    if (code == Code::kOutOfOrder) {
      demand_ = Demand::kPredecessor;
      Raise(order_, Order::kBroken);
    }
    if (code == Code::kStaleNumber) {
      writes_.RaiseNumbersPast(detail);
      if (!in_doubt()) demand_ = Demand::kNewNumber;
    }
    writes_.dispatcher_.Retry(*this, code, detail);
  }

  // A busy owner refuses only a chain's first write as kBusy, and the rest as kOutOfOrder. Once
  // that has happened twice, resending the rest for each further refusal would add to the overload.
  // An erasure, or another party's write, may well be let in.
  void ShedRestOfChain() {
    for (Write* write = behind_; write != nullptr && write->order_ != Order::kShed;
         write = write->behind_) {
      if (write->party_ != party_ || (puts_ && !write->puts_)) return;
      write->order_ = Order::kShed;
    }
  }

  void OnUncertain() override {
    Raise(fate_, Fate::kInDoubt);
    may_shed_ = false;  // That would settle nothing.
    patience_.waiting = patience_.total;
  }

  void OnGivenUp(Code code, std::string_view why) override {
    if (!in_doubt()) return End(ToStatus(code, outlook_ == Outlook::kFenced ? kFenced : why));
    unknown_writes.Add();
    fate_ = Fate::kUnknown;
    writes_.NoteUnknown(*this);
    End({Status::Code::kUnknown, why});
  }

  // The log has its refusal.
  void EndAsRefused() {
    const std::unique_ptr<std::string> denial = std::move(denial_);
    EndAsLogged(denial ? ToStatus(Code::kDenied, *denial)
                       : ToStatus(Code::kBusy, outlook_ == Outlook::kFenced ? kFenced : ""));
  }

  void EndAsLogged(Status status, std::span<const Outcome> outcomes = {}) {
    writes_.dispatcher_.Finish(*this);
    Raise(fate_, Fate::kPassed);
    // A line may also wait for the writes of its group that began before it.
    if (Turns& turns = writes_.turns_;
        turn_ != 0 || (!turns.empty() && turns.LengthOf(party_, group_) > 0))
      turns.NoteProgress(party_, writes_.loop_.now());
    End(status, outcomes);
  }

  // May destroy this write.
  void End(Status status, std::span<const Outcome> outcomes = {}) {
    Completion& completion = completion_;
    const uint64_t tag = tag_;
    Writes& writes = writes_;
    if (is_awaited_) writes.dispatcher_.Wake();
    share_.Return();
    if (fate_ == Fate::kUnknown) {
      bytes_.Drop();
      key_ = operations_ = {};
      writes.dispatcher_.Wake();
    } else {
      writes.Remove(*this);
    }
    writes.AdvanceFloor();
    completion.OnWritten(tag, status, outcomes);
  }

  // The fields are in the order in which they are needed once the write has left the cache.
  Fate fate_ = Fate::kUnlogged;
  Outlook outlook_ = Outlook::kOpen;
  Demand demand_ = Demand::kNothing;
  Order order_ = Order::kKept;
  bool put_off_ = false;  // It was prolonged since its last attempt.
  const bool puts_;
  const bool is_long_;
  bool is_marked_ : 1 = false;
  bool is_awaited_ : 1 = false;  // By a read.

  uint64_t number_ = 0;
  // Its neighbours in its chain.
  Write* before_ = nullptr;
  Write* behind_ = nullptr;
  // And by number, among all unresolved writes.
  Write* lower_ = nullptr;
  Write* higher_ = nullptr;
  uint64_t group_ = 0;
  Fork::Branch branch_ = 0;
  Slab<Write>::Index place_ = 0;

  uint32_t step_count_;
  Writes& writes_;
  Allowance::Share share_;
  Completion& completion_;
  uint64_t tag_;
  Turns::Serial turn_ = 0;          // If it is in lines.
  std::unique_ptr<Spread> spread_;  // If it has several groups.
  // Why an attempt was denied while an earlier one was in doubt.
  std::unique_ptr<std::string> denial_;
  KeptBytes<kInlineSize> bytes_;

  std::string_view operations_;
  Fork::Serial issue_ = 0;
  lease::Birth birth_;
  Instant began_;
  uint64_t barrier_;
  // Of the last attempt: its place among all of this client's, and the number that it followed.
  uint64_t attempt_ = 0;
  uint64_t sent_after_ = 0;
  uint64_t recovery_ = 0;  // That its home step names.
  bool was_told_recovery_ = false;
  Deadlines::Deadline deadline_;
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
  size_t group_count = 0;  // At most, beside the first.
  for (size_t i = 1; i < steps.size(); ++i)
    group_count += GroupOf(steps[i].key) != GroupOf(steps[i - 1].key) ? 1 : 0;
  return EncodedSizeOf(steps) + kSizePerGroup * std::min(group_count, kGroupCountMax);
}

Ticket Writes::Start(std::span<const Operation> steps, Allowance::Share share, Completion& to,
                     uint64_t tag, bool is_marked) {
  // Parties share a chain, as a client that gave a write up may be back as another party.
  const uint64_t group = Hash(GroupOf(steps.front().key));
  PrefetchKey(chain_ends_, group);
  const auto place = unresolved_.Add(*this, steps, std::move(share), to, tag);
  Write& write = unresolved_[place];
  write.place_ = place;
  write.group_ = group;
  write.is_marked_ = is_marked;
  dispatcher_.Start(write);
  // With a higher number than a later read's, it would seem to have passed that.
  if (is_marked) dispatcher_.BeginFresh();
  return place;
}

Writes::Reference Writes::ReferenceTo(Ticket ticket) const {
  WEIR_CHECK(unresolved_.Has(ticket));
  return {ticket, unresolved_[ticket].serial()};
}

Writes::Write* Writes::Find(Reference reference) const {
  if (!unresolved_.Has(reference.place)) return nullptr;
  Write& write = unresolved_[reference.place];
  const bool is_it = write.serial() == reference.serial && write.fate_ != Write::Fate::kUnknown;
  return is_it ? &write : nullptr;
}

bool Writes::MayBeFollowed(Reference reference, const Link* link) {
  Write* const write = Find(reference);
  if (write == nullptr || (link != nullptr && write->in_flight_to() == link)) return true;
  write->is_awaited_ = true;
  return false;
}

uint64_t Writes::NumberOf(Reference reference) const {
  const Write* const write = Find(reference);
  return write != nullptr ? write->number_ : 0;
}

void Writes::Begin(Write& write) {
  if ((write.spread_ == nullptr && turns_.empty()) || !LineUp(write) ||
      turns_.TryToBegin(write.turn_)) {
    Join(write);
  }
}

bool Writes::LineUp(Write& write) {
  const uint64_t party = write.party_;
  if (write.spread_ == nullptr) {
    if (turns_.LengthOf(party, write.group_) == 0) return false;
    turns_.Add(write.turn_ = ++turn_count_, party, {&write.group_, 1}, write.group_);
    return true;
  }
  write.SetHome(write.spread_->ChooseHome(turns_, party));
  turns_.Add(write.turn_ = ++turn_count_, party, write.spread_->groups, write.group_);
  for (const uint64_t group : write.spread_->groups) FollowChainsOf(group, write);
  return true;
}

// Whichever party their writes are of, as a search for its own could take long.
void Writes::FollowChainsOf(uint64_t group, const Write& write) {
  const auto fork = forks_.find(group);
  const Fork::Branch newest = fork == forks_.end() ? 0 : fork->second.newest_branch();
  for (uint64_t branch = 0; branch <= newest; ++branch) {
    if (const auto end = chain_ends_.find(group + branch); end != chain_ends_.end())
      turns_.Follow(write.turn_, end->second->issue_);
  }
}

void Writes::ParkIfMoving(Write& write) {
  if (turns_.ProgressOf(write.party_) <= loop_.now() - kStallTime) return;
  write.is_parked_ = true;
  parked_[write.party_].writes[write.turn_] = &write;
  parked_timer_.Within(kStallTime);
}

void Writes::BeginParked() {
  while (const auto candidate = turns_.TakeCandidate()) {
    const auto& [party, turn] = *candidate;
    const auto parked = parked_.find(party);
    if (parked == parked_.end() || !parked->second.writes.contains(turn) ||
        !turns_.TryToBegin(turn))
      continue;
    Write& write = *parked->second.writes.extract(turn).mapped();
    if (parked->second.writes.empty()) parked_.erase(parked);
    write.CountPatienceFromProgress();
    Join(write);
    dispatcher_.Unpark(write);
  }
}

void Writes::UnparkStalled() {
  for (auto next = parked_.begin(); next != parked_.end();) {
    const auto parked = next++;
    // Not by its age, as the review that parked them may itself have taken that long.
    const Instant progress = turns_.ProgressOf(parked->first);
    if (std::exchange(parked->second.progress, progress) != progress) continue;
    for (const auto& [turn, write] : parked->second.writes) {
      write->CountPatienceFromProgress();
      dispatcher_.Unpark(*write);
    }
    parked_.erase(parked);
  }
  if (!parked_.empty()) parked_timer_.Within(kStallTime);
}

void Writes::Join(Write& write) {
  // After a burst the table would stay too sparse for the cache.
  if (++started_count_ % kShrinkPeriod == 0 && 8 * chain_ends_.size() < chain_ends_.capacity()) {
    chain_ends_.rehash(0);
  }
  if (wall_time_turn_ != loop_.now()) ReadClock();
  Number(write);
  write.issue_ = started_count_;
  if (origin_ != nullptr && !(patient_parties_.empty() && forks_.empty())) ChooseBranch(write);
  write.before_ = std::exchange(chain_ends_[write.chain()], &write);
  if (write.before_ != nullptr) write.before_->behind_ = &write;
}

void Writes::ChooseBranch(Write& write) {
  const uint64_t party = write.party_;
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

void Writes::NoteUnknown(const Write& write) {
  ++unknown_count_;
  last_unknown_ = std::max(last_unknown_, write.number_);
  if (write.spread_ != nullptr) {
    for (const uint64_t group : write.spread_->groups)
      last_unknown_in_group_[group] = std::max(last_unknown_in_group_[group], write.number_);
  }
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
  uint64_t barrier = 0;
  if (unknown_count_ == 0) return barrier;
  for (const Operation& step : steps) {
    if (unknown_erased_.Contains(step.key)) barrier = std::max(barrier, last_unknown_erase_);
    const auto last = last_unknown_in_group_.find(Hash(GroupOf(step.key)));
    if (last != last_unknown_in_group_.end()) barrier = std::max(barrier, last->second);
  }
  return barrier;
}

bool Writes::FloorHasPassed(uint64_t number) const {
  return number == 0 || lowest_ == nullptr || lowest_->number_ > number;
}

uint64_t Writes::RecoveryAt(std::string_view key) const {
  const RouteMap::Entry route = dispatcher_.locator().routes().Find(key);
  if (route == nullptr) return 0;
  const auto told = recoveries_.find(route->range.id);
  return std::max(wire::RecoveryOf(route->epoch), told != recoveries_.end() ? told->second : 0);
}

void Writes::NoteRecovery(std::string_view key, uint64_t recovery) {
  if (const RouteMap::Entry route = dispatcher_.locator().routes().Find(key))
    recoveries_[route->range.id] = recovery;
}

void Writes::ReadClock() {
  wall_time_ = loop_.WallTime();
  wall_time_turn_ = loop_.now();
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
  ReadClock();
  if (owners_time > wall_time_) clock_offset_ = std::max(clock_offset_, owners_time - wall_time_);
}

void Writes::Renumber(Write& first) {
  ReadClock();
  for (Write* write = &first; write != nullptr; write = write->behind_) {
    WEIR_CHECK(write->fate_ == Write::Fate::kUnlogged);
    WEIR_CHECK(!write->is_on_its_way());
    Unlist(*write);
    Number(*write);
    if (write->demand_ == Write::Demand::kNewNumber) write->demand_ = Write::Demand::kNothing;
  }
  AdvanceFloor();
}

void Writes::Remove(Write& write) {
  if (!write.awaits_turn()) Unchain(write);
  if (write.turn_ != 0 && turns_.Remove(write.turn_)) dispatcher_.Wake();
  unresolved_.Remove(write.place_);
  BeginParked();
}

void Writes::Unchain(Write& write) {
  if (!turns_.empty()) {
    const auto before = write.before_ ? std::optional(write.before_->issue_) : std::nullopt;
    if (turns_.OnUnchained(write.issue_, before)) dispatcher_.Wake();
  }
  if (write.before_ != nullptr) {
    write.before_->behind_ = write.behind_;
    if (write.fate_ != Write::Fate::kUnlogged)
      Write::Raise(write.before_->fate_, Write::Fate::kPassed);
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
}

void Writes::AdvanceFloor() {
  for (; unknown_count_ > 0 && lowest_->fate_ == Write::Fate::kUnknown; --unknown_count_) {
    if (lowest_->spread_ != nullptr) ForgetUnknown(*lowest_);
    Remove(*lowest_);
  }
}

void Writes::ForgetUnknown(const Write& write) {
  for (const uint64_t group : write.spread_->groups) {
    if (last_unknown_in_group_.at(group) == write.number_) last_unknown_in_group_.erase(group);
  }
}

}  // namespace weir::client
