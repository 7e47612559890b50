#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "node/node.h"
#include "node/options.h"

namespace weir::node {

// Blocks until the proxy has reached its cluster and serves. An error names what to change.
absl::StatusOr<std::unique_ptr<Node>> StartProxy(const ProxyOptions& options);

// For --lease-timeout and --turn-spacing, which compute nodes have too.
absl::Status CheckTimes(Duration lease_timeout, Duration turn_spacing);

}  // namespace weir::node
