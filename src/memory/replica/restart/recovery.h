#pragma once

#include "memory/replica/node.h"
#include "memory/replica/restart/clean_stop.h"

namespace weir::replica {

// Opens the node's engine and journal, rebuilds its replicas from them, and sets its continuity.
// The replicas are in quarantine, unless the node resumes from a clean stop at which they voted.
absl::Status Recover(Node& node);

// Begins a doubt if that count of etcd's setbacks is news. Thread-safe. It blocks.
absl::Status HeedSetbacks(Node& node, uint64_t count);

// After the loops have stopped. Returns what to save once the journal is durable, but for its end.
CleanStop PrepareToStop(Node& node);

}  // namespace weir::replica
