// The stages of Writes that only transactions across groups, and those who meet them, go through.

#include <algorithm>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/numbers.h"
#include "compute/owner/writes/writes.h"

namespace weir::owner {
namespace {

using rpc::Code;
using Locking = Attempt::Locking;
using Role = Attempt::Role;

// A home whose clock is behind would otherwise pass all who wait, for as long as it is.
constexpr Duration kSeniorityMax = 500ms;
// For the queues that a Prepare and its vote pass on their ways.
constexpr int kMarginsPerLease = 8;
constexpr size_t kCrowdSize = 16;
constexpr Duration kNeverDue = 1h;
// Of the home. A value that is too long to be kept is read twice.
constexpr size_t kReadAheadStepCountMax = 16;

Counter lock_waits("weir_owner_lock_waits_total",
                   "Requests that waited for a lock of a transaction across groups");

bool MaySkip(const Attempt& write) {
  return std::ranges::count(write.all_steps(), Operation::Kind::kIf, &Operation::kind) > 0;
}

}  // namespace

std::vector<wire::StuckTransaction> Writes::StuckTransactions() const {
  std::vector<wire::StuckTransaction> stuck;
  const auto add = [&](std::string_view own, std::string_view other) {
    if (stuck.size() < wire::StuckTransaction::kCountMax)
      stuck.push_back({std::string(own), std::string(other)});
  };
  const log::RangeState& state = log_.state();
  for (const log::IntentId id : inquirer_.stuck()) {
    if (state.intents.Has(id)) add(state.intents.At(id).key(), state.intents.At(id).home);
  }
  for (const log::IntentId id : coordinator_.stuck()) {
    if (!state.deliveries.Has(id)) continue;
    const log::Delivery delivery = state.deliveries.At(id);
    add(delivery.home, wire::FirstKeyOf(delivery.operations));
  }
  return stuck;
}

void Writes::OnLockWait() {
  lock_waits.Add();
  ++lane_.totals.lock_waits.value;
  inquirer_.OnWait();
}

bool Writes::MeetsTransaction(const Attempt& write) const {
  return siding_.KnowsPredecessorOf(write) ||
         std::ranges::any_of(write.steps, [&](const auto& step) { return locks_.Knows(step.key); });
}

bool Writes::RefuseIfBelowLevel(const Attempt& write) {
  if (log_.state().level >= log::kTransactionsLevel) return false;
  log_.RaiseLevel(std::min(lane_.directory.level(), lane_.options.known_level));
  lane_.replies.Fail(write.to, Code::kRetry, "the range has yet to reach the cluster's level");
  return true;
}

void Writes::AdmitAcross(Attempt& write) {
  if (shared_.intake.Passes(admission_.quickest_commit())) return BeginAcross(write);
  if (!HasRoomToWait(write)) return;
  const rpc::Sheddable sheddable = lane_.server.sheddable();
  shared_.intake.Wait(this, [this, kept = Keep(write), sheddable](Intake::Verdict verdict) {
    EndWait(*kept);
    OnIntake(*kept, sheddable, verdict);
  });
}

// One that would be refused in the end is refused before it takes a lock.
void Writes::OnIntake(Attempt& write, rpc::Sheddable sheddable, Intake::Verdict verdict) {
  if (verdict == Intake::Verdict::kDropped || !lane_.replies.IsOpen(write.to))
    return lane_.replies.Fail(write.to, Code::kRetry);
  if (AnswerIfLogged(write) || RefuseIfLate(write)) return;
  if (write.in_doubt) return BeginAcross(write);
  const Duration needed = shared_.intake.time_needed();
  // Who uses the keys of its parts is unknown here. Any other user of this range is a sign of that.
  if (verdict == Intake::Verdict::kShed &&
      (sheddable == rpc::Sheddable::kYes || uses_.IsSharedNearDue(write.place, needed))) {
    return Refuse(write.to, Refusal::kLane);
  }
  if (PatienceLeft(write) <= needed || uses_.WillBeOvertaken(write.place, needed))
    return Refuse(write.to, Refusal::kBacklog);
  BeginAcross(write);
}

// It gathers its votes while its predecessor does.
void Writes::BeginAcross(Attempt& write) {
  if ((!siding_.KnowsPredecessorOf(write) && RefuseIfOutOfPlace(write)) || !HasRoomToWait(write))
    return;
  const Attempt& waiting = siding_.Add(Keep(write));
  const Instant due = waiting.place != nullptr ? waiting.place->due : lane_.loop.now() + kNeverDue;
  coordinator_.Begin(*waiting.across, waiting.tag, due, shared_.intake.Begin());
  ReadWhileVoting(waiting);
}

// The decision then needs no lookup, unless the keys are written meanwhile.
void Writes::ReadWhileVoting(const Attempt& write) {
  if (!log_.serving() || write.steps.size() > kReadAheadStepCountMax) return;
  Values wanted;
  wanted.Want(write.steps, time_.has_deadlines());
  wanted.Sort();
  const Position commit = log_.commit();
  for (const Values::Entry& entry : wanted.entries()) {
    const HashedKey key{entry.key(), write.first_key().HashOf(entry.key())};
    if (!keys_.WantsAhead(key, entry, commit)) continue;
    const auto keep = [this, name = std::string(key.key), commit](const auto& result) {
      if (result.code != Code::kOk) return;
      const auto& [value, omitted_size, deadline, at] = result.reply;
      std::optional<Excerpt> found;
      if (value)
        found = {.size = value->size() + omitted_size, .bytes = *value, .deadline = deadline};
      keys_.KeepAhead(HashedKey::Of(name), found, commit);
    };
    LookUp(key, /*presence_only=*/!entry.needs_bytes(), keep);
  }
}

bool Writes::AwaitsVotes(const Attempt& write) const {
  return write.across && coordinator_.Waits(*write.across);
}

// A lock that went to such a Prepare would be held for as long as by one that succeeds, and those
// behind it would all fall due in their turn. In a crowd, the one that gets the lock has only just
// the time left that is asked of it. So that must then include a generous margin.
bool Writes::WouldVoteTooLate(const Attempt& write) const {
  if (write.role != Role::kPrepare) return false;
  const wire::IntentCall call = write.call();
  const Duration due_in =
      static_cast<int64_t>(std::min<uint64_t>(call.due_in_us, kNeverDue / 1us)) * 1us;
  Duration margin{};
  if (locks_.waiter_count() >= kCrowdSize) {
    margin = lane_.lease_holder.lease_periods().length() / kMarginsPerLease +
             admission_.quickest_commit();
  }
  const Instant last_chance = lane_.replies.ArrivalOf(write.to) + due_in - margin;
  return lane_.loop.now() >= last_chance &&
         uses_.LastUseNotBy(KeyUses::Keys::Of(write.steps, write.first_key()), call.sender) >=
             last_chance;
}

// The batch's values point into the write, so that stays behind, and a copy goes.
Writes::Kept Writes::TakeAside(Group& batch) {
  KeptAttempt& write = batch.undecided();
  if (HasWaitedTooLong(write)) {
    TurnAway(write, Code::kBusy, WhyWaitEnds(write));
    return {nullptr, {}};
  }
  BeginWait(write);
  write.locking = Locking::kAfterReading;
  Kept copy = Keep(write);
  write.long_write = copy->long_write;
  write.across = copy->across;
  write.tag = 0;
  if (write.long_write) {
    write.long_write->values.Forget();
    write.long_write->effect.reset();
  }
  return copy;
}

Demand Writes::DemandOf(Attempt& write, const Values& values) const {
  Demand demand{.kind = Demand::Kind::kWrite, .client = write.client, .floor = write.floor()};
  const Operation& first = write.steps.front();
  if (first.kind == Operation::Kind::kEraseRange) {
    demand.interval = {std::string(first.key), std::string(first.value)};
  } else if (write.long_write) {
    const std::string group(GroupOf(first.key));
    demand.interval = {group, PrefixEnd(group)};
  } else {
    ListKeys(write.steps, values, MaySkip(write), demand);
  }
  // Two whose order changed with each look would wake each other for ever.
  if (write.arrival == 0) {
    const Duration age = lane_.loop.now() - lane_.replies.ArrivalOf(write.to);
    write.arrival = lane_.loop.WallTime() - age.count();
  }
  demand.rank = write.across ? write.across->rank() : write.arrival;
  if (write.role == Role::kPrepare) {
    demand.kind = Demand::Kind::kPrepare;
    demand.waits_for = std::exchange(demand.rank, write.call().rank) - kSeniorityMax.count();
  }
  return demand;
}

std::optional<Writes::Stage> Writes::HeedTransactions(Group& batch) {
  Attempt& write = batch.undecided();
  if (write.role == Role::kFinish) return Close(batch);
  if (write.across && write.across->failure() != Code::kOk) {
    Fail(write, write.across->failure(), write.across->detail());
    return Stage::kDeciding;
  }
  if (AwaitsVotes(write)) {
    if (Kept waiting = TakeAside(batch)) siding_.Add(std::move(waiting));
    return Stage::kDeciding;
  }
  if (write.tag != 0 && WouldVoteTooLate(write)) {
    TurnAway(write, Code::kBusy, Refusal::kOvertaken);
    return Stage::kDeciding;
  }
  if (write.tag != 0) siding_.GiveUpPlace(write.tag);
  if (write.role == Role::kWrite && locks_.empty()) return std::nullopt;
  Demand demand = DemandOf(write, batch.values());
  if (locks_.Admits(demand))
    return write.role == Role::kPrepare ? std::optional(Open(batch, demand)) : std::nullopt;
  if (Kept waiting = TakeAside(batch)) siding_.AddLocked(std::move(waiting), locks_, demand);
  return Stage::kDeciding;
}

std::optional<Writes::Stage> Writes::ExpireKeys(Group& batch, const Demand& demand, UnixMs& time) {
  const auto last_deadline_up_to = [&](UnixMs limit) {
    UnixMs last = 0;
    for (const Demand::Key& key : demand.keys) {
      const Values::Entry* entry = batch.values().Find(key.key);
      const UnixMs deadline = entry != nullptr ? entry->Get().value_or(Excerpt{}).deadline : 0;
      if (deadline <= limit) last = std::max(last, deadline);
    }
    return last;
  };
  if (!time_.has_deadlines() || last_deadline_up_to(UINT64_MAX) <= log_.state().time)
    return std::nullopt;
  const Moment queued = batch.undecided().queued;
  const std::optional<TimeSpan> clocks = time_.clocks().Since(queued);
  if (!clocks) {
    AwaitClocks(batch, queued);
    return Stage::kAwaitsClocks;
  }
  const TimeSpan now = time_.At(*clocks);
  time = now.earliest;
  const UnixMs passed = last_deadline_up_to(time);
  if (time_.Reach(passed, now)) return std::nullopt;
  return AwaitTime(batch, passed, now);
}

// A Prepare that is alone at its keys need not know their values to lock them, so it reads while
// its intent commits. A key with a deadline may need the time logged before its lock.
bool Writes::MayLockFirst(Group& batch) const {
  const Attempt& write = batch.undecided();
  if (write.role != Role::kPrepare || batch.queue.size() > 1 || write.tag != 0) return false;
  const std::span<const Values::Entry> entries = batch.values().entries();
  return !time_.has_deadlines() && !entries.empty() &&
         std::ranges::none_of(entries, &Values::Entry::known) && !MeetsTransaction(write);
}

// The commit counts as one more read.
void Writes::ReadUnderLock(Group& batch) {
  ++batch.reads_pending;
  StartReads(batch);
  log_.AfterCommit(lifetime_.Guard([this, &batch](bool committed) {
    if (!committed) batch.failure = Code::kUncertain;
    --batch.reads_pending;
    StartReads(batch);
  }));
}

// If it fails, its intent is one that nobody owns. The same Prepare must not come again.
void Writes::VoteUnderLock(Group& batch) {
  const Attempt& write = batch.undecided();
  // A split may have taken the keys away from under the reads.
  const std::optional<log::Intent> intent = log_.state().intents.Find(write.call().intent);
  const Code code = batch.has_damage ? Code::kDamaged : batch.failure;
  if (!intent || (code != Code::kOk && !rpc::IsFinal(code)))
    return lane_.replies.Fail(write.to, Code::kUncertain);
  if (code == Code::kTooLarge) return Fail(write, code, Coordinator::kVotesTooLarge);
  if (code != Code::kOk) return TurnAway(write, code, Refusal::kUnread);
  keys_.KeepSums(write.steps, batch.reading);
  Demand demand;
  demand.keys.assign(intent->locks.begin(), intent->locks.end());
  if (const std::optional<wire::Vote> vote = VoteOf(batch, demand, log_.state().time))
    lane_.replies.Succeed(write.to, Encoded(*vote));
}

std::optional<wire::Vote> Writes::VoteOf(Group& batch, const Demand& demand, UnixMs time) {
  const Attempt& write = batch.undecided();
  Buffer& keys = shared_.bodies;
  keys.Clear();
  PutVote(write.steps, batch.values(), demand, keys_.watches(), log_.state().time, keys);
  if (keys.size() > Coordinator::kVotesSizeMax) {
    Fail(write, Code::kTooLarge, Coordinator::kVotesTooLarge);
    return std::nullopt;
  }
  wire::Vote vote{.keys = keys.view(), .time = time};
  if (const Sender sender = write.call().sender; sender != kNobody) {
    const Instant now = lane_.loop.ExactNow();
    const KeyUses::Keys used_keys = KeyUses::Keys::Of(write.steps, write.first_key());
    const Instant used = uses_.LastUseNotBy(used_keys, sender);
    vote.reservation = uses_.EndReservation(used_keys.span, sender);
    vote.unused_us = (now - std::clamp<Instant>(used, now - 1h, now)) / 1us;
  }
  return vote;
}

Writes::Stage Writes::Open(Group& batch, const Demand& demand) {
  if (const std::optional<Stage> next = KeepPace(batch, /*clears=*/false)) return *next;
  UnixMs time = log_.state().time;
  if (const std::optional<Stage> next = ExpireKeys(batch, demand, time)) return *next;
  const Attempt& write = batch.undecided();
  const wire::IntentCall call = write.call();
  if (log_.state().intents.Has(call.intent)) {
    Fail(write, Code::kBusy, "the intent's id is in use");
    return Stage::kDeciding;
  }
  Effect effect{.outcomes = std::move(shared_.outcomes)};
  effect.outcomes.Clear();
  if (write.locking == Locking::kAfterReading) {
    const std::optional<wire::Vote> vote = VoteOf(batch, demand, time);
    if (!vote) return Stage::kDeciding;
    Encode(effect.outcomes, *vote);
  }

  log::Intent intent{call.intent, call.own_key, call.client, call.number, call.floor_distance};
  intent.locks.assign(demand.keys.begin(), demand.keys.end());
  shared_.bodies.Clear();
  Encode(shared_.bodies, intent);
  const Stage next = LogAndReuse(batch, std::move(effect), {});
  return write.locking == Locking::kTaken ? Stage::kReading : next;
}

Writes::Stage Writes::Close(Group& batch) {
  const Attempt& write = batch.undecided();
  if (!log_.state().intents.Has(write.call().intent)) {
    // A later owner may have opened it.
    const auto answer = [&replies = lane_.replies, to = write.to](bool is_closed) {
      is_closed ? replies.Succeed(to, {})
                : replies.Fail(to, Code::kRetry, "the range has no quorum");
    };
    log_.AfterRound(log_.NextRound(), [&log = log_, answer](bool ours) {
      ours ? log.AfterCommit(answer) : answer(false);
    });
    return Stage::kDeciding;
  }
  std::span<const Operation> steps = write.steps;
  if (steps.front().kind == Operation::Kind::kExpire) {
    time_.BreakStopsToReach(static_cast<UnixMs>(steps.front().expiry_ms));
    steps = steps.subspan(1);
  }
  Values counters;
  counters.Want(steps);
  counters.Sort();
  bool are_locked = true;
  for (const Operation& step : steps) {
    if (step.kind != Operation::Kind::kAdd) continue;
    const std::optional<int64_t> value =
        log_.state().intents.ValueOf(step.key, ParseInteger(step.value).value_or(0));
    are_locked = are_locked && value.has_value();
    counters.Find(step.key)->Set(std::to_string(value.value_or(0)));
  }
  const UnixMs time = log_.state().time;
  Effect effect =
      Evaluate(steps, counters, keys_.watches(), {time, time}, std::move(shared_.outcomes));
  if (!are_locked || effect.failure != wire::Failure::kNone) {
    Fail(write, Code::kInvalid, "the additions do not fit their intent");
    return Stage::kDeciding;
  }
  effect.outcomes.Clear();
  shared_.bodies.Clear();
  return LogAndReuse(batch, std::move(effect), {time, time});
}

void Writes::LogLinked(const Attempt& write, log::Entry entry,
                       std::span<const log::Mutation> mutations) {
  using enum log::Entry::Kind;
  entry.bodies = shared_.bodies.view();
  if (write.role == Role::kWrite) {
    entry.kind = kDecide;
    log_.AppendEntry(entry, mutations);
    return coordinator_.OnDecided(*write.across);
  }
  entry.id = write.call().intent;
  if (write.role == Role::kPrepare) {
    entry.kind = kOpen;
    log_.AppendEntry(entry, mutations);
    locks_.OnOpened(log_.state().intents.At(entry.id));
    return inquirer_.OnOpened();
  }
  entry.kind = kClose;
  shared_.bodies.Append(log_.state().intents.BytesAt(entry.id));
  log::Intent closed;
  WEIR_CHECK(Decode(shared_.bodies.view(), closed));
  // For the change feed's times.
  entry.write.number = mutations.empty() ? Fixed64() : closed.number;
  log_.AppendEntry(entry, mutations);
  locks_.OnClosed(closed, log_.appended());
}

}  // namespace weir::owner
