// A recovery's order may reach its lane, or be carried on by it, at any later time.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

wire::Take RecoveryOrder(Descriptor range, Epoch epoch = kEpochLeap) {
  return {.range = std::move(range), .epoch = epoch, .accept_loss = true};
}

wire::Take Founding(RangeId id, const Names& replicas, Epoch epoch) {
  wire::Take take = RecoveryOrder({id, {}, replicas, /*joined=*/epoch}, epoch);
  take.found = true;
  return take;
}

// The second compute node knows no route, and gets the order late.
void DeliverLate(Scene& scene, const wire::Take& take) {
  scene.StartCompute(1);
  scene.TellSecondCompute(take);
  scene.Pass(3s);
}

TEST_F(Scenario, ARecoveryOrderThatAnotherLaneHasCarriedOutDoesNotCutOffKeysJoinedSince) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  const wire::Take recovery_order = RecoveryOrder(scene.Call(wire::Confirm{"a"}).value().range);
  ASSERT_TRUE(scene.Call(recovery_order));
  scene.Pass(1s);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(1s);
  scene.Put("x", "new");
  DeliverLate(scene, recovery_order);
  EXPECT_EQ(scene.Get("x"), "new");
}

// Nodes 0 to 2 keep their outdated copies.
TEST_F(Scenario, ARecoveryOrderDoesNotGoBackToCopiesThatTheRangeHasLeftSince) {
  Scene scene(6, /*ack_disk=*/true, /*compute_count=*/2);
  const wire::Take recovery_order = RecoveryOrder(scene.first.range);
  ASSERT_TRUE(scene.Call(recovery_order));
  scene.Put("x", "old");
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, kSecondSet}));
  scene.Pass(3s);
  scene.Put("x", "new");
  // So that only the fences tell.
  for (const size_t index : {0, 1, 2, 3, 4, 5}) scene.CutOffSecondCompute(index, 700ms);
  DeliverLate(scene, recovery_order);
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, ARecoveryOrderFoundsNothingOnceAnotherRecoveryHasTheKeys) {
  Scene scene(6, /*ack_disk=*/true, /*compute_count=*/2);
  ASSERT_TRUE(scene.Call(RecoveryOrder(scene.first.range, 2 * kEpochLeap)));
  DeliverLate(scene, Founding(9, kSecondSet, kEpochLeap));
  for (const size_t index : {3, 4, 5}) EXPECT_EQ(scene.memory(index).service()->Find(9), nullptr);
}

// The later one has fenced two nodes, and waits for the third.
TEST_F(Scenario, ARecoveryOrderDoesNotOutbidALaterOneThatHasLoggedNothing) {
  Scene scene(4);
  scene.memory(3).Kill();
  ASSERT_FALSE(
      scene.Call(RecoveryOrder({1, {}, {"memory-0", "memory-1", "memory-3"}}, 2 * kEpochLeap)));
  scene.RestartComputeAndClient();
  std::optional<rpc::Code> code;
  scene.Call(wire::Ping{});
  scene.BeginCall(RecoveryOrder(scene.first.range), code);
  scene.Pass(2s);
  EXPECT_EQ(code, rpc::Code::kExpired);
}

TEST_F(Scenario, ARecoveryOrderOutbidsWhatItsOwnEarlierAttemptsWerePromised) {
  Scene scene(3);
  scene.Put("x", "kept");
  scene.memory(2).Kill();
  ASSERT_FALSE(scene.Call(RecoveryOrder(scene.first.range)));
  scene.memory(2).Start();
  scene.RestartComputeAndClient();
  EXPECT_TRUE(scene.Call(RecoveryOrder(scene.first.range)));
  EXPECT_EQ(scene.Get("x"), "kept");
}

// Node 0 answers long after the empty nodes, as on a slow disk, and yet within its lease.
TEST_F(Scenario, ARecoveryOrderWaitsForASlowCopyWithoutBeginningAgain) {
  Scene scene(Settings{.compute_count = 1,
                       .compute_lanes = 1,
                       .memory_count = 5,
                       .memory_lanes = 1,
                       .lease_timeout = 2s,
                       .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB},
                       .arena = {.budget = kMiB, .log_budget = 512 * kKiB}});
  scene.Put("x", "kept");
  scene.Freeze(0, 0s, 900ms);
  const Route route =
      scene.Call(RecoveryOrder({1, {}, {"memory-0", "memory-3", "memory-4"}})).value();
  EXPECT_EQ(route.epoch, kEpochLeap + 1);
  EXPECT_EQ(scene.Get("x"), "kept");
}

TEST_F(Scenario, CopiesThatAnUnfinishedRecoveryOrderGivesUpServeOnlyAfterAnotherRecovery) {
  Scene scene(3);
  scene.Put("x", "kept");
  RecoveryOrders recovery_orders;
  recovery_orders.Set({}, kEpochLeap);
  scene.compute().directory()->Learn(recovery_orders);
  EXPECT_NE(scene.Get("x"), "kept");
  // The copies remember it.
  scene.RestartComputeAndClient();
  EXPECT_FALSE(scene.Take(scene.first));
  scene.compute().directory()->Learn(recovery_orders);
  EXPECT_TRUE(scene.Call(RecoveryOrder(scene.first.range, 2 * kEpochLeap)));
  EXPECT_EQ(scene.Get("x"), "kept");
}

// Orders are kept by their bounds, so the second recovery does not end the first one's.
TEST_F(Scenario, AnUnfinishedFoundingIsFreedOnceARecoveryWithOtherBoundsHasItsKeys) {
  Scene scene(6);
  const auto from_first_copy = [](wire::Take take) {
    take.donor = "memory-0";
    take.ancestor = 1;
    return take;
  };
  scene.Put("x", "kept");
  scene.Pass(1s);
  scene.memory(5).Kill();
  wire::Take unfinished =
      from_first_copy(Founding(9, {"memory-0", "memory-4", "memory-5"}, kEpochLeap));
  unfinished.range.bounds.end = "m";
  ASSERT_FALSE(scene.Call(unfinished));
  scene.Pass(3s);
  ASSERT_TRUE(scene.Holds(0, 9));
  scene.RestartComputeAndClient();
  RecoveryOrders recovery_orders;
  recovery_orders.Set(unfinished.range.bounds, kEpochLeap);
  scene.compute().directory()->Learn(recovery_orders);
  scene.memory(5).Start();
  ASSERT_TRUE(scene.Call(from_first_copy(Founding(11, kFirstSet, 2 * kEpochLeap))));
  scene.Pass(10s);
  EXPECT_FALSE(scene.Holds(0, 9));
  EXPECT_EQ(scene.Get("x"), "kept");
}

}  // namespace
}  // namespace weir::sim
