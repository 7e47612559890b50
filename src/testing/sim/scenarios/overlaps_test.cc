// A range returns after a recovery that knew nothing of it has reopened some of its keys.

#include <gtest/gtest-spi.h>

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// The first range's nodes are away, and those keys are reopened on the second set.
struct Overlap : Scene {
  explicit Overlap(const Bounds& keys, size_t memory_count = 6) : Scene(memory_count) {
    for (const char* key : {"a", "n", "z"}) Put(key, "old");
    for (const size_t index : {0, 1, 2}) StopCleanly(index);
    RestartComputeAndClient();
    const Descriptor range{.id = 9, .bounds = keys, .replicas = kSecondSet};
    reopened =
        Call(wire::Take{.range = range, .epoch = kEpochLeap, .found = true, .accept_loss = true})
            .value();
    Put("n", "new");
    Pass(1s);
  }

  bool BringFirstRangeBack() {
    for (const size_t index : {0, 1, 2}) memory(index).Start();
    return Take(first);
  }

  // As a planner would, for any part that the first range has split off.
  void TakeItsParts() {
    Pass(1s);
    std::vector<Route> parts;
    memory(0).service()->VisitReplicas(
        std::nullopt, [&](const Descriptor& range, Epoch epoch, const LaneId& /*owner*/) {
          if (range.id != first.range.id) parts.push_back({range, epoch});
        });
    for (const Route& part : parts) Take(part);
  }

  std::string EndOfFirstRange() { return Call(wire::Confirm{"a"}).value().range.bounds.end; }

  Route reopened;
};

TEST_F(Scenario, ARangeThatReturnsGivesUpTheKeysThatARecoveryHasReopened) {
  Overlap scene({"m", ""});
  ASSERT_TRUE(scene.BringFirstRangeBack());
  EXPECT_EQ(scene.EndOfFirstRange(), "m");
  EXPECT_EQ(scene.Get("a"), "old");
  EXPECT_EQ(scene.Get("n"), "new");
}

TEST_F(Scenario, ARangeThatIsServedGivesThemUpTooAndKeepsTheKeysAbove) {
  Overlap scene({"m", "t"});
  for (const size_t index : {3, 4, 5}) scene.StopCleanly(index);
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.BringFirstRangeBack());
  for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
  ASSERT_TRUE(scene.Take(scene.reopened));
  scene.Pass(1s);
  EXPECT_EQ(scene.EndOfFirstRange(), "m");
  EXPECT_EQ(scene.Get("a"), "old");
  EXPECT_EQ(scene.Get("n"), "new");
  EXPECT_EQ(scene.Get("z"), "old");
}

TEST_F(Scenario, OpenBugARangeWhoseFirstKeyWasReopenedKeepsTheKeysAbove) {
  Overlap scene({"", "t"});
  scene.BringFirstRangeBack();
  scene.TakeItsParts();
  EXPECT_EQ(scene.Get("n"), "new");
  const std::string above = scene.Get("z");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(above, "old"), "above");
}

// The nodes that answer show the same bounds as in the scenario above.
TEST_F(Scenario, ARangeThatWasGivenUpIsNotServedAboveTheLowerPartOfItsSuccessor) {
  const Names third_set = {"memory-6", "memory-7", "memory-8"};
  Overlap scene({"", ""}, /*memory_count=*/9);
  scene.Put("z", "new");
  const Route upper = scene.Call(wire::Split{"t"}).value();
  ASSERT_TRUE(scene.Call(wire::Reconfigure{upper.range.id, kSecondSet, third_set}));
  scene.Pass(3s);
  for (const std::string& node : kSecondSet)
    ASSERT_TRUE(scene.Call(wire::Evict{upper.range.id, node}));
  scene.Pass(1s);
  for (const size_t index : {6, 7, 8}) scene.StopCleanly(index);
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.reopened));
  scene.BringFirstRangeBack();
  scene.TakeItsParts();
  EXPECT_EQ(scene.Get("n"), "new");
  EXPECT_NE(scene.Get("z"), "old");
}

TEST_F(Scenario, OpenBugARangeTakesNoWritesWhileItsSuccessorIsClosed) {
  Overlap scene({"", ""});
  for (const size_t index : {3, 4, 5}) scene.StopCleanly(index);
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.BringFirstRangeBack());
  scene.memory(3).Start();
  ASSERT_FALSE(scene.Take(scene.reopened));
  const Operation put{.kind = Operation::Kind::kPut, .key = "n", .value = "later"};
  const bool confirmed = scene.Write({put}) == Status::Code::kOk;
  for (const size_t index : {4, 5}) scene.memory(index).Start();
  ASSERT_TRUE(scene.Take(scene.reopened));
  scene.Pass(1s);
  const bool lost = confirmed && scene.Get("n") != "later";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lost), "lost");
}

}  // namespace
}  // namespace weir::sim
