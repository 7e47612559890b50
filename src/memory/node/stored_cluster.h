#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>

#include "control/etcd/records.h"

namespace weir::node {

// The id, the level and the lineage of the cluster whose data a memory node's --data-dir holds.
// Nothing if the folder is missing or unused. It changes no file, and the node may be running.
absl::StatusOr<std::optional<control::ClusterRecord>> ReadStoredCluster(
    const std::string& data_dir);

}  // namespace weir::node
