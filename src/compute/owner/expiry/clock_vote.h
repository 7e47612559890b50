#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "compute/owner/expiry/time_span.h"

namespace weir::owner {

// A memory node's times, since 1970. See wire::ReadClock.
struct ClockReading {
  Duration wall{};
  Duration steady{};
  Duration start{};
};

// How far one memory node bears out somebody's word that the time has gone past `known`. If its
// clock is wrong, the time is then ahead by no more than that has lasted.
Duration BorneOutBy(const ClockReading& reading, Duration known);

// Works the time out from the clocks of a range's replicas.
//
// A time has come once a quorum's wall clocks have reached it, and one replica has also reached it
// without a leap. The time is known to be no later than another by the same rule, mirrored. So
// whatever one machine's clocks show, and however the others' wall clocks have just leapt, the span
// begins before the last reading was taken, and ends after the first.
//
// A start may hide a leap, so a replica witnesses only the time since its start. The span begins no
// later than witnesses lead from a time that is known to have come. Only all members together
// vouch for a time in which none of them ran.
//
// The owner's clock has no vote. It can only object to a time that has no witness.
class ClockVote {
 public:
  ClockVote(size_t votes_needed, Duration known) : votes_needed_(votes_needed), known_(known) {}

  void Add(ClockReading reading, size_t votes);
  void AddSilentMember() { all_answered_ = false; }
  // No life counts from a later time without a witness.
  void Dispute(Duration owners_time) { undisputed_ = owners_time; }
  // Nor do all members vouch for a later one.
  void Veto(Duration owners_time) { vouched_max_ = owners_time; }
  // Nothing without a quorum.
  std::optional<TimeSpan> Result() const;
  // By how much leaps and starts keep the span's start behind the wall clocks.
  Duration HeldBack() const;

 private:
  Duration ReachedByQuorum() const { return walls_[walls_.size() - votes_needed_]; }
  Duration ReachedByAll() const;
  Duration Witnessed() const;

  size_t votes_needed_;
  Duration known_;
  Duration undisputed_ = Duration::max();
  Duration vouched_max_ = Duration::max();
  bool all_answered_ = true;
  absl::InlinedVector<Duration, 6> walls_;         // Sorted, with one for each vote.
  absl::InlinedVector<ClockReading, 4> readings_;  // Sorted by their starts.
};

}  // namespace weir::owner
