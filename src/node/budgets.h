#pragma once

#include <absl/status/statusor.h>

#include "node/options.h"
#include "pool/arena.h"
#include "replica/service.h"

namespace weir::node {

struct Budgets {
  pool::Arena::Options arena;
  replica::Options replica;
};

// Chooses the sizes that were left open, and refuses those that do not fit together.
absl::StatusOr<Budgets> PlanBudgets(const MemoryOptions& options);

}  // namespace weir::node
