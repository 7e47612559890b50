#include "protocol/log/secondary.h"

#include <algorithm>

namespace weir::log {

bool Secondary::HasLoaded(const Bounds& keys) const {
  return std::ranges::any_of(loaded,
                             [&](const Bounds& one) { return one.Intersect(keys) == keys; });
}

void Secondary::Enter(const Phase& next) {
  if (next.number <= phase.number) return;
  const bool builds_on_last =
      next.follows() && next.point != 0 && !(next.kind == Phase::Kind::kLoading && next.anew);
  spoiled = builds_on_last && (spoiled || next.number != phase.number + 1);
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
