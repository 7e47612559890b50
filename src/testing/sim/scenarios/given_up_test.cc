// What a recovery has given up must not be served again.

#include "testing/sim/scenarios/test_scene.h"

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

// The same for all three nodes. The keys start empty on the second set.
Route GiveUpAllVoters(Scene& scene) {
  scene.Put("x", "old");
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  const Route reopened = scene
                             .Call(wire::Take{.range = {.id = 9, .replicas = kSecondSet},
                                              .epoch = kEpochLeap,
                                              .found = true,
                                              .accept_loss = true})
                             .value();
  scene.Put("x", "new");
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
    EXPECT_NE(scene.Get("x"), "old");
    // The copies remember it.
    scene.RestartComputeAndClient();
    EXPECT_FALSE(scene.Take(scene.first));
  }
}

TEST_F(Scenario, AnOutvotedCopyCanBeReopenedOnceItsPeersAreGivenUp) {
  Scene scene(5);
  scene.Put("x", "kept");
  scene.Pass(1s);
  for (const size_t index : {0, 1}) scene.memory(index).Kill();
  scene.memory(2).service()->Find(1)->Judge({"w", "y"}, wire::JudgeRows::Finding::kOutvoted);
  const wire::Take order{.range = {9, {}, {"memory-2", "memory-3", "memory-4"}, kEpochLeap},
                         .epoch = kEpochLeap,
                         .found = true,
                         .accept_loss = true,
                         .donor = "memory-2",
                         .ancestor = 1,
                         .sole_copy = true};
  ASSERT_TRUE(scene.Call(order));
  scene.Pass(30s);
  EXPECT_EQ(scene.Get("x"), "kept");
}

TEST_F(Scenario, ALaneDoesNotFallBackOnTheRangeThatItsRecoveryReplaced) {
  Scene scene(6);
  const Route reopened = GiveUpAllVoters(scene);
  for (const size_t index : {0, 1, 2}) scene.memory(index).Start();
  scene.Pass(300ms);
  for (const size_t index : {3, 4, 5}) scene.Freeze(index, 0s, 50ms);
  std::optional<rpc::Code> taken;
  scene.BeginCall(wire::Take{reopened.range, reopened.epoch + 1}, taken);
  scene.Pass(5ms);
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, ALaneThatHearsOfARecoveryWhileItTakesOverDoesNotServe) {
  for (Duration delay = 0s; delay < 2ms; delay += 50us) {
    Scene scene(3);
    scene.Put("x", "old");
    std::optional<rpc::Code> taken;
    scene.BeginCall(wire::Take{scene.first.range, scene.first.epoch + 1}, taken);
    scene.Pass(delay);
    scene.compute().directory()->Learn({{9, {}, kSecondSet, /*joined=*/kEpochLeap}, kEpochLeap});
    scene.Pass(10ms);
    EXPECT_NE(scene.Get("x"), "old") << delay.count();
  }
}

// One copy is too few for the reopened range to get an owner, which would tell the lane.
void ExpectOneReopenedCopyToBarTheOld(Scene& scene, const Route& reopened) {
  for (const size_t index : {0, 1, 2, 3}) scene.memory(index).Start();
  EXPECT_FALSE(scene.Take(scene.first));
  for (const size_t index : {4, 5}) scene.memory(index).Start();
  EXPECT_TRUE(scene.Take(reopened));
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, GivenUpVotersAreNotServedWhenEtcdHasLostTheRoutes) {
  Scene scene(6);
  const Route reopened = GiveUpAllVoters(scene);
  for (const size_t index : {3, 4, 5}) scene.StopCleanly(index);
  scene.RestartComputeAndClient();
  ExpectOneReopenedCopyToBarTheOld(scene, reopened);
}

// A recovery takes the tokens of the nodes that it gives up.
TEST_F(Scenario, GivenUpCopiesAreNotServedWhenEtcdStillHasTheirRoute) {
  Scene scene(6);
  const Route reopened = GiveUpAllVoters(scene);
  for (const size_t index : {0, 1, 2}) scene.memory(index).ForgetJournalMark();
  for (const size_t index : {3, 4, 5}) scene.StopCleanly(index);
  scene.RestartComputeAndClient();
  scene.compute().directory()->Learn(scene.first);
  ExpectOneReopenedCopyToBarTheOld(scene, reopened);
}

// Release 0.1.0 reopened a copy from before a split with a leap, but logged no end to the upper
// part.
std::pair<Route, Route> LeaveUpperPartBehind(Scene& scene) {
  scene.Put("x", "old");
  std::vector<MemoryNode::Disks> unsplit;
  for (const size_t index : {0, 1, 2}) unsplit.push_back(scene.memory(index).CopyDisks());
  Route upper = scene.Call(wire::Split{"m"}).value();
  scene.MoveToSecondSet(upper.range.id);
  upper.range.replicas = kSecondSet;
  for (const size_t index : {3, 4, 5}) scene.StopCleanly(index);
  scene.compute().Kill();
  for (const size_t index : {0, 1, 2}) scene.RestartOn(index, std::move(unsplit[index]));
  scene.RestartComputeAndClient();
  const Route whole = scene.Call(wire::Take{scene.first.range, kEpochLeap}).value();
  EXPECT_EQ(whole.range.joined, 0);
  scene.Put("x", "new");
  scene.RestartComputeAndClient();
  return {whole, upper};
}

TEST_F(Scenario, ARangeThatAnOldRecoveryLeftBehindIsBarredByTheRouteAlone) {
  Scene scene(6);
  const auto [whole, upper] = LeaveUpperPartBehind(scene);
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  scene.compute().directory()->Learn(whole);
  for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
  EXPECT_FALSE(scene.Take(upper));
  for (const size_t index : {0, 1, 2}) scene.memory(index).Start();
  EXPECT_TRUE(scene.Take(whole));
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, ARangeThatAnOldRecoveryLeftBehindIsBarredByOneCopyAlone) {
  Scene scene(6);
  const auto [whole, upper] = LeaveUpperPartBehind(scene);
  for (const size_t index : {0, 1}) scene.StopCleanly(index);
  for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
  EXPECT_FALSE(scene.Take(upper));
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  EXPECT_TRUE(scene.Take(whole));
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, ARangeThatAnOldRecoveryLeftBehindIsEnded) {
  Scene scene(6);
  const auto [whole, upper] = LeaveUpperPartBehind(scene);
  ASSERT_TRUE(scene.Take(whole));
  for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
  EXPECT_FALSE(scene.Take(upper));
  EXPECT_EQ(scene.Get("x"), "new");
  scene.Pass(100ms);  // The later copies flush first.
  for (const size_t index : {3, 4, 5}) EXPECT_FALSE(scene.Holds(index, upper.range.id));
}

TEST_F(Scenario, ACopyThatItsOwnLogDoesNotNameCanBeReopened) {
  Scene scene(6);
  scene.Put("x", "kept");
  std::optional<rpc::Code> reconfigured;
  scene.BeginCall(wire::Reconfigure{1, kFirstSet, {"memory-1", "memory-2", "memory-3"}},
                  reconfigured);
  const auto learner = [&] { return scene.memory(3).service()->Find(1)->Summary(); };
  const Position written = scene.memory(0).service()->Find(1)->Summary().logged_end;
  while (!scene.Holds(3, 1) || learner().logged_end < written) {
    ASSERT_LT(scene.now(), 10s);
    scene.Pass(10us);
  }
  for (const size_t index : {0, 1, 2}) scene.memory(index).Kill();
  scene.RestartComputeAndClient();
  ASSERT_EQ(learner().logged().replicas, kFirstSet);
  const Descriptor range{.id = 1, .replicas = kSecondSet};
  ASSERT_TRUE(scene.Call(wire::Take{.range = range, .epoch = kEpochLeap, .accept_loss = true}));
  EXPECT_EQ(scene.Get("x"), "kept");
}

// Two nodes grant a lane's fence before a join, and the third refuses it afterwards. The lane hears
// of the join, then that refusal, and only then the second grant.
TEST_F(Scenario, AnswersFromBeforeAJoinDoNotPassForCopiesThatWereGivenUp) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  scene.StartCompute(1);
  scene.TellSecondCompute({scene.first.range, 10});
  scene.Pass(100ms);
  // Its lease thread, which would tell the lane of its rival.
  scene.compute(1).process()->threads().front()->StallUntil(scene.now() + 1s);

  scene.CutOffSecondCompute(0, 100ms);
  scene.HoldAnswersToSecondCompute(1, 103ms);
  scene.TellSecondCompute({scene.first.range, 20});
  scene.Pass(1ms);
  ASSERT_TRUE(scene.Take({scene.first.range, 30}));
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(50ms);
  const Route joined = scene.compute().directory()->Find("").value();
  ASSERT_GT(joined.range.joined, 30);
  scene.compute(1).directory()->Learn(joined);
  scene.Pass(3s);
  for (const size_t index : {0, 1, 2}) EXPECT_TRUE(scene.Votes(index, 1));
}

}  // namespace
}  // namespace weir::sim
