#include "client/routing/dispatcher.h"

#include <fmt/core.h>

#include "client/routing/backoff.h"
#include "common/base/counter.h"

namespace weir::client {
namespace {

using rpc::Code;

constexpr Duration kTick = 4ms;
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
constexpr Duration kOverdue = 16ms;
// A call waits for large replies in such steps, and so long in all.
constexpr Duration kBulkWait = 50ms;
constexpr Duration kBulkWaitMax = 10min;
// Calls that are sent so close together are answered in any order.
constexpr Duration kBatchTime = 100ms;
constexpr Duration kAdvanceGapMax = 1s;
// So many times a pending call may follow a new route without pausing.
constexpr uint32_t kPromptRetriesMax = 8;
// A lane that is taking a range over turns calls away one by one too, but sooner than this.
constexpr Duration kExcusedWaitMin = 150ms;
// So that a batch which is refused again and again comes to an end.
constexpr uint32_t kExcusedAttemptsMax = 8;
// It must outlast a tick on a fast link, and be sent twice within kHorizonLag on a slow one.
constexpr size_t kUnsentSizeMax = kMiB;

Counter retries("weir_client_retries_total", "Attempts that failed and were to be sent again.");
Counter shed("weir_client_shed_total",
             "Calls refused unsent, because their owner or the way there was overloaded.");
Counter reviewed("weir_client_reviewed_calls_total",
                 "Looks at calls that waited to be sent, or whose owner was silent.");

}  // namespace

Dispatcher::Dispatcher(io::Loop& loop, const std::vector<std::string>& seeds, Shedding shedding)
    : loop_(loop),
      shedding_(shedding),
      locator_(loop, seeds, [this](Instant deadline) { ReviewBy(deadline); }),
      tick_timer_(loop, [this] { Tick(); }),
      review_timer_(loop, [this] { Review(); }),
      held_timer_(loop, [this] { SendHeld(); }) {}

bool Dispatcher::Sheds(std::string_view key, size_t refused_count) {
  closed_loop_.OnIssued(loop_.now(), pending_call_count_ + refused_count);
  if (!any_overloaded_) return false;
  const Target target = locator_.QuickTarget(key);
  const auto known = lane_by_link_.find(target.link);
  if (known == lane_by_link_.end()) return false;
  InFlight& lane = *known->second;
  if (!AddsToBacklog(lane, Flows::FlowOf(party_, target.range))) return false;
  const Instant now = loop_.now();
  if (!lane.send_queue.Sheds(now) && (!lane.credit.needed(now) || lane.credit.TrySpend()))
    return false;
  shed.Add();
  return true;
}

void Dispatcher::Start(PendingCall& pending_call) {
  pending_call.party_ = party_;
  pending_call.started_ = clock_;
  pending_call.serial_ = ++last_serial_;
  ++pending_call_count_;
  if (!tick_timer_.armed()) {
    last_tick_ = loop_.now();
    tick_timer_.After(kTick);
  }
  const Target target = locator_.QuickTarget(pending_call.key_);
  target.link ? TrySend(pending_call, target)
              : TrySend(pending_call, locator_.PathOf(pending_call.key_));
  if (pending_call.in_flight_ != nullptr) return;
  Wait(pending_call);
  locator_.Search();
}

void Dispatcher::Wait(PendingCall& pending_call) {
  waiting_.emplace_back(pending_call.serial_, &pending_call);
}

Link& Dispatcher::Answered(PendingCall& pending_call, Code code) {
  Link& link = *pending_call.link_;
  InFlight& lane = *pending_call.in_flight_;
  if (code == Code::kOk && pending_call.waits_for_bulk_ &&
      pending_call.sent_ < lane.oldest->sent_ + kBatchTime)
    lane.advanced_at = loop_.now();
  Credit& credit = lane.credit;
  if (code == Code::kOk) credit.OnServed();
  if (code == Code::kOverloaded) credit.OnRefused(loop_.now());
  // An owner sends these two when it has held a call for too long, which is no progress.
  if (rpc::IsReply(code) && code != Code::kUncertain && code != Code::kBusy)
    NoteArrival(pending_call);
  EndAttempt(pending_call);
  // Not at once, as Refresh() must find this call in its new state.
  if (lane.first_held != nullptr) rpc::IsReply(code) ? held_timer_.Within(0ns) : TakeBackHeld(lane);
  link.Note(code);
  if (!link.down()) link.line().OnAnswered(AttentiveTime() - pending_call.sent_);
  return link;
}

// Calls travel in order, so those before it have arrived too.
void Dispatcher::NoteArrival(PendingCall& pending_call) {
  InFlight& lane = *pending_call.in_flight_;
  while (pending_call.queued_since_) LeaveQueue(*lane.first_queued);
  lane.queue_moved_at = clock_;
}

void Dispatcher::ExcuseWait(PendingCall& pending_call) {
  if (!pending_call.queued_since_ || pending_call.failure_count_ >= kExcusedAttemptsMax) return;
  const Duration wait = pending_call.in_flight_->queue_moved_at - *pending_call.queued_since_;
  if (wait < kExcusedWaitMin) return;
  pending_call.started_ += wait;
  *pending_call.queued_since_ += wait;
}

void Dispatcher::LeaveQueue(PendingCall& pending_call) {
  ExcuseWait(pending_call);
  pending_call.queued_since_.reset();
  InFlight& lane = *pending_call.in_flight_;
  if (lane.first_queued == &pending_call) lane.first_queued = pending_call.newer_;
}

Duration Dispatcher::AttentiveTime() const {
  return attentive_clock_ + std::min(loop_.now() - last_tick_, kInattentionMax);
}

void Dispatcher::Finish(PendingCall& /*pending_call*/) { --pending_call_count_; }

void Dispatcher::Retry(PendingCall& pending_call, Code code, std::string_view detail) {
  retries.Add();
  if (code == Code::kElsewhere) locator_.Refused(pending_call.key_, *pending_call.link_, detail);
  if (code == Code::kLost || code == Code::kUncertain) pending_call.OnUncertain();
  if (code == Code::kBusy) pending_call.link_->line().OnBusy();
  const bool at_once =
      pending_call.failure_count_++ == 0 && code != Code::kRetry && code != Code::kBusy;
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
    if (lane.first_held != nullptr) {
      held_for = attentive_clock_ - lane.first_held->sent_;
      held_timer_.Within(0ns);
    }
    lane.send_queue.Watch(loop_.now(), attentive_clock_, lane.link.caller(), held_for);
    any_overloaded_ |= lane.send_queue.overloaded(loop_.now()) || lane.credit.needed(loop_.now());
    if (lane.oldest == nullptr) continue;
    // The calls ahead may be ones that were abandoned, whose answers nobody hears of.
    const rpc::Caller& caller = lane.link.caller();
    if (caller.unsent() > 0 && caller.last_heard() + elapsed >= loop_.now())
      lane.queue_moved_at = clock_;
    if (oldest == nullptr || lane.oldest->serial_ < oldest->serial_) oldest = lane.oldest;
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
void Dispatcher::Review(InFlight& in_flight) {
  const bool suspect = in_flight.count > 0 && in_flight.link.suspect();
  if (!suspect && clock_ < in_flight.expiry) return;
  reviewed_count_ += in_flight.count;
  in_flight.expiry = Duration::max();
  const bool is_arriving =
      in_flight.link.carries_bulk() || loop_.now() < in_flight.advanced_at + kAdvanceGapMax;
  for (PendingCall* next = in_flight.oldest; next != nullptr;) {
    PendingCall& pending_call = *std::exchange(next, next->newer_);
    ExcuseWait(pending_call);
    if (pending_call.waits_for_bulk_ && is_arriving) {
      Duration& total = pending_call.patience_.total;
      total = std::clamp(clock_ - pending_call.started_ + kBulkWait, total, kBulkWaitMax);
    }
    const Duration expiry = pending_call.started_ + pending_call.patience_.total;
    if (clock_ >= expiry) {
      pending_call.unanswered_ = true;
      Abandon(pending_call);
      continue;
    }
    in_flight.expiry = std::min(in_flight.expiry, expiry);
    if (!suspect) continue;
    Path& path = locator_.PathOf(pending_call.key_);
    path.link() == &in_flight.link || !path.open() ? locator_.Want(path, pending_call.key_)
                                                   : Abandon(pending_call);
  }
}

void Dispatcher::Review(PendingCall& pending_call) {
  if (pending_call.unanswered_) {
    return GiveUp(pending_call, Code::kRetry,
                  fmt::format("{} did not answer", pending_call.link_->address()));
  }
  const Duration age = clock_ - pending_call.started_;
  Path& path = locator_.PathOf(pending_call.key_);
  if (age >= pending_call.patience_.waiting) {
    if (path.open())
      return GiveUp(pending_call, Code::kRetry, "the key's owner kept putting it off");
    return GiveUp(pending_call, Code::kRetry,
                  fmt::format("found no owner for the key: {}", locator_.obstacle()));
  }
  if (!path.open() && locator_.Denied(path)) {
    return GiveUp(pending_call, Code::kInvalid, locator_.denial());
  }
  TrySend(pending_call, path);
  if (pending_call.in_flight_ == nullptr) Wait(pending_call);
}

void Dispatcher::TrySend(PendingCall& pending_call, Path& path) {
  if (!path.open()) return locator_.Want(path, pending_call.key_);
  TrySend(pending_call, {path.link(), path.range()});
  // It may be waiting for some other answer of that lane.
  if (pending_call.in_flight_ == nullptr && path.link()->suspect())
    locator_.Want(path, pending_call.key_);
}

void Dispatcher::TrySend(PendingCall& pending_call, Target target) {
  Link& link = *target.link;
  const bool rerouted =
      &link != pending_call.link_ && pending_call.failure_count_ < kPromptRetriesMax;
  if (!rerouted && loop_.now() < pending_call.not_before_)
    return ReviewBy(pending_call.not_before_);
  if (!pending_call.Prepare(link)) return;
  BeginAttempt(pending_call, target);
  if (!pending_call.held_) pending_call.call_ = pending_call.Send(link.caller());
}

// Behind a long queue, a write's number would grow stale, and a lost connection would leave it in
// doubt. But an owner must see how long a sheddable call has waited, and a program that wants no
// shedding keeps its queue short by itself. A call that is sent again passes later ones.
bool Dispatcher::MustHold(const InFlight& lane, const PendingCall& pending_call) const {
  if (lane.first_held != nullptr) return pending_call.serial_ > lane.first_held->serial_;
  return shedding_ == Shedding::kOn && pending_call.sheddable_ == rpc::Sheddable::kNo &&
         lane.link.caller().unsent() >= kUnsentSizeMax;
}

void Dispatcher::SendHeld() {
  for (InFlight& lane : lanes_) {
    rpc::Caller& caller = lane.link.caller();
    while (lane.first_held != nullptr && caller.unsent() < kUnsentSizeMax) {
      PendingCall& pending_call = *lane.first_held;
      pending_call.Refresh();
      Unhold(pending_call);
      pending_call.call_ = pending_call.Send(caller);
    }
  }
}

void Dispatcher::TakeBackHeld(InFlight& lane) {
  while (lane.first_held != nullptr) Abandon(*lane.first_held);
  Wake();
}

void Dispatcher::Unhold(PendingCall& pending_call) {
  pending_call.held_ = false;
  InFlight& lane = *pending_call.in_flight_;
  if (lane.first_held == &pending_call) lane.first_held = pending_call.newer_;
}

void Dispatcher::BeginAttempt(PendingCall& pending_call, Target target) {
  Link& link = *target.link;
  InFlight*& lane = lane_by_link_[&link];
  if (lane == nullptr) lane = &lanes_.emplace_back(InFlight{link});
  pending_call.link_ = &link;
  pending_call.in_flight_ = lane;
  pending_call.sent_ = AttentiveTime();
  pending_call.flow_ = Flows::FlowOf(pending_call.party_, target.range);
  pending_call.sheddable_ =
      rpc::Sheddable{pending_call.may_shed_ && AddsToBacklog(*lane, pending_call.flow_)};
  lane->flows.OnSent(pending_call.flow_);
  pending_call.held_ = MustHold(*lane, pending_call);
  PendingCall* const newer = pending_call.newer_ = pending_call.held_ ? nullptr : lane->first_held;
  pending_call.older_ = std::exchange(newer ? newer->older_ : lane->newest, &pending_call);
  (pending_call.older_ ? pending_call.older_->newer_ : lane->oldest) = &pending_call;
  pending_call.queued_since_ = clock_;
  if (lane->first_queued == newer) lane->first_queued = &pending_call;
  if (pending_call.held_ && lane->first_held == nullptr) lane->first_held = &pending_call;
  ++lane->count;
  ++in_flight_count_;
  lane->expiry = std::min(lane->expiry, pending_call.started_ + pending_call.patience_.total);
}

bool Dispatcher::AddsToBacklog(const InFlight& lane, Flows::Flow flow) const {
  const Duration age = closed_loop_.detected() ? kClosedLoopBacklogAge : kBacklogAge;
  return shedding_ == Shedding::kOn && pending_call_count_ > kModestPendingCallCount &&
         lane.oldest != nullptr && AttentiveTime() - lane.oldest->sent_ >= age &&
         !lane.flows.IsModest(flow);
}

void Dispatcher::EndAttempt(PendingCall& pending_call) {
  LeaveQueue(pending_call);
  InFlight& lane = *std::exchange(pending_call.in_flight_, nullptr);
  (pending_call.older_ ? pending_call.older_->newer_ : lane.oldest) = pending_call.newer_;
  (pending_call.newer_ ? pending_call.newer_->older_ : lane.newest) = pending_call.older_;
  if (--lane.count == 0) lane.expiry = Duration::max();
  --in_flight_count_;
  lane.flows.OnEnded(pending_call.flow_);
}

void Dispatcher::Abandon(PendingCall& pending_call) {
  const bool was_sent = !pending_call.held_;
  was_sent ? pending_call.link_->Abandon(pending_call.call_) : Unhold(pending_call);
  EndAttempt(pending_call);
  if (was_sent) pending_call.OnUncertain();
  Wait(pending_call);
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
      return {Status::Code::kBusy, "the key's owner is overloaded"};
    default:
      return {Status::Code::kBusy, detail.empty() ? "the key's owner is busy" : detail};
  }
}

}  // namespace weir::client
