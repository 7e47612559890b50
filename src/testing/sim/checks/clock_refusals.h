#pragma once

// When docs/expiry.md lets a call get BUSY because clocks disagree.

#include "testing/sim/world/world.h"

namespace weir::sim {

// A range's time can lack a witness for over 2 s only if two replicas have started as late. That
// ends when the cluster heals, whereas wrong clocks stay wrong.
inline bool ClocksMayRefuseWrite(const World& world, bool has_healed) {
  const auto is_late = [](const auto& start) { return start.second > 2s; };
  return world.clock_spread() > 2s ||
         (!has_healed && std::ranges::count_if(world.memory_starts(), is_late) >= 2);
}
inline bool ClocksMayRefuseRead(const World& world) { return world.clock_spread() > 100ms; }

}  // namespace weir::sim
