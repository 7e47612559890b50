#include "compute/owner/writes/counted_erases.h"

#include "common/base/counter.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using rpc::Code;

// The key is logged twice, and that must fit the room with which the write was admitted.
constexpr size_t kErasedKeySizeMax = 128;
// By then a busy client has let the outcome be forgotten. The read floor lags by as much.
constexpr Duration kReviewPeriod = 50ms;
// While reads fail or are slow, erases read first. They can then still be refused.
constexpr Duration kSlowRead = 200ms;
constexpr Duration kTroubleMemory = 1s;

Counter begun("weir_owner_counted_erases_total",
              "Erases that were logged before their key was read");
Counter inherited("weir_owner_inherited_outcomes_total",
                  "Outcomes of such erases that a new owner found open");
Counter closed("weir_owner_closed_outcomes_total", "Outcomes of such erases that had to be logged");
Counter lost("weir_owner_lost_outcomes_total",
             "Outcomes of such erases that could no longer be read");

}  // namespace

CountedErases::CountedErases(Lane& lane, Replicator& log, Reads<wire::Lookup>& lookups,
                             Admission& admission, Answer answer)
    : lane_(lane),
      log_(log),
      lookups_(lookups),
      admission_(admission),
      answer_(std::move(answer)),
      reviews_(lane.loop, kReviewPeriod, [this](uint64_t id) { Review(id); }) {
  for (const auto& [position, client, number] : log.retries().OpenWrites(log.range().bounds)) {
    inherited.Add();
    Add({client, number, log.appended(), position});
  }
}

bool CountedErases::Suits(std::span<const Operation> operations) const {
  const Operation& step = operations.front();
  return step.kind == Operation::Kind::kErase && step.report == Operation::Report::kPresence &&
         step.condition == Operation::Condition::kAlways && operations.size() == 1 &&
         step.key.size() <= kErasedKeySizeMax && lane_.loop.now() >= troubled_until_ &&
         log_.serving();
}

std::string_view CountedErases::Open(std::string_view key) {
  begun.Add();
  scratch_.Clear();
  log::OpenOutcome{log_.epoch(), log_.commit(), key}.EncodeTo(scratch_);
  return scratch_.view();
}

// A retry keeps no older position: the first attempt does, or what the constructor made of that.
void CountedErases::Acknowledge(Requester to, const wire::Write& request,
                                const log::OpenOutcome& outcome) {
  const Position kept = log_.serving() && outcome.position == log_.commit() ? outcome.position : 0;
  const uint64_t id =
      Add({request.client, request.number, log_.appended(), kept, Finding::kNone, to});
  uncommitted_.Push({log_.appended(), id});
  if (log_.serving()) Read(id, outcome);
}

uint64_t CountedErases::Add(const Erase& erase) {
  if (erase.kept != 0) log_.floor().BeginRead(erase.kept);
  const uint64_t id = erases_.Add(erase);
  reviews_.Add(0, id);
  return id;
}

std::optional<log::OpenOutcome> CountedErases::OpenOutcomeOf(const Erase& erase) const {
  const log::RetryTable& retries = log_.retries();
  if (erase.number < retries.FloorOf(erase.client)) return std::nullopt;
  const auto open = log::OpenOutcome::Parse(retries.Find(erase.client, erase.number).value_or(""));
  return open && open->IsFor(log_.range().bounds) ? open : std::nullopt;
}

// It needs no confirmation, because it is at a committed position. That is of this log, since no
// range is sealed for a join while it has open outcomes.
void CountedErases::Read(uint64_t id, const log::OpenOutcome& outcome) {
  erases_[id].finding = Finding::kAwaited;
  if (outcome.position == 0 || outcome.position > log_.commit() ||
      RecoveredBetween(outcome.epoch, log_.epoch())) {
    return OnRead(id, {.code = Code::kExpired});
  }
  lookups_.Start(log_,
                 {.point = {.at = outcome.position},
                  .key = outcome.key,
                  .presence_only = true,
                  .for_write = true},
                 Reads<wire::Lookup>::Confirm::kNo,
                 [this, id](const auto& result) { OnRead(id, result); });
}

void CountedErases::OnRead(uint64_t id, const Reads<wire::Lookup>::Result& result) {
  Erase& erase = erases_[id];
  if (result.ok()) {
    erase.finding = result.reply.value ? Finding::kPresent : Finding::kAbsent;
    return TryToAnswer(erase);
  }
  const bool is_final = result.code == Code::kExpired || result.code == Code::kDamaged;
  erase.finding = is_final ? Finding::kUnreadable : Finding::kNone;
  troubled_until_ = lane_.loop.now() + kTroubleMemory;
  LeaveInDoubt(erase);
}

void CountedErases::OnProgress() {
  while (!uncommitted_.empty() && uncommitted_.front().first <= log_.commit()) {
    const uint64_t id = uncommitted_.Pop().second;
    Erase* erase = erases_.Find(id);
    if (erase == nullptr || !erase->to) continue;
    if (erase->finding != Finding::kNone) {
      TryToAnswer(*erase);
    } else if (const auto open = OpenOutcomeOf(*erase)) {
      Read(id, *open);
    } else {
      LeaveInDoubt(*erase);
    }
  }
}

void CountedErases::TryToAnswer(Erase& erase) {
  if (!erase.to || erase.finding == Finding::kAwaited || log_.commit() < erase.mark) return;
  answer_(*std::exchange(erase.to, std::nullopt), OutcomesOf(erase.finding));
}

void CountedErases::LeaveInDoubt(Erase& erase) {
  if (erase.to) lane_.server.Fail(*std::exchange(erase.to, std::nullopt), Code::kUncertain);
}

void CountedErases::Abort() {
  aborted_ = true;
  for (const uint64_t id : erases_.Ids()) LeaveInDoubt(erases_[id]);
}

void CountedErases::Review(uint64_t id) {
  if (aborted_) return;
  Erase& erase = erases_[id];
  if (Pursue(id, erase)) return reviews_.Add(0, id);
  if (erase.kept != 0) log_.floor().EndRead(erase.kept);
  erases_.Remove(id);
}

bool CountedErases::Pursue(uint64_t id, Erase& erase) {
  if (erase.to) {
    const Duration wait = lane_.loop.now() - erase.to->arrived;
    if (wait >= kSlowRead) troubled_until_ = lane_.loop.now() + kTroubleMemory;
    if (wait >= Replicator::kPatience) LeaveInDoubt(erase);
    return true;
  }
  if (erase.finding == Finding::kAwaited || log_.commit() < erase.mark) return true;
  const auto open = OpenOutcomeOf(erase);
  if (!open || log_.state().sealed != 0) return false;
  erase.finding == Finding::kNone ? Read(id, *open) : LogOutcome(erase);
  return true;
}

void CountedErases::LogOutcome(Erase& erase) {
  const std::string_view outcomes = OutcomesOf(erase.finding);
  const Admission::Applicant applicant{
      .need = {Replicator::SizeOf({}, outcomes), wire::Priority::kErase}, .decided = true};
  if (!admission_.Passes(applicant)) {
    if (std::exchange(awaits_room_, true)) return;
    return admission_.Wait(applicant, [this](Code, Refusal) { awaits_room_ = false; });
  }
  (erase.finding == Finding::kUnreadable ? lost : closed).Add();
  const uint64_t floor = log_.retries().FloorOf(erase.client);
  log_.AppendWrite({erase.client, erase.number, erase.number - floor, outcomes}, {});
  erase.mark = log_.appended();
}

std::string_view CountedErases::OutcomesOf(Finding finding) {
  scratch_.Clear();
  if (finding == Finding::kUnreadable) {
    log::OpenOutcome().EncodeTo(scratch_);
  } else {
    wire::EncodeOutcome(scratch_, {.applied = true, .was_present = finding == Finding::kPresent});
  }
  return scratch_.view();
}

}  // namespace weir::owner
