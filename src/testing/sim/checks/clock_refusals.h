#pragma once

// When docs/expiry.md lets a call get BUSY because clocks disagree.

#include "testing/sim/world/world.h"

namespace weir::sim {

inline bool ClocksMayRefuseWrite(const World& world) { return world.clock_spread() > 2s; }
inline bool ClocksMayRefuseRead(const World& world) { return world.clock_spread() > 100ms; }

}  // namespace weir::sim
