// The part of the Dispatcher that puts attempts into frames, sends those, and ends them.

#include <algorithm>
#include <span>

#include "client/routing/dispatcher.h"
#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/prefetch.h"

namespace weir::client {
namespace {

using rpc::Code;
using Kind = Frame::Kind;
using Stage = Frame::Stage;

// A larger attempt gains nothing from a batch, and would be copied once more.
constexpr size_t kBatchedSizeMax = wire::kBatchSizeWanted / 4;
// It must outlast a tick on a fast link, and be sent twice within kHorizonLag on a slow one.
constexpr size_t kUnsentSizeMax = kMiB;
// Calls that are sent so close together are answered in any order.
constexpr Duration kBatchTime = 100ms;
// A lane that is taking a range over turns calls away one by one too, but sooner than this.
constexpr Duration kExcusedWaitMin = 150ms;
// So that a batch which is refused again and again comes to an end.
constexpr uint32_t kExcusedAttemptsMax = 8;
constexpr size_t kSpareCountMax = 512;
// A call has left the cache by the time of its answer. It is fetched so many answers ahead, and
// what it points to half as many.
constexpr size_t kPrefetchDistance = 6;
constexpr size_t kPrefetchedSize = 4 * kCacheLineSize;

Counter sent_frames("weir_client_frames_total",
                    "Groups of attempts that were sent to an owner together.");
Counter sent_attempts("weir_client_attempts_total", "The attempts in those groups.");

}  // namespace

void Dispatcher::BeginAttempt(PendingCall& pending_call, Target target,
                              const PendingCall::Needs& needs) {
  Link& link = *target.link;
  if (link.in_flight == nullptr) link.in_flight = &lanes_.emplace_back(InFlight{link});
  InFlight& lane = *link.in_flight;
  pending_call.link_ = &link;
  pending_call.flow_ = Flows::FlowOf(pending_call.party_, target.range);
  const rpc::Sheddable sheddable{pending_call.may_shed_ && AddsToBacklog(lane, pending_call.flow_)};
  lane.flows.OnSent(pending_call.flow_);
  ++lane.count;
  ++in_flight_count_;
  lane.expiry = std::min(lane.expiry, pending_call.started_ + pending_call.patience_.total);

  while (needs.follows_all && !lane.open.empty()) Close(lane.open.front());
  Frame* const ahead = needs.before != nullptr ? needs.before->frame_ : nullptr;
  // A write in doubt must keep its number, which would grow stale among the held ones.
  const bool passes = needs.is_urgent && (ahead == nullptr || ahead->stage == Stage::kSent ||
                                          !ahead->header.must_hold);
  const auto must_hold = [&] { return !passes && MustHold(lane, pending_call.serial_, sheddable); };
  Frame::Header header{.kind = needs.size > kBatchedSizeMax ? Kind::kAlone : needs.kind,
                       .sheddable = sheddable,
                       .must_hold = must_hold(),
                       .lease_period = needs.lease_period};
  if (ahead != nullptr && ahead->stage == Stage::kOpen && ahead->header != header) {
    Close(*ahead);
    header.must_hold = must_hold();
  }
  Frame& frame = FrameFor(lane, header);
  static_assert(wire::kBatchItemCountMax - 1 <= UINT8_MAX);
  if (frame.count == 0) frame.serial = pending_call.serial_;
  pending_call.frame_ = &frame;
  pending_call.index_ = frame.count++;
  frame.calls.push_back(&pending_call);
  frame.size += needs.size;
  // A held frame is what makes later attempts wait too, so it may not stay open.
  if (header.kind == Kind::kAlone || frame.count == wire::kBatchItemCountMax ||
      frame.size >= wire::kBatchSizeWanted || (header.must_hold && lane.held.empty())) {
    Close(frame);
  }
}

// Behind a long queue, a write's number would grow stale, and a lost connection would leave it in
// doubt. But an owner must see how long a sheddable call has waited, and a program that wants no
// shedding keeps its queue short by itself. A call that is sent again passes later ones.
bool Dispatcher::MustHold(const InFlight& lane, uint64_t serial, rpc::Sheddable sheddable) const {
  if (!lane.held.empty()) return serial > lane.held.front().serial;
  return shedding_ == Shedding::kOn && sheddable == rpc::Sheddable::kNo &&
         lane.link.caller().unsent() >= kUnsentSizeMax;
}

Frame& Dispatcher::FrameFor(InFlight& lane, const Frame::Header& header) {
  for (Frame& frame : lane.open) {
    if (frame.header == header) return frame;
  }
  if (lane.open.empty() && header.kind != Kind::kAlone) {
    open_lanes_.push_back(&lane);
    close_all_.Schedule();
  }
  if (spare_frames_.empty()) spare_frames_.emplace_back();
  lane.open.splice(lane.open.end(), spare_frames_, spare_frames_.begin());
  Frame& frame = lane.open.back();
  frame.calls.clear();
  return frame = {.lane = &lane,
                  .place = std::prev(lane.open.end()),
                  .header = header,
                  .calls = std::move(frame.calls),
                  .opened = attempt_time_,
                  .queued_since = clock_};
}

void Dispatcher::Advance(Frame& frame, Stage stage) {
  std::list<Frame>& from = frame.lane->FramesAt(std::exchange(frame.stage, stage));
  std::list<Frame>& to = frame.lane->FramesAt(stage);
  to.splice(to.end(), from, frame.place);
}

void Dispatcher::CloseAll() {
  BeginFresh();
  for (InFlight* lane : open_lanes_) {
    while (!lane->open.empty()) Close(lane->open.front());
  }
  open_lanes_.clear();
}

void Dispatcher::Close(Frame& frame) {
  frame.header.must_hold ? Advance(frame, Stage::kHeld) : Send(frame);
}

void Dispatcher::SendHeld() {
  CloseAll();
  for (InFlight& lane : lanes_) {
    while (!lane.held.empty() && lane.link.caller().unsent() < kUnsentSizeMax)
      Send(lane.held.front());
  }
}

void Dispatcher::Send(Frame& frame) {
  rpc::Caller& caller = frame.lane->link.caller();
  if (frame.count < frame.calls.size()) {
    std::erase(frame.calls, nullptr);
    for (uint32_t index = 0; index < frame.count; ++index) frame.calls[index]->index_ = index;
  }
  PendingCall& first = *frame.calls.front();
  first.Refresh(frame);
  // Until a lane is connected, it may be of any release.
  if (frame.header.kind != Kind::kAlone && caller.open() &&
      caller.wire_version() >= wire::kFirstVersionWithBatches) {
    frame.batch = first.SendBatch(frame);
  } else {
    for (PendingCall* call : frame.calls) call->call_ = call->Send(caller, frame.header.sheddable);
  }
  sent_frames.Add();
  sent_attempts.Add(frame.count);
  Advance(frame, Stage::kSent);
}

Link& Dispatcher::Answered(PendingCall& pending_call, Code code) {
  Frame& frame = *pending_call.frame_;
  WEIR_CHECK(frame.batch == 0);
  NoteReply(frame, code);
  EndAnswered(pending_call, code);
  RetireIfEmpty(frame);
  return *pending_call.link_;
}

// The callbacks may start other calls, but end none. So the frame outlasts them.
void Dispatcher::OnAnswers(Frame& frame, const rpc::Result<wire::Answers>& result) {
  const bool is_sound = result.ok() && ReadAnswers(frame, result.reply.items);
  if (is_sound) {
    NoteReply(frame, Code::kOk);
    HandOutAnswers(frame);
  }
  if (frame.count > 0 && !(is_sound && result.is_part)) {
    const Code code = result.ok() ? Code::kLost : result.code;
    const std::string_view detail = result.ok() ? "the peer sent a malformed reply" : result.detail;
    NoteReply(frame, code);
    answers_.clear();
    for (uint32_t index = 0; index < frame.calls.size(); ++index)
      answers_.push_back({index, code, detail});
    HandOutAnswers(frame);
  }
  if (!result.is_part) frame.batch = 0;
  RetireIfEmpty(frame);
}

bool Dispatcher::ReadAnswers(const Frame& frame, std::string_view bytes) {
  answers_.clear();
  PrefetchObjects(std::span(frame.calls));
  for (Reader reader(bytes); !reader.done();) {
    if (answers_.size() == frame.calls.size()) return false;
    wire::Answer& answer = answers_.emplace_back();
    if (!reader(answer) || answer.index >= frame.calls.size()) return false;
  }
  return true;
}

void Dispatcher::HandOutAnswers(Frame& frame) {
  // Those that were abandoned have no call.
  const auto call_at = [&](size_t place) {
    return place < answers_.size() ? frame.calls[answers_[place].index] : nullptr;
  };
  for (size_t next = 0, fetched = 0, foreseen = 0; next < answers_.size(); ++next) {
    for (; fetched <= next + kPrefetchDistance; ++fetched) {
      if (const PendingCall* far = call_at(fetched)) Prefetch(far, kPrefetchedSize);
    }
    for (; foreseen <= next + kPrefetchDistance / 2; ++foreseen) {
      if (PendingCall* near = call_at(foreseen)) near->ForeseeAnswer();
    }
    if (PendingCall* pending_call = call_at(next)) {
      EndAnswered(*pending_call, answers_[next].code);
      pending_call->OnAnswer(frame.lane->link, answers_[next].code, answers_[next].body);
    }
  }
}

void Dispatcher::NoteReply(const Frame& frame, Code code) {
  InFlight& lane = *frame.lane;
  // Not at once, as their Refresh() must find these calls in their new states.
  if (!lane.held.empty()) held_timer_.Within(0ns);
  if (!rpc::IsReply(code)) TakeBackUnsent(lane);
  lane.link.Note(code);
  if (!lane.link.down()) lane.link.line().OnAnswered(AttentiveTime() - frame.opened);
}

void Dispatcher::EndAnswered(PendingCall& pending_call, Code code) {
  Frame& frame = *pending_call.frame_;
  InFlight& lane = *frame.lane;
  if (code == Code::kOk) {
    lane.credit.OnServed();
    if (pending_call.waits_for_bulk_ && frame.opened < lane.sent.front().opened + kBatchTime)
      lane.advanced_at = loop_.now();
  }
  if (code == Code::kOverloaded) lane.credit.OnRefused(loop_.now());
  // An owner sends these two when it has held a call for too long, which is no progress.
  if (rpc::IsReply(code) && code != Code::kUncertain && code != Code::kBusy) {
    if (pending_call.index_ >= frame.arrived_count) NoteArrival(frame, pending_call.index_ + 1);
    lane.queue_moved_at = clock_;
  }
  EndAttempt(pending_call);
}

// Calls travel in order, so all before those have arrived too.
void Dispatcher::NoteArrival(Frame& frame, uint32_t count) {
  if (frame.arrived_count == 0) {
    for (auto earlier = frame.place; earlier != frame.lane->sent.begin();) {
      const uint32_t all = (--earlier)->calls.size();
      if (earlier->arrived_count == all) break;
      ExcuseWait(*earlier, std::exchange(earlier->arrived_count, all), all);
    }
  }
  ExcuseWait(frame, std::exchange(frame.arrived_count, count), count);
}

// For those of the frame's calls, which were on their way until now. Returns how long it was.
Duration Dispatcher::ExcuseWait(Frame& frame, uint32_t from, uint32_t to) const {
  const Duration wait = frame.lane->queue_moved_at - frame.queued_since;
  if (wait < kExcusedWaitMin) return 0ns;
  for (PendingCall* pending_call : std::span(frame.calls).subspan(from, to - from)) {
    // A call may be younger than its frame.
    if (pending_call != nullptr && pending_call->failure_count_ < kExcusedAttemptsMax)
      pending_call->started_ = std::min(pending_call->started_ + wait, clock_);
  }
  return wait;
}

void Dispatcher::EndAttempt(PendingCall& pending_call) {
  Frame& frame = *std::exchange(pending_call.frame_, nullptr);
  const uint32_t index = pending_call.index_;
  if (index >= frame.arrived_count) ExcuseWait(frame, index, index + 1);
  frame.calls[index] = nullptr;
  --frame.count;
  InFlight& lane = *frame.lane;
  if (--lane.count == 0) lane.expiry = Duration::max();
  --in_flight_count_;
  lane.flows.OnEnded(pending_call.flow_);
}

void Dispatcher::Abandon(PendingCall& pending_call) {
  const bool was_sent = pending_call.is_on_its_way();
  if (was_sent && pending_call.frame_->batch == 0) pending_call.link_->Abandon(pending_call.call_);
  EndAttempt(pending_call);
  if (was_sent) pending_call.OnUncertain();
  Wait(pending_call);
}

void Dispatcher::TakeBackUnsent(InFlight& lane) {
  for (std::list<Frame>* frames : {&lane.held, &lane.open}) {
    while (!frames->empty()) {
      Frame& frame = frames->front();
      for (PendingCall* pending_call : frame.calls) {
        if (pending_call != nullptr) Abandon(*pending_call);
      }
      RetireIfEmpty(frame);
      Wake();
    }
  }
}

void Dispatcher::RetireIfEmpty(Frame& frame) {
  if (frame.count > 0) return;
  if (frame.batch != 0) frame.lane->link.Abandon(frame.batch);
  spare_frames_.splice(spare_frames_.begin(), frame.lane->FramesAt(frame.stage), frame.place);
  if (spare_frames_.size() > kSpareCountMax) spare_frames_.pop_back();
}

}  // namespace weir::client
