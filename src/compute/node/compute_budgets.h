#pragma once

#include <absl/status/statusor.h>

#include "compute/owner/shares.h"
#include "node/options.h"
#include "proxy/node/redis_port.h"

namespace weir::node {

// A compute node's memory, and each lane's shares of it.
struct ComputeBudgets {
  uint64_t memory = 0;
  RedisPort::Budgets resp;
  owner::Shares owner;
};

absl::StatusOr<ComputeBudgets> PlanComputeBudgets(const NodeOptions& options);

}  // namespace weir::node
