#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "compute/owner/expiry/time_span.h"

namespace weir::owner {

// A memory node's times, since 1970. See wire::ReadClock.
struct ClockReading {
  Duration wall{};
  Duration steady{};
};

// Works the time out from the clocks of a range's replicas.
//
// A time has come once a quorum has reached it by both its times, and lies ahead while a quorum has
// passed it by neither. So whatever one machine's clocks show, and however the others' wall clocks
// have just leapt, the span begins before the last reading was taken, and ends after the first.
class ClockVote {
 public:
  explicit ClockVote(size_t votes_needed) : votes_needed_(votes_needed) {}

  void Add(ClockReading reading, size_t votes);
  // Nothing without a quorum.
  std::optional<TimeSpan> Result() const;

 private:
  size_t votes_needed_;
  // Of each replica's two times. Both are sorted, with one entry for each vote.
  absl::InlinedVector<Duration, 6> earlier_;
  absl::InlinedVector<Duration, 6> later_;
};

}  // namespace weir::owner
