#pragma once

#include <absl/status/status.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/types.h"
#include "common/base/units.h"
#include "node/options.h"

namespace weir::node {

// Refuses a --memory-budget that is too small. `causes` names the flags that set the least.
inline absl::Status BudgetAtLeast(uint64_t size, uint64_t least, std::string_view causes) {
  if (size >= least) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--memory-budget is {}, but must be at least {} MiB for this {}",
                  FormatSize(size), (least + kMiB - 1) / kMiB, causes));
}

// The memory of a process that needs it for its lanes alone.
inline absl::StatusOr<uint64_t> BudgetForLanes(const NodeOptions& options, uint64_t lane_min,
                                               uint64_t lane_default) {
  const uint64_t least = options.lanes * lane_min;
  const uint64_t memory =
      options.memory_budget != 0
          ? options.memory_budget
          : std::clamp(options.machine_memory / 4 * 3, least, options.lanes * lane_default);
  WEIR_TRY(BudgetAtLeast(memory, least, "--lanes"));
  return memory;
}

}  // namespace weir::node
