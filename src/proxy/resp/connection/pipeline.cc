#include "proxy/resp/connection/pipeline.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/histogram.h"
#include "common/base/quota.h"
#include "protocol/wire/operations.h"
#include "proxy/resp/commands/permissions.h"
#include "proxy/resp/connection/backlog.h"
#include "proxy/resp/metrics.h"

namespace weir::resp {
namespace {

using Kind = Request::Kind;
using Reply = Slot::Reply;
using State = Slot::State;

// A read whose answer finds this much waiting is refused. Only scans and MGETs can get so far.
constexpr size_t kWaitingSizeMax = 320 * kMiB;
// A small request costs the lane and the owner as much as so many bytes.
constexpr size_t kRequestLoad = 256;
// Its reply may be far larger than recent ones, so fewer scans than lookups are in flight.
constexpr size_t kValuesPerScan = 4;
// Past every bound, and within 32 bits.
constexpr size_t kEstimateMax = kGiB;
constexpr Duration kFollowerPatience = 25ms;
// A store that takes no load's writes for so long is not slow, but full or away.
constexpr Duration kLoadPatience = 4s;
constexpr size_t kGatheredCountMax = 64;
constexpr size_t kGatheredSizeMax = 32 * kKiB;
// Since their arrival, so that gathering makes no write late.
constexpr Duration kGatherPatience = 30ms;
// A command is a straggler if it is unanswered so many commands later.
constexpr size_t kStragglerDistance = 8192;
// Replies are added to one piece of the output until it has this much.
constexpr size_t kOutputPieceSize = 256 * kKiB;

constexpr std::string_view kStopping = "the node is stopping";

struct CommandWaits : Histogram {
  explicit CommandWaits(std::string_view operation) noexcept
      : Histogram("weir_resp_wait_seconds",
                  "Time from beginning a command to its reply's turn to be sent.",
                  {"operation", operation}) {}
};

const CommandWaits write_waits("write");
const CommandWaits lookup_waits("lookup");
const CommandWaits scan_waits("scan");

Counter followers_total("weir_resp_followers_total",
                        "Commands that waited for an earlier one on their keys to be answered.");

void CountWait(const Slot& slot, Instant now) {
  const Histogram& waits = slot.is_write()  ? write_waits
                           : slot.is_scan() ? scan_waits
                                            : lookup_waits;
  waits.Observe(now - slot.arrived);
}

Reply UsualReply(Part::Shape shape, const Outcome& outcome) {
  if (shape == Part::Shape::kPresentCount) return outcome.was_present ? Reply::kOne : Reply::kZero;
  return shape == Part::Shape::kOkIfApplied && outcome.applied ? Reply::kOk : Reply::kNone;
}

// Of one that was sent as a write or a transaction, as a WATCH is too.
bool MayTakeEffect(const Slot& sent) {
  if (sent.simple || sent.is_scan()) return sent.is_write();
  return std::ranges::any_of(sent.request->plan.steps, wire::Writes);
}

bool ClosesSnapshot(const Slot& slot) {
  return slot.is_scan() && slot.request->plan.scan->action == ScanPlan::Action::kClose;
}

}  // namespace

bool WantsOnlySize(const Slot& read) {
  return read.kind == Kind::kGet &&
         (read.simple ? read.shape == Part::Shape::kLength
                      : read.request->plan.steps.front().report == Operation::Report::kSize);
}

Outcome OutcomeOf(Value value) {
  const std::string_view bytes = value.value_or("");
  return {.was_present = value.has_value(), .old_value = bytes, .old_size = bytes.size()};
}

Outcome OutcomeOf(const Operation& step, Value value) {
  Outcome outcome = OutcomeOf(value);
  if (step.report == Operation::Report::kPart) {
    const auto [offset, size] = wire::PartOf(step.first, step.last, outcome.old_size);
    outcome.old_value = outcome.old_value.substr(offset, size);
  }
  return outcome;
}

void Pipeline::Submit(std::unique_ptr<Request> request, size_t load) {
  last_arrival_ = loop_.now();
  if (window_.empty()) {
    first_arrival_ = last_arrival_;
    if (loop_.now() > busy_at_ + kLoadPatience) {
      patient_until_ = loop_.now() + kLoadPatience;
      if (patient_) options_.patient_parties->Set(party_, patient_until_);
    }
  }
  if (request->plan.empty()) return SubmitReply(std::move(request));
  const Number number = request->number = window_.end_number();
  // The store is given views of the others' keys, and their answers need their plans.
  if (!request->is_simple()) request->Detach();
  Window::Numbers predecessors;
  Slot& slot = window_.Push(*request, predecessors);
  slot.arrived = loop_.now();
  slot.batch = batch_;
  slot.load = load;
  const size_t value_count = request->value_count * (slot.is_scan() ? kValuesPerScan : 1);
  slot.expected_size = std::min(value_count * value_sizes_.expected(), kEstimateMax);
  slot.request = std::move(request);
  load_ += load;
  expected_size_ += slot.expected_size;
  ++unanswered_count_;
  if (slot.is_scan()) ++scan_count_;
  if (window_.size() > kStragglerDistance) ExcuseStraggler();
  if (slot.follows) {
    for (const Number other : predecessors) window_.at(other).followed = true;
    Review(followers_.emplace_back(number, std::move(predecessors)));
    if (slot.state == State::kWaiting) followers_total.Add();
  } else {
    Send(number);
  }
  if (slot.request == nullptr) return;
  if (!slot.simple || slot.state != State::kSent || WantsOnlySize(slot)) {
    slot.request->Detach();
    if (!slot.in_flight) CountMemory(slot);
  } else if (slot.kind == Kind::kPut && slot.request->is_detached) {
    kept_puts_.push_back(number);
  } else {
    const std::string_view value = slot.request->plan.steps.front().value;
    if (slot.kind == Kind::kPut) {
      slot.sent.fresh_value = value.data();
      slot.sent.fresh_size = value.size();
    }
    Release(slot);
  }
}

void Pipeline::SubmitReply(std::unique_ptr<Request> request) {
  if (window_.empty() && request->reply.size() <= Window::kSmallReplySize) {
    sink_.Output().Append(request->reply.view());
    request->reply.Clear();
    return requests_.Return(std::move(request));
  }
  const Number number = window_.end_number();
  Window::Numbers none;
  Slot& slot = window_.Push(*request, none);
  slot.state = State::kDone;
  slot.failed = request->is_refused;
  if (!slot.failed) ++planless_count_;
  window_.KeepReply(number, request->reply);
  requests_.Return(std::move(request));
  if (window_.size() == 1) Retire();
}

// Otherwise the commands of one slow owner would fill the flight, and stop those of all others.
void Pipeline::ExcuseStraggler() {
  const Number number = window_.end_number() - 1 - kStragglerDistance;
  if (window_.IsSettled(number) || patient_ || loop_.now() < overloaded_until_) return;
  Slot& slot = window_.at(number);
  if (slot.state != State::kSent || slot.straggles || slot.load > ConnectionScheduler::kSmallLoad)
    return;
  slot.straggles = true;
  ++straggler_count_;
  expected_size_ -= slot.expected_size;
  slot.expected_size = 0;
  load_ -= std::exchange(slot.load, 0);
}

void Pipeline::EndRun() {
  for (const Number number : kept_puts_) {
    if (!window_.at(number).ridden) Release(window_.at(number));
  }
  kept_puts_.clear();
  run_start_ = window_.end_number();
}

void Pipeline::SetPatient(bool patient) {
  patient = patient && !refusing_;
  client::PatientParties* const parties = options_.patient_parties;
  if (parties == nullptr || std::exchange(patient_, patient) == patient) return;
  patient ? parties->Set(party_, patient_until_) : parties->Remove(party_);
}

void Pipeline::DropReplies() {
  SetPatient(false);
  dropping_ = true;
  window_.DropLargeReplies();
}

size_t Pipeline::LoadOf(const Request& request) const {
  if (request.plan.empty()) return 0;
  // A scan has one page in flight at a time.
  const size_t value_size = request.value_count == 0 ? 0
                            : value_sizes_.likely()
                                ? std::min(*value_sizes_.likely(), kValueSizeMax)
                                : connection_scheduler_.first_value_size();
  const size_t lookup_count = request.kind == Kind::kExists ? request.plan.steps.size() : 1;
  // Very many short keys take far more memory than their bytes.
  const size_t overhead =
      std::max(lookup_count * kRequestLoad, request.plan.steps.size() * sizeof(Operation));
  return std::min(
      overhead + request.size + request.plan.literals.size() + request.value_count * value_size,
      kEstimateMax);
}

void Pipeline::Advance() {
  if (std::exchange(followers_may_move_, false) && !ReviewFollowers()) {
    followers_may_move_ = true;
    advance_timer_.After(0ns);
  } else {
    Retire();
  }
  sink_.OnProgress();
}

std::optional<std::string_view> Pipeline::RefusalOf(const Slot& follower) const {
  if (refusing_ || (dropping_ && !follower.is_write() && !ClosesSnapshot(follower)))
    return "BUSY the node is stopping";
  const Duration wait = loop_.now() - follower.arrived;
  if (loop_.now() < overloaded_until_ ? wait > kFollowerPatience
                                      : sheddable_ && wait > Backlog::kWaitMax) {
    return kTooFast;
  }
  return std::nullopt;
}

void Pipeline::BeginOrRefuse(Number number) {
  const std::optional<std::string_view> refusal = RefusalOf(window_.at(number));
  if (!refusal) return Send(number);
  if (refusal == kTooFast) {
    refused_for_overload.Add();
    sink_.OnShed();
  }
  Refuse(number, *refusal);
}

void Pipeline::Refuse(Number number, std::string_view error) {
  Slot& slot = window_.at(number);
  slot.failed = true;
  if (slot.request) slot.request->OnEnded(Status::Code::kBusy);
  Buffer reply;
  Writer(reply).Error(error);
  window_.KeepReply(number, reply);
  Finish(number);
}

void Pipeline::GiveUp(bool writes) {
  const size_t count_before = given_up_count_;
  for (Number number = window_.front_number(); number < window_.end_number(); ++number) {
    Slot& slot = window_.at(number);
    if (slot.state != State::kSent || slot.is_write() != writes) continue;
    slot.given_up = slot.failed = slot.is_unknown = true;
    ++given_up_count_;
    if (slot.request) slot.request->given_up = true;
    if (slot.request && !writes) slot.request->OnEnded(Status::Code::kBusy);
    Fail(number, {MayTakeEffect(slot) ? Status::Code::kUnknown : Status::Code::kBusy, kStopping});
    Finish(number);
  }
  if (given_up_count_ > count_before) Advance();
}

bool Pipeline::WasGivenUp(Number number) {
  if (given_up_count_ == 0 || (number >= window_.front_number() && !window_.at(number).given_up))
    return false;
  --given_up_count_;
  sink_.OnProgress();
  return true;
}

// The reply to an EXISTS does not show what it cost, so a long row of them counts as large.
client::Submitter& Pipeline::StoreFor(const Slot& read) const {
  const size_t load = read.kind == Kind::kExists ? load_ : read.load;
  const bool needs_writers = read.at_end || read.passable;
  client::Submitter& store = load > Quota::kSmallSize && !needs_writers ? large_store_ : store_;
  ActOn(store);
  return store;
}

client::Submitter& Pipeline::StoreForWrite(lease::Birth birth, bool is_long) const {
  if (lease::Origin* const origin = options_.origin) {
    origin->birth = birth;
    origin->is_long = is_long;
  }
  ActOn(store_);
  return store_;
}

// A write in doubt is no longer ordered here, so this connection's next requests must count against
// it like anybody's.
void Pipeline::ChangeParty() {
  const bool was_patient = patient_;
  SetPatient(false);
  party_ = loop_.Random();
  party_since_ = window_.end_number();
  SetPatient(was_patient);
}

void Pipeline::Send(Number number, const client::ReadOrder& order) {
  Slot& slot = window_.at(number);
  Request* const request = slot.request.get();
  // It may have waited for any time. One without its request has been sent before.
  if (request != nullptr && request->plan.login) {
    if (const std::optional<std::string> error = PermissionError(request->plan)) {
      if (slot.watches) request->plan.watches->Doom();
      Refuse(number, *error);
      return advance_.Schedule();
    }
  }
  slot.state = State::kSent;
  slot.batch = batch_;
  AddLoad(slot);
  if (slot.kind == Kind::kGet || (slot.simple && slot.kind == Kind::kExists)) {
    const std::string_view key = window_.LeastKeyOf(slot);
    const bool presence_only = slot.kind == Kind::kExists;
    client::Submitter& store = StoreFor(slot);
    slot.passable = &store == &store_ && slot.simple && !WantsOnlySize(slot) && store.keeps_order();
    return slot.passable ? store.ReadInOrder(key, presence_only, order, *this, number)
                         : store.Read(key, presence_only, *this, number);
  }
  WEIR_CHECK(request != nullptr);
  if (slot.simple) {
    const std::span<const Operation> steps = request->plan.steps;
    slot.is_blind = wire::IsBlind(steps.front());
    slot.sent = {
        .ticket = StoreForWrite(request->birth).WriteInOrder(steps, slot.is_marked, *this, number)};
    return;
  }
  switch (slot.kind) {
    case Kind::kMultiGet:
    case Kind::kExists:
      return SendMultiGet(*request);
    case Kind::kScan:
      return SendScan(*request, order);
    case Kind::kEraseRange:
      return SendErase(*request, request->plan.scan->bounds);
    default:
      return SendTransaction(*request, request->birth);
  }
}

void Pipeline::OnWritten(uint64_t tag, Status status, std::span<const Outcome> outcomes) {
  if (WasGivenUp(tag)) return;
  OnOutcome(tag, status, outcomes.empty() ? Outcome{.applied = true} : outcomes.front());
}

void Pipeline::OnMarked(uint64_t tag, const wire::Stamp& mark) {
  if (tag >= window_.front_number() && !window_.at(tag).given_up) window_.at(tag).at = mark;
}

void Pipeline::OnRead(uint64_t tag, Status status, Value value, const wire::Stamp& at) {
  if (WasGivenUp(tag)) return;
  Slot& read = window_.at(tag);
  const bool needs_transaction =
      status.code == Status::Code::kDenied && !refusing_ && WantsOnlySize(read);
  read.at = status.ok() ? at : wire::Stamp();
  // The owner then takes of the value only what the step wants.
  if (needs_transaction) return SendTransaction(*read.request, {});
  if (status.ok() && read.kind == Kind::kGet) {
    value_sizes_.NoteLookup(loop_.now(), loop_.now() - read.arrived);
    NoteValueSize(value ? value->size() : 0);
  }
  if (read.simple) return OnOutcome(tag, status, OutcomeOf(value));
  const Outcome outcome = OutcomeOf(read.request->plan.steps.front(), value);
  OnOutcomes(*read.request, status, {&outcome, 1});
}

// For a simple command.
void Pipeline::OnOutcome(Number number, Status status, const Outcome& outcome) {
  Slot& slot = window_.at(number);
  status = BeginAnswer(slot, status);
  const auto write = [&](Buffer& out) {
    WritePart(Writer(out, slot.protocol), slot.shape, {&outcome, 1});
  };
  if (!status.ok()) {
    Fail(number, status);
  } else if (slot.reply = UsualReply(slot.shape, outcome); slot.reply == Reply::kNone) {
    const size_t size = outcome.old_value.size() + outcome.new_value.size();
    if (slot.is_write() && slot.expected_size > 0) NoteValueSize(size);
    if (number == window_.front_number() && followers_.empty() && !GathersReplies()) {
      write(sink_.Output());
    } else if (size <= Window::kSmallReplySize) {
      window_.WriteSmallReply(slot, size, write);
    } else {
      Buffer reply;
      write(reply);
      window_.KeepReply(number, reply);
    }
  }
  EndAnswer(number);
}

Status Pipeline::BeginAnswer(Slot& slot, Status status) {
  if (!slot.is_write() && (dropping_ || window_.held_size() + sink_.unsent() > kWaitingSizeMax))
    status = {Status::Code::kBusy, "too many replies are waiting to be read"};
  if (patient_ && status.code == Status::Code::kBusy) {
    load_limit_.OnRefusal(load_);
  } else if (patient_ && slot.in_flight) {
    load_limit_.OnAnswer(loop_.now() - slot.arrived, slot.load);
  }
  slot.failed = !status.ok();
  if (status.code == Status::Code::kUnknown) {
    slot.is_unknown = true;
    ChangeParty();
  } else if (status.code == Status::Code::kBusy) {
    refused_by_store.Add();
    if (slot.is_write()) busy_at_ = loop_.now();
  } else if (patient_ && slot.is_write()) {
    options_.patient_parties->ExtendAll(loop_.now() + kLoadPatience);
  }
  return status;
}

// The sink hears at once of a turn's first answer, so that it can begin more in the same turn.
void Pipeline::EndAnswer(Number number) {
  if (followers_.empty() || !AwaitsJudgement(number)) Finish(number);
  const bool is_first = std::exchange(answered_at_, loop_.now()) != loop_.now();
  if (followers_.empty() && (number == window_.front_number() || gather_timer_.armed())) Retire();
  if (!is_first || !followers_.empty()) advance_.Schedule();
  if (is_first) sink_.OnProgress();
}

void Pipeline::Fail(Number number, Status status) {
  const Slot& slot = window_.at(number);
  Buffer reply;
  const Writer writer(reply, slot.protocol);
  const bool is_exec = slot.request && slot.request->plan.is_exec;
  is_exec ? WriteExecFailure(writer, status) : WriteFailure(writer, status);
  window_.KeepReply(number, reply);
}

void Pipeline::NoteValueSize(size_t size) {
  if (!value_sizes_.likely()) connection_scheduler_.NoteFirstValue(std::min(size, kValueSizeMax));
  value_sizes_.Note(size);
}

void Pipeline::AddLoad(Slot& slot) {
  if (slot.in_flight) return;
  slot.in_flight = true;
  slot.loads_lane = connection_scheduler_.AddLoad(load_ - slot.load, slot.load);
  if (slot.request) waiting_size_ -= std::exchange(slot.request->counted_size, 0);
}

void Pipeline::EndFlight(Slot& slot) {
  if (slot.in_flight) connection_scheduler_.RemoveLoad(slot.loads_lane ? slot.load : 0);
  slot.in_flight = false;
}

void Pipeline::RemoveLoad(Slot& slot) {
  EndFlight(slot);
  load_ -= std::exchange(slot.load, 0);
}

// For one that is not in flight. It first gives back a request that nothing needs any more.
void Pipeline::CountMemory(Slot& slot) {
  if (slot.request == nullptr) return;
  if (slot.settled() && !slot.ridden && !slot.given_up) return Release(slot);
  const size_t size = sizeof(Request) + sizeof(Follower) + slot.request->held_size();
  waiting_size_ += size - std::exchange(slot.request->counted_size, size);
}

// Its reply is in the window, or has left.
void Pipeline::Finish(Number number) {
  Slot& slot = window_.at(number);
  slot.state = State::kDone;
  if (!slot.follows) window_.OnSettled(number);
  followers_may_move_ |= slot.followed || slot.follows || slot.sent_early;
  slot.sent_early = false;
  --unanswered_count_;
  if (slot.straggles) --straggler_count_;
  if (slot.is_scan()) --scan_count_;
  expected_size_ -= slot.expected_size;
  RemoveLoad(slot);
  if (slow_at_ != loop_.now() && options_.slow_log->IsSlow(loop_.now() - slot.arrived))
    ReportSlow(slot);
  CountMemory(slot);
}

void Pipeline::ReportSlow(const Slot& slot) {
  slow_at_ = loop_.now();
  if (!slot.is_scan()) return sink_.OnSlow(slot, std::array{window_.LeastKeyOf(slot)});
  const Bounds& bounds = slot.request->plan.scan->bounds;
  sink_.OnSlow(slot, std::array<std::string_view, 2>{bounds.start, bounds.end});
}

void Pipeline::Release(Slot& slot) {
  waiting_size_ -= std::exchange(slot.request->counted_size, 0);
  requests_.Return(std::move(slot.request));
}

bool Pipeline::GathersReplies() const {
  return first_arrival_ == last_arrival_ && load_ > 0 && window_.size() > 1 &&
         window_.size() <= kGatheredCountMax && window_.held_size() < kGatheredSizeMax &&
         loop_.spacing() > 0ns && loop_.now() < first_arrival_ + kGatherPatience;
}

void Pipeline::Retire() {
  if (GathersReplies()) {
    if (!gather_timer_.armed()) gather_timer_.At(first_arrival_ + kGatherPatience);
    return;
  }
  if (gather_timer_.armed()) gather_timer_.Cancel();
  if (!HasReplyReady()) return;
  Buffer* out = nullptr;
  size_t copied_size = 0;
  do {
    Slot& slot = window_.at(window_.front_number());
    window_.Prefetch(window_.front_number() + 2 * kLookahead);
    window_.PrefetchReply(window_.front_number() + kLookahead);
    if (out == nullptr || out->size() >= kOutputPieceSize) out = &sink_.Output();
    switch (slot.reply) {
      case Reply::kOk:
        Writer(*out).Ok();
        break;
      case Reply::kZero:
        out->Append(":0\r\n");
        break;
      case Reply::kOne:
        out->Append(":1\r\n");
        break;
      case Reply::kSmall:
        out->Append(window_.SmallReplyOf(slot));
        out->PrefetchRoom(slot.reply_size);
        break;
      case Reply::kLarge: {
        Buffer reply = window_.TakeLargeReply(window_.front_number());
        sink_.Splice(reply);
        out = nullptr;
        break;
      }
      case Reply::kNone:
        break;
    }
    copied_size += sizeof(Slot) + slot.reply_size;
    if (slot.planned) CountWait(slot, loop_.now());
    if (!slot.planned && !slot.failed) --planless_count_;
    if (slot.request && slot.given_up) {
      waiting_size_ -= slot.request->counted_size;
      given_up_.push_back(std::move(slot.request));
    } else if (slot.request) {
      Release(slot);
    }
    window_.Pop();
  } while (HasReplyReady() && copied_size < kTurnCopySizeMax);
  if (HasReplyReady()) advance_timer_.After(0ns);
}

}  // namespace weir::resp
