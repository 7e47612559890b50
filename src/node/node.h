#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "node/options.h"

namespace weir::node {

// A running node, with all its threads.
class Node {
 public:
  // Stops it, if Stop() has not.
  virtual ~Node() = default;

  // Blocks. A failure means that some of what the node had taken in may not have reached its disk.
  virtual absl::Status Stop() = 0;
};

// Both block until the node has joined the cluster and serves. An error names what to change.
absl::StatusOr<std::unique_ptr<Node>> StartComputeNode(const ComputeOptions& options);
absl::StatusOr<std::unique_ptr<Node>> StartMemoryNode(const MemoryOptions& options);

}  // namespace weir::node
