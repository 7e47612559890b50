#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "compute/owner/expiry/time_span.h"

namespace weir::owner {

// A memory node's times, since 1970. See wire::ReadClock.
struct ClockReading {
  Duration wall{};
  Duration steady{};
  bool is_kept = true;  // See wire::TimeBasis.
};

// Works the time out from the clocks of a range's replicas.
//
// A time has come once a quorum has reached it by both its times, and lies ahead while a quorum has
// passed it by neither. So whatever one machine's clocks show, and however the others' wall clocks
// have just leapt, the span begins before the last reading was taken, and ends after the first.
//
// Replicas that have started and heard no peer go by their wall clocks. So no time has come that
// those which kept theirs have not reached.
class ClockVote {
 public:
  explicit ClockVote(size_t votes_needed) : votes_needed_(votes_needed) {}

  void Add(ClockReading reading, size_t votes);
  // Nothing without a quorum.
  std::optional<TimeSpan> Result() const;
  bool has_kept_time() const { return kept_.has_value(); }

 private:
  size_t votes_needed_;
  std::optional<Duration> kept_;  // The latest.
  // Of each replica's two times. Both are sorted, with one entry for each vote.
  absl::InlinedVector<Duration, 6> earlier_;
  absl::InlinedVector<Duration, 6> later_;
};

}  // namespace weir::owner
