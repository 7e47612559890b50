#pragma once

// When docs/expiry.md lets a call get BUSY because clocks disagree.

#include "testing/sim/world/world.h"

namespace weir::sim {

// A range's time can lack a witness for over 2 s only if two replicas have started as late.
inline bool ClocksMayRefuseWrite(const World& world) {
  const auto is_late = [](const auto& start) { return start.second > 2s; };
  return world.clock_spread() > 2s || std::ranges::count_if(world.memory_starts(), is_late) >= 2;
}
inline bool ClocksMayRefuseRead(const World& world) { return world.clock_spread() > 100ms; }

}  // namespace weir::sim
