// What a recovery has given up must not be served again.

#include "sim/test_scene.h"

namespace weir::sim {
namespace {

// Nodes 0 and 1 are stopped cleanly, so they still vote when they return. The range is reopened
// from node 2, and then the compute node forgets it.
Route GiveUpTwoVoters(Scene& scene) {
  scene.Put("x", "old");
  scene.Pass(1s);
  for (const size_t index : {0, 1}) scene.StopCleanly(index);
  const Descriptor range{.id = 1, .replicas = {"memory-2", "memory-3", "memory-4"}};
  const Route reopened =
      scene.Call(wire::Take{.range = range, .epoch = kEpochLeap, .accept_loss = true}).value();
  scene.Put("x", "new");
  scene.Pass(1s);
  for (const size_t index : {2, 3, 4}) scene.StopCleanly(index);
  scene.RestartComputeAndClient();
  return reopened;
}

TEST_F(Scenario, GivenUpVotersAreNotServedWhileTheReopenedRangeIsAway) {
  Scene scene(5);
  const Route reopened = GiveUpTwoVoters(scene);
  scene.compute().directory()->Learn(reopened);
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  EXPECT_FALSE(scene.Take({scene.first.range, reopened.epoch}));
  for (const size_t index : {2, 3, 4}) scene.memory(index).Start();
  EXPECT_TRUE(scene.Take(reopened));
  EXPECT_EQ(scene.Get("x"), "new");
}

// The lane has no route, and only the epoch tells of a recovery.
TEST_F(Scenario, GivenUpVotersDoNotOutrunTheCopyThatWasReopened) {
  Scene scene(5);
  const Route reopened = GiveUpTwoVoters(scene);
  scene.compute().Kill();
  for (const size_t index : {0, 1, 2, 3, 4}) scene.memory(index).Start();
  scene.Pass(1s);
  scene.StartCompute();
  for (const size_t index : {2, 3, 4}) scene.Freeze(index, 0s, 100ms);
  EXPECT_TRUE(scene.Take({scene.first.range, reopened.epoch}));
  EXPECT_EQ(scene.Get("x"), "new");
}

// The same, but the one member that knows better is down, and only its new peers are left.
TEST_F(Scenario, GivenUpVotersDoNotOverruleTheNodesThatReplacedThem) {
  Scene scene(5);
  const Route reopened = GiveUpTwoVoters(scene);
  scene.compute().Kill();
  for (const size_t index : {0, 1, 3, 4}) scene.memory(index).Start();
  scene.Pass(1s);
  scene.StartCompute();
  EXPECT_TRUE(scene.Take({scene.first.range, reopened.epoch}));
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, AnOwnerWithAQuorumStopsOnceItHearsOfARecovery) {
  for (const RangeId reopened_id : {1, 9}) {
    Scene scene(3);
    scene.Put("x", "old");
    scene.compute().directory()->Learn(
        {{reopened_id, {}, kSecondSet, /*joined=*/kEpochLeap}, kEpochLeap});
    scene.Pass(2s);
    EXPECT_NE(scene.Get("x"), "old");
    // The copies remember it.
    scene.RestartComputeAndClient();
    EXPECT_FALSE(scene.Take(scene.first));
  }
}

}  // namespace
}  // namespace weir::sim
