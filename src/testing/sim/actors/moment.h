#pragma once

#include "testing/sim/settings.h"

namespace weir::sim {

// A step of the protocol that has just been taken. Its messages are still on their way.
struct Moment {
  Phase phase = Phase::kFenced;
  RangeId range = 0;
  // Nodes, by their index in the cluster.
  size_t compute = 0;            // The owner, or the one that wants to be.
  std::optional<size_t> memory;  // The replica that took the step, unless the owner did.
  std::vector<size_t> members;   // Never empty.
  std::vector<size_t> witnesses;
};

}  // namespace weir::sim
