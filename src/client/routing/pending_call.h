#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "client/routing/flows.h"
#include "client/routing/link.h"

namespace weir::client {

class PendingCall;
struct InFlight;

// Attempts that travel to a lane together: a batch of one kind, or any one call alone.
struct Frame {
  enum class Kind : uint32_t { kAlone, kWrites, kLookups, kIntents };
  enum class Stage : uint8_t {
    kOpen,  // It takes more attempts, until it is full or the turn ends.
    kHeld,  // The connection has too much to send: see Dispatcher::MustHold().
    kSent,
  };
  // What its attempts have in common.
  struct Header {
    Kind kind = Kind::kAlone;
    rpc::Sheddable sheddable = rpc::Sheddable::kNo;
    bool must_hold = false;
    uint64_t lease_period = 0;

    bool operator==(const Header&) const = default;
  };

  InFlight* lane = nullptr;
  std::list<Frame>::iterator place;  // In its lane's list for that stage.
  Header header;
  Stage stage = Stage::kOpen;
  std::vector<PendingCall*> calls;  // Null for an attempt that has ended.
  uint32_t count = 0;               // Of the others.
  // So many of the first are known to have reached the lane. The rest may still be on their way.
  uint32_t arrived_count = 0;
  size_t size = 0;
  uint64_t serial = 0;            // Of its first call.
  rpc::Caller::CallId batch = 0;  // 0 unless it was sent as one.
  Duration opened{};
  Duration queued_since{};  // Since when the wait of those on their way has not been excused.
};

// A call that must reach the owner of a key. It has at most one attempt in flight, in some frame.
class PendingCall {
 public:
  // The lane that has the attempt in flight; null while the pending call waits.
  Link* in_flight_to() const { return frame_ != nullptr ? link_ : nullptr; }
  // Whether the connection has been given that attempt.
  bool is_on_its_way() const { return frame_ != nullptr && frame_->stage == Frame::Stage::kSent; }
  uint64_t serial() const { return serial_; }

 protected:
  // It leaves out a long wait behind earlier calls to the lane, while those were being answered.
  struct Patience {
    Duration waiting;  // From the start. After it, no further attempt is sent.
    Duration total;    // From the start. After it, an attempt in flight is abandoned.
  };
  // What an attempt asks of its frame.
  struct Needs {
    Frame::Kind kind = Frame::Kind::kAlone;
    uint64_t lease_period = 0;
    size_t size = 0;                      // With its likely answer.
    const PendingCall* before = nullptr;  // Its attempt is to reach the lane first.
    bool is_urgent = false;               // It cannot wait behind other keys' calls.
    bool follows_all = false;             // All earlier attempts are to reach the lane first.
  };

  explicit PendingCall(Patience patience) : patience_(patience) {}
  ~PendingCall() = default;

  // Both run once, in the order of issue and before anything else. The first only prefetches.
  virtual void ForeseeBegin() {}
  virtual void Begin() {}
  // If false, the pending call waits for Dispatcher::Wake().
  virtual bool Prepare(Link& /*link*/, Needs& /*needs*/) { return true; }
  // Before a frame is sent, of which this is the first call. All of its calls are of one class.
  virtual void Refresh(Frame& /*frame*/) {}
  // Likewise. It sends the frame through Dispatcher::SendBatch().
  virtual rpc::Caller::CallId SendBatch(Frame& /*frame*/) { return 0; }
  // As a single call. The callback must call Dispatcher::Answered(), and then Retry() or Finish().
  virtual rpc::Caller::CallId Send(rpc::Caller& caller, rpc::Sheddable sheddable) = 0;
  // The attempt in a batch has ended, and Retry() or Finish() must follow. See wire::Answer.
  virtual void OnAnswer(Link& /*link*/, rpc::Code /*code*/, std::string_view /*body*/) {}
  // Shortly before that, to prefetch what it will need.
  virtual void ForeseeAnswer() {}
  // An attempt was left unanswered, and may yet take effect.
  virtual void OnUncertain() {}
  // The pending call has been finished without an answer: kRetry if time ran out, or kInvalid.
  virtual void OnGivenUp(rpc::Code code, std::string_view why) = 0;

  std::string_view key_;
  Patience patience_;
  uint64_t party_ = 0;
  bool may_shed_ = false;  // Whether an attempt may be sheddable.
  // Its attempt outlasts its patience while the link carries large replies, or earlier calls'.
  bool waits_for_bulk_ = false;
  // It is given up rather than sent again. A patience is only for how long to try, never for
  // safety.
  bool is_spent_ : 1 = false;
  // Prepare() may set it as it fails. No review then looks at it until Dispatcher::Unpark().
  bool is_parked_ : 1 = false;
  bool is_uncertain_ : 1 = false;  // Of a read: an attempt may have taken effect unanswered.

 private:
  friend class Dispatcher;

  bool unanswered_ = false;    // Its patience ended with an attempt in flight.
  uint8_t failure_count_ = 0;  // It stops rising at its limit.
  uint8_t index_ = 0;          // In its frame.
  Flows::Flow flow_ = 0;
  rpc::Caller::CallId call_ = 0;  // Of the last attempt, if that was a single call.
  uint64_t serial_ = 0;           // Rises in the order of issue.
  Duration started_{};
  Instant not_before_;
  Link* link_ = nullptr;  // Of the last attempt.
  Frame* frame_ = nullptr;
  std::unique_ptr<std::string> put_off_for_;  // The last reason that the owner gave, if any.
};

}  // namespace weir::client
