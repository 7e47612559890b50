#pragma once

#include <absl/status/statusor.h>

#include "node/options.h"
#include "owner/shares.h"
#include "pool/arena.h"
#include "replica/service.h"

namespace weir::node {

struct Budgets {
  uint64_t memory = 0;        // For the whole process.
  uint64_t usual_memory = 0;  // See MemoryWatch.
  pool::Arena::Options arena;
  replica::Options replica;
};

// Chooses the sizes that were left open, and refuses those that do not fit together.
absl::StatusOr<Budgets> PlanBudgets(const MemoryOptions& options);

// A compute node's memory, and each lane's shares of it.
struct ComputeBudgets {
  uint64_t memory = 0;
  size_t resp_connection_count = 0;  // For the whole node.
  size_t resp_connections = 0;
  size_t resp_operations = 0;
  owner::Shares owner;
};

absl::StatusOr<ComputeBudgets> PlanComputeBudgets(const NodeOptions& options);

}  // namespace weir::node
