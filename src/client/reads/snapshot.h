#pragma once

#include <map>

#include "client/reads/reads.h"

namespace weir::client {

// A key that lies in the range where a walk over the interval begins.
std::string LeadingKey(const Bounds& interval, bool reverse);

inline constexpr Status kClocksApart{
    Status::Code::kBusy,
    "the memory nodes' clocks disagree too much to show these keys as of one time"};

// Finds positions at which several ranges stood at one instant, and keeps them readable.
// See wire::Hold for why they did. If their keys have not expired by one time, it starts again with
// a wire::TimeStop. So it does after any failure if keys are expiring, as a freeze without a stop
// waits for a commit there, which may take longer than the other ranges stay frozen. Where
// transactions across groups are busy, a wire::Drain comes just before the freeze.
class Snapshot {
 public:
  class Reader {
   public:
    // Answers Take() or Retake(), never from inside them. It may destroy the snapshot.
    virtual void OnSnapshot(Status status) = 0;

   protected:
    ~Reader() = default;
  };

  struct Scope {
    Bounds interval;  // Not empty.
    wire::ReadingParty party;
    // If there are any, only their ranges are needed. Sorted, and not for `reverse`.
    std::span<const std::string_view> keys;
    bool reverse = false;
    // Only this many ranges are taken, from the interval's start, or its end if `reverse`.
    size_t range_count_max = SIZE_MAX;
    // Freezes nothing, and leaves it to the reader to find its keys unchanged. See wire::Hold.
    bool watch = false;
    // Makes a call for each lane, and not for each range. Only for a whole interval, forwards.
    bool by_lane = false;
    Duration patience = 3s;  // From the first failure.
  };

  using Part = wire::HeldPart;

  Snapshot(Reads& reads, Reader& reader, Scope scope);

  Scope& scope() { return scope_; }
  void Take();
  // Starts again after a pause, because a position was lost. In the end the answer is kBusy.
  void Retake();
  // The same, because a part is behind time(). It gives up sooner, with kClocksApart.
  void AwaitClocks();

  // In the scope's order, and inside its interval.
  const std::vector<Part>& parts() const { return parts_; }
  // False if `range_count_max` left some of the scope out.
  bool complete() const { return complete_; }
  // Whether the reader has that to do. One range never needs it.
  bool watched() const { return watched_; }
  // The latest by which keys have expired in any part. If the snapshot is watched or uneven, the
  // reader must also find no key whose deadline that has reached.
  UnixMs time() const { return true_times_.from; }
  // Whether some part may have such a key, as its clocks were too far behind to wait for.
  bool uneven() const { return true_times_.from >= true_times_.until; }
  // Stops keeping this many of the first parts readable.
  void MarkRead(size_t part_count) { read_count_ = part_count; }

 private:
  enum class Phase : uint8_t {
    kWarm,     // Asks about keys that have no route.
    kConfirm,  // Asks every range, without freezing it.
    kWatch,
    kWait,  // At the gate.
    kDrain,
    kFreeze,
    kRelease,
    kRead,
    kPause,
  };

  struct Held {
    Link* link;
    wire::Release release;  // Of range 0 for a whole lane.
  };

  void Begin(Phase phase);
  void Advance();
  void AwaitFreeze(size_t range_count);
  void Freeze();
  bool is_inside_gate() const { return phase_ == Phase::kDrain || phase_ == Phase::kFreeze; }
  size_t Walk();
  bool MovePast(const Bounds& range, Bounds& rest) const;
  const Part* FindHeard(std::string_view key) const;
  void Hold(const std::string& key);
  void NameKeys(const std::string& key, wire::Hold& hold) const;
  // False if the attempt has ended.
  template <class Reply>
  bool Accept(std::string_view key, const rpc::Result<Reply>& result);
  void OnHeld(std::string_view key, const Bounds& keys,
              const rpc::Result<wire::Hold::Reply>& result);
  void HoldLane(const std::string& key);
  void OnLaneHeld(std::string_view key, const rpc::Result<wire::HoldLane::Reply>& result);
  void Hear(const Part& part);
  void NoteIfExpiring(const wire::ExpiryTimes& times, Instant asked);
  void ReleaseUnused(const Held& held, Instant asked);
  void ReleaseAll();
  void OnReleased();
  void Succeed();
  void Abort();
  void Fail(Status status);
  void OnTimer();
  void ChooseStop();
  void Renew();

  Reads& reads_;
  Reader& reader_;
  Scope scope_;
  Phase phase_ = Phase::kWarm;
  int failure_count_ = 0;
  Instant first_failure_;
  Instant began_;                                   // Of this phase.
  int round_count_ = 0;                             // In this phase.
  size_t unanswered_count_ = 0;                     // In this round.
  std::map<std::string, Part, std::less<>> heard_;  // In this phase, by start.
  std::vector<Held> held_;
  std::vector<Part> parts_;
  wire::ExpiryTimes times_;       // That all have in common which were heard in this phase.
  wire::ExpiryTimes true_times_;  // The same, if none is excused.
  std::optional<Instant> awaits_clocks_since_;
  wire::Drain drain_;  // While it is inside the gate.
  Duration freeze_limit_{};
  wire::TimeStop stop_;
  int stop_count_ = 0;
  Instant stop_reached_at_;  // About when `stop_.reached` was the time.
  bool complete_ = false;
  bool by_lane_ = false;  // As in the scope, unless that seems to lie in one range.
  bool watched_ = false;
  size_t read_count_ = 0;
  io::Timer timer_;
  Lifetime attempt_;
  Lifetime taking_;  // All attempts since Take().
};

}  // namespace weir::client
