#include "compute/owner/writes/writes.h"

#include <absl/cleanup/cleanup.h>

#include <functional>
#include "common/base/check.h"

#include "common/base/counter.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using rpc::Code;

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
// a range logs only this much of such bytes for each commit, and the writes behind them wait.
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
Counter refusals_logged("weir_owner_refusals_logged_total",
                        "Writes in doubt that were refused for good");

size_t CostOf(const wire::Write& request) { return 256 + request.operations.size(); }

uint64_t PartyOf(const wire::Write& request) { return request.client + request.party; }

bool MayLogUnforeseen(std::span<const Operation> operations) {
  return std::ranges::any_of(operations, [](const Operation& step) {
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

bool HasKeyIn(std::span<const Values::Entry> sorted, const Bounds& keys) {
  const auto first =
      std::ranges::lower_bound(sorted, std::string_view(keys.start), {}, &Values::Entry::key);
  return first != sorted.end() && keys.Contains(first->key());
}

// No operations stand for a refusal.
bool HasRoomToRemember(const log::RetryTable& retries, const wire::Write& request,
                       std::span<const Operation> operations) {
  if (retries.bytes() <= kRetryBytesMaxForValues) return true;
  const bool returns_values =
      std::ranges::any_of(operations, wire::ReportsBytes) ||
      std::ranges::count_if(operations, wire::ReportsNumber) > kPlainNumberCount;
  const size_t write_bytes_max = returns_values ? kRetryBytesMaxForValues : kRetryBytesMax;
  const size_t bytes_max = operations.empty() ? kRetryBytesMaxForRefusals : write_bytes_max;
  return retries.bytes() <= bytes_max ||
         retries.BytesWithFloor(request.client, request.number - request.floor_distance) <=
             bytes_max;
}

}  // namespace

Writes::Waiting::Waiting(Requester reply_to, const wire::Write& attempt,
                         std::span<const Operation> steps, KeyUses::Place its_place)
    : to(reply_to),
      request(attempt),
      place(std::move(its_place)),
      steps_(steps.begin(), steps.end()) {
  bytes_.Append(attempt.operations);
  request.operations = bytes_.view();
  for (Operation& step : steps_) {
    for (std::string_view* field : {&step.key, &step.value, &step.expected}) {
      const size_t offset = field->empty() ? 0 : field->data() - attempt.operations.data();
      *field = request.operations.substr(offset, field->size());
    }
  }
}

Writes::Waiting::Waiting(Requester reply_to, std::shared_ptr<LongWrite> write,
                         KeyUses::Place its_place)
    : to(reply_to),
      request(write->request),
      long_write(std::move(write)),
      place(std::move(its_place)) {}

Writes::Writes(Lane& lane, Replicator& log, RangeTime& time, Reads<wire::Lookup>& lookups,
               KeyUses::Range& uses)
    : lane_(lane),
      log_(log),
      time_(time),
      lookups_(lookups),
      uses_(uses),
      admission_(lane, log),
      uncommitted_(
          lane.loop, Replicator::kPatience,
          [this](Acknowledgment& write) { lane_.server.Fail(write.to, Code::kUncertain); }),
      watches_(lane.watches, lane.loop.Random(), log.range().id,
               log.state().history.terms.back().start),
      horizon_(lane.loop, log, lane.options.old_retries_size_max) {
  CountResults();
}

void Writes::Submit(Requester to, const wire::Write& request, std::span<const Operation> operations,
                    KeyUses::Place place) {
  if (AnswerIfLogged(to, request)) return;
  if (request.withdrawn) return LogRefusal(Waiting(to, request, operations));
  if (RefuseIfLate(to, request, operations, place)) return;
  const Admission::Applicant applicant = ApplicantFor(request, operations);
  if (!request.in_doubt && admission_.Sheds(applicant)) return Refuse(to, Refusal::kBacklog);
  if (admission_.Passes(applicant)) return Admit(to, request, operations, std::move(place));
  if (HasRoomToWait(to, request))
    AwaitAdmission(applicant, Waiting(to, request, operations, std::move(place)));
}

void Writes::Submit(Requester to, const wire::Write& request,
                    const std::shared_ptr<LongWrite>& write, KeyUses::Place place) {
  if (AnswerIfLogged(to, request)) return;
  if (request.withdrawn) return LogRefusal(Waiting(to, write, nullptr));
  if (RefuseIfLate(to, request, write->operations, place)) return;
  const auto applicant = admission_.ApplicantOf(PartyOf(request), kKiB, write->puts);
  if (admission_.Passes(applicant)) return Queue(Waiting(to, write, std::move(place)));
  if (HasRoomToWait(to, request)) AwaitAdmission(applicant, Waiting(to, write, std::move(place)));
}

void Writes::AwaitAdmission(const Admission::Applicant& applicant, Waiting write) {
  admission_.Wait(applicant, [this, write = std::move(write)](Code code, Refusal why) mutable {
    EndWait(write.request);
    if (!lane_.server.IsOpen(write.to)) return;
    if (code == Code::kRetry) return lane_.server.Fail(write.to, code);
    if (AnswerIfLogged(write.to, write.request)) return;
    if (code == Code::kBusy) return TurnAway(write, code, why);
    if (write.long_write) return Queue(std::move(write));
    Admit(write.to, write.request, write.steps(), std::move(write.place));
  });
}

// The size of a write that must read is known only afterwards, and it then applies again.
Admission::Applicant Writes::ApplicantFor(const wire::Write& request,
                                          std::span<const Operation> operations) {
  const size_t size = std::ranges::all_of(operations, wire::IsBlind)
                          ? Replicator::SizeOf(MutationsOf(operations), "")
                          : std::min(CostOf(request), kKiB);
  return admission_.ApplicantOf(PartyOf(request), size, wire::HasPut(operations));
}

std::span<const log::Mutation> Writes::MutationsOf(std::span<const Operation> operations) {
  std::vector<log::Mutation>& mutations = lane_.mutations;
  mutations.resize(operations.size());
  for (size_t i = 0; i < operations.size(); ++i) mutations[i] = MutationOf(operations[i], {});
  return mutations;
}

bool Writes::NeedsClocks(const Waiting& write) const {
  return time_.has_deadlines() ||
         (write.long_write ? write.long_write->sets_deadlines
                           : std::ranges::any_of(write.steps(), wire::SetsDeadline));
}

void Writes::OnProgress() {
  recent_keys_.OnCommit(log_.commit());
  std::optional<Instant> newest;
  uncommitted_.Release(log_.commit(), [&](const Acknowledgment& write) {
    Answer(write.to, write.outcomes);
    newest = write.since;
  });
  if (newest) admission_.OnCommit(lane_.loop.now() - *newest);
  CountResults();
  admission_.OnProgress();
}

void Writes::Abort() {
  lifetime_.Renew();
  presence_checks_.clear();
  horizon_.Stop();
  uncommitted_.GiveUpAll();
  admission_.Abort();
  due_groups_.clear();
  reading_groups_.clear();
  while (!paced_groups_.empty()) paced_groups_.Pop();
  for (const auto& [name, group] : std::exchange(groups_, {})) {
    for (const Waiting& write : group.queue.items().subspan(group.decided_count))
      lane_.server.Fail(write.to, Code::kRetry);
  }
}

bool Writes::HasRoomToWait(Requester to, const wire::Write& request) {
  const size_t share = lane_.options.shares.waiting_writes;
  if (waiting_bytes_ >= (lane_.waiting_bytes >= share ? kWaitingBytesMin : share / 2)) {
    Refuse(to, Refusal::kQueue);
    return false;
  }
  waiting_bytes_ += CostOf(request);
  lane_.waiting_bytes += CostOf(request);
  return true;
}

void Writes::EndWait(const wire::Write& request) {
  waiting_bytes_ -= CostOf(request);
  lane_.waiting_bytes -= CostOf(request);
}

bool Writes::AnswerIfLogged(Requester to, const wire::Write& request) {
  const auto outcomes = log_.retries().Find(request.client, request.number);
  if (!outcomes) return false;
  repeated.Add();
  Acknowledge(to, *outcomes);
  return true;
}

bool Writes::AwaitsPredecessor(const wire::Write& request) const {
  return request.after_distance != 0 && request.after_distance <= request.floor_distance &&
         !log_.retries().IsDoneWith(request.client, request.number - request.after_distance) &&
         !log_.retries().Find(request.client, request.number - request.after_distance);
}

bool Writes::RefuseIfOutOfPlace(Requester to, const wire::Write& request,
                                std::span<const Operation> operations, bool as_refusal) {
  const log::RetryTable& retries = log_.retries();
  if (!log_.range().bounds.Contains(operations.front().key) || log_.state().sealed != 0) {
    lane_.server.Fail(to, Code::kRetry, "the range was split or joined");
  } else if (const uint64_t floor = retries.FloorOf(request.client); request.number < floor) {
    // A client that only passed a floor which trails by far would soon be below it again.
    const Fixed64 next_floor = std::max(floor, horizon_.HighestByClock());
    lane_.server.Fail(to, Code::kStaleNumber, Encoded(next_floor));
  } else if (AwaitsPredecessor(request)) {
    lane_.server.Fail(to, Code::kOutOfOrder);
  } else if (!HasRoomToRemember(retries, request, as_refusal ? operations.first(0) : operations)) {
    const bool settles = request.in_doubt && HasRoomToRemember(retries, request, {});
    settles ? LogRefusal(Waiting(to, request, operations.first(1))) : Refuse(to, Refusal::kRetries);
  } else {
    return false;
  }
  return true;
}

// Nothing that waits may come between the last such check and Log(). An earlier one only saves
// work.
bool Writes::RefuseIfLate(Requester to, const wire::Write& request,
                          std::span<const Operation> operations, const KeyUses::Place& place) {
  using enum KeyUses::Range::Verdict;
  const KeyUses::Range::Verdict verdict = uses_.Judge(place);
  if (verdict == kMayBeLogged) return false;
  late.Add();
  if (verdict == kOtherClock) {
    lane_.server.Fail(to, Code::kRetry, "the write's deadline is not by its owner's clock");
    return true;
  }
  if (request.insists.value && !request.in_doubt) uses_.Reserve(place);
  request.in_doubt ? LogRefusal(Waiting(to, request, operations.first(1)))
                   : Refuse(to, Refusal::kOvertaken);
  return true;
}

void Writes::Admit(Requester to, const wire::Write& request, std::span<const Operation> operations,
                   KeyUses::Place place) {
  const std::string_view key = operations.front().key;
  const auto group = groups_.empty() ? groups_.end() : groups_.find(Hash(GroupOf(key)));
  if (std::ranges::all_of(operations, wire::IsBlind) &&
      std::ranges::none_of(operations, std::bind_front(&RangeTime::IsNeededFor, &time_)) &&
      (group == groups_.end() || MayPass(group->second, request, operations))) {
    if (RefuseIfOutOfPlace(to, request, operations) || RefuseIfLate(to, request, operations, place))
      return;
    return Log(to, request, MutationsOf(operations), "", std::move(place));
  }
  Queue(Waiting(to, request, operations, std::move(place)));
}

// The writes behind the long one have yet to read, so they will see this one.
bool Writes::MayPass(Group& group, const wire::Write& request,
                     std::span<const Operation> operations) {
  const auto is_read = [&](const Operation& step) {
    return group.values().Find(step.key) != nullptr;
  };
  return group.long_write() != nullptr && !AwaitsPredecessor(request) &&
         std::ranges::none_of(operations, is_read);
}

void Writes::Queue(Waiting write) {
  if (!HasRoomToWait(write.to, write.request)) return;
  write.queued = lane_.clocks.Now();
  if (NeedsClocks(write)) time_.clocks().AskSince(write.queued);
  const auto [group, is_new] = groups_.try_emplace(Hash(GroupOf(write.steps().front().key)));
  if (is_new) BeginBatchSoon(group);
  group->second.queue.Push(std::move(write));
}

void Writes::TurnAway(const Waiting& write, Code code, Refusal why) {
  if (code == Code::kBusy && !write.request.in_doubt) return Refuse(write.to, why);
  Fail(write, code, WordsOf(why));
}

void Writes::Fail(const Waiting& write, Code code, std::string_view detail) {
  const bool settles = write.request.in_doubt && rpc::IsFinal(code);
  settles ? LogRefusal(write) : lane_.server.Fail(write.to, code, detail);
}

// A write in doubt would be retried until it ended as unknown. Its refusal is as small as an
// erasure, and is logged like one.
void Writes::LogRefusal(const Waiting& write) {
  if (!HasRoomToWait(write.to, write.request)) return;
  const Need need{Replicator::SizeOf({}, wire::kRefusedOutcomes), wire::Priority::kErase};
  admission_.Wait(
      {.party = PartyOf(write.request), .need = need, .decided = true},
      [this, write = Waiting(write.to, write.request, write.steps().first(1))](Code code,
                                                                               Refusal why) {
        EndWait(write.request);
        if (code != Code::kOk) return lane_.server.Fail(write.to, code, WordsOf(why));
        if (AnswerIfLogged(write.to, write.request) ||
            RefuseIfOutOfPlace(write.to, write.request, write.steps(), /*as_refusal=*/true))
          return;
        refusals_logged.Add();
        Log(write.to, write.request, {}, wire::kRefusedOutcomes, /*place=*/nullptr);
      });
}

// A pause may be found on another thread at any time, so the write's clock may have ended already.
void Writes::CheckMayLand(const wire::Write& request, std::string_view key,
                          const KeyUses::Place& place) const {
  WEIR_CHECK(!request.withdrawn);
  WEIR_CHECK(log_.state().sealed == 0);
  WEIR_CHECK(log_.range().bounds.Contains(key));
  WEIR_CHECK((place != nullptr) == (request.lease_period != lease::kNoLeasePeriod));
  WEIR_CHECK(uses_.Judge(place) != KeyUses::Range::Verdict::kOvertaken);
}

void Writes::Log(Requester to, const wire::Write& request, std::span<const log::Mutation> mutations,
                 std::string_view outcomes, KeyUses::Place place) {
  if (!mutations.empty()) CheckMayLand(request, mutations.front().key, place);
  log_.AppendWrite({request.client, request.number, request.floor_distance, outcomes,
                    static_cast<uint32_t>(mutations.size())},
                   mutations);
  const bool is_long = mutations.size() > lane_.options.inline_step_count_max;
  if (is_long) recent_keys_.AddAll(log_.appended());
  for (const log::Mutation& mutation : mutations) {
    if (!is_long) recent_keys_.Add(mutation.key, log_.appended());
    watches_.OnWrite(mutation.key);
    counters_.OnWrite(mutation.key);
    if (mutation.deadline != 0) time_.OnDeadlineLogged(mutation.deadline);
  }
  // One that insists may have a reservation to end.
  if (!mutations.empty() || request.insists.value)
    uses_.OnLogged(std::move(place), log_.appended());
  if (outcomes.size() > Quota::kSmallSize) {
    lane_.on_large_outcomes(log_.range().id, log_.retries().bytes());
  }
  logged.Add();
  admission_.OnLogged(PartyOf(request), Replicator::SizeOf(mutations, outcomes));
  Acknowledge(to, outcomes);
  horizon_.RaiseIfDue();
}

// Keys are known here by their hashes, so all count as written. Open batches have read theirs, or
// will read them, from before the clear.
void Writes::LogClear(Waiting& write, const Effect& effect) {
  const wire::Write& request = write.request;
  CheckMayLand(request, effect.cleared->start, write.place);
  const std::string_view outcomes = effect.outcomes.view();
  log_.Append(log::Kind::kClear,
              log::Clear{{request.client, request.number, request.floor_distance, outcomes},
                         *effect.cleared});
  cleared_at_ = log_.appended();
  recent_keys_.AddAll(cleared_at_);
  watches_.ForgetAll(lane_.loop.Random());
  counters_ = {};
  for (Group* group : reading_groups_) {
    if (group->long_write() != nullptr) {
      // The worker may have its values.
      if (HasKeyIn(group->values().entries(), *effect.cleared)) group->failure = Code::kRetry;
      continue;
    }
    for (Values::Entry& entry : group->values().entries()) {
      if (effect.cleared->Contains(entry.key())) entry.Set(std::nullopt);
    }
  }
  uses_.OnLogged(std::move(write.place), cleared_at_);
  logged.Add();
  Acknowledge(write.to, outcomes);
  horizon_.RaiseIfDue();
  CountUnforeseen(kClearSize + kClearSizePerKeyByte * request.operations.size() +
                  kClearSizePerBatch * reading_groups_.size());
}

void Writes::Acknowledge(Requester to, std::string_view outcomes) {
  if (log_.commit() >= log_.appended()) return Answer(to, outcomes);
  uncommitted_.Add(log_.appended(), {to, std::string(outcomes), lane_.loop.now()});
}

void Writes::Answer(Requester to, std::string_view outcomes) {
  const Duration wait = lane_.loop.now() - to.arrived;
  write_waits.Observe(wait);
  ++lane_.totals.writes;
  if (wait > wire::LaneTotals::kLateAfter) ++lane_.totals.late_writes;
  lane_.server.Reply(to, wire::Write::Reply{outcomes});
}

void Writes::Refuse(Requester to, Refusal why) {
  CountRefusal(why);
  ++lane_.totals.refused_writes;
  lane_.server.Fail(to, Code::kBusy, WordsOf(why));
}

void Writes::CountResults() {
  results_memory_ = {lane_.results_memory, log_.retries().bytes()};
  horizon_.Watch();
}

// The results that the write lets the range forget make room for its own.
bool Writes::HasRoomForResult(const wire::Write& request, size_t size) const {
  if (size <= kPlainResultSize || lane_.results_memory.HasRoom(size)) return true;
  const log::RetryTable& retries = log_.retries();
  return retries.BytesWithFloor(request.client, request.number - request.floor_distance) + size <=
         retries.bytes();
}

bool Writes::MayReadAtOnce(Group& batch) {
  if (!log_.serving()) return false;  // The adopted log may have uncommitted writes to any key.
  if (batch.long_write() != nullptr) return batch.values().entries().empty();
  return std::ranges::all_of(batch.values().entries(), [&](const Values::Entry& entry) {
    return entry.known() || !recent_keys_.MayContain(entry.key());
  });
}

// So that the writes that arrive together share a batch.
void Writes::BeginBatchSoon(Groups::iterator group) {
  due_groups_.push_back(group);
  if (due_groups_.size() > 1) return;
  lane_.loop.Defer(lifetime_.Guard([this] {
    for (const Groups::iterator due : std::exchange(due_groups_, {})) BeginBatch(due);
  }));
}

void Writes::BeginBatch(Groups::iterator group) {
  const auto queue = group->second.queue.items();
  const size_t overdue_count =
      std::ranges::find_if_not(queue,
                               [&](const Waiting& write) { return HasWaitedTooLong(write); }) -
      queue.begin();
  if (overdue_count > 0) return RefuseBatch(group, overdue_count);
  FormBatch(group->second);
  if (MayReadAtOnce(group->second)) return StartReads(group);
  log_.AfterCommit(lifetime_.Guard([this, group](bool committed) {
    Group& batch = group->second;
    if (committed) {
      // More have queued meanwhile. A new batch would not know of an uncommitted clear.
      if (log_.commit() >= cleared_at_) FormBatch(batch);
      return StartReads(group);
    }
    RefuseBatch(group, batch.queue.size());
  }));
}

void Writes::RefuseBatch(Groups::iterator group, size_t size) {
  group->second.batch_size = size;
  group->second.failure = Code::kBusy;
  FinishBatch(group);
}

void Writes::FormBatch(Group& batch) {
  batch.shared_values = {};
  batch.batch_size = batch.reads_started = 0;
  const absl::Cleanup list = [&] {
    if (!batch.values().entries().empty()) reading_groups_.insert(&batch);
  };
  if (batch.long_write() != nullptr) return void(++batch.batch_size);
  bool has_deadlines = time_.has_deadlines();
  for (const Waiting& write : batch.queue.items()) {
    const bool is_full = batch.values().entries().size() >= kBatchKeyCountWanted ||
                         write.steps().size() > kBatchKeyCountWanted || write.long_write;
    if (batch.batch_size > 0 && is_full) break;
    has_deadlines = has_deadlines || std::ranges::any_of(write.steps(), wire::SetsDeadline);
    batch.values().Want(write.steps(), has_deadlines);
    if (batch.values().entries().size() >= kBatchKeyCountWanted) batch.values().Sort();
    ++batch.batch_size;
  }
  batch.values().Sort();
  for (Values::Entry& entry : batch.values().entries()) {
    if (const auto* sum = counters_.Find(entry.key())) entry.Set(sum->value, sum->deadline);
  }
}

// The reads need no confirmation, because their outcomes are answered only once they commit.
void Writes::StartReads(Groups::iterator group) {
  Group& batch = group->second;
  const std::span<Values::Entry> entries = batch.values().entries();
  // The extra one keeps the batch open, should a read fail at once.
  ++batch.reads_pending;
  while (batch.failure == Code::kOk && batch.reads_started < entries.size() &&
         batch.reads_pending <= kPendingReadCountMax) {
    Values::Entry& entry = entries[batch.reads_started++];
    if (entry.known()) continue;
    ++batch.reads_pending;
    const auto on_read = [this, group, &entry](const auto& result) {
      if (result.code == Code::kDamaged && entry.only_erased()) return ReadPresence(group, entry);
      OnRead(group, entry, result);
    };
    lookups_.Start(log_,
                   {.key = entry.key(), .presence_only = !entry.needs_bytes(), .for_write = true},
                   Reads<wire::Lookup>::Confirm::kNo, lifetime_.Guard(on_read));
  }
  if (--batch.reads_pending == 0) FinishBatch(group);
}

void Writes::OnRead(Groups::iterator group, Values::Entry& entry,
                    const Reads<wire::Lookup>::Result& result) {
  Group& batch = group->second;
  if (batch.failure == Code::kOk) batch.failure = result.code;
  if (batch.failure == Code::kOk && !entry.known()) {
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
  StartReads(group);
}

// Copies that dispute a value may yet agree that there is one. They tell no deadline, so the time
// is logged first.
void Writes::ReadPresence(Groups::iterator group, Values::Entry& entry) {
  const auto on_found = [this, group, &entry](std::optional<bool> is_present) {
    Reads<wire::Lookup>::Result result{.code = is_present.has_value() ? Code::kOk : Code::kDamaged};
    if (is_present.value_or(false)) result.reply.value = "";
    OnRead(group, entry, result);
  };
  const auto check = [this, group, &entry, on_found](bool committed) {
    if (!committed) return OnRead(group, entry, {.code = Code::kRetry});
    presence_checks_.emplace_back(lane_, log_, entry.key(), lifetime_.Guard(on_found));
    lane_.loop.Defer(lifetime_.Guard(
        [this] { presence_checks_.remove_if(std::mem_fn(&AgreementCheck::ended)); }));
  };
  if (!time_.has_deadlines()) return check(true);
  time_.ReachAndCommit(log_.state().deadline_max, lifetime_.Guard(check));
}

void Writes::FinishBatch(Groups::iterator group) {
  Group& batch = group->second;
  for (; batch.decided_count < batch.batch_size; ++batch.decided_count) {
    const Waiting& write = batch.queue.items()[batch.decided_count];
    if (!AnswerIfLogged(write.to, write.request)) {
      if (batch.failure == Code::kTooLarge) {
        Fail(write, Code::kTooLarge, "a transaction may read 128 MiB of values at most");
      } else if (batch.failure != Code::kOk) {
        TurnAway(write, batch.failure, batch.why);
      } else if (!RefuseIfOutOfPlace(write.to, write.request, write.steps()) &&
                 !RefuseIfLate(write.to, write.request, write.steps(), write.place) &&
                 !Decide(group)) {
        return;
      }
    }
    EndWait(write.request);
  }
  reading_groups_.erase(&batch);
  if (batch.long_write() != nullptr) {
    // Even freeing it takes long.
    lane_.options.worker->Submit([unused = batch.queue.Pop().long_write] {});
    --batch.batch_size;
  }
  if (batch.queue.size() == batch.batch_size) return void(groups_.erase(group));
  batch.shared_values = {};
  for (; batch.batch_size > 0; --batch.batch_size) batch.queue.Pop();
  batch.decided_count = 0;
  batch.value_memory = {};
  batch.failure = Code::kOk;
  batch.why = Refusal::kUnread;
  BeginBatchSoon(group);
}

bool Writes::Decide(Groups::iterator group) {
  Group& batch = group->second;
  Waiting& write = batch.queue.items()[batch.decided_count];
  LongWrite* const long_write = write.long_write.get();
  const bool is_delegated = long_write != nullptr && !long_write->uses_watches;
  const UnixMs logged_time = log_.state().time;
  const std::optional<TimeSpan> clocks =
      NeedsClocks(write) ? time_.clocks().Since(write.queued) : TimeSpan{logged_time, logged_time};
  if (!clocks) {
    time_.clocks().Await(write.queued, lifetime_.Guard([this, group](std::optional<TimeSpan> span) {
      if (!span) group->second.failure = Code::kRetry;
      FinishBatch(group);
    }));
    return false;
  }
  if (NamesDeadlineBetween(write.steps(), clocks->latest, logged_time)) {
    TurnAway(write, Code::kBusy, Refusal::kClocks);
    return true;
  }
  const TimeSpan now = time_.At(*clocks);
  // While the worker had it, a reader may have seen one of its keys expire.
  if (is_delegated && long_write->effect && !long_write->effect->HoldsAt(logged_time, now))
    long_write->effect.reset();
  if (is_delegated && !long_write->effect) {
    LongWrite::Evaluate(lane_, write.long_write, now,
                        lifetime_.Guard([this, group] { FinishBatch(group); }));
    return false;
  }
  const bool puts = long_write != nullptr ? long_write->puts : wire::HasPut(write.steps());
  const bool is_paced = puts && MayLogUnforeseen(write.steps());
  const bool clears = write.steps().front().kind == Operation::Kind::kEraseRange;
  if ((is_paced || clears) && unforeseen_size_ >= kUnforeseenSizeMax) {
    if (!HasWaitedTooLong(write) && (!clears || paced_groups_.size() < kWaitingClearCountMax)) {
      paced_groups_.Push(group);
      return false;
    }
    TurnAway(write, Code::kBusy, Refusal::kBacklog);
    return true;
  }
  if (clears && !clear_limit_.Admits(log_)) {
    TurnAway(write, Code::kBusy, Refusal::kClears);
    return true;
  }
  const Effect own_effect = clears ? EvaluateClear(write.steps().front(), log_.range().bounds)
                            : is_delegated ? Effect{}
                                           : Evaluate(write.steps(), batch.values(), watches_, now);
  const Effect& effect = is_delegated ? *long_write->effect : own_effect;
  if (effect.lengthens_life) {
    TurnAway(write, Code::kBusy, Refusal::kLife);
    return true;
  }
  if (!time_.Reach(effect.passed, now)) {
    time_.Pause(lifetime_.Guard([this, group](bool /*goes_on*/) { FinishBatch(group); }));
    return false;
  }
  if (!HasRoomForResult(write.request, effect.outcomes.size())) {
    TurnAway(write, Code::kBusy, Refusal::kRetries);
    return true;
  }
  const size_t size = Replicator::SizeOf(effect.mutations, effect.outcomes.view());
  auto applicant = admission_.ApplicantOf(PartyOf(write.request), size, puts);
  applicant.decided = true;
  if (!admission_.Passes(applicant)) {
    admission_.Wait(applicant, lifetime_.Guard([this, group](Code code, Refusal why) {
      if (code != Code::kOk) group->second.failure = code;
      group->second.why = why;
      FinishBatch(group);
    }));
    return false;
  }
  effect.cleared ? LogClear(write, effect)
                 : Log(write.to, write.request, effect.mutations, effect.outcomes.view(),
                       std::move(write.place));
  CountResults();
  if (long_write == nullptr) Remember(effect, write.steps(), batch.values());
  if (is_paced) CountUnforeseen(size - std::min(size, CostOf(write.request)));
  return true;
}

bool Writes::HasWaitedTooLong(const Waiting& write) const {
  return lane_.loop.now() - write.to.arrived >= kQueuePatience;
}

void Writes::CountUnforeseen(size_t size) {
  unforeseen_size_ += size;
  if (unforeseen_size_ < kUnforeseenSizeMax) return;
  log_.AfterCommit(lifetime_.Guard([this](bool committed) {
    unforeseen_size_ = 0;
    // The groups take turns. One whose turn has not come keeps its place, until its time is up.
    while (!paced_groups_.empty() &&
           (unforeseen_size_ < kUnforeseenSizeMax ||
            HasWaitedTooLong(paced_groups_.front()->second.undecided()))) {
      const Groups::iterator group = paced_groups_.Pop();
      if (!committed) {
        group->second.failure = Code::kBusy;
        group->second.why = Refusal::kBacklog;
      }
      FinishBatch(group);
    }
  }));
}

void Writes::Remember(const Effect& effect, std::span<const Operation> operations, Values& values) {
  for (const log::Mutation& mutation : effect.mutations) {
    if (Values::Entry* known = values.Find(mutation.key))
      known->Set(mutation.value, mutation.deadline);
  }
  for (const Operation& step : operations) {
    if (!wire::AddsInteger(step) && step.kind != Operation::Kind::kIncrementFloat) continue;
    if (const auto value = values.Find(step.key)->Get())
      counters_.Add(step.key, value->bytes, value->deadline);
  }
}

}  // namespace weir::owner
