#pragma once

// A memory node's record of the history that its copies belong to. See docs/formats/node.md.

#include "common/io/disk/disk.h"
#include "control/etcd/lineage.h"

namespace weir::node {

// Empty if none was saved. `folder` is only for messages.
absl::StatusOr<control::Lineage> LoadLineage(io::Disk& disk, const std::string& folder);
absl::Status StoreLineage(io::Disk& disk, const control::Lineage& lineage);

}  // namespace weir::node
