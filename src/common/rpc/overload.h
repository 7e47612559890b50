#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/types.h"

namespace weir::rpc {

// The rule by which a queue finds that it is overloaded, from how long requests have spent in it.
//
// It is overloaded once it has stood for half a second and is not draining: even the shortest waits
// have been too long all that time, and have lately not fallen. A stall or a burst drains, and a
// slow path is no queue, so neither is refused anything.
//
// An overloaded queue refuses a share of its requests that rises with their wait, reads first. That
// holds waits to a few times the target. It ends when few have been refused for a while.
class Overload {
 public:
  enum class Kind : bool { kRead, kWrite };
  struct Waits {
    Duration tolerated = 50ms;
    Duration target = 10ms;
    Duration calm = 400ms;  // How long the overload outlasts its refusals.
  };

  Overload() = default;
  explicit Overload(Waits waits) : waits_(waits) {}

  // For each request as it leaves the queue. It does all that the calls below do.
  bool Refuses(Instant now, Duration wait, Kind kind) {
    Observe(now, wait);
    return Sheds(now, wait, kind);
  }

  // A queue that is found empty has a wait of 0.
  void Observe(Instant now, Duration wait) {
    if (now >= period_end_) EndPeriod(now);
    least_ = std::min(least_, wait);
  }
  bool active(Instant now) const { return now < active_until_; }
  bool Sheds(Instant now, Duration wait, Kind kind) { return active(now) && Pick(now, wait, kind); }
  // For a queue that is full, and has made the one before it overloaded.
  void Activate(Instant now);
  // In place of Sheds(), for a queue that picks what to refuse by itself.
  void Count(Instant now, bool refused);

 private:
  void EndPeriod(Instant now);
  bool Pick(Instant now, Duration wait, Kind kind);

  Waits waits_;
  Instant period_end_;
  Duration least_{};  // In this period, and in the one before.
  Duration least_before_{};
  // Periods in a row.
  int late_count_ = 0;
  int undrained_count_ = 0;
  Instant active_until_;
  // Both fade.
  uint64_t request_count_ = 0;
  uint64_t refusal_count_ = 0;
  uint32_t dither_ = 0;
};

// How long one connection's calls have been queued. Socket buffers are small, so most of a long
// queue is on the sender's side, and each call carries the time at which it was made.
//
// The two clocks need not agree. The difference between them, with the network's delay, is whatever
// calls show while the receiver keeps up with its input.
class QueueClock {
 public:
  // Milliseconds, which wrap around.
  using Stamp = uint16_t;
  static Stamp StampOf(Instant now) { return static_cast<Stamp>(now.time_since_epoch() / 1ms); }

  // The call is known to have waited for `input_age`. `behind_for` is the time since the receiver
  // last had no input left.
  Duration WaitOf(Instant now, Stamp made, Duration input_age, Duration behind_for);

 private:
  Stamp transit_ = 0;  // The difference of the stamps of a call that did not wait.
  Instant period_end_;
  bool keeps_up_ = false;  // In the last period.
  // Over this period's calls.
  int16_t least_wait_ = 0;
  Duration excess_lag_{};
};

}  // namespace weir::rpc
