#pragma once

#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// In place of a position: the range may not be read now.
inline constexpr Position kHidden = 0;
inline constexpr std::string_view kWhyHidden =
    "this secondary has no whole point to show now; see that `weir restore --follow` runs";

// While the range loads, the position at which it had the last point; otherwise 0.
inline Position PinnedPosition(const Replicator& log) {
  const log::RangeState& state = log.state();
  if (state.secondary.phase.kind != log::Phase::Kind::kLoading) return 0;
  const log::Pin* pin = state.FindPin(log::kShownPin);
  return pin != nullptr && pin->bounds == state.range.bounds ? pin->position : 0;
}

// Where a read of the latest state is served: at the commit point, unless the cluster follows
// another. A phase counts from its append on. That is safe, as the rows that it shows have all
// committed before it is proposed.
inline Position ShownPosition(const Replicator& log) {
  const log::RangeState& state = log.state();
  if (!state.secondary.follows()) [[likely]]
    return log.commit();
  const log::Phase& phase = state.secondary.phase;
  if (phase.point.empty() || state.secondary.spoiled != 0) return kHidden;
  return phase.kind == log::Phase::Kind::kShown ? log.commit() : PinnedPosition(log);
}

}  // namespace weir::owner
