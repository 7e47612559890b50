#include "protocol/log/secondary.h"

#include <algorithm>

namespace weir::log {

bool Secondary::HasLoaded(const Bounds& keys) const {
  return std::ranges::any_of(loaded,
                             [&](const Bounds& one) { return one.Intersect(keys) == keys; });
}

void Secondary::Enter(const Phase& next, Epoch epoch) {
  if (next.number <= phase.number) return;
  if (next.follows() && next.number != phase.number + 1) spoiled = epoch;
  if (spoiled <= next.anew) spoiled = 0;
  phase = next;
  loaded.clear();
}

void Secondary::NoteLoaded(Bounds keys) {
  std::erase_if(loaded, [&](const Bounds& one) {
    const auto is_apart = [](const Bounds& lower, const Bounds& upper) {
      return !lower.end.empty() && lower.end < upper.start;
    };
    if (is_apart(one, keys) || is_apart(keys, one)) return false;
    keys = {std::min(keys.start, one.start), keys.EndsBefore(one.end) ? one.end : keys.end};
    return true;
  });
  loaded.insert(std::ranges::upper_bound(loaded, keys.start, {}, &Bounds::start), keys);
}

}  // namespace weir::log
