#pragma once

#include <deque>

#include "client/router.h"
#include "client/routing/closed_loop.h"
#include "client/routing/credit.h"
#include "client/routing/flows.h"
#include "client/routing/locator.h"
#include "client/routing/send_queue.h"
#include "weir/types.h"

namespace weir::client {

class PendingCall;

// The pending calls that have an attempt in flight to one lane, in the order of sending.
struct InFlight {
  Link& link;
  PendingCall* oldest = nullptr;
  PendingCall* newest = nullptr;
  // The first that was sent after all that have been answered. It may still be on its way.
  PendingCall* first_queued = nullptr;
  Duration queue_moved_at{};  // When a call ahead of that was last answered.
  // From this one on, they have yet to be given to the connection: see Dispatcher::MustHold().
  PendingCall* first_held = nullptr;
  size_t count = 0;
  // No call's patience ends before this.
  Duration expiry = Duration::max();
  // When one of the oldest calls was last served. The later ones may merely queue behind those.
  Instant advanced_at = Instant::min();
  Flows flows;
  SendQueue send_queue;
  Credit credit;
};

// A call that must reach the owner of a key. It has at most one attempt in flight.
class PendingCall {
 public:
  // The lane that has the attempt in flight; null while the pending call waits.
  Link* in_flight_to() const { return in_flight_ != nullptr ? link_ : nullptr; }
  // Whether the connection has been given that attempt.
  bool is_on_its_way() const { return in_flight_ != nullptr && !held_; }

 protected:
  // It leaves out a long wait behind earlier calls to the lane, while those were being answered.
  struct Patience {
    Duration waiting;  // From the start. After it, no further attempt is sent.
    Duration total;    // From the start. After it, an attempt in flight is abandoned.
  };

  explicit PendingCall(Patience patience) : patience_(patience) {}
  ~PendingCall() = default;

  // If false, the pending call waits for Dispatcher::Wake().
  virtual bool Prepare(Link& /*link*/) { return true; }
  // Before Send(), for an attempt that was held.
  virtual void Refresh() {}
  // The callback must call Dispatcher::Answered(), and then Retry() or Finish().
  virtual rpc::Caller::CallId Send(rpc::Caller& caller) = 0;
  // An attempt was left unanswered, and may yet take effect.
  virtual void OnUncertain() {}
  // The pending call has been finished without an answer: kRetry if time ran out, or kInvalid.
  virtual void OnGivenUp(rpc::Code code, std::string_view why) = 0;

  std::string_view key_;
  Patience patience_;
  uint64_t party_ = 0;
  // Whether the attempt is sheddable. A call for which that is unwelcome never sets `may_shed_`.
  bool may_shed_ = false;
  rpc::Sheddable sheddable_ = rpc::Sheddable::kNo;
  // Its attempt outlasts its patience while the link carries large replies, or earlier calls'.
  bool waits_for_bulk_ = false;

 private:
  friend class Dispatcher;

  InFlight* in_flight_ = nullptr;
  PendingCall* older_ = nullptr;
  PendingCall* newer_ = nullptr;
  Link* link_ = nullptr;  // Of the last attempt.
  rpc::Caller::CallId call_ = 0;
  uint64_t serial_ = 0;  // Rises in the order of issue.
  Duration started_{};
  Duration sent_{};
  // Set from InFlight::first_queued on: since when its wait has not been excused.
  std::optional<Duration> queued_since_;
  Instant not_before_;
  uint32_t failure_count_ = 0;
  Flows::Flow flow_ = 0;
  bool unanswered_ = false;  // Its patience ended with an attempt in flight.
  bool held_ = false;
};

// Sends pending calls to their owners, again and again if need be, until their patience ends.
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
  uint64_t party() const { return party_; }
  // Whether a call for that key is to be refused, because its owner or the way there is overloaded.
  // The program has yet to hear of `refused_count` earlier refusals.
  bool Sheds(std::string_view key, size_t refused_count);
  // Runs none of the pending call's callbacks but Prepare() and Send().
  void Start(PendingCall& pending_call);
  // Ends the attempt in flight, and returns where it went.
  Link& Answered(PendingCall& pending_call, rpc::Code code);
  void Retry(PendingCall& pending_call, rpc::Code code, std::string_view detail);
  void Finish(PendingCall& pending_call);

  // Has the waiting pending calls looked at soon.
  void Wake() { ReviewBy(loop_.now()); }
  // The same, if that one waits. It has usually left the cache, and usually none waits.
  void WakeFor(const PendingCall& pending_call) {
    if (in_flight_count_ < pending_call_count_ && pending_call.in_flight_ == nullptr) Wake();
  }

  Locator& locator() { return locator_; }

 private:
  void ReviewBy(Instant deadline);
  Duration AttentiveTime() const;
  void Tick();
  void Inquire(PendingCall& pending_call);
  void Review();
  void Review(InFlight& in_flight);
  void Review(PendingCall& pending_call);
  void Wait(PendingCall& pending_call);
  void TrySend(PendingCall& pending_call, Path& path);
  void TrySend(PendingCall& pending_call, Target target);
  void BeginAttempt(PendingCall& pending_call, Target target);
  bool MustHold(const InFlight& lane, const PendingCall& pending_call) const;
  void SendHeld();
  void TakeBackHeld(InFlight& lane);
  static void Unhold(PendingCall& pending_call);
  bool AddsToBacklog(const InFlight& lane, Flows::Flow flow) const;
  void NoteArrival(PendingCall& pending_call);
  static void ExcuseWait(PendingCall& pending_call);
  static void LeaveQueue(PendingCall& pending_call);
  void EndAttempt(PendingCall& pending_call);
  void Abandon(PendingCall& pending_call);
  void GiveUp(PendingCall& pending_call, rpc::Code code, std::string_view why);

  io::Loop& loop_;
  const Shedding shedding_;
  Locator locator_;
  std::deque<InFlight> lanes_;
  absl::flat_hash_map<const Link*, InFlight*> lane_by_link_;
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
  uint64_t party_ = 0;
  Instant last_tick_;
  Instant last_review_;
  bool any_overloaded_ = false;  // Of the lanes, at the last tick.
  io::Timer tick_timer_;
  io::Timer review_timer_;
  io::Timer held_timer_;
};

// What a caller is told about a call that had no effect.
Status ToStatus(rpc::Code code, std::string_view detail);

}  // namespace weir::client
