#include "proxy/resp/connection/pipeline.h"

#include <algorithm>

#include "client/feed/feed_cursor.h"
#include "common/base/check.h"
#include "common/base/histogram.h"
#include "common/base/quota.h"
#include "common/io/security/users.h"
#include "protocol/topology/cursor_table.h"
#include "protocol/topology/route_map.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/permissions.h"
#include "proxy/resp/commands/feed_reply.h"
#include "proxy/resp/commands/keys_reply.h"
#include "proxy/resp/commands/permissions.h"
#include "proxy/resp/connection/backlog.h"
#include "proxy/resp/metrics.h"

namespace weir::resp {
namespace {

using Kind = Request::Kind;
using State = PendingReply::State;
using Usual = PendingReply::Usual;

// That estimate allows 256 lookups in flight, and as many more for each such time that one takes.
constexpr Duration kWindowTime = 500us;
// A read whose answer finds this much waiting is refused. Only scans and MGETs can get so far.
constexpr size_t kWaitingSizeMax = 320 * kMiB;
// A small request costs the lane and the owner as much as so many bytes.
constexpr size_t kRequestLoad = 256;
// Past every bound, and within 32 bits.
constexpr size_t kEstimateMax = kGiB;
// Riders copy their leader's value.
constexpr size_t kTurnCopySizeMax = 2 * kMiB;
constexpr Duration kFollowerPatience = 25ms;
// A store that takes no load's writes for so long is not slow, but full or away.
constexpr Duration kLoadPatience = 4s;
constexpr size_t kGatheredCountMax = 64;
constexpr size_t kGatheredSizeMax = 32 * kKiB;
// Since their arrival, so that gathering makes no write late.
constexpr Duration kGatherPatience = 30ms;
// A write with more steps may take its owner longer than it has until it is due.
constexpr size_t kPromptStepCountMax = 1000;
constexpr size_t kPrefetchSizeMax = 512;
// A FEED READ that blocks looks this often whether it is still wanted.
constexpr uint64_t kFeedWaitMs = 1000;

constexpr std::string_view kStopping = "BUSY the node is stopping";
constexpr std::string_view kStoppingInDoubt = "UNKNOWN the node is stopping";
constexpr std::string_view kUnguarded = "BUSY a WATCH before this transaction was refused";

struct CommandWaits : Histogram {
  explicit CommandWaits(std::string_view operation) noexcept
      : Histogram("weir_resp_wait_seconds",
                  "Time from beginning a command to its reply's turn to be sent.",
                  {"operation", operation}) {}
};

const CommandWaits write_waits("write");
const CommandWaits lookup_waits("lookup");
const CommandWaits scan_waits("scan");

Counter repeated_lookups(
    "weir_resp_repeated_lookups_total",
    "GETs sent again, as they may have overtaken an earlier GET of their key.");

void CountWait(const PendingReply& pending_reply, Instant now) {
  if (!pending_reply.planned) return;
  const Histogram& waits = pending_reply.is_write()  ? write_waits
                           : pending_reply.is_scan() ? scan_waits
                                                     : lookup_waits;
  waits.Observe(now - pending_reply.arrived);
}

Usual UsualReply(const PendingReply& pending_reply, const Outcome& outcome) {
  if (!pending_reply.simple) return Usual::kNone;
  if (pending_reply.shape == Part::Shape::kPresentCount)
    return outcome.was_present ? Usual::kOne : Usual::kZero;
  return pending_reply.shape == Part::Shape::kOkIfApplied && outcome.applied ? Usual::kOk
                                                                             : Usual::kNone;
}

void Write(Buffer& out, Usual reply) {
  reply == Usual::kOk ? Writer(out).Ok() : Writer(out).Integer(reply == Usual::kOne ? 1 : 0);
}

bool IsNoEarlier(wire::Stamp stamp, wire::Stamp other) {
  return other.position != 0 && stamp.epoch == other.epoch && stamp.position >= other.position;
}

Outcome OutcomeOf(Value value) {
  const std::string_view bytes = value.value_or("");
  return {.was_present = value.has_value(), .old_value = bytes, .old_size = bytes.size()};
}

// Its whole value is read, which the owner denies to a proxy whose own user may only write.
bool WantsOnlySize(const PendingReply& read) {
  return read.kind == Kind::kGet &&
         (read.simple ? read.shape == Part::Shape::kLength
                      : read.request->plan.steps.front().report == Operation::Report::kSize);
}

// Of one that was sent as a write or a transaction, as a WATCH is too.
bool MayTakeEffect(const PendingReply& sent) {
  if (sent.simple || sent.is_scan()) return sent.is_write();
  return std::ranges::any_of(sent.request->plan.steps, wire::Writes);
}

bool WantsLessThanValues(const Plan& plan) {
  return plan.is_exec && std::ranges::any_of(plan.steps, [](const Operation& step) {
           return step.report != Operation::Report::kValue;
         });
}

// For a step whose whole value was read.
Outcome OutcomeOf(const Operation& step, Value value) {
  Outcome outcome = OutcomeOf(value);
  if (step.report == Operation::Report::kPart) {
    const auto [offset, size] = wire::PartOf(step.first, step.last, outcome.old_size);
    outcome.old_value = outcome.old_value.substr(offset, size);
  }
  return outcome;
}

}  // namespace

void Pipeline::Submit(std::unique_ptr<Request> submitted) {
  if (!submitted->key_hashes.empty()) window_.WarmKey(submitted->key_hashes.front());
  std::unique_ptr<PendingReply> taken = pools_.pending_replies(submitted->is_write()).Take();
  taken->Fill(*submitted);
  last_arrival_ = loop_.now();
  if (window_.empty()) {
    first_arrival_ = last_arrival_;
    if (loop_.now() > busy_at_ + kLoadPatience) {
      patient_until_ = loop_.now() + kLoadPatience;
      if (patient_) patient_parties_->Set(party_, patient_until_);
    }
  }
  if (submitted->plan.empty()) {
    pools_.requests.Return(std::move(submitted));
    Finish(*taken, taken->reply.size());
    ++planless_count_;
    window_.Push(std::move(taken));
    if (window_.size() == 1) Retire();
    return;
  }
  taken->load = LoadOf(*submitted);
  taken->request = std::move(submitted);
  PendingReply& pending_reply = window_.Push(std::move(taken));
  pending_reply.batch = batch_;
  pending_reply.arrived = loop_.now();
  load_ += pending_reply.load;
  ++unanswered_count_;
  Charge(pending_reply, pending_reply.value_count * expected_value_size_);
  pending_reply.predecessors.empty() ? Send(pending_reply) : Review(pending_reply);
  if (pending_reply.follows()) {
    followers_.push_back(&pending_reply);
    CountMemory(pending_reply);
  }
  if (!pending_reply.simple || pending_reply.state != State::kSent || WantsOnlySize(pending_reply))
    return;
  pending_reply.kind == Kind::kPut ? fresh_puts_.push_back(&pending_reply) : Release(pending_reply);
}

void Pipeline::EndVisit() {
  for (PendingReply* put : fresh_puts_) {
    if (!put->ridden) Release(*put);
  }
  fresh_puts_.clear();
}

void Pipeline::SetPatient(bool patient) {
  patient = patient && !refusing_;
  if (patient_parties_ == nullptr || std::exchange(patient_, patient) == patient) return;
  patient ? patient_parties_->Set(party_, patient_until_) : patient_parties_->Remove(party_);
}

void Pipeline::DropReplies() {
  SetPatient(false);
  dropping_ = true;
  answered_size_ = 0;
  window_.ForEach([](PendingReply& pending_reply) {
    if (pending_reply.state == State::kDone) pending_reply.reply = Buffer();
  });
}

size_t Pipeline::LoadOf(const Request& request) const {
  if (request.plan.empty()) return 0;
  // A scan has one page in flight at a time.
  const size_t value_size = std::min(
      likely_value_size_.value_or(connection_scheduler_.first_value_size()), kValueSizeMax);
  const size_t lookup_count = request.kind == Kind::kExists ? request.plan.steps.size() : 1;
  // Very many short keys take far more memory than their bytes.
  const size_t overhead =
      std::max(lookup_count * kRequestLoad, request.plan.steps.size() * sizeof(Operation));
  return std::min(overhead + request.bytes.size() + request.plan.literals.size() +
                      request.value_count * value_size,
                  kEstimateMax);
}

void Pipeline::Advance() {
  const size_t answered_size_max = answered_size_ + kTurnCopySizeMax;
  for (PendingReply* pending_reply : followers_) {
    if (answered_size_ > answered_size_max) {
      advance_timer_.After(0ns);
      return sink_.OnProgress();
    }
    Review(*pending_reply);
  }
  std::erase_if(followers_,
                [](const PendingReply* pending_reply) { return !pending_reply->follows(); });
  Retire();
  sink_.OnProgress();
}

void Pipeline::Review(PendingReply& pending_reply) {
  auto& predecessors = pending_reply.predecessors;
  if (pending_reply.state == State::kRiding && pending_reply.leader->state == State::kDone)
    FinishRide(pending_reply);
  DropSettledPredecessors(pending_reply);
  if (pending_reply.settled()) CountMemory(pending_reply);
  if (pending_reply.state != State::kWaiting) return;

  if (refusing_ || (dropping_ && !pending_reply.is_write() && !pending_reply.closes_snapshot())) {
    if (predecessors.empty()) Refuse(pending_reply, kStopping);
  } else if (loop_.now() < sheds_until_ &&
             loop_.now() - pending_reply.arrived > kFollowerPatience) {
    if (predecessors.empty()) Shed(pending_reply);
  } else if (predecessors.empty()) {
    Send(pending_reply);
  } else if ((pending_reply.kind == Kind::kGet ||
              (pending_reply.kind == Kind::kExists && pending_reply.simple)) &&
             predecessors.size() == 1) {
    TryToRide(pending_reply);
    if (pending_reply.state == State::kWaiting) TryToSendEarly(pending_reply);
  } else if (pending_reply.is_write() && !pending_reply.is_scan() &&
             std::ranges::all_of(predecessors, [this](PendingReply::Number other) {
               return LetsWritesPass(other);
             })) {
    for (const PendingReply::Number other : predecessors) {
      if (window_.at(other).state == State::kRiding) window_.at(other).leader->overtaken = true;
    }
    Send(pending_reply);
  }
}

void Pipeline::DropSettledPredecessors(PendingReply& pending_reply) {
  auto& predecessors = pending_reply.predecessors;
  const auto is_settled = [this](PendingReply::Number other) { return window_.IsSettled(other); };
  if (pending_reply.sent_early && pending_reply.follows() && is_settled(predecessors.front()))
    pending_reply.read_at = window_.at(predecessors.front()).read_at;
  predecessors.erase(std::ranges::remove_if(predecessors, is_settled).begin(), predecessors.end());
}

void Pipeline::Shed(PendingReply& pending_reply) {
  refused_for_overload.Add();
  sink_.OnShed();
  Refuse(pending_reply, kTooFast);
}

void Pipeline::Refuse(PendingReply& pending_reply, std::string_view error) {
  pending_reply.failed = true;
  if (pending_reply.request) pending_reply.request->OnEnded(Status::Code::kBusy);
  pending_reply.writer().Error(error);
  Finish(pending_reply, pending_reply.reply.size());
}

void Pipeline::GiveUpReads() {
  const size_t count_before = given_up_count_;
  window_.ForEach([this](PendingReply& pending_reply) {
    if (pending_reply.state != State::kSent || pending_reply.is_write()) return;
    pending_reply.given_up = true;
    ++given_up_count_;
    Refuse(pending_reply, kStopping);
  });
  if (given_up_count_ > count_before) Advance();
}

void Pipeline::GiveUpWrites() {
  const size_t count_before = given_up_count_;
  window_.ForEach([this](PendingReply& pending_reply) {
    if (pending_reply.state != State::kSent || !pending_reply.is_write()) return;
    pending_reply.given_up = pending_reply.failed = true;
    ++given_up_count_;
    pending_reply.writer().Error(MayTakeEffect(pending_reply) ? kStoppingInDoubt : kStopping);
    Finish(pending_reply, pending_reply.reply.size());
  });
  if (given_up_count_ > count_before) Advance();
}

bool Pipeline::LetsWritesPass(PendingReply::Number number) {
  const PendingReply& pending_reply = window_.at(number);
  // Once the leader has failed, the riders ahead of this one may be reading the store.
  if (pending_reply.state == State::kRiding)
    return pending_reply.leader->is_write() && !pending_reply.leader->failed;
  // An EXEC needs the answer to its WATCH, and the store orders no write behind a DELRANGE.
  if (pending_reply.watches || pending_reply.is_scan()) return pending_reply.state == State::kDone;
  return pending_reply.is_write() && pending_reply.state != State::kWaiting;
}

void Pipeline::TryToRide(PendingReply& read) {
  const PendingReply& ahead = window_.at(read.predecessors.front());
  if (ahead.state != State::kSent && ahead.state != State::kRiding) return;
  PendingReply& leader = *ahead.leader;
  if (leader.batch < read.batch) return;
  // A GET's answer is kept only as its reply, so the rider's must look the same.
  const auto is_plain_get = [](const PendingReply& pending_reply) {
    return pending_reply.simple && pending_reply.shape == Part::Shape::kValue &&
           pending_reply.kind == Kind::kGet;
  };
  // A user who may write a key need not be one who may read it.
  const bool needs_owner = store_has_user_ && read.kind == Kind::kGet;
  const bool tells_value =
      (leader.kind == Kind::kPut && leader.request && !needs_owner) ||
      (is_plain_get(leader) && is_plain_get(read) && leader.protocol == read.protocol);
  if (!tells_value || leader.least_key() != read.least_key()) return;
  leader.ridden = true;
  read.state = State::kRiding;
  read.leader = &leader;
}

void Pipeline::FinishRide(PendingReply& rider) {
  const PendingReply& leader = *rider.leader;
  if (!leader.is_write()) {
    rider.reply.Append(leader.reply.view());
    rider.read_at = leader.read_at;
  } else if (!leader.failed) {
    const Outcome outcome =
        OutcomeOf(rider.request->plan.steps.front(), leader.request->plan.steps.front().value);
    WriteOutcomes(rider.writer(), rider.request->plan, {&outcome, 1});
  } else if (leader.overtaken) {
    WriteFailure(rider.writer(), {Status::Code::kBusy, "the write ahead of this read failed"});
    refused_by_store.Add();
  } else {
    rider.state = State::kWaiting;
    return;
  }
  Finish(rider, rider.reply.size());
}

void Pipeline::TryToSendEarly(PendingReply& read) {
  const PendingReply& ahead = window_.at(read.predecessors.front());
  if (read_at_ == nullptr || !read.is_lookup() || read.must_wait) return;
  if (ahead.state != State::kSent && ahead.state != State::kRiding) return;
  if (!ahead.leader->is_lookup()) return;
  read.sent_early = true;
  Send(read);
}

// The reply to an EXISTS does not show what it cost, so a long row of them counts as large.
Store& Pipeline::StoreFor(const PendingReply& pending_reply) const {
  const size_t load = pending_reply.kind == Kind::kExists ? load_ : pending_reply.load;
  store_.ActFor(party_);
  large_store_.ActFor(party_);
  return !pending_reply.is_write() && load > Quota::kSmallSize ? large_store_ : store_;
}

void Pipeline::SetOrigin(lease::Birth birth, bool is_long) {
  if (origin_ == nullptr) return;
  origin_->birth = birth;
  origin_->progress = birth.lease_period != lease::kNoLeasePeriod ? &progress_ : nullptr;
  origin_->is_long = is_long;
}

// A write in doubt is no longer ordered here, so this connection's next requests must count against
// it like anybody's.
void Pipeline::ChangeParty() {
  const bool was_patient = patient_;
  SetPatient(false);
  party_ = loop_.Random();
  SetPatient(was_patient);
}

void Pipeline::Send(PendingReply& pending_reply) {
  // It may have waited for any time. One without its request has been sent before.
  if (const auto error =
          pending_reply.request ? PermissionError(pending_reply.request->plan) : std::nullopt) {
    if (pending_reply.watches) pending_reply.request->plan.watches->Doom();
    Refuse(pending_reply, *error);
    return advance_.Schedule();
  }
  pending_reply.state = State::kSent;
  pending_reply.batch = batch_;
  pending_reply.leader = &pending_reply;
  AddLaneLoad(pending_reply);
  Store& store = StoreFor(pending_reply);
  if (pending_reply.is_write()) {
    const Request& request = *pending_reply.request;
    SetOrigin(request.birth, request.plan.steps.size() > kPromptStepCountMax);
  }
  // Each callback is two pointers, which std::function holds without allocating.
  switch (pending_reply.kind) {
    case Kind::kGet:
      return SendGet(pending_reply, store);
    case Kind::kPut:
      return store.Put(pending_reply.request->least_key,
                       pending_reply.request->plan.steps.front().value,
                       [this, &pending_reply](Status status) {
                         const Outcome outcome = {.applied = true};
                         OnOutcomes(pending_reply, status, {&outcome, 1});
                       });
    case Kind::kTransact:
      return SendTransaction(pending_reply);
    case Kind::kMultiGet:
    case Kind::kExists:
      return SendMultiGet(pending_reply);
    case Kind::kScan:
      return SendScan(pending_reply);
    case Kind::kEraseRange:
      return SendErase(pending_reply, pending_reply.request->plan.scan->bounds);
  }
}

void Pipeline::SendGet(PendingReply& pending_reply, Store& store) {
  if (&store == &store_) {
    return store.Get(pending_reply.least_key(), [this, &pending_reply](Status status, Value value) {
      OnValue(pending_reply, store_, status, value);
    });
  }
  store.Get(pending_reply.least_key(), [this, &pending_reply](Status status, Value value) {
    OnValue(pending_reply, large_store_, status, value);
  });
}

void Pipeline::OnValue(PendingReply& read, const Store& store, Status status, Value value) {
  const wire::Stamp at = status.ok() && read_at_ != nullptr ? read_at_(store) : wire::Stamp();
  const bool needs_transaction =
      status.code == Status::Code::kDenied && !read.given_up && !refusing_ && WantsOnlySize(read);
  if (read.sent_early && !read.given_up) {
    DropSettledPredecessors(read);
    read.sent_early = false;
    if ((status.ok() || needs_transaction) && (read.follows() || !IsNoEarlier(at, read.read_at))) {
      repeated_lookups.Add();
      read.state = State::kWaiting;
      read.must_wait = true;
      read.read_at = {};
      Review(read);
      return advance_.Schedule();
    }
  }
  read.read_at = at;
  if (needs_transaction) return ReadByTransaction(read);
  const Outcome outcome =
      read.simple ? OutcomeOf(value) : OutcomeOf(read.request->plan.steps.front(), value);
  OnOutcomes(read, status, {&outcome, 1});
}

// Unlike Store::EraseRange(), it writes to every range for this party and with the command's birth.
void Pipeline::SendErase(PendingReply& pending_reply, const Bounds& keys) {
  Request& request = *pending_reply.request;
  ++request.plan.scan->erasing_count;
  const Operation step{Operation::Kind::kEraseRange, keys.start, keys.end};
  store_.ActFor(party_);
  SetOrigin(request.birth, /*is_long=*/false);
  store_.Transact({&step, 1},
                  [this, &pending_reply, keys](Status status, std::span<const Outcome> outcomes) {
                    OnErased(pending_reply, keys, status, status.ok() ? outcomes[0].new_value : "");
                  });
}

// The first range goes alone, so that its refusal leaves all as it was. The others go at once, as
// far as they are known: one after another, the last would be long overdue.
void Pipeline::OnErased(PendingReply& pending_reply, const Bounds& keys, Status status,
                        std::string_view rest) {
  ScanPlan& erase = *pending_reply.request->plan.scan;
  if (!status.ok() && keys.start == erase.bounds.start)
    return OnAnswer(pending_reply, status, [](Writer) {});
  if (!rest.empty() && cuts_erases_)
    status = {Status::Code::kUnknown, "the node is stopping, and has removed only some keys"};
  if (!status.ok() && !erase.failure) erase.failure = std::string(status.message);
  if (status.ok() && !rest.empty()) {
    std::vector<Bounds> pieces = {{std::string(rest), keys.end}};
    const auto cut_at = [&](const std::string& edge, const Route& /*route*/) {
      if (edge > pieces.back().start)
        pieces.push_back({edge, std::exchange(pieces.back().end, edge)});
    };
    if (routes_ != nullptr) routes_->Visit(Bounds(pieces.front()), cut_at);
    for (const Bounds& piece : pieces) SendErase(pending_reply, piece);
  }
  if (--erase.erasing_count > 0) return;
  const std::optional<std::string> failure = std::move(erase.failure);
  OnAnswer(pending_reply, failure ? Status{Status::Code::kUnknown, *failure} : Status{},
           [](Writer reply) { reply.Ok(); });
}

void Pipeline::SendTransaction(PendingReply& pending_reply) {
  Plan& plan = pending_reply.request->plan;
  if (plan.watches && plan.is_exec && (plan.watches->doomed() || !plan.watches->HasAllIds())) {
    Refuse(pending_reply, plan.watches->doomed() ? WatchList::kDoomed : kUnguarded);
    return advance_.Schedule();
  }
  if (plan.watches) plan.watches->FillInIds(plan.steps);
  store_.Transact(plan.steps,
                  [this, &pending_reply](Status status, std::span<const Outcome> outcomes) {
                    if (!pending_reply.simple || !pending_reply.is_write()) {
                      pending_reply.request->OnEnded(status.code);
                      const Plan& sent = pending_reply.request->plan;
                      if (pending_reply.watches && status.ok())
                        sent.watches->OnAnswer(sent.watch_round, sent.steps, outcomes);
                      if (pending_reply.watches && status.code == Status::Code::kDenied)
                        sent.watches->Doom();
                      if (status.code == Status::Code::kUnknown && !MayTakeEffect(pending_reply))
                        status.code = Status::Code::kBusy;
                    }
                    OnOutcomes(pending_reply, status, outcomes);
                  });
}

// The owner then takes of each value only what its step wants.
void Pipeline::ReadByTransaction(PendingReply& read) {
  store_.ActFor(party_);
  SetOrigin({}, /*is_long=*/false);
  SendTransaction(read);
}

void Pipeline::SendMultiGet(PendingReply& pending_reply) {
  absl::InlinedVector<std::string_view, 16> keys;
  for (const Operation& step : pending_reply.request->plan.steps) keys.push_back(step.key);
  const Plan& plan = pending_reply.request->plan;
  const bool is_mget = !plan.is_exec && plan.parts.front().shape == Part::Shape::kValues;
  pending_reply.request->early = LongReply(pending_reply.protocol);
  ValueSink* const sink = is_mget ? &pending_reply.request->early : nullptr;
  const auto on_values = [this, &pending_reply](Status status, std::span<const Value> values) {
    if (LongReply early = pending_reply.request
                              ? std::exchange(pending_reply.request->early, LongReply())
                              : LongReply();
        early.count() > 0) {
      return OnAnswer(pending_reply, status,
                      [&](Writer) { pending_reply.reply = std::move(early).Finish(values); });
    }
    // The whole values were too large or denied, but the commands may want less of them.
    if ((status.code == Status::Code::kInvalid || status.code == Status::Code::kDenied) &&
        !pending_reply.simple && !pending_reply.given_up && !refusing_ &&
        WantsLessThanValues(pending_reply.request->plan)) {
      return ReadByTransaction(pending_reply);
    }
    absl::InlinedVector<Outcome, 16> outcomes;
    for (size_t i = 0; i < values.size(); ++i) {
      outcomes.push_back(pending_reply.simple
                             ? OutcomeOf(values[i])
                             : OutcomeOf(pending_reply.request->plan.steps[i], values[i]));
    }
    OnOutcomes(pending_reply, status, outcomes);
  };
  Store& store = StoreFor(pending_reply);
  pending_reply.kind == Kind::kExists ? store.Exists(keys, on_values)
                                      : store.MultiGetInto(keys, sink, on_values);
}

void Pipeline::SendScan(PendingReply& pending_reply) {
  const ScanPlan& asked = *pending_reply.request->plan.scan;
  const auto& [start, end] = asked.bounds;
  if (asked.action == ScanPlan::Action::kListKeys) return ListKeys(pending_reply);
  if (asked.foreign_cursor != 0) return FindCursor(pending_reply);
  if (asked.action == ScanPlan::Action::kListPage) return ListPage(pending_reply);
  if (asked.action == ScanPlan::Action::kReadFeed) return ReadFeed(pending_reply);
  if (asked.action == ScanPlan::Action::kOpenFeed) {
    return store_.OpenFeed({start, end, asked.snapshot},
                           [this, &pending_reply](Status status, std::string_view cursor) {
                             OnAnswer(pending_reply, status,
                                      [&](Writer reply) { reply.Bulk(cursor); });
                           });
  }
  if (asked.action == ScanPlan::Action::kOpen) {
    return store_.OpenSnapshot(
        {start, end, asked.ttl}, [this, &pending_reply](Status status, std::string_view id) {
          OnAnswer(pending_reply, status, [&](Writer reply) { reply.Bulk(id); });
        });
  }
  if (asked.action == ScanPlan::Action::kClose) {
    return store_.CloseSnapshot(*asked.snapshot, [this, &pending_reply](Status status) {
      OnAnswer(pending_reply, status, [](Writer reply) { reply.Ok(); });
    });
  }
  const ScanQuery query = {
      start, end, asked.limit, asked.reverse, asked.snapshot, &pending_reply.request->early};
  StoreFor(pending_reply)
      .Scan(query, [this, &pending_reply](Status status, std::span<const Row> rows) {
        LongReply early = std::exchange(pending_reply.request->early, LongReply());
        if (early.count() > 0) {
          return OnAnswer(pending_reply, status,
                          [&](Writer) { pending_reply.reply = std::move(early).Finish(rows); });
        }
        OnAnswer(pending_reply, status, [&](Writer reply) { WriteRows(reply, rows); });
      });
}

void Pipeline::ReadFeed(PendingReply& pending_reply) {
  ScanPlan& asked = *pending_reply.request->plan.scan;
  const uint64_t wait_ms = std::min(asked.block_ms, kFeedWaitMs);
  asked.block_ms -= wait_ms;
  // Waiting for a change is neither load nor delay.
  if (wait_ms > 0) {
    RemoveLoad(pending_reply);
    CountMemory(pending_reply);
  }
  large_store_.ActFor(party_);
  large_store_.ReadFeed(
      {asked.feed_cursor, asked.limit, wait_ms * 1ms, asked.feed_until},
      [this, &pending_reply, &asked, wait_ms](Status status, const FeedPage& page) {
        const std::shared_ptr<io::Login>& login = pending_reply.request->plan.login;
        const wire::Denial denial =
            login ? wire::DenyRead(login->user(), asked.bounds) : std::nullopt;
        if (denial) status = {Status::Code::kDenied, *denial};
        const Instant now = loop_.now();
        if (page.cursor != asked.feed_cursor) {
          const Duration left = pending_reply.arrived + client::kMovedCursorWaitMax - now;
          asked.block_ms = std::min<uint64_t>(asked.block_ms, std::max(left, 0ns) / 1ms);
        }
        if (status.ok() && page.changes.empty() && asked.block_ms > 0 && may_block_ && !dropping_ &&
            !refusing_) {
          asked.feed_cursor = page.cursor;
          return ReadFeed(pending_reply);
        }
        if (wait_ms > 0) pending_reply.arrived = now;
        OnAnswer(pending_reply, status, [&](Writer reply) { WriteFeedPage(reply, page); });
      });
}

void Pipeline::ListKeys(PendingReply& pending_reply) {
  const ScanPlan& asked = *pending_reply.request->plan.scan;
  const auto keys = std::make_shared<KeysReply>(asked.pattern);
  StoreFor(pending_reply)
      .Scan({.start = asked.bounds.start, .end = asked.bounds.end, .sink = keys.get()},
            [this, &pending_reply, keys](Status status, std::span<const Row> rows) {
              OnAnswer(pending_reply, keys->End(status, rows),
                       [&](Writer) { pending_reply.reply = std::move(*keys).Reply(); });
            });
}

void Pipeline::FindCursor(PendingReply& pending_reply) {
  const auto on_found = [this, &pending_reply](Status status, const std::string& key) {
    if (!status.ok() || pending_reply.given_up)
      return OnAnswer(pending_reply, status, [](Writer) {});
    std::string& start = pending_reply.request->plan.scan->bounds.start;
    start = std::max(start, key);
    ListPage(pending_reply);
  };
  const ScanPlan& asked = *pending_reply.request->plan.scan;
  cursors_->Find(asked.foreign_cursor, asked.bounds, loop_, on_found);
}

void Pipeline::ListPage(PendingReply& pending_reply) {
  const ScanPlan& asked = *pending_reply.request->plan.scan;
  const auto keys = std::make_shared<KeysReply>(asked.pattern);
  const ScanQuery query = {.start = asked.bounds.start,
                           .end = asked.bounds.end,
                           .limit = asked.limit,
                           .sink = keys.get()};
  StoreFor(pending_reply)
      .Scan(query, [this, &pending_reply, keys](Status status, std::span<const Row> rows) {
        status = keys->EndPage(status, rows, pending_reply.request->plan.scan->limit);
        std::string next = status.ok() ? keys->NextStart() : "";
        const uint64_t cursor = next.empty() ? 0 : CursorTable::Shared().Add(next, loop_.Random());
        const auto answer = [this, &pending_reply, keys, cursor](Status ending = {}) {
          OnAnswer(pending_reply, ending,
                   [&](Writer) { pending_reply.reply = std::move(*keys).Page(cursor); });
        };
        if (cursor == 0 || cursors_ == nullptr) return answer(status);
        cursors_->Share(cursor, std::move(next), loop_, answer);
      });
}

void Pipeline::OnOutcomes(PendingReply& pending_reply, Status status,
                          std::span<const Outcome> outcomes) {
  if (std::exchange(warmed_at_, loop_.now()) != loop_.now()) window_.Warm();
  const size_t step_count = pending_reply.simple ? 1 : pending_reply.request->plan.steps.size();
  if (status.ok()) WEIR_CHECK(outcomes.size() == step_count);
  // STRLEN and GETRANGE move a value, of whose size their replies' say nothing.
  if (pending_reply.kind == Kind::kGet && status.ok() &&
      (!pending_reply.simple || pending_reply.shape == Part::Shape::kLength)) {
    pending_reply.value_count = 0;
    NoteValueSize(outcomes[0].old_size);
  }
  if (status.code == Status::Code::kCheckFailed) {
    return OnAnswer(pending_reply, {}, [&](Writer reply) {
      WriteFailedGuard(reply, pending_reply.request->plan, outcomes.size() - 1);
    });
  }
  OnAnswer(pending_reply, status, [&](Writer reply) {
    pending_reply.usual = UsualReply(pending_reply, outcomes.front());
    if (pending_reply.usual != Usual::kNone) return;
    pending_reply.simple ? WritePart(reply, pending_reply.shape, outcomes)
                         : WriteOutcomes(reply, pending_reply.request->plan, outcomes);
  });
}

template <class WriteReply>
void Pipeline::OnAnswer(PendingReply& pending_reply, Status status, WriteReply write_reply) {
  if (pending_reply.given_up) {
    --given_up_count_;
    return sink_.OnProgress();
  }
  const bool is_front = &pending_reply == &window_.front();
  const bool leaves_now = is_front && followers_.empty() && !GathersReplies();
  if (!pending_reply.is_write() &&
      (dropping_ || answered_size_ + sink_.unsent() > kWaitingSizeMax)) {
    status = {Status::Code::kBusy, "too many replies are waiting to be read"};
  }
  Buffer& out = leaves_now ? sink_.Output() : pending_reply.reply;
  const size_t size_before = out.size();
  pending_reply.failed = !status.ok();
  if (status.code == Status::Code::kUnknown) ChangeParty();
  if (patient_ && pending_reply.in_flight) {
    status.code == Status::Code::kBusy
        ? load_window_.OnRefusal(load_)
        : load_window_.OnAnswer(loop_.now() - pending_reply.sent, pending_reply.load, load_);
  }
  if (status.code == Status::Code::kBusy) {
    refused_by_store.Add();
    if (pending_reply.is_write()) busy_at_ = loop_.now();
  } else if (patient_ && pending_reply.is_write() && status.code != Status::Code::kUnknown) {
    patient_parties_->ExtendAll(loop_.now() + kLoadPatience);
  }
  const Writer reply(out, pending_reply.protocol);
  if (status.ok()) {
    write_reply(reply);
  } else {
    const bool is_exec = pending_reply.request && pending_reply.request->plan.is_exec;
    is_exec ? WriteExecFailure(reply, status) : WriteFailure(reply, status);
  }
  Finish(pending_reply, pending_reply.reply.size() + (leaves_now ? out.size() - size_before : 0));

  if (!followers_.empty()) {
    advance_.Schedule();
  } else if (is_front || gather_timer_.armed()) {
    Retire();
  }
  sink_.OnProgress();
}

void Pipeline::AddLaneLoad(PendingReply& pending_reply) {
  if (pending_reply.in_flight) return;
  pending_reply.in_flight = true;
  pending_reply.sent = loop_.now();
  pending_reply.lane_load =
      connection_scheduler_.AddLoad(load_ - pending_reply.load, pending_reply.load);
  waiting_size_ -= std::exchange(pending_reply.waiting_size, 0);
}

void Pipeline::RemoveLoad(PendingReply& pending_reply) {
  load_ -= std::exchange(pending_reply.load, 0);
  if (!pending_reply.in_flight) return;
  pending_reply.in_flight = false;
  connection_scheduler_.RemoveLoad(pending_reply.lane_load, pending_reply.sent);
}

// For one that is not in flight. It first gives back a request that nothing needs any more.
void Pipeline::CountMemory(PendingReply& pending_reply) {
  if (pending_reply.request && pending_reply.settled() && !pending_reply.ridden &&
      !pending_reply.given_up) {
    Release(pending_reply);
  }
  const size_t size = pending_reply.held_size();
  waiting_size_ += size - std::exchange(pending_reply.waiting_size, size);
}

void Pipeline::Finish(PendingReply& pending_reply, size_t reply_size) {
  pending_reply.state = State::kDone;
  pending_reply.sent_early = false;
  answered_size_ += pending_reply.reply.size();
  Charge(pending_reply, reply_size);
  if (!pending_reply.planned) return CountMemory(pending_reply);
  --unanswered_count_;
  RemoveLoad(pending_reply);
  const Duration delay = loop_.now() - pending_reply.arrived;
  if (slow_log_.IsSlow(delay) && std::exchange(slow_at_, loop_.now()) != loop_.now())
    sink_.OnSlow(pending_reply);
  CountMemory(pending_reply);
  // A refusal says nothing of distances or values.
  if (pending_reply.failed) return;
  if (pending_reply.is_write()) connection_scheduler_.NoteWrite(delay);
  if (pending_reply.value_count == 0) return;
  if (delay < quickest_lookup_ && pending_reply.kind == Kind::kGet) NoteQuickestLookup(delay);
  NoteValueSize(pending_reply.value_count == 1 ? reply_size
                                               : reply_size / pending_reply.value_count);
}

void Pipeline::NoteQuickestLookup(Duration delay) {
  quickest_lookup_ = delay;
  expected_value_size_min_ = kExpectedValueSizeMin / (1 + delay / kWindowTime);
}

void Pipeline::NoteValueSize(size_t value_size) {
  expected_value_size_ =
      std::max({expected_value_size_min_, expected_value_size_ / 4 * 3, value_size});
  if (!likely_value_size_)
    connection_scheduler_.NoteFirstValue(std::min(value_size, kValueSizeMax));
  likely_value_size_ = std::max(likely_value_size_.value_or(0) / 4, value_size);
}

void Pipeline::Charge(PendingReply& pending_reply, size_t reply_size) {
  const size_t size = std::min(pending_reply.own_size + reply_size, kEstimateMax);
  held_size_ += size - std::exchange(pending_reply.charged_size, size);
}

void Pipeline::Release(PendingReply& pending_reply) {
  pools_.requests.Return(std::move(pending_reply.request));
}

bool Pipeline::GathersReplies() const {
  return first_arrival_ == last_arrival_ && load_ > 0 && window_.size() > 1 &&
         window_.size() <= kGatheredCountMax && answered_size_ < kGatheredSizeMax &&
         loop_.spacing() > 0ns && loop_.now() < first_arrival_ + kGatherPatience;
}

void Pipeline::Retire() {
  if (GathersReplies()) {
    if (!gather_timer_.armed()) gather_timer_.At(first_arrival_ + kGatherPatience);
    return;
  }
  gather_timer_.Cancel();
  while (!window_.empty() && window_.front().settled()) {
    if (const PendingReply* soon = window_.Peek(4); soon && !soon->reply.empty()) {
      Prefetch(soon->reply.view().data(), std::min(soon->reply.size(), kPrefetchSizeMax));
    }
    std::unique_ptr<PendingReply> pending_reply = window_.Pop();
    CountWait(*pending_reply, loop_.now());
    if (!pending_reply->planned) --planless_count_;
    answered_size_ -= pending_reply->reply.size();
    if (!pending_reply->reply.empty()) sink_.Splice(pending_reply->reply);
    if (pending_reply->usual != Usual::kNone) Write(sink_.Output(), pending_reply->usual);
    sink_.OnReply();
    held_size_ -= std::exchange(pending_reply->charged_size, 0);
    waiting_size_ -= std::exchange(pending_reply->waiting_size, 0);
    if (pending_reply->given_up) {
      given_up_.push_back(std::move(pending_reply));
      continue;
    }
    if (pending_reply->request) Release(*pending_reply);
    Spares<PendingReply>& spares = pools_.pending_replies(pending_reply->is_write());
    spares.Return(std::move(pending_reply));
  }
}

}  // namespace weir::resp
