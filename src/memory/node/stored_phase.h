#pragma once

// A memory node's copy of etcd's hint of the cluster's role. See docs/formats/node.md.

#include "common/io/disk/disk.h"
#include "protocol/log/secondary.h"

namespace weir::node {

// No phase if none was saved, or if the file is damaged: etcd and all other nodes have it too.
absl::StatusOr<log::Phase> LoadPhase(io::Disk& disk);
absl::Status StorePhase(io::Disk& disk, const log::Phase& phase);

}  // namespace weir::node
