// A range returns whose first key is still its own, while a recovery has reopened later keys of it.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// The first range's nodes are away, and those keys are reopened on the second set.
struct Overlap : Scene {
  explicit Overlap(const Bounds& keys) : Scene(6) {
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

}  // namespace
}  // namespace weir::sim
