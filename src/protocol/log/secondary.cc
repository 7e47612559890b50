#include "protocol/log/secondary.h"

#include <algorithm>

namespace weir::log {

Phase Phase::Then(Phase next) const {
  next.number = number + 1;
  const bool keeps_role =
      next.read_only() == read_only() && next.primary == primary && next.folder == folder;
  next.term = keeps_role ? term : term + 1;
  next.mended = next.anew == 0 ? mended : std::max(mended + 1, next.anew);
  if (!read_only()) next.mended = 0;  // So it tells whether anything was loaded since.
  next.promoted = next.read_only() || next.point.empty() ? promoted : next.point;
  next.expired = std::max(expired, next.expired);
  return next;
}

bool Secondary::HasLoaded(const Bounds& keys) const {
  return std::ranges::any_of(loaded,
                             [&](const Bounds& one) { return one.Intersect(keys) == keys; });
}

void Secondary::Enter(const Phase& next, Epoch epoch) {
  if (next.rank() <= phase.rank()) return;
  if (!phase.read_only()) spoiled = 0;  // What a primary holds is its state, recovered or not.
  if (next.follows() && next.number != phase.number + 1) spoiled = epoch;
  if (spoiled <= next.anew) spoiled = 0;
  phase = next;
  loaded.clear();
}

void Unite(std::vector<Bounds>& intervals, Bounds keys) {
  std::erase_if(intervals, [&](const Bounds& one) {
    const auto is_apart = [](const Bounds& lower, const Bounds& upper) {
      return !lower.end.empty() && lower.end < upper.start;
    };
    if (is_apart(one, keys) || is_apart(keys, one)) return false;
    keys = {std::min(keys.start, one.start), keys.EndsBefore(one.end) ? one.end : keys.end};
    return true;
  });
  intervals.insert(std::ranges::upper_bound(intervals, keys.start, {}, &Bounds::start), keys);
}

}  // namespace weir::log
