#include "resp/pipeline.h"

#include <algorithm>

#include "base/check.h"

namespace weir::resp {
namespace {

using Kind = Request::Kind;
using State = Request::State;

// However small recent values were, the next ones may be of the largest size.
constexpr size_t kExpectedValueSizeMin = 64 * kKiB;
// A read whose answer finds this much waiting is refused. Only scans and MGETs can get so far.
constexpr size_t kWaitingSizeMax = 320 * kMiB;
// A small request costs the lane and the owner as much as so many bytes.
constexpr size_t kRequestLoad = 256;
// Riders copy their leader's value.
constexpr size_t kTurnCopySizeMax = 2 * kMiB;
// So many rows fit in an answer whatever their size.
constexpr uint64_t kSafeRowCount = kAnswerSizeMax / (kKeySizeMax + kValueSizeMax) - 1;

Outcome OutcomeOf(Value value) {
  return {.was_present = value.has_value(), .old_value = value.value_or("")};
}

}  // namespace

void Pipeline::Submit(std::unique_ptr<Request> submitted) {
  if (submitted->plan.empty()) {
    Finish(*submitted, submitted->reply.size());
    window_.Push(std::move(submitted));
    if (window_.size() == 1) Retire();
    return;
  }
  const size_t load = LoadOf(*submitted);
  Request& request = window_.Push(std::move(submitted));
  request.state = State::kWaiting;
  request.arrival_batch = batch_;
  request.arrived = loop_.now();
  window_.load_of(request) = load;
  load_ += load;
  rota_.AddLoad(load);
  Charge(request, request.value_count * expected_value_size_);
  if (request.predecessors.empty()) return Send(request);
  Review(request);
  if (request.follows()) followers_.push_back(&request);
}

void Pipeline::DropReplies() {
  dropping_ = true;
  answered_size_ = 0;
  window_.ForEach([](Request& request) {
    if (request.state == State::kDone) request.reply = Buffer();
  });
}

size_t Pipeline::LoadOf(const Request& request) const {
  if (request.plan.empty()) return 0;
  // A scan has one page in flight at a time.
  const size_t value_size =
      std::min(likely_value_size_.value_or(rota_.first_value_size()), kValueSizeMax);
  return kRequestLoad + request.bytes.size() + request.value_count * value_size;
}

void Pipeline::Advance() {
  advance_due_ = false;
  const size_t answered_size_max = answered_size_ + kTurnCopySizeMax;
  for (Request* request : followers_) {
    if (answered_size_ > answered_size_max) {
      advance_timer_.After(0ns);
      return sink_.OnProgress();
    }
    Review(*request);
  }
  std::erase_if(followers_, [](const Request* request) { return !request->follows(); });
  Retire();
  sink_.OnProgress();
}

void Pipeline::Review(Request& request) {
  std::vector<Request::Number>& predecessors = request.predecessors;
  if (request.state == State::kRiding && request.leader->state == State::kDone) FinishRide(request);
  if (request.tentative) NoteCoverage(request);
  std::erase_if(predecessors, [this](Request::Number other) { return window_.IsSettled(other); });
  if (request.tentative && request.state == State::kDone && predecessors.empty())
    ConfirmOrUndo(request);
  if (request.state != State::kWaiting) return;

  if (predecessors.empty()) {
    Send(request);
  } else if (request.kind == Kind::kGet && predecessors.size() == 1) {
    TryToRide(request);
  } else if (request.kind == Kind::kScan) {
    TryTentatively(request);
  } else if (request.is_write() && std::ranges::all_of(predecessors, [this](Request::Number other) {
               return LetsWritesPass(other);
             })) {
    for (const Request::Number other : predecessors) {
      if (window_.at(other).state == State::kRiding) window_.at(other).leader->overtaken = true;
    }
    Send(request);
  }
}

bool Pipeline::LetsWritesPass(Request::Number number) {
  const Request& request = window_.at(number);
  if (request.state == State::kRiding) return request.leader->is_write();
  return request.is_write() && request.state != State::kWaiting;
}

void Pipeline::TryToRide(Request& read) {
  const Request& ahead = window_.at(read.predecessors.front());
  if (ahead.state != State::kSent && ahead.state != State::kRiding) return;
  Request& leader = *ahead.leader;
  if (leader.sent_batch < read.arrival_batch) return;
  // A GET's answer is kept only as its reply, so the rider's must look the same.
  const auto is_plain_get = [](const Request& request) {
    return request.kind == Kind::kGet && !request.plan.is_exec &&
           request.plan.parts.front().shape == Part::Shape::kValue;
  };
  const bool tells_value =
      leader.kind == Kind::kPut ||
      (is_plain_get(leader) && is_plain_get(read) && leader.protocol == read.protocol);
  if (!tells_value || leader.least_key != read.least_key) return;
  read.state = State::kRiding;
  read.leader = &leader;
}

void Pipeline::FinishRide(Request& rider) {
  const Request& leader = *rider.leader;
  if (!leader.is_write()) {
    rider.reply.Append(leader.reply.view());
  } else if (!leader.failed) {
    const Outcome outcome = OutcomeOf(leader.plan.steps.front().value);
    WriteOutcomes(rider.writer(), rider.plan, {&outcome, 1});
  } else if (leader.overtaken) {
    WriteFailure(rider.writer(), {Status::Code::kBusy, "the write ahead of this read failed"});
  } else {
    rider.state = State::kWaiting;
    return;
  }
  Finish(rider, rider.reply.size());
}

void Pipeline::TryTentatively(Request& scan) {
  const auto is_scan = [this](Request::Number other) {
    return window_.at(other).kind == Kind::kScan;
  };
  if (scan.plan.scan->limit == UINT64_MAX || scan.plan.scan->pattern) return;
  scan.tentative = std::ranges::all_of(scan.predecessors, is_scan);
  if (scan.tentative) Send(scan);
}

// One span is enough, because the scan covers its bounds from one end without a gap.
void Pipeline::NoteCoverage(Request& scan) {
  for (const Request::Number number : scan.predecessors) {
    const Request& earlier = window_.at(number);
    if (!earlier.settled()) continue;
    Bounds shared = earlier.covered.Intersect(scan.plan.scan->bounds);
    if (shared.empty()) continue;
    if (const auto& before = scan.contested) {
      shared.start = std::min(shared.start, before->start);
      if (!shared.end.empty() && (before->end.empty() || before->end > shared.end))
        shared.end = before->end;
    }
    scan.contested = std::move(shared);
  }
}

void Pipeline::ConfirmOrUndo(Request& scan) {
  scan.tentative = false;
  const std::optional<Bounds> contested = std::exchange(scan.contested, std::nullopt);
  if (!contested || contested->Intersect(scan.covered).empty()) return;
  answered_size_ -= scan.reply.size();
  scan.reply.Clear();
  scan.state = State::kWaiting;
}

void Pipeline::Send(Request& request) {
  request.state = State::kSent;
  request.sent_batch = batch_;
  request.leader = &request;
  store_.ActFor(party_);
  // Each callback is two pointers, which std::function holds without allocating.
  switch (request.kind) {
    case Kind::kGet:
      return store_.Get(request.least_key, [this, &request](Status status, Value value) {
        const Outcome outcome = OutcomeOf(value);
        OnOutcomes(request, status, {&outcome, 1});
      });
    case Kind::kPut:
      return store_.Put(request.least_key, request.plan.steps.front().value,
                        [this, &request](Status status) {
                          const Outcome outcome = {.applied = true};
                          OnOutcomes(request, status, {&outcome, 1});
                        });
    case Kind::kTransact:
      return store_.Transact(request.plan.steps,
                             [this, &request](Status status, std::span<const Outcome> outcomes) {
                               OnOutcomes(request, status, outcomes);
                             });
    case Kind::kMultiGet:
      return SendMultiGet(request);
    case Kind::kScan:
      return SendScan(request);
  }
}

void Pipeline::SendMultiGet(Request& request) {
  absl::InlinedVector<std::string_view, 16> keys;
  for (const Operation& step : request.plan.steps) keys.push_back(step.key);
  const Plan& plan = request.plan;
  const bool is_mget = !plan.is_exec && plan.parts.front().shape == Part::Shape::kValues;
  request.early = LongReply(request.protocol);
  ValueSink* const sink = is_mget ? &request.early : nullptr;
  store_.MultiGetInto(keys, sink, [this, &request](Status status, std::span<const Value> values) {
    if (LongReply early = std::exchange(request.early, LongReply()); early.count() > 0) {
      return OnAnswer(request, status,
                      [&](Writer) { request.reply = std::move(early).Finish(values); });
    }
    absl::InlinedVector<Outcome, 16> outcomes;
    for (const Value& value : values) outcomes.push_back(OutcomeOf(value));
    OnOutcomes(request, status, outcomes);
  });
}

void Pipeline::SendScan(Request& request) {
  const ScanPlan& asked = *request.plan.scan;
  const auto& [start, end] = asked.bounds;
  if (asked.action != ScanPlan::Action::kRead) request.covered = asked.bounds;
  if (asked.action == ScanPlan::Action::kOpen) {
    return store_.OpenSnapshot({start, end, asked.ttl},
                               [this, &request](Status status, std::string_view id) {
                                 OnAnswer(request, status, [&](Writer reply) { reply.Bulk(id); });
                               });
  }
  if (asked.action == ScanPlan::Action::kClose) {
    return store_.CloseSnapshot(*asked.snapshot, [this, &request](Status status) {
      OnAnswer(request, status, [](Writer reply) { reply.Ok(); });
    });
  }
  RowSink* const sink = asked.pattern ? nullptr : &request.early;
  const ScanQuery query = {start, end, asked.limit, asked.reverse, asked.snapshot, sink};
  store_.Scan(query, [this, &request](Status status, std::span<const Row> rows) {
    ScanPlan& scan = *request.plan.scan;
    // SCAN's COUNT is only a hint, so large values make a shorter page rather than an error.
    if (status.code == Status::Code::kInvalid && scan.pattern && scan.limit > kSafeRowCount) {
      scan.limit = kSafeRowCount;
      return SendScan(request);
    }
    LongReply early = std::exchange(request.early, LongReply());
    request.covered = scan.CoveredBy(status.ok() ? early.count() : 0, rows);
    if (early.count() > 0) {
      return OnAnswer(request, status,
                      [&](Writer) { request.reply = std::move(early).Finish(rows); });
    }
    OnAnswer(request, status, [&](Writer reply) { WriteRows(reply, scan, rows, loop_.Random()); });
  });
}

void Pipeline::OnOutcomes(Request& request, Status status, std::span<const Outcome> outcomes) {
  if (status.ok()) WEIR_CHECK(outcomes.size() == request.plan.steps.size());
  OnAnswer(request, status, [&](Writer reply) { WriteOutcomes(reply, request.plan, outcomes); });
}

template <class WriteReply>
void Pipeline::OnAnswer(Request& request, Status status, WriteReply write_reply) {
  const bool may_retire = followers_.empty() && &request == &window_.front();
  if (!request.is_write() && (dropping_ || answered_size_ + sink_.unsent() > kWaitingSizeMax)) {
    status = {Status::Code::kBusy, "too many replies are waiting to be read"};
  }
  Buffer& out = may_retire ? sink_.Output() : request.reply;
  const size_t size_before = out.size();
  request.failed = !status.ok();
  const Writer reply(out, request.protocol);
  status.ok() ? write_reply(reply) : WriteFailure(reply, status);
  Finish(request, request.reply.size() + (may_retire ? out.size() - size_before : 0));

  if (may_retire) {
    Retire();
  } else if (!followers_.empty() && !std::exchange(advance_due_, true)) {
    loop_.Defer(lifetime_.Guard([this] { Advance(); }));
  }
  sink_.OnProgress();
}

void Pipeline::Finish(Request& request, size_t reply_size) {
  request.state = State::kDone;
  answered_size_ += request.reply.size();
  Charge(request, reply_size);
  if (request.plan.empty()) return;
  const size_t load = std::exchange(window_.load_of(request), 0);
  load_ -= load;
  rota_.RemoveLoad(load, request.arrived);
  if (request.value_count == 0) return;
  const size_t value_size =
      request.value_count == 1 ? reply_size : reply_size / request.value_count;
  expected_value_size_ =
      std::max({kExpectedValueSizeMin, expected_value_size_ / 4 * 3, value_size});
  if (!likely_value_size_) rota_.NoteFirstValue(std::min(value_size, kValueSizeMax));
  likely_value_size_ = std::max(likely_value_size_.value_or(0) / 4, value_size);
}

void Pipeline::Charge(Request& request, size_t reply_size) {
  const size_t size = request.bytes.size() + request.plan.literals.size() +
                      request.plan.steps.size() * sizeof(Operation) + reply_size;
  held_size_ += size - std::exchange(request.charged_size, size);
}

void Pipeline::Retire() {
  while (!window_.empty() && window_.front().settled()) {
    std::unique_ptr<Request> request = window_.Pop();
    answered_size_ -= request->reply.size();
    if (!request->reply.empty()) sink_.Splice(request->reply);
    held_size_ -= std::exchange(request->charged_size, 0);
    pool_.Return(std::move(request));
  }
}

}  // namespace weir::resp
