#include "compute/node/compute_budgets.h"

#include <gmock/gmock.h>

#include "weir/types.h"

namespace weir::node {
namespace {

using testing::HasSubstr;

TEST(ComputeBudgets, AComputeNodesBudgetFollowsItsLanesAndItsMachine) {
  EXPECT_EQ(PlanComputeBudgets({.lanes = 2})->memory, 4 * kGiB);
  EXPECT_EQ(PlanComputeBudgets({.machine_memory = 4 * kGiB, .lanes = 2})->memory, 3 * kGiB);
  EXPECT_THAT(PlanComputeBudgets({.memory_budget = kGiB, .lanes = 3}).status().ToString(),
              HasSubstr("--memory-budget is 1 GiB, but must be at least 1536 MiB"));
  const ComputeBudgets least = *PlanComputeBudgets({.machine_memory = kMiB});
  EXPECT_EQ(least.memory, 512 * kMiB);
  EXPECT_GT(least.resp.operations / 8 * 7, kAnswerSizeMax);
  EXPECT_GT(least.resp.connections / 8 * 7, kAnswerSizeMax);
}

TEST(ComputeBudgets, TheUsualLanesFitAnyBudgetThatOneLaneFits) {
  for (const uint64_t core_count : {1, 2, 4, 8, 64}) {
    for (uint64_t budget = 512 * kMiB; budget < 8 * kGiB; budget += 100 * kMiB) {
      NodeOptions options{.memory_budget = budget};
      const LaneCounts counts = UsualLaneCounts(core_count, options);
      EXPECT_LE(counts.owning + counts.resp, core_count);
      options.lanes = std::max(counts.owning, counts.resp);
      EXPECT_TRUE(PlanComputeBudgets(options).ok()) << core_count << " cores, " << budget;
    }
  }
  EXPECT_GT(UsualLaneCounts(4, {}).owning, 1);
}

}  // namespace
}  // namespace weir::node
