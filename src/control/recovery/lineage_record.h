#pragma once

#include "control/admin/console.h"

namespace weir::control {

// Aborted while a node that answers lacks a lease in etcd, as it would not hear of a recovery.
absl::Status CheckAllReachEtcd(const Console& console);

// Adds a recovery to the cluster's lineage. Its survivors are the nodes that answered the console's
// last look, and all others are retired for good. It then waits until the survivors have saved it.
// The epoch must be above all that the look shows. Cancelled if that look is outdated.
absl::Status RecordInLineage(Console& console, Epoch epoch, const std::string& local_dir);

}  // namespace weir::control
