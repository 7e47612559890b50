#pragma once

// A range never gives up its first key. So it is over once another range, its successor range, has
// that key by a later join or recovery. A recovery that keeps the range's id ends the logs that it
// gave up.

#include "protocol/log/range_state.h"
#include "protocol/topology/directory.h"

namespace weir::owner {

inline bool IsSuccessorRange(const Descriptor& other, const log::RangeState& log) {
  if (other.id == log.range.id || !other.bounds.Contains(log.range.bounds.start)) return false;
  // A sealed range may have been taken again, in epochs beyond that of its join.
  if (log.sealed != 0) return other.joined > log.sealed;
  return other.joined > std::max(log.range.joined, log.history.epoch());
}

inline std::optional<Route> HintedSuccessorRange(const Directory& directory,
                                                 const log::RangeState& log) {
  std::optional<Route> route = directory.Find(log.range.bounds.start);
  return route && IsSuccessorRange(route->range, log) ? std::move(route) : std::nullopt;
}

// A served range has committed its last join or reopening, so only a log that was given up lacks
// it.
inline bool IsGivenUp(const Descriptor& served, const log::RangeState& log) {
  return served.id == log.range.id && served.joined > log.range.joined;
}

// Whether to go on with this log could give its keys two owners. A sealed log serves nothing, and
// can be joined again only if the range below ends where it starts. Even then it may go on after a
// recovery that is later than the successor range: that found no trace of the successor range, and
// gave up its writes.
inline bool IsBarredBySuccessorRange(const std::optional<Route>& successor_range,
                                     const log::RangeState& log) {
  if (!successor_range) return false;
  if (log.sealed == 0 && HasLeaptOver(*successor_range, log.range, log.history.epoch()))
    return true;
  if (!IsSuccessorRange(successor_range->range, log) && !IsGivenUp(successor_range->range, log))
    return false;
  if (log.sealed == 0) return true;
  return successor_range->range.bounds.start == log.range.bounds.start &&
         !RecoveredBetween(successor_range->range.joined, log.history.epoch());
}

// The same, by the range of a copy that a search has found.
inline bool IsBarredByCopy(const Route& copy, const log::RangeState& log) {
  return log.sealed == 0 ? IsSuccessorRange(copy.range, log) : IsBarredBySuccessorRange(copy, log);
}

// The successor range may have yet to be made, by a recovery that was interrupted.
inline bool IsBarredByRecoveryOrder(const Directory& directory, const log::RangeState& log) {
  return directory.RecoveryOrderGivesUp(log.range, log.history.epoch());
}

// Whether the recovery order that makes the range, or a later one, has yet to end. The join that
// follows it has a slightly higher epoch.
inline bool MayBeBeingFounded(const Directory& directory, const Descriptor& range) {
  return range.joined >= kEpochLeap &&
         directory.RecoveryOrderGivesUp({.bounds = range.bounds}, range.joined - kEpochLeap);
}

// Whether `other` was split off after an earlier join of the sealed log, and has some of its keys.
inline bool HasLaterPart(const Descriptor& other, const log::RangeState& log) {
  return other.bounds.start > log.range.bounds.start &&
         log.range.bounds.Contains(other.bounds.start) && other.joined > log.sealed &&
         !RecoveredBetween(other.joined, log.history.epoch());
}

inline bool IsBarredBySuccessorRange(const Directory& directory, const log::RangeState& log) {
  // In this order, since a recovery order ends after its route is known.
  return IsBarredByRecoveryOrder(directory, log) ||
         IsBarredBySuccessorRange(directory.Find(log.range.bounds.start), log);
}

}  // namespace weir::owner
