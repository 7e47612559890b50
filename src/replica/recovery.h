#pragma once

#include "replica/node.h"

namespace weir::replica {

// Opens the node's engine and journal, and rebuilds its replicas from them, all in quarantine.
absl::Status Recover(Node& node);

// Records that the journal holds all that the node ever took in. Blocks.
absl::Status MarkCleanStop(io::Disk& disk);

}  // namespace weir::replica
