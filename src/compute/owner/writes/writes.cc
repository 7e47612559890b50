#include "compute/owner/writes/writes.h"

#include <algorithm>
#include <functional>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/fetch_ahead.h"
#include "compute/owner/replication/absentees.h"
#include "compute/owner/secondary/shown.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/secondary_calls.h"

namespace weir::owner {
namespace {

using rpc::Code;
using Locking = Attempt::Locking;

// A range may use half of its lane's share. Once that is all in use, it gets only this.
constexpr size_t kWaitingBytesMin = 64 * kKiB;
constexpr size_t kBatchKeyCountWanted = 64;
// Of one batch at a time, so that a long transaction fits the lane's memory for reads.
constexpr size_t kPendingReadCountMax = 1024;
// Only a transaction that has a batch to itself can read more.
constexpr size_t kBatchValueBytesMax = 2 * kBatchKeyCountWanted * kValueSizeMax;
// A fence's reply carries the retry table, and must fit one frame even with one more transaction.
// Writes that return values stop sooner, so that their answers cannot shut the others out.
constexpr size_t kRetryBytesMax = 24 * kMiB;
constexpr size_t kRetryBytesMaxForValues = 12 * kMiB;
// Refusals of writes in doubt go on for longer, as nothing else settles those.
constexpr size_t kRetryBytesMaxForRefusals = 28 * kMiB;
// A short append logs its whole value, which neither its sender nor admission has reckoned with. So
// a range logs only this much of such bytes for each commit, and the writes behind them wait. A
// vote counts as such bytes, since its values are kept until its intent has committed.
constexpr size_t kUnforeseenSizeMax = 256 * kKiB;
// A clear costs each replica work for all that it keeps, and the owner for each batch that reads.
// It counts as so many such bytes, which also lets ClearLimit hear of it before many more are
// logged.
constexpr size_t kClearSize = 4 * kKiB;
constexpr size_t kClearSizePerKeyByte = 16;
constexpr size_t kClearSizePerBatch = 16;
// More would wait in vain, and then all be refused in one turn.
constexpr size_t kWaitingClearCountMax = 4096;
// Well before their clients would give them up as unknown.
constexpr Duration kQueuePatience = 2s;
// A result that is no larger holds no values to speak of, and needs no room of its own.
constexpr size_t kPlainResultSize = 64;
// More numbers than this count as values.
constexpr ptrdiff_t kPlainNumberCount = 256;

Counter logged("weir_owner_writes_total", "Writes appended to a log");
Counter repeated("weir_owner_write_retries_matched_total", "Attempts found in the log already");
Counter late("weir_owner_writes_past_deadline_total",
             "Write attempts turned down because they may have come too late");
Counter failed_guards("weir_owner_failed_guards_total", "Transactions that a check has ended");
Counter refusals_logged("weir_owner_refusals_logged_total",
                        "Writes in doubt that were refused for good");

size_t CostOf(const Attempt& write) { return 256 + write.operations.size(); }

size_t MarkSizeOf(const Attempt& write) { return write.is_marked ? wire::Mark::kSizeMax : 0; }

bool MayLogUnforeseen(const Attempt& write) {
  if (write.role == Attempt::Role::kPrepare) return true;
  return write.puts() && std::ranges::any_of(write.all_steps(), [](const Operation& step) {
           return wire::Modifies(step) && !wire::AddsInteger(step);
         });
}

// Such a deadline has yet to come, but its key would be gone at once.
bool NamesDeadlineBetween(std::span<const Operation> operations, UnixMs now, UnixMs logged_time) {
  return now < logged_time && std::ranges::any_of(
                                  operations,
                                  [&](const Operation& step) {
                                    const UnixMs deadline =
                                        DeadlineAfter(step, 0, {logged_time, logged_time});
                                    return now < deadline && deadline <= logged_time;
                                  });
}

UnixMs DateToLog(const Attempt& write, const Replicator& log) {
  return write.sent_at != 0 && log.state().level >= log::kDatesLevel ? write.sent_at : 0;
}

uint64_t GroupNameOf(const Attempt& write) {
  return write.first_key().HashOf(GroupOf(write.steps.front().key));
}

// No operations stand for a refusal.
bool HasRoomToRemember(const log::RangeState& state, const Attempt& write,
                       std::span<const Operation> operations) {
  if (state.tables_size() <= kRetryBytesMaxForValues) return true;
  const bool returns_values =
      std::ranges::any_of(operations, wire::ReportsBytes) ||
      std::ranges::count_if(operations, wire::ReportsNumber) > kPlainNumberCount;
  const size_t write_bytes_max = returns_values ? kRetryBytesMaxForValues : kRetryBytesMax;
  const size_t bytes_max = operations.empty() ? kRetryBytesMaxForRefusals : write_bytes_max;
  const size_t freed =
      state.retries.bytes() - state.retries.BytesWithFloor(write.client, write.floor());
  return state.tables_size() - freed <= bytes_max;
}

}  // namespace

Writes::Writes(Lane& lane, Shared& shared, Replicator& log, RangeTime& time,
               Reads<wire::Lookup>& lookups, KeyUses::Range& uses)
    : lane_(lane),
      shared_(shared),
      log_(log),
      time_(time),
      lookups_(lookups),
      uses_(uses),
      admission_(lane, log),
      uncommitted_(lane.loop, lane.replies),
      keys_(lane, shared.values, log.range().id, log.state().history.terms.back().start),
      horizon_(lane.loop, log, lane.options.old_retries_size_max) {
  CountResults();
  for (const log::IntentId id : log.state().intents.ids()) {
    locks_.OnOpened(log.state().intents.At(id));
    inquirer_.OnOpened();
  }
}

Writes::~Writes() {
  shared_.intake.Drop(this);
  coordinator_.Stop();
  lane_.waiting_bytes -= waiting_bytes_;
}

void Writes::Submit(Attempt& write) {
  if (write.role == Attempt::Role::kFinish) return Queue(write);
  if (AnswerIfLogged(write)) return;
  if (write.withdrawn) return LogRefusal(write);
  if (RefuseIfLate(write)) return;
  const Admission::Applicant applicant = ApplicantFor(write);
  if (!write.in_doubt && !write.long_write && admission_.Sheds(applicant))
    return Refuse(write.to, Refusal::kBacklog);
  admission_.Passes(applicant) ? Admit(write) : AwaitAdmission(applicant, write);
}

void Writes::AwaitAdmission(const Admission::Applicant& applicant, Attempt& write) {
  if (!HasRoomToWait(write)) return;
  admission_.Wait(applicant, [this, kept = Keep(write)](Code code, Refusal why) {
    EndWait(*kept);
    if (code == Code::kRetry || !lane_.replies.IsOpen(kept->to))
      return lane_.replies.Fail(kept->to, Code::kRetry);
    if (AnswerIfLogged(*kept)) return;
    code == Code::kBusy ? TurnAway(*kept, code, why) : Admit(*kept);
  });
}

// The size of a write that must be decided is known only afterwards, and it then applies again.
Admission::Applicant Writes::ApplicantFor(Attempt& write) {
  write.size = !write.long_write && std::ranges::all_of(write.steps, wire::IsBlind)
                   ? Replicator::SizeOf(MutationsOf(write), "")
                   : std::min(CostOf(write), kKiB);
  write.size += MarkSizeOf(write);
  return admission_.ApplicantOf(write.party, write.size, write.puts());
}

std::span<const log::Mutation> Writes::MutationsOf(const Attempt& write) {
  std::vector<log::Mutation>& mutations = shared_.mutations;
  mutations.resize(write.steps.size());
  for (size_t i = 0; i < mutations.size(); ++i)
    new (&mutations[i]) log::Mutation(MutationOf(write.steps[i], {}));
  return mutations;
}

bool Writes::NeedsClocks(const Attempt& write) const {
  if (write.role != Attempt::Role::kWrite)
    return write.role == Attempt::Role::kPrepare && time_.has_deadlines();
  return time_.has_deadlines() || write.sets_deadlines() ||
         (write.across && write.across->has_deadlines());
}

void Writes::OnProgress() {
  keys_.OnCommit(log_.commit());
  locks_.OnCommit(log_.commit());
  coordinator_.OnProgress();
  if (const std::optional<Instant> newest = uncommitted_.Release(log_.commit()))
    admission_.OnCommit(lane_.loop.now() - *newest);
  CountResults();
  admission_.OnProgress();
}

void Writes::Abort() {
  aborted_ = true;
  lifetime_.Renew();
  lookups_.Abort(log_);  // They point into the groups.
  presence_checks_.clear();
  horizon_.Stop();
  uncommitted_.GiveUpAll();
  admission_.Abort();
  shared_.intake.Drop(this);
  due_groups_.clear();
  while (!paced_groups_.empty()) paced_groups_.Pop();
  // In an order that the simulator can repeat.
  std::vector<const Group*> groups;
  for (const auto& [name, group] : groups_) groups.push_back(group.get());
  std::ranges::sort(groups, {}, &Group::name);
  for (const Group* group : groups) {
    for (const Kept& write : group->queue.items().subspan(group->decided_count))
      lane_.replies.Fail(write->to,
                         write->locking == Locking::kTaken ? Code::kUncertain : Code::kRetry);
  }
  // Their transactions give up their intents as they end.
  for (const Group* group : groups) groups_.erase(uint64_t{group->name});
  for (const Kept& write : siding_.Clear()) lane_.replies.Fail(write->to, Code::kRetry);
  coordinator_.Stop();
  inquirer_.Stop();
  locks_.GiveUpWaiters();
}

bool Writes::HasRoomToWait(const Attempt& write) {
  const size_t share = lane_.options.shares.waiting_writes;
  // Those that wait may need a Finish.
  if (waiting_bytes_ >= (lane_.waiting_bytes >= share ? kWaitingBytesMin : share / 2) &&
      write.role != Attempt::Role::kFinish) {
    Refuse(write.to, Refusal::kQueue);
    return false;
  }
  BeginWait(write);
  return true;
}

void Writes::BeginWait(const Attempt& write) {
  waiting_bytes_ += CostOf(write);
  lane_.waiting_bytes += CostOf(write);
}

void Writes::EndWait(const Attempt& write) {
  WEIR_CHECK(waiting_bytes_ >= CostOf(write));
  waiting_bytes_ -= CostOf(write);
  lane_.waiting_bytes -= CostOf(write);
  if (write.tag != 0) siding_.OnEnded(write.tag);
}

bool Writes::AnswerIfLogged(const Attempt& write) {
  if (write.role != Attempt::Role::kWrite) return false;
  const auto outcomes = log_.retries().Find(write.client, write.number);
  if (!outcomes) return false;
  repeated.Add();
  Acknowledge(write.to, *outcomes);
  return true;
}

bool Writes::AwaitsPredecessor(const Attempt& write) const {
  return write.after_distance != 0 && write.after_distance <= write.floor_distance &&
         !log_.retries().IsDoneWith(write.client, write.number - write.after_distance) &&
         !log_.retries().Find(write.client, write.number - write.after_distance);
}

bool Writes::RefuseIfOutOfPlace(const Attempt& write, bool as_refusal) {
  const log::RetryTable& retries = log_.retries();
  const bool is_in_bounds =
      write.is_in_bounds || log_.range().bounds.Contains(write.steps.front().key);
  if (!is_in_bounds || log_.state().sealed != 0) {
    lane_.replies.Fail(write.to, Code::kRetry, "the range was split or joined");
  } else if (write.role == Attempt::Role::kFinish) {
    return false;
  } else if (const uint64_t floor = retries.FloorOf(write.client); write.number < floor) {
    // The client goes on one lag above this, which is the owner's time if that passes the floor.
    const Fixed64 next_floor = floor <= lane_.loop.WallTime() ? horizon_.HighestByClock() : floor;
    lane_.replies.Fail(write.to, Code::kStaleNumber, Encoded(next_floor));
  } else if (AwaitsPredecessor(write)) {
    lane_.replies.Fail(write.to, Code::kOutOfOrder);
  } else if (!HasRoomToRemember(log_.state(), write,
                                as_refusal ? write.steps.first(0) : write.all_steps())) {
    const bool settles = write.in_doubt && HasRoomToRemember(log_.state(), write, {});
    settles ? LogRefusal(write) : Refuse(write.to, Refusal::kRetries);
  } else {
    const log::Phase& phase = log_.state().secondary.phase;
    const bool is_read_only = phase.read_only() || phase.term < lane_.directory.read_only_term();
    return is_read_only && !as_refusal && RefuseIfReadOnly(write);
  }
  return true;
}

bool Writes::RefuseIfReadOnly(const Attempt& write) {
  // The parts of one that only reads could be of two points.
  if (write.writes() || (write.is_linked() && log_.state().secondary.follows())) {
    Fail(write, Code::kDenied, wire::kReadOnly);
  } else if (ShownPosition(log_) == kHidden) {
    lane_.replies.Fail(write.to, Code::kRetry, kWhyHidden);
  } else {
    return false;
  }
  return true;
}

// Nothing that waits may come between the last such check and Log(). An earlier one only saves
// work.
bool Writes::RefuseIfLate(const Attempt& write) {
  using enum KeyUses::Range::Verdict;
  const KeyUses::Range::Verdict verdict = uses_.Judge(write.place);
  if (verdict == kMayBeLogged &&
      !(write.across && KeyUses::Range::IsOvertakenBy(write.place, write.across->last_use()))) {
    return false;
  }
  late.Add();
  if (verdict == kOtherClock) {
    lane_.replies.Fail(write.to, Code::kRetry, "the write's deadline is not by its owner's clock");
    return true;
  }
  if (write.insists && !write.in_doubt) {
    uses_.Reserve(write.place);
    if (write.across) coordinator_.ReserveParts(*write.across);
  }
  write.in_doubt ? LogRefusal(write) : Refuse(write.to, Refusal::kOvertaken);
  return true;
}

void Writes::Admit(Attempt& write) {
  const auto is_plain = [this](const Operation& step) {
    return wire::IsBlind(step) && !(wire::SetsDeadline(step) && time_.IsNeededFor(step));
  };
  if (write.is_linked()) {
    if (!RefuseIfBelowLevel(write)) write.across ? AdmitAcross(write) : Queue(write);
    return;
  }
  if (write.long_write || !std::ranges::all_of(write.steps, is_plain) ||
      (write.is_marked && time_.AnyMayHavePassed()) ||
      (!(locks_.empty() && siding_.empty()) && MeetsTransaction(write))) {
    return Queue(write);
  }
  if (!groups_.empty()) {
    const auto group = groups_.find(GroupNameOf(write));
    if (group != groups_.end() && !MayPass(*group->second, write)) return Queue(write);
  }
  if (RefuseIfOutOfPlace(write) || RefuseIfLate(write)) return;
  Log(write, MutationsOf(write), "");
}

// The writes behind the long one have yet to read, so they will see this one.
bool Writes::MayPass(Group& group, const Attempt& write) {
  const auto is_read = [&](const Operation& step) {
    return group.values().Find(step.key) != nullptr;
  };
  return group.long_write() != nullptr && !AwaitsPredecessor(write) &&
         std::ranges::none_of(write.steps, is_read);
}

void Writes::Queue(Attempt& write) {
  if (!HasRoomToWait(write)) return;
  const bool follows = !siding_.empty() && siding_.HoldsPredecessorOf(write);
  follows ? siding_.AddFollower(Keep(write)) : Enqueue(Keep(write));
}

void Writes::Enqueue(Kept kept) {
  const auto [named, is_new] = groups_.try_emplace(GroupNameOf(*kept));
  if (is_new) {
    named->second = shared_.groups.Make(*this, named->first);
    named->second->first_key = KeySlots::KeyOf(kept->hash);
    named->second->first_place = kept->place.get();
    due_groups_.push_back(named->second.get());
    turn_end_.Schedule();
  }
  kept->queued = lane_.clocks.Now();
  if (NeedsClocks(*kept) && std::exchange(asked_since_, kept->queued) != kept->queued)
    time_.clocks().AskSince(kept->queued);
  if (named->second->stage != Stage::kDue) ReadAhead(*named->second, *kept);
  named->second->queue.Push(std::move(kept));
}

void Writes::ReadAhead(Group& group, const Attempt& write) {
  const Operation& step = write.steps.front();
  const bool is_in_next_batch = group.queue.size() - group.batch_size < kBatchKeyCountWanted;
  if (write.reading_steps().size() != 1 || !wire::ReadsKey(step) ||
      Values::Entry(step).needs_bytes() || !is_in_next_batch || !log_.serving() ||
      group.values().Find(step.key) != nullptr ||
      keys_.recent_keys().MayHaveChanged(write.hash, log_.commit())) {
    return;
  }
  if (auto done = group.reads_ahead.Add(step.key, log_.commit())) {
    keys_.recent_keys().Watch();
    LookUp(write.first_key(), /*presence_only=*/true, std::move(done));
  }
}

void Writes::TurnAway(const Attempt& write, Code code, Refusal why) {
  if (code == Code::kBusy && !write.in_doubt) return Refuse(write.to, why);
  Fail(write, code, WordsOf(why));
}

void Writes::Fail(const Attempt& write, Code code, std::string_view detail) {
  const bool settles = write.in_doubt && rpc::IsFinal(code);
  settles ? LogRefusal(write) : lane_.replies.Fail(write.to, code, detail);
}

// A write in doubt would be retried until it ended as unknown. Its refusal is as small as an
// erasure, and is logged like one.
void Writes::LogRefusal(const Attempt& write) {
  if (!HasRoomToWait(write)) return;
  Attempt refusal = write.Stub();
  refusal.size = Replicator::SizeOf({}, wire::kRefusedOutcomes);
  const Need need{refusal.size, wire::Priority::kErase};
  admission_.Wait({.party = write.party, .need = need, .decided = true},
                  [this, kept = Keep(refusal)](Code code, Refusal why) {
                    EndWait(*kept);
                    if (code != Code::kOk) return lane_.replies.Fail(kept->to, code, WordsOf(why));
                    if (AnswerIfLogged(*kept) || RefuseIfOutOfPlace(*kept, /*as_refusal=*/true))
                      return;
                    refusals_logged.Add();
                    Log(*kept, {}, wire::kRefusedOutcomes);
                  });
}

// A pause may be found on another thread at any time, so the write's clock may have ended already.
void Writes::CheckMayLand(const Attempt& write, std::string_view key) const {
  WEIR_CHECK(!write.withdrawn);
  WEIR_CHECK(log_.state().sealed == 0);
  if (!write.is_in_bounds) WEIR_CHECK(log_.range().bounds.Contains(key));
  WEIR_CHECK((write.place != nullptr) == write.has_lease_period);
  WEIR_CHECK(uses_.Judge(write.place) != KeyUses::Range::Verdict::kOvertaken);
}

void Writes::Log(Attempt& write, std::span<const log::Mutation> mutations,
                 std::string_view outcomes, KeyStates::Reading* reading) {
  if (!mutations.empty()) CheckMayLand(write, mutations.front().key);
  Buffer marked;
  if (write.is_marked && outcomes != wire::kRefusedOutcomes) [[unlikely]] {
    wire::Mark{{log_.epoch(), log_.Mark(write.hash)}, wire::Mark::TagOf(write.party, write.hash)}
        .Put(marked);
    marked.Append(outcomes);
    outcomes = marked.view();
  }
  const log::Entry entry{.write = {write.client, write.number, write.floor_distance, outcomes,
                                   static_cast<uint32_t>(mutations.size())},
                         .sent_at = mutations.empty() ? 0 : DateToLog(write, log_)};
  write.is_linked() ? LogLinked(write, entry, mutations) : log_.AppendEntry(entry, mutations);
  keys_.OnLogged(mutations, write.first_key(), log_.appended(), reading);
  for (const log::Mutation& mutation : mutations) {
    if (mutation.deadline != 0) time_.OnDeadlineLogged(mutation.deadline);
  }
  // One that insists may have a reservation to end.
  if (write.place != nullptr && (!mutations.empty() || write.insists))
    uses_.OnLogged(std::move(write.place), log_.appended());
  write.place = nullptr;
  if (outcomes.size() > Quota::kSmallSize || (write.is_linked() && write.size > Quota::kSmallSize))
    lane_.on_large_outcomes(log_.range().id, log_.state().tables_size());
  if (write.role == Attempt::Role::kWrite) logged.Add();
  admission_.OnLogged(write.party, write.size);
  write.locking == Locking::kFirst ? void(write.locking = Locking::kTaken)
                                   : Acknowledge(write.to, outcomes);
  horizon_.RaiseIfDue();
}

void Writes::LogClear(Attempt& write, const Effect& effect) {
  CheckMayLand(write, effect.cleared->start);
  const std::string_view outcomes = effect.outcomes.view();
  log_.Append(log::Kind::kClear,
              log::Clear{{write.client, write.number, write.floor_distance, outcomes},
                         *effect.cleared,
                         {DateToLog(write, log_)}});
  keys_.OnCleared(*effect.cleared, log_.appended());
  uses_.OnLogged(std::move(write.place), log_.appended());
  logged.Add();
  Acknowledge(write.to, outcomes);
  horizon_.RaiseIfDue();
  CountUnforeseen(kClearSize + kClearSizePerKeyByte * write.operations.size() +
                  kClearSizePerBatch * keys_.reading_count());
}

void Writes::Acknowledge(Item to, std::string_view outcomes) {
  if (log_.commit() >= log_.appended()) return lane_.replies.Succeed(to, outcomes);
  uncommitted_.Add(log_.appended(), to, outcomes);
}

void Writes::Refuse(Item to, Refusal why) {
  CountRefusal(why);
  ++lane_.totals.refused_writes;
  if (why == Refusal::kLane) return lane_.replies.Fail(to, Code::kOverloaded);
  if (why != Refusal::kQuorum) return lane_.replies.Fail(to, Code::kBusy, WordsOf(why));
  lane_.replies.Fail(to, Code::kBusy, NamingAbsentees(WordsOf(why), log_));
}

void Writes::CountResults() {
  results_memory_ = {lane_.results_memory, log_.state().tables_size()};
  horizon_.Watch();
}

// The results that the write lets the range forget make room for its own.
bool Writes::HasRoomForResult(const Attempt& write, size_t size) const {
  if (size <= kPlainResultSize || lane_.results_memory.HasRoom(size)) return true;
  const log::RetryTable& retries = log_.retries();
  return retries.BytesWithFloor(write.client, write.floor()) + size <= retries.bytes();
}

Duration Writes::PatienceLeft(const Attempt& write) const {
  return lane_.replies.ArrivalOf(write.to) + kQueuePatience - lane_.loop.now();
}

void Writes::Group::Foresee(const void* group) {
  const Group& batch = *static_cast<const Group*>(group);
  PrefetchObject(*batch.queue.front());
  if (batch.first_place != nullptr) Prefetch(batch.first_place, 2 * kCacheLineSize);
  batch.writes.lane_.key_slots.Prefetch(batch.first_key);
  PrefetchKey(batch.writes.groups_, batch.name);
}

// The list may grow meanwhile, and each visit may end its own group.
template <class Visit>
void Writes::ForEach(const std::vector<Group*>& groups, Visit visit) {
  for (size_t i = 0; i < groups.size(); ++i) {
    if (i + 4 < groups.size()) PrefetchObject(*groups[i + 4]);
    if (i + 2 < groups.size()) Group::Foresee(groups[i + 2]);
    visit(*groups[i]);
  }
}

// So that the writes that arrive together share a batch. One that ends at once is due again.
void Writes::BeginDueBatches() {
  ForEach(due_groups_, [this](Group& batch) { BeginBatch(batch); });
  due_groups_.clear();
}

void Writes::BeginBatch(Group& batch) {
  batch.Move(Stage::kDue, Stage::kAwaitsCommit);
  const auto queue = batch.queue.items();
  const size_t overdue_count =
      std::ranges::find_if_not(queue, [&](const Kept& write) { return HasWaitedTooLong(*write); }) -
      queue.begin();
  if (overdue_count > 0) return RefuseBatch(batch, overdue_count);
  FormBatch(batch);
  const auto read = [this, &batch] {
    batch.Move(Stage::kAwaitsCommit, Stage::kReading);
    StartReads(batch);
  };
  if (MayReadAtOnce(batch)) {
    if (!MayLockFirst(batch)) return read();
    batch.undecided().locking = Locking::kFirst;
    return Resume(batch, Stage::kAwaitsCommit);
  }
  log_.AfterCommit(lifetime_.Guard([this, &batch, read](bool committed) {
    if (!committed) return RefuseBatch(batch, batch.queue.size());
    // More have queued meanwhile. A new batch would not know of an uncommitted clear.
    if (log_.commit() >= keys_.cleared_at() && batch.long_write() == nullptr) FormBatch(batch);
    read();
  }));
}

void Writes::RefuseBatch(Group& batch, size_t size) {
  batch.batch_size = static_cast<uint32_t>(size);
  batch.failure = Code::kBusy;
  if (batch.queue.front()->tag != 0) {
    batch.why = WhyWaitEnds(*batch.queue.front());
    siding_.ExpireSoon();
  }
  Resume(batch, Stage::kAwaitsCommit);
}

void Writes::FormBatch(Group& batch) {
  WEIR_CHECK(batch.stage == Stage::kAwaitsCommit);
  WEIR_CHECK(batch.decided_count + batch.reads_started + batch.reads_pending == 0);
  Values& values = batch.values();
  if (batch.long_write() != nullptr) {
    batch.batch_size = 1;
    return batch.reading.Begin(keys_, values, /*lent=*/true);
  }
  values.Clear();
  batch.batch_size = 0;
  bool has_deadlines = time_.has_deadlines();
  for (const Kept& write : batch.queue.items()) {
    const bool is_full = values.entries().size() >= kBatchKeyCountWanted ||
                         write->steps.size() > kBatchKeyCountWanted || write->long_write;
    if (batch.batch_size > 0 && is_full) break;
    has_deadlines = has_deadlines || write->sets_deadlines();
    values.Want(write->reading_steps(), has_deadlines);
    if (values.entries().size() >= kBatchKeyCountWanted) values.Sort();
    ++batch.batch_size;
  }
  values.Sort();
  batch.reading.Begin(keys_, values, /*lent=*/false);
}

bool Writes::MayReadAtOnce(Group& batch) {
  if (!log_.serving()) return false;  // The adopted log may have uncommitted writes to any key.
  if (batch.long_write() != nullptr) return batch.values().entries().empty();
  const HashedKey first = batch.queue.front()->first_key();
  return std::ranges::all_of(batch.values().entries(), [&](const Values::Entry& entry) {
    return entry.known() ||
           !keys_.recent_keys().MayHaveChanged(first.HashOf(entry.key()), log_.commit());
  });
}

// The reads need no confirmation, because their outcomes are answered only once they commit.
void Writes::StartReads(Group& batch) {
  WEIR_CHECK(batch.stage == Stage::kReading);
  const std::span<Values::Entry> entries = batch.values().entries();
  // The extra one keeps the batch open, should a read fail at once.
  ++batch.reads_pending;
  const bool is_first = batch.reads_started == 0;
  while (batch.failure == Code::kOk && !batch.reading.spoiled() &&
         batch.reads_started < entries.size() && batch.reads_pending <= kPendingReadCountMax) {
    Values::Entry& entry = entries[batch.reads_started++];
    if (entry.known()) continue;
    ++batch.reads_pending;
    // It is small enough to need no allocation.
    const auto on_read = [&batch, &entry](const auto& result) {
      Writes& writes = batch.writes;
      if (writes.aborted_) return;
      const bool is_disputed = result.code == Code::kDamaged && entry.only_erased();
      is_disputed ? writes.ReadPresence(batch, entry) : writes.OnRead(batch, entry, result);
    };
    const HashedKey key{entry.key(), batch.queue.front()->first_key().HashOf(entry.key())};
    if (entry.needs_bytes() || !batch.reads_ahead.HandOver(key, keys_.recent_keys(), on_read))
      LookUp(key, /*presence_only=*/!entry.needs_bytes(), on_read, {&batch, Group::Foresee});
  }
  if (is_first) batch.reads_ahead.Clear();
  if (--batch.reads_pending == 0) Resume(batch, Stage::kReading);
}

void Writes::LookUp(const HashedKey& key, bool presence_only, Reads<wire::Lookup>::Done done,
                    Reads<wire::Lookup>::Subject subject) {
  lookups_.Start(log_,
                 {.point = {.at = PinnedPosition(log_)},
                  .key = key.key,
                  .presence_only = presence_only,
                  .slack = SlackOf(key.hash),
                  .for_write = true},
                 Reads<wire::Lookup>::Confirm::kNo, std::move(done), /*session=*/0, subject);
}

void Writes::OnRead(Group& batch, Values::Entry& entry, const Reads<wire::Lookup>::Result& result) {
  if (result.code == Code::kDamaged && batch.long_write() == nullptr) {
    batch.has_damage = true;
  } else if (batch.failure == Code::kOk) {
    batch.failure = result.code;
  }
  if (batch.failure == Code::kOk && result.code == Code::kOk && !entry.known()) {
    const auto& [value, omitted_size, deadline, at] = result.reply;
    value && !entry.needs_bytes() ? entry.SetSize(omitted_size, deadline)
                                  : entry.Set(value, deadline);
    const size_t size = entry.held_size();
    if (batch.value_memory.size() + size > kBatchValueBytesMax) {
      batch.failure = Code::kTooLarge;
    } else if (size > 0 && !lane_.reads_memory.HasRoom(size)) {
      batch.failure = Code::kBusy;
    }
    batch.value_memory = {lane_.reads_memory, batch.value_memory.size() + size};
  }
  --batch.reads_pending;
  StartReads(batch);
}

// Copies that dispute a value may yet agree that there is one. They tell no deadline, so the time
// is logged first.
void Writes::ReadPresence(Group& batch, Values::Entry& entry) {
  const auto on_found = [this, &batch, &entry](std::optional<bool> is_present) {
    Reads<wire::Lookup>::Result result{.code = is_present.has_value() ? Code::kOk : Code::kDamaged};
    if (is_present.value_or(false)) result.reply.value = "";
    OnRead(batch, entry, result);
  };
  const auto check = [this, &batch, &entry, on_found](bool committed) {
    if (!committed) return OnRead(batch, entry, {.code = Code::kRetry});
    presence_checks_.emplace_back(lane_, log_, entry.key(), lifetime_.Guard(on_found));
    lane_.loop.Defer(lifetime_.Guard(
        [this] { presence_checks_.remove_if(std::mem_fn(&AgreementCheck::ended)); }));
  };
  if (!time_.has_deadlines()) return check(true);
  time_.ReachAndCommit(log_.state().deadline_max, lifetime_.Guard(check));
}

void Writes::Resume(Group& batch, Stage from) {
  batch.Move(from, Stage::kDeciding);
  if (batch.reading.spoiled() && batch.failure == Code::kOk) batch.failure = Code::kRetry;
  for (; batch.decided_count < batch.batch_size; ++batch.decided_count) {
    const Attempt& write = batch.undecided();
    if (AnswerIfLogged(write)) {
      // Another attempt has been decided.
    } else if (write.locking == Locking::kTaken) {
      VoteUnderLock(batch);
    } else if (batch.failure == Code::kTooLarge) {
      Fail(write, Code::kTooLarge, "a transaction may read 128 MiB of values at most");
    } else if (batch.failure != Code::kOk) {
      TurnAway(write, batch.failure, batch.why);
    } else if (batch.has_damage && !batch.values().KnowsAll(write.reading_steps())) {
      TurnAway(write, Code::kDamaged, Refusal::kUnread);
    } else if (!siding_.empty() && siding_.KnowsPredecessorOf(write) && AwaitsPredecessor(write)) {
      if (Kept follower = TakeAside(batch)) siding_.AddFollower(std::move(follower));
    } else if (!RefuseIfOutOfPlace(write) && !RefuseIfLate(write)) {
      batch.Move(Stage::kDeciding, Decide(batch));
      if (batch.stage == Stage::kReading) return ReadUnderLock(batch);
      if (batch.stage != Stage::kDeciding) return;
    }
    EndWait(write);
  }
  EndBatch(batch);
}

void Writes::EndBatch(Group& batch) {
  batch.reading.End();
  if (batch.long_write() != nullptr) {
    // Even freeing it takes long.
    lane_.options.worker->Submit([unused = batch.queue.Pop()->long_write] {});
    --batch.batch_size;
  }
  if (batch.queue.size() == batch.batch_size) return void(groups_.erase(uint64_t{batch.name}));
  batch.shared_values.Clear();
  for (; batch.batch_size > 0; --batch.batch_size) batch.queue.Pop();
  batch.decided_count = batch.reads_started = 0;
  batch.value_memory = {};
  batch.failure = Code::kOk;
  batch.has_damage = false;
  batch.why = Refusal::kUnread;
  batch.Move(Stage::kDeciding, Stage::kDue);
  due_groups_.push_back(&batch);
  turn_end_.Schedule();
}

Writes::Stage Writes::Decide(Group& batch) {
  KeptAttempt& write = batch.undecided();
  if (write.is_linked() || !locks_.empty()) {
    if (const std::optional<Stage> next = HeedTransactions(batch)) return *next;
  }
  const auto turn_away = [&](Refusal why) {
    TurnAway(write, Code::kBusy, why);
    return Stage::kDeciding;
  };
  const UnixMs logged_time = log_.state().time;
  const std::optional<TimeSpan> clocks =
      NeedsClocks(write) ? time_.clocks().Since(write.queued) : TimeSpan{logged_time, logged_time};
  if (!clocks) {
    AwaitClocks(batch, write.queued);
    return Stage::kAwaitsClocks;
  }
  if (NamesDeadlineBetween(write.all_steps(), clocks->latest, logged_time))
    return turn_away(Refusal::kClocks);
  const TimeSpan now = time_.At(*clocks);
  LongWrite* const delegated =
      write.long_write && !write.long_write->uses_watches ? write.long_write.get() : nullptr;
  // While the worker had it, a reader may have seen one of its keys expire.
  if (delegated != nullptr &&
      !(delegated->effect && delegated->effect->HoldsAt(logged_time, now))) {
    LongWrite::Evaluate(lane_, write.long_write, now,
                        lifetime_.Guard([this, &batch] { Resume(batch, Stage::kAwaitsWorker); }));
    return Stage::kAwaitsWorker;
  }
  const bool clears = write.steps.front().kind == Operation::Kind::kEraseRange;
  if (const std::optional<Stage> next = KeepPace(batch, clears)) return *next;
  if (clears && !clear_limit_.Admits(log_)) return turn_away(Refusal::kClears);
  if (clears) return LogIfRoom(batch, EvaluateClear(write.steps.front(), log_.range().bounds), now);
  if (delegated != nullptr) return LogIfRoom(batch, *delegated->effect, now);
  Effect effect =
      Evaluate(write.all_steps(), batch.values(), keys_.watches(), now, std::move(shared_.outcomes),
               write.across ? &write.across->values() : nullptr);
  if (write.across && coordinator_.ClocksClash(*write.across, effect, *clocks, now))
    return turn_away(Refusal::kClocks);
  if (write.across && !coordinator_.PutDeliveries(*write.across, effect, now, shared_.bodies)) {
    Fail(write, Code::kTooLarge, Coordinator::kDeliveriesTooLarge);
    return Stage::kDeciding;
  }
  return LogAndReuse(batch, std::move(effect), now);
}

std::optional<Writes::Stage> Writes::KeepPace(Group& batch, bool clears) {
  const Attempt& write = batch.undecided();
  if (unforeseen_size_ < kUnforeseenSizeMax || !(clears || MayLogUnforeseen(write)))
    return std::nullopt;
  if (HasWaitedTooLong(write) || (clears && paced_groups_.size() >= kWaitingClearCountMax)) {
    TurnAway(write, Code::kBusy, Refusal::kBacklog);
    return Stage::kDeciding;
  }
  paced_groups_.Push(&batch);
  return Stage::kAwaitsPace;
}

// The next write has the room of its outcomes.
Writes::Stage Writes::LogAndReuse(Group& batch, Effect&& effect, TimeSpan now) {
  const Stage next = LogIfRoom(batch, effect, now);
  if (effect.outcomes.capacity() <= Quota::kSmallSize)
    shared_.outcomes = std::move(effect.outcomes);
  return next;
}

// The batches that queued at one moment wait together.
void Writes::AwaitClocks(Group& batch, Moment since) {
  std::shared_ptr<std::vector<Group*>> batches = last_awaiting_.lock();
  if (std::exchange(last_awaited_, since) != since || batches == nullptr) {
    last_awaiting_ = batches = std::make_shared<std::vector<Group*>>();
    time_.clocks().Await(since, lifetime_.Guard([this, batches](std::optional<TimeSpan> span) {
      last_awaiting_.reset();
      ForEach(*batches, [&](Group& waiting) {
        if (!span) waiting.failure = Code::kRetry;
        Resume(waiting, Stage::kAwaitsClocks);
      });
    }));
  }
  batches->push_back(&batch);
}

// The reader who has stopped the time may be waiting for a Finish in this group's queue.
Writes::Stage Writes::AwaitTime(Group& batch, UnixMs deadline, TimeSpan now) {
  if (Kept waiting = TakeAside(batch)) {
    const uint64_t tag = siding_.Add(std::move(waiting)).tag;
    time_.CommitPastStops(deadline, now,
                          lifetime_.Guard([this, tag](bool /*committed*/) { siding_.Wake(tag); }));
  }
  return Stage::kDeciding;
}

Writes::Stage Writes::LogIfRoom(Group& batch, const Effect& effect, TimeSpan now) {
  Attempt& write = batch.undecided();
  if (effect.lengthens_life) {
    TurnAway(write, Code::kBusy, Refusal::kLife);
    return Stage::kDeciding;
  }
  // A read at its mark must not find a key that has expired by now.
  const UnixMs passed = std::max(effect.passed, write.is_marked ? log_.state().deadline_max : 0);
  if (!time_.Reach(passed, now)) return AwaitTime(batch, passed, now);
  if (!HasRoomForResult(write, effect.outcomes.size())) {
    TurnAway(write, Code::kBusy, Refusal::kRetries);
    return Stage::kDeciding;
  }
  write.size = Replicator::SizeOf(effect.mutations, effect.outcomes.view()) + MarkSizeOf(write) +
               (write.is_linked() ? kVarintSizeMax + shared_.bodies.size() : 0);
  auto applicant = admission_.ApplicantOf(write.party, write.size, write.puts());
  applicant.decided = true;
  if (!admission_.Passes(applicant)) {
    admission_.Wait(applicant, lifetime_.Guard([this, &batch](Code code, Refusal why) {
      if (code != Code::kOk) batch.failure = code;
      batch.why = why;
      Resume(batch, Stage::kAwaitsRoom);
    }));
    return Stage::kAwaitsRoom;
  }
  if (effect.cleared) {
    LogClear(write, effect);
  } else if (write.long_write) {
    Log(write, effect.mutations, effect.outcomes.view());
  } else {
    Log(write, effect.mutations, effect.outcomes.view(), &batch.reading);
    write.role == Attempt::Role::kFinish ? keys_.KeepSums(effect.mutations)
                                         : keys_.KeepSums(write.steps, batch.reading);
  }
  CountResults();
  if (effect.failure == wire::Failure::kCheck) {
    failed_guards.Add();
    ++lane_.totals.failed_guards.value;
  }
  if (MayLogUnforeseen(write)) CountUnforeseen(write.size - std::min(write.size, CostOf(write)));
  return Stage::kDeciding;
}

void Writes::CountUnforeseen(size_t size) {
  unforeseen_size_ += size;
  if (unforeseen_size_ < kUnforeseenSizeMax) return;
  log_.AfterCommit(lifetime_.Guard([this](bool committed) {
    unforeseen_size_ = 0;
    // The groups take turns. One whose turn has not come keeps its place, until its time is up.
    while (!paced_groups_.empty() && (unforeseen_size_ < kUnforeseenSizeMax ||
                                      HasWaitedTooLong(paced_groups_.front()->undecided()))) {
      Group& batch = *paced_groups_.Pop();
      if (!committed) {
        batch.failure = Code::kBusy;
        batch.why = Refusal::kBacklog;
      }
      Resume(batch, Stage::kAwaitsPace);
    }
  }));
}

}  // namespace weir::owner
