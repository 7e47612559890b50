#include "node/budgets.h"

#include <gmock/gmock.h>

#include "replica/disk_budget.h"
#include "weir/types.h"

namespace weir::node {
namespace {

using testing::HasSubstr;

TEST(Budgets, DefaultsFitEveryPoolAndDisk) {
  for (uint64_t pool = 16 * kMiB; pool <= 200 * kGiB; pool += pool / 2) {
    for (const uint64_t disk : {UINT64_MAX, 16 * kMiB, 2 * kGiB, 4000 * kGiB}) {
      const auto budgets = PlanBudgets({.pool_size = pool, .disk_limit = disk});
      ASSERT_TRUE(budgets.ok()) << budgets.status();
      EXPECT_GE(budgets->arena.log_budget, pool / 3);
      EXPECT_LE(budgets->arena.log_budget, pool / 2);
      EXPECT_LE(4 * budgets->replica.memtable_size, budgets->arena.log_budget);
      EXPECT_LE(4 * budgets->replica.journal_size, budgets->replica.disk_limit);
    }
  }
}

TEST(Budgets, TheJournalOfALargeNodeHoldsATenthOfItsData) {
  replica::DiskBudget budget(PlanBudgets({.pool_size = 48 * kGiB})->replica);
  budget.SetCapacity(1e12, 1e12);
  EXPECT_EQ(budget.Assess({.stored_bytes = 150e9, .tree_count = 225}, {}).journal_bytes, 15e9);
  EXPECT_EQ(budget.Assess({.stored_bytes = 1e9, .tree_count = 9}, {}).journal_bytes, 1e8);
}

TEST(Budgets, LargeMemtablesGetALargerShareOfThePool) {
  EXPECT_EQ(PlanBudgets({.pool_size = 256 * kMiB, .memtable_size = 64 * kMiB})->arena.log_budget,
            128 * kMiB);
}

TEST(Budgets, AMemoryNodesBudgetFollowsItsPoolAndLanes) {
  const auto plan = [](uint64_t memory) {
    return PlanBudgets({.node = {.memory_budget = memory, .lanes = 2}, .pool_size = 256 * kMiB});
  };
  EXPECT_EQ(plan(0)->memory, 672 * kMiB);
  EXPECT_EQ(plan(608 * kMiB)->replica.read_memory_size, 32 * kMiB);
  EXPECT_EQ(plan(772 * kMiB)->replica.index_memory_size,
            plan(0)->replica.index_memory_size + 100 * kMiB);
  EXPECT_THAT(plan(607 * kMiB).status().ToString(), HasSubstr("at least 608 MiB"));
}

TEST(Budgets, AComputeNodesBudgetFollowsItsLanesAndItsMachine) {
  EXPECT_EQ(PlanComputeBudgets({.lanes = 2})->memory, 4 * kGiB);
  EXPECT_EQ(PlanComputeBudgets({.machine_memory = 4 * kGiB, .lanes = 2})->memory, 3 * kGiB);
  EXPECT_THAT(PlanComputeBudgets({.memory_budget = kGiB, .lanes = 3}).status().ToString(),
              HasSubstr("--memory-budget is 1 GiB, but must be at least 1536 MiB"));
  const ComputeBudgets least = *PlanComputeBudgets({.machine_memory = kMiB});
  EXPECT_EQ(least.memory, 512 * kMiB);
  EXPECT_GT(least.resp_operations / 8 * 7, kAnswerSizeMax);
  EXPECT_GT(least.resp_connections / 8 * 7, kAnswerSizeMax);
}

TEST(Budgets, RefusalsNameTheFlags) {
  const auto refusal = [](const MemoryOptions& options) {
    return PlanBudgets(options).status().ToString();
  };
  EXPECT_THAT(refusal({.pool_size = kMiB}), HasSubstr("--pool-size is 1 MiB"));
  EXPECT_THAT(refusal({.memtable_size = 100}), HasSubstr("--memtable-size"));
  EXPECT_THAT(refusal({.memtable_size = kGiB}), HasSubstr("half of --pool-size"));
  EXPECT_THAT(refusal({.pool_size = 8 * kGiB, .memtable_size = 2 * kGiB}), HasSubstr("most 1 GiB"));
  EXPECT_THAT(refusal({.journal_size = kKiB}), HasSubstr("--journal-size"));
  EXPECT_THAT(refusal({.journal_size = kGiB, .disk_limit = kGiB}), HasSubstr("half of --disk"));
  EXPECT_THAT(refusal({.disk_limit = kMiB}), HasSubstr("--disk-limit"));
  EXPECT_THAT(refusal({.disk_limit = 0}), HasSubstr("--disk-limit"));
}

}  // namespace
}  // namespace weir::node
