#pragma once

// What the status says of a cluster that is read-only.

#include "control/status/status.h"

namespace weir::control {

// The age of the point that it shows; nothing if it follows no cluster or has no point yet.
std::optional<Duration> SecondaryLag(const ClusterStatus& status);
std::optional<Problem> SecondaryProblem(const ClusterStatus& status);
// Empty for a writable cluster.
std::string SecondaryLine(const ClusterStatus& status);

}  // namespace weir::control
