// A range that a release before 0.5 gave up returns, and its successor has split since.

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

  Route reopened;
};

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
  scene.Pass(1s);
  EXPECT_EQ(scene.Get("n"), "new");
  EXPECT_NE(scene.Get("z"), "old");
}

}  // namespace
}  // namespace weir::sim
