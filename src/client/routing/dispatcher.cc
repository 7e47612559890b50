#include "client/routing/dispatcher.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "client/routing/backoff.h"
#include "common/base/counter.h"

namespace weir::client {
namespace {

using rpc::Code;

// An owner holds a call for so long while it waits for its replicas.
constexpr Duration kAliveTime = 2s;
constexpr Duration kTick = 4ms;
// So many calls take their cache misses side by side as they begin.
constexpr size_t kFreshCountMax = 16;
// A longer gap between two ticks counts as this long.
constexpr Duration kStallMax = 100ms;
constexpr Duration kInattentionMax = 2 * kTick;
// A client with so few pending calls overloads nobody, however slow their answers are.
constexpr size_t kModestPendingCallCount = 512;
// Nor does one that issues a batch, however large, and then waits for it.
constexpr Duration kBacklogAge = 5ms;
// Nor a closed loop, unless its window is so large that its calls would soon run out of patience.
constexpr Duration kClosedLoopBacklogAge = 500ms;
// The pause after a review, for each call that it looked at. A look is a cache miss or two, so this
// keeps reviews to a fraction of the thread's time.
constexpr Duration kReviewSpacing = 500ns;
constexpr Duration kBehindAge = 100ms;
constexpr Duration kOverdue = 16ms;
// A call waits for large replies in such steps, and so long in all.
constexpr Duration kBulkWait = 50ms;
constexpr Duration kBulkWaitMax = 10min;
constexpr Duration kAdvanceGapMax = 1s;
// So many times a pending call may follow a new route without pausing.
constexpr uint32_t kPromptRetriesMax = 8;

struct Retries : Counter {
  explicit Retries(std::string_view reason) noexcept
      : Counter("weir_client_retries_total", "Attempts that failed and were to be sent again.",
                {"reason", reason}) {}
};

Retries retries_for_route("route");
Retries retries_for_load("busy");
Retries retries_for_order("order");
Retries retries_for_silence("unanswered");
Retries retries_for_owner("put_off");
Counter shed("weir_client_shed_total",
             "Calls refused unsent, because their owner or the way there was overloaded.");
Counter reviewed("weir_client_reviewed_calls_total",
                 "Looks at calls that waited to be sent, or whose owner was silent.");

Counter& RetriesFor(Code code) {
  if (code == Code::kElsewhere) return retries_for_route;
  if (code == Code::kBusy || code == Code::kOverloaded) return retries_for_load;
  if (code == Code::kOutOfOrder || code == Code::kStaleNumber) return retries_for_order;
  return code == Code::kUncertain || !rpc::IsReply(code) ? retries_for_silence : retries_for_owner;
}

}  // namespace

Dispatcher::Dispatcher(io::Loop& loop, const std::vector<std::string>& seeds, Shedding shedding)
    : loop_(loop),
      shedding_(shedding),
      locator_(loop, seeds, [this](Instant deadline) { ReviewBy(deadline); }),
      tick_timer_(loop, [this] { Tick(); }),
      review_timer_(loop, [this] { Review(); }),
      held_timer_(loop, [this] { SendHeld(); }),
      close_all_(loop, [this] { CloseAll(); }, io::Deferred::Runs::kLast) {}

bool Dispatcher::ShedsUnderOverload(std::string_view key) {
  const Target target = locator_.QuickTarget(key);
  if (target.link == nullptr || target.link->in_flight == nullptr) return false;
  InFlight& lane = *target.link->in_flight;
  if (fresh_.empty()) attempt_time_ = AttentiveTime();
  if (!AddsToBacklog(lane, Flows::FlowOf(party_, target.range))) return false;
  const Instant now = loop_.now();
  if (!lane.send_queue.Sheds(now) && (!lane.credit.needed(now) || lane.credit.TrySpend()))
    return false;
  shed.Add();
  return true;
}

bool Dispatcher::IsBehind(std::string_view key) {
  const Path& path = locator_.PathOf(key);
  if (!path.open()) return path.link() != nullptr;
  const InFlight* lane = path.link()->in_flight;
  return lane != nullptr && lane->oldest() != nullptr &&
         AttentiveTime() - lane->oldest()->opened >= kBehindAge;
}

void Dispatcher::Start(PendingCall& pending_call) {
  pending_call.party_ = party_;
  pending_call.may_shed_ &= allows_shedding_;
  pending_call.started_ = clock_;
  pending_call.serial_ = ++last_serial_;
  ++pending_call_count_;
  if (!tick_timer_.armed()) {
    last_tick_ = loop_.now();
    tick_timer_.After(kTick);
  }
  if (fresh_.empty()) {
    attempt_time_ = AttentiveTime();
    close_all_.Schedule();
  }
  fresh_.push_back(&pending_call);
  if (fresh_.size() == kFreshCountMax) BeginFresh();
}

void Dispatcher::BeginFresh() {
  for (PendingCall* pending_call : fresh_) pending_call->ForeseeBegin();
  const size_t waiting_count = waiting_.size();
  for (PendingCall* pending_call : fresh_) {
    pending_call->Begin();
    const Target target = locator_.QuickTarget(pending_call->key_);
    target.link ? TrySend(*pending_call, target)
                : TrySend(*pending_call, locator_.PathOf(pending_call->key_));
    if (pending_call->frame_ == nullptr) Wait(*pending_call);
  }
  fresh_.clear();
  if (waiting_.size() > waiting_count) locator_.Search();
}

Duration Dispatcher::AttentiveTime() const {
  return attentive_clock_ + std::min(loop_.now() - last_tick_, kInattentionMax);
}

void Dispatcher::Retry(PendingCall& pending_call, Code code, std::string_view detail) {
  RetriesFor(code).Add();
  if (code == Code::kElsewhere) locator_.Refused(pending_call.key_, *pending_call.link_, detail);
  if (code == Code::kLost || code == Code::kUncertain) pending_call.OnUncertain();
  if (code == Code::kBusy) pending_call.link_->line().OnBusy();
  if (code == Code::kRetry && !detail.empty()) {
    pending_call.put_off_for_ = std::make_unique<std::string>(detail);
  } else if (code == Code::kElsewhere || !rpc::IsReply(code)) {
    pending_call.put_off_for_ = nullptr;
  }
  const bool at_once =
      pending_call.failure_count_ == 0 && code != Code::kRetry && code != Code::kBusy;
  if (pending_call.failure_count_ < UINT8_MAX) ++pending_call.failure_count_;
  pending_call.not_before_ =
      loop_.now() + (at_once ? 0ns : Backoff(clock_ - pending_call.started_));
  Wait(pending_call);
  Wake();
}

void Dispatcher::ReviewBy(Instant deadline) {
  const Instant earliest = last_review_ + kReviewSpacing * static_cast<int64_t>(reviewed_count_);
  review_timer_.NoLaterThan(std::max(deadline, earliest));
}

void Dispatcher::Tick() {
  attentive_clock_ = AttentiveTime();
  const Duration elapsed =
      std::min(loop_.now() - std::exchange(last_tick_, loop_.now()), kStallMax);
  clock_ += elapsed;
  if (pending_call_count_ > 0) tick_timer_.After(kTick);
  PendingCall* oldest = nullptr;
  bool may_expire = !waiting_.empty();
  any_overloaded_ = false;
  for (InFlight& lane : lanes_) {
    Duration held_for{};
    if (!lane.held.empty()) {
      held_for = attentive_clock_ - lane.held.front().opened;
      held_timer_.Within(0ns);
    }
    lane.send_queue.Watch(loop_.now(), attentive_clock_, lane.link.caller(), held_for);
    any_overloaded_ |= lane.send_queue.overloaded(loop_.now()) || lane.credit.needed(loop_.now());
    if (lane.oldest() == nullptr) continue;
    // The calls ahead may be ones that were abandoned, whose answers nobody hears of.
    const rpc::Caller& caller = lane.link.caller();
    if (caller.unsent() > 0 && caller.last_heard() + elapsed >= loop_.now())
      lane.queue_moved_at = clock_;
    PendingCall* first = *std::ranges::find_if(lane.oldest()->calls, std::identity());
    if (oldest == nullptr || first->serial_ < oldest->serial_) oldest = first;
    may_expire |= clock_ >= lane.expiry;
  }
  if (oldest != nullptr && clock_ - oldest->started_ >= kOverdue) Inquire(*oldest);
  if (locator_.Watch(elapsed)) Wake();
  if (may_expire) ReviewBy(last_review_ + kBackoffMax);
}

// An owner that is cut off from its replicas is not silent, but does not know that it was replaced.
// Asking about one pending call is enough to find out, and adds nothing to an overload.
void Dispatcher::Inquire(PendingCall& pending_call) {
  if (pending_call.link_->suspect()) return;
  Path& path = locator_.PathOf(pending_call.key_);
  if (path.open() && path.link()->address() != pending_call.link_->address()) {
    return locator_.Distrust(pending_call.link_->address());
  }
  locator_.Want(path, pending_call.key_);
  locator_.Search();
}

void Dispatcher::Review() {
  last_review_ = loop_.now();
  reviewed_count_ = 0;
  CloseAll();
  attempt_time_ = AttentiveTime();
  for (InFlight& lane : lanes_) Review(lane);
  // Callbacks add pending calls, which are left for the next review, but finish none except their
  // own.
  auto waiting = std::exchange(waiting_, {});
  if (!std::ranges::is_sorted(waiting)) std::ranges::sort(waiting);
  reviewed_count_ += waiting.size();
  for (const auto& [serial, pending_call] : waiting) Review(*pending_call);
  reviewed.Add(reviewed_count_);
  locator_.Search();
}

// Abandons the attempts that are out of patience, or that a suspect lane has lost to another.
void Dispatcher::Review(InFlight& lane) {
  const bool suspect = lane.count > 0 && lane.link.suspect();
  if (clock_ < lane.expiry && !(suspect && HasLostAnyFlow(lane))) return;
  reviewed_count_ += lane.count;
  lane.expiry = Duration::max();
  const bool is_arriving =
      lane.link.carries_bulk() || loop_.now() < lane.advanced_at + kAdvanceGapMax;
  for (std::list<Frame>* frames : {&lane.sent, &lane.held}) {
    for (auto next = frames->begin(); next != frames->end();) {
      Frame& frame = *next++;
      frame.queued_since += ExcuseWait(frame, frame.arrived_count, frame.calls.size());
      for (PendingCall* pending_call : frame.calls) {
        if (pending_call != nullptr) ReviewAttempt(*pending_call, suspect, is_arriving);
      }
      RetireIfEmpty(frame);
    }
  }
}

// A lane that is merely behind is often suspect, and has very many calls. One of each flow will do.
bool Dispatcher::HasLostAnyFlow(InFlight& lane) {
  Flows::Set seen;
  size_t unseen_count = lane.flows.count();
  for (std::list<Frame>* frames : {&lane.sent, &lane.held}) {
    for (const Frame& frame : *frames) {
      for (PendingCall* pending_call : frame.calls) {
        if (pending_call == nullptr) continue;
        ++reviewed_count_;
        if (seen[pending_call->flow_]) continue;
        seen[pending_call->flow_] = true;
        if (HasOtherOwner(*pending_call)) return true;
        if (--unseen_count == 0) return false;
      }
    }
  }
  return false;
}

// Than the lane that has its attempt. If none is known, one is searched for.
bool Dispatcher::HasOtherOwner(PendingCall& pending_call) {
  Path& path = locator_.PathOf(pending_call.key_);
  if (path.open() && path.link() != pending_call.link_) return true;
  locator_.Want(path, pending_call.key_);
  return false;
}

void Dispatcher::ReviewAttempt(PendingCall& pending_call, bool suspect, bool is_arriving) {
  if (pending_call.waits_for_bulk_ && is_arriving) {
    Duration& total = pending_call.patience_.total;
    total = std::clamp(clock_ - pending_call.started_ + kBulkWait, total, kBulkWaitMax);
  }
  const Duration expiry = pending_call.started_ + pending_call.patience_.total;
  if (clock_ >= expiry) {
    pending_call.unanswered_ = true;
    return Abandon(pending_call);
  }
  InFlight& lane = *pending_call.frame_->lane;
  lane.expiry = std::min(lane.expiry, expiry);
  if (suspect && HasOtherOwner(pending_call)) Abandon(pending_call);
}

void Dispatcher::Review(PendingCall& pending_call) {
  const auto reason_or = [&](const std::string& otherwise) {
    return pending_call.put_off_for_ ? *pending_call.put_off_for_ : otherwise;
  };
  if (pending_call.unanswered_) {
    // An owner that has named its obstacle is probably still waiting for that.
    const std::string silence = fmt::format("{} did not answer", pending_call.link_->address());
    const bool is_alive = loop_.now() < pending_call.link_->caller().last_heard() + kAliveTime;
    return GiveUp(pending_call, Code::kRetry, is_alive ? reason_or(silence) : silence);
  }
  const Duration age = clock_ - pending_call.started_;
  Path& path = locator_.PathOf(pending_call.key_);
  if (pending_call.is_spent_ || age >= pending_call.patience_.waiting) {
    if (path.open())
      return GiveUp(pending_call, Code::kRetry, reason_or("the key's owner kept putting it off"));
    return GiveUp(pending_call, Code::kRetry,
                  fmt::format("found no owner for the key: {}", locator_.obstacle()));
  }
  if (!path.open() && locator_.Denied(path)) {
    return GiveUp(pending_call, Code::kInvalid, locator_.denial());
  }
  TrySend(pending_call, path);
  if (pending_call.frame_ == nullptr) Wait(pending_call);
}

void Dispatcher::TrySend(PendingCall& pending_call, Path& path) {
  if (!path.open()) return locator_.Want(path, pending_call.key_);
  TrySend(pending_call, {path.link(), path.range()});
  // It may be waiting for some other answer of that lane.
  if (pending_call.frame_ == nullptr && path.link()->suspect())
    locator_.Want(path, pending_call.key_);
}

void Dispatcher::TrySend(PendingCall& pending_call, Target target) {
  Link& link = *target.link;
  const bool rerouted =
      &link != pending_call.link_ && pending_call.failure_count_ < kPromptRetriesMax;
  if (!rerouted && loop_.now() < pending_call.not_before_)
    return ReviewBy(pending_call.not_before_);
  PendingCall::Needs needs;
  if (pending_call.Prepare(link, needs)) BeginAttempt(pending_call, target, needs);
}

bool Dispatcher::AddsToBacklog(const InFlight& lane, Flows::Flow flow) const {
  if (shedding_ == Shedding::kOff) return !lane.flows.IsModest(flow);
  const Duration age = closed_loop_.detected() ? kClosedLoopBacklogAge : kBacklogAge;
  return pending_call_count_ > kModestPendingCallCount && lane.oldest() != nullptr &&
         attempt_time_ - lane.oldest()->opened >= age && !lane.flows.IsModest(flow);
}

void Dispatcher::GiveUp(PendingCall& pending_call, Code code, std::string_view why) {
  Finish(pending_call);
  pending_call.OnGivenUp(code, why);
}

Status ToStatus(Code code, std::string_view detail) {
  switch (code) {
    case Code::kOk:
      return {};
    case Code::kInvalid:
    case Code::kTooLarge:
    case Code::kUnsupported:
      return {Status::Code::kInvalid, detail};
    case Code::kDenied:
      return {Status::Code::kDenied, detail};
    case Code::kDamaged:
      return {Status::Code::kDamaged, detail};
    case Code::kOverloaded:
      return kOverloaded;
    default:
      return {Status::Code::kBusy, detail.empty() ? "the key's owner is busy" : detail};
  }
}

}  // namespace weir::client
