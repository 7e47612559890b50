#pragma once

#include <deque>
#include <list>
#include <tuple>
#include <vector>

#include "client/router.h"
#include "client/routing/closed_loop.h"
#include "client/routing/credit.h"
#include "client/routing/flows.h"
#include "client/routing/locator.h"
#include "client/routing/pending_call.h"
#include "client/routing/send_queue.h"
#include "common/base/prefetch.h"
#include "protocol/wire/batches.h"
#include "protocol/wire/intent_calls.h"
#include "weir/types.h"

namespace weir::client {

// The attempts in flight to one lane.
struct InFlight {
  // The frames of each stage, in the order in which they reached it.
  std::list<Frame>& FramesAt(Frame::Stage stage) {
    return stage == Frame::Stage::kOpen ? open : stage == Frame::Stage::kHeld ? held : sent;
  }
  // Null if all are open.
  const Frame* oldest() const {
    return !sent.empty() ? &sent.front() : !held.empty() ? &held.front() : nullptr;
  }

  Link& link;
  std::list<Frame> open;
  std::list<Frame> held;
  std::list<Frame> sent;
  size_t count = 0;
  // When a call was last answered that was ahead of those which may still be on their way.
  Duration queue_moved_at{};
  // No call's patience ends before this.
  Duration expiry = Duration::max();
  // When one of the oldest calls was last served. The later ones may merely queue behind those.
  Instant advanced_at = Instant::min();
  Credit credit;
  Flows flows;
  SendQueue send_queue;
};

// Sends pending calls to their owners, again and again if need be, until their patience ends.
//
// Each attempt joins an open Frame to its lane, and a retry simply joins another. Frames are
// encoded and sent when they are full, or at the end of the turn.
//
// A pending call that succeeds at once costs a route lookup and no timer. All trouble is handled by
// one review, which walks the calls that wait, in the order of issue. Calls in flight are looked at
// only if their lane is suspect or one may have run out of patience, so a backlog costs nothing.
class Dispatcher {
 public:
  Dispatcher(io::Loop& loop, const std::vector<std::string>& seeds,
             Shedding shedding = Shedding::kOff);

  // For the pending calls that are started from now on.
  void ActFor(uint64_t party) { party_ = party; }
  void AllowShedding(bool allowed) { allows_shedding_ = allowed || shedding_ == Shedding::kOn; }
  uint64_t party() const { return party_; }
  // Whether a call for that key is to be refused, because its owner or the way there is overloaded.
  // The program has yet to hear of `refused_count` earlier refusals.
  bool Sheds(std::string_view key, size_t refused_count) {
    closed_loop_.OnIssued(loop_.now(), pending_call_count_ + refused_count);
    return any_overloaded_ && allows_shedding_ && ShedsUnderOverload(key);
  }
  // Whether the key's owner has long owed an answer, or is known and cannot be sent to.
  bool IsBehind(std::string_view key);
  // The call begins within this turn, together with a few others. None ends inside this.
  void Start(PendingCall& pending_call);
  // Begins those at once.
  void BeginFresh();
  // Sends a frame as a batch with that header. `item_of` takes each of its calls, as a Call.
  template <class Call, class Batch, class ItemOf>
  rpc::Caller::CallId SendBatch(Frame& frame, Batch batch, ItemOf item_of) {
    auto& items = std::get<wire::ItemWriter<typename Batch::Item>>(item_writers_);
    items.Clear();
    for (size_t index = 0; index < frame.count; ++index) {
      // In a long turn, the first have left the cache again.
      if (index + 2 < frame.count) Prefetch(frame.calls[index + 2], sizeof(Call));
      items.Add(item_of(*static_cast<Call*>(frame.calls[index])));
    }
    batch.items = items.bytes();
    return frame.lane->link.caller().Call(
        batch, [this, &frame](const auto& result) { OnAnswers(frame, result); }, &frame,
        frame.header.sheddable);
  }
  // Ends an attempt that was sent as a single call, and returns where it went.
  Link& Answered(PendingCall& pending_call, rpc::Code code);
  void Retry(PendingCall& pending_call, rpc::Code code, std::string_view detail);
  void Finish(PendingCall& /*pending_call*/) { --pending_call_count_; }

  // Has the waiting pending calls looked at soon.
  void Wake() { ReviewBy(loop_.now()); }
  // The same, if that one waits. It has usually left the cache, and usually none waits.
  void WakeFor(const PendingCall& pending_call) {
    if (in_flight_count_ < pending_call_count_ && pending_call.frame_ == nullptr) Wake();
  }

  void Unpark(PendingCall& pending_call) {
    pending_call.is_parked_ = false;
    Wait(pending_call);
    Wake();
  }

  Locator& locator() { return locator_; }
  const Locator& locator() const { return locator_; }

 private:
  // In dispatcher.cc: patience, routes and overload.
  bool ShedsUnderOverload(std::string_view key);
  void ReviewBy(Instant deadline);
  Duration AttentiveTime() const;
  void Tick();
  void Inquire(PendingCall& pending_call);
  void Review();
  void Review(InFlight& lane);
  bool HasLostAnyFlow(InFlight& lane);
  bool HasOtherOwner(PendingCall& pending_call);
  void ReviewAttempt(PendingCall& pending_call, bool suspect, bool is_arriving);
  void Review(PendingCall& pending_call);
  void Wait(PendingCall& pending_call) {
    if (!pending_call.is_parked_) waiting_.emplace_back(pending_call.serial_, &pending_call);
  }
  void TrySend(PendingCall& pending_call, Path& path);
  void TrySend(PendingCall& pending_call, Target target);
  bool AddsToBacklog(const InFlight& lane, Flows::Flow flow) const;
  void GiveUp(PendingCall& pending_call, rpc::Code code, std::string_view why);

  // In frames.cc: the life of an attempt.
  void BeginAttempt(PendingCall& pending_call, Target target, const PendingCall::Needs& needs);
  bool MustHold(const InFlight& lane, uint64_t serial, rpc::Sheddable sheddable) const;
  Frame& FrameFor(InFlight& lane, const Frame::Header& header);
  static void Advance(Frame& frame, Frame::Stage stage);
  void CloseAll();
  void Close(Frame& frame);
  void SendHeld();
  void Send(Frame& frame);
  void OnAnswers(Frame& frame, const rpc::Result<wire::Answers>& result);
  bool ReadAnswers(const Frame& frame, std::string_view bytes);
  void HandOutAnswers(Frame& frame);
  void NoteReply(const Frame& frame, rpc::Code code);
  void EndAnswered(PendingCall& pending_call, rpc::Code code);
  void NoteArrival(Frame& frame, uint32_t count);
  Duration ExcuseWait(Frame& frame, uint32_t from, uint32_t to) const;
  void EndAttempt(PendingCall& pending_call);
  void Abandon(PendingCall& pending_call);
  void TakeBackUnsent(InFlight& lane);
  void RetireIfEmpty(Frame& frame);

  io::Loop& loop_;
  const Shedding shedding_;
  bool allows_shedding_ = shedding_ == Shedding::kOn;
  Locator locator_;
  std::deque<InFlight> lanes_;
  std::vector<PendingCall*> fresh_;    // They have been started, and have yet to begin.
  std::vector<InFlight*> open_lanes_;  // All that have open frames.
  std::list<Frame> spare_frames_;
  std::tuple<wire::ItemWriter<wire::WriteBatch::Item>, wire::ItemWriter<wire::GetBatch::Item>,
             wire::ItemWriter<wire::IntentBatch::Item>>
      item_writers_;
  std::vector<wire::Answer> answers_;  // Of the reply at hand.
  // The calls with no attempt in flight, and their serials. They leave only in a review.
  std::vector<std::pair<uint64_t, PendingCall*>> waiting_;
  size_t reviewed_count_ = 0;  // By the last review.
  size_t pending_call_count_ = 0;
  size_t in_flight_count_ = 0;
  ClosedLoopDetector closed_loop_;
  uint64_t last_serial_ = 0;
  // Measures patience. It skips this thread's own stalls, in which nothing could have been sent.
  Duration clock_{};
  // Measures owners' delays. It skips far more, as a program may be slow to poll for answers.
  Duration attentive_clock_{};
  Duration attempt_time_{};  // By that clock, for all the attempts that are begun together.
  uint64_t party_ = 0;
  Instant last_tick_;
  Instant last_review_;
  bool any_overloaded_ = false;  // Of the lanes, at the last tick.
  io::Timer tick_timer_;
  io::Timer review_timer_;
  io::Timer held_timer_;
  io::Deferred close_all_;
};

inline constexpr Status kOverloaded{Status::Code::kBusy, "the key's owner is overloaded"};

// What a caller is told about a call that had no effect.
Status ToStatus(rpc::Code code, std::string_view detail);

}  // namespace weir::client
