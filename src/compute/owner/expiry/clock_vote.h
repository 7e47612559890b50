#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "compute/owner/expiry/time_span.h"

namespace weir::owner {

// A memory node's two times, since 1970. See wire::ReadClock.
struct ClockReading {
  Duration wall{};
  Duration steady{};
};

// Works the time out from the clocks of a range's replicas.
//
// A time has come once a quorum's wall clocks have reached it, and one replica has also reached it
// without a leap. The time is known to be no later than another by the same rule, mirrored. So
// whatever one machine's clocks show, and however the others' wall clocks have just leapt, the span
// begins before the last reading was taken, and ends after the first.
class ClockVote {
 public:
  explicit ClockVote(size_t votes_needed) : votes_needed_(votes_needed) {}

  void Add(ClockReading reading, size_t votes);
  // Nothing without a quorum.
  std::optional<TimeSpan> Result() const;
  // By how much leaps keep the span's start behind the wall clocks.
  Duration HeldBack() const;

 private:
  size_t votes_needed_;
  absl::InlinedVector<Duration, 6> walls_;  // Sorted, with one for each vote.
  // By both of some replica's times.
  Duration reached_ = Duration::min();
  Duration not_passed_ = Duration::max();
};

}  // namespace weir::owner
