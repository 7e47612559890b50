#pragma once

#include "control/admin/console.h"
#include "control/recovery/reopening.h"

namespace weir::control {

// Adds a plan, whose reopenings all have a take, to the cluster's lineage. It then waits until the
// nodes that are to hold its ranges have saved that. The plan must come from the console's last
// look. Cancelled if it is outdated.
absl::Status RecordInLineage(Console& console, std::span<const Reopening> plan);

}  // namespace weir::control
