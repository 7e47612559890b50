// Faults that strike after a successor has adopted the log, and before its start record commits.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// It freezes with verbs unanswered, or when it has answered them all.
TEST_F(Scenario, ATakeOverDoesWithoutTheOnlyHolderOfItsLogIfThatFreezes) {
  for (const Duration delay : {0ms, 20ms}) {
    SCOPED_TRACE(delay.count());
    std::optional<rpc::Code> split;
    Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
    scene.Put("x", "kept");
    for (const size_t index : {1, 2}) scene.CutOffFromCompute(index, 10s);
    scene.BeginCall(wire::Split{"m"}, split);
    scene.Pass(400ms);  // It first waits for its replicas' answers.
    for (const size_t index : {1, 2}) scene.CutOff(scene.memory(index), scene.memory(0), 1s);
    scene.compute().Kill();

    std::optional<std::string> adopted_end;
    bool served = false;
    scene.compute(1).set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
      served = log.serving();
      if (adopted_end) return;
      adopted_end = log.range().bounds.end;
      scene.Freeze(0, delay, 1h);
    });
    scene.HoldAnswersToSecondCompute(2, 50ms);
    scene.StartCompute(1);
    scene.compute(1).directory()->Learn(scene.first);
    scene.TellSecondCompute({scene.first.range, scene.first.epoch});
    scene.Pass(1s);
    ASSERT_EQ(adopted_end, "m");
    EXPECT_TRUE(served);

    scene.Pass(10s);
    scene.RestartComputeAndClient();
    ASSERT_TRUE(scene.Take(scene.first));
    EXPECT_EQ(scene.Get("x"), "kept");
  }
}

TEST_F(Scenario, ASuccessorThatLosesItsQuorumBeforeItServesGivesWay) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/3);
  scene.Put("x", "kept");
  scene.Freeze(2, 0s, 1h);
  scene.compute().Kill();
  bool adopted = false;
  scene.compute(1).set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
    EXPECT_FALSE(log.serving());
    if (std::exchange(adopted, true)) return;
    scene.CutOffSecondCompute(1, 1h);
    scene.HoldAnswersToSecondCompute(1, 1h);
  });
  scene.StartCompute(1);
  scene.compute(1).directory()->Learn(scene.first);
  scene.TellSecondCompute({scene.first.range, scene.first.epoch});
  scene.Pass(100ms);
  ASSERT_TRUE(adopted);

  bool served = false;
  scene.compute(2).set_watch(
      [&](uint32_t /*lane*/, const owner::Replicator& log) { served = log.serving(); });
  scene.StartCompute(2);
  scene.Pass(3s);
  EXPECT_TRUE(served);
}

}  // namespace
}  // namespace weir::sim
