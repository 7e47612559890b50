#pragma once

#include "testing/sim/world/nodes.h"

namespace weir::sim {

// The key's value at the end of the log of each copy on a running node, whichever its range. It
// leaves out those that have none, or cannot be read. A later epoch may have overruled the
// unapplied end of a log, even if a retry of the same write was then acknowledged. So that end
// counts only as far as the latest epoch has kept it.
std::vector<std::string> ReadAllCopies(const Cluster& cluster, const std::string& key);

}  // namespace weir::sim
