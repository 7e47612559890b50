#include "compute/node/compute_budgets.h"

#include <algorithm>

#include "common/base/check.h"
#include "node/budgets.h"

namespace weir::node {
namespace {

constexpr uint64_t kComputeLaneMemory = 2 * kGiB;
// Its shares still hold the largest command and the largest answer.
constexpr uint64_t kComputeLaneMemoryMin = 512 * kMiB;

}  // namespace

absl::StatusOr<ComputeBudgets> PlanComputeBudgets(const NodeOptions& options) {
  const auto memory = BudgetForLanes(options, kComputeLaneMemoryMin, kComputeLaneMemory);
  WEIR_TRY(memory.status());
  // The rest, nearly six parts, is for the program, for what each connection and operation takes
  // however modest it is, and for what the allocator keeps.
  const size_t part = *memory / options.lanes / 32;
  return ComputeBudgets{.memory = *memory,
                        .resp = RedisPort::Budgets::Of(*memory, part),
                        .owner = {.connections = 3 * part,
                                  .reads = 3 * part,
                                  .log = 2 * part,
                                  .waiting_writes = part,
                                  .parked_calls = part,
                                  .results = part,
                                  .uses = 2 * part,
                                  .values = part / 4}};
}

LaneCounts UsualLaneCounts(uint64_t core_count, const NodeOptions& options) {
  const uint64_t memory =
      options.memory_budget != 0 ? options.memory_budget : options.machine_memory / 4 * 3;
  const uint64_t wanted = core_count < 4 ? 1 : std::clamp<uint64_t>(core_count / 4, 2, 4);
  const auto count =
      static_cast<uint32_t>(std::clamp<uint64_t>(memory / kComputeLaneMemoryMin, 1, wanted));
  return {.owning = count, .resp = core_count >= 8 ? count : 0};
}

}  // namespace weir::node
