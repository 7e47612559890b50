#include "testing/sim/simulation.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "testing/sim/sweep.h"

namespace weir::sim {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kSanitized = true;
#else
constexpr bool kSanitized = false;
#endif
constexpr uint64_t kSeedCount = kSanitized ? 40 : 400;
constexpr uint64_t kReplayCount = kSanitized ? 2 : 10;

TEST(Simulation, KeepsThePromisesAndReachesTheRarePaths) {
  const SweepResult result = Sweep(/*first_seed=*/1, kSeedCount, /*job_count=*/2);
  EXPECT_THAT(result.failed_seeds, ::testing::IsEmpty());
  EXPECT_EQ(result.run_count, kSeedCount);
  if (kSanitized) return;  // Too few seeds for the rarest paths.
  for (const char* counter : {
           "weir_store_flushes_total",
           "weir_store_merges_total",
           "weir_store_cold_reads_total",
           "weir_store_merge_witnessed_bytes_total",
           "weir_disk_reused_bytes_total",
           "weir_journal_recycled_files_total",
           "weir_replica_splits_total",
           "weir_replica_log_cuts_total",
           "weir_replica_imports_total",
           "weir_client_snapshot_failures_total",
           "weir_client_unknown_writes_total",
           "weir_owner_takeovers_total",
           "weir_owner_depositions_total",
           "weir_owner_replica_rejoins_total",
           "weir_owner_write_retries_matched_total",
           "weir_owner_read_hedges_total",
           "weir_owner_replica_changes_total",
           "weir_owner_evictions_total",
           "weir_owner_joins_total",
           "weir_owner_searches_total",
           "weir_owner_pins_expired_total",
           "weir_sim_snapshot_pages_total",
           "weir_sim_feed_comparisons_total",
           "weir_feed_log_written_bytes_total",
           "weir_sim_additions_total",
           "weir_sim_calls_across_groups_total",
           "weir_owner_lock_waits_total",
           "weir_owner_transaction_aborts_total",
           "weir_sim_payments_total",
           "weir_sim_bounds_failed_total",
           "weir_sim_checks_failed_total",
           "weir_sim_watches_passed_total",
           "weir_sim_healings_without_exile_total",
           "weir_sim_ambushes_total",
           "weir_sim_calls_busy_total",
           "weir_sim_empty_disks_total",
           "weir_sim_old_disks_total",
           "weir_sim_full_disks_total",
           "weir_sim_declared_lost_total",
           "weir_sim_accepted_losses_total",
           "weir_replica_resumptions_total",
       }) {
    ASSERT_TRUE(result.reach.contains(counter)) << counter;
    EXPECT_GT(result.reach.at(counter).seed_count, 0) << counter;
  }
}

uint64_t DigestOfSeeds(uint64_t first, uint64_t count) {
  uint64_t sum = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) sum += Simulate(seed).digest;
  return sum;
}

TEST(Simulation, ASeedDecidesItsRun) {
  const uint64_t digest = DigestOfSeeds(1, kReplayCount);
  EXPECT_EQ(DigestOfSeeds(1, kReplayCount), digest);
  EXPECT_NE(DigestOfSeeds(2, kReplayCount), digest);
  EXPECT_EQ(Sweep(1, kReplayCount, /*job_count=*/2).digest, digest);
}

// This style of death test executes the program anew, so addresses and hash seeds differ. The new
// process runs this body too, and finds the first one's digest in its environment.
TEST(Simulation, AnotherProcessReplaysTheSameRun) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  constexpr const char* kVariable = "WEIR_SIM_TEST_DIGEST";
  const std::string digest = std::to_string(DigestOfSeeds(11, kReplayCount));
  setenv(kVariable, digest.c_str(), /*replace=*/0);
  EXPECT_EXIT(std::exit(digest == std::getenv(kVariable) ? 0 : 1), ::testing::ExitedWithCode(0),
              "");
}

}  // namespace
}  // namespace weir::sim
