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

struct LaneCounts {
  uint32_t owning = 1;
  uint32_t resp = 0;
};

// The defaults for such a machine, as far as the options' memory allows: journal/lanes-in-phase.md.
LaneCounts UsualLaneCounts(uint64_t core_count, const NodeOptions& options);

}  // namespace weir::node
