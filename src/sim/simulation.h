#pragma once

#include <string>

#include "sim/world.h"

namespace weir::sim {

struct Verdict {
  std::string failure;  // Empty if every promise was kept.
  uint64_t digest = 0;  // Of every byte sent, and when. The same seed gives the same one.
  uint64_t event_count = 0;
};

// Runs a whole cluster under load through a storm of faults, demands that it heals, reads all data
// back, and checks what the clients saw. The seed decides everything. It takes over the process's
// log while it runs, so run one at a time.
Verdict Simulate(uint64_t seed, Trace trace = Trace::kNothing);

}  // namespace weir::sim
