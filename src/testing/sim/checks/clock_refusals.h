#pragma once

// When docs/expiry.md lets a call get BUSY because clocks disagree. Only memory nodes' clocks
// count, and no run has a stop of ten minutes.

#include <algorithm>
#include <functional>
#include <vector>

#include "testing/sim/world/world.h"

namespace weir::sim {

// One wrong clock is outvoted, unless another memory node is out of reach, or two others have
// started since and may have taken their time from it.
inline bool ClocksMayDifferBy(Duration length, const World& world, bool all_are_up) {
  std::vector<Duration> errors;
  for (const auto& [node, error] : world.clock_errors()) errors.push_back(error);
  if (all_are_up && errors.size() < 2 && world.starts_beside_wrong_clock() < 2) return false;
  std::ranges::sort(errors, std::greater());
  errors.resize(2);
  return errors[0] + errors[1] > length;
}
inline bool ClocksMayRefuseWrite(const World& world, bool all_are_up) {
  return ClocksMayDifferBy(2s, world, all_are_up);
}
inline bool ClocksMayRefuseRead(const World& world, bool all_are_up) {
  return ClocksMayDifferBy(100ms, world, all_are_up);
}
// A range's time gets ahead only by a majority, and then stays there.
inline bool ClocksMayHaveMovedTime(const World& world) {
  return ClocksMayDifferBy(0ns, world, /*all_are_up=*/true);
}

}  // namespace weir::sim
