// Joins that meet a loss: neither may old keys replace new ones, nor the last copy be freed.

#include "sim/test_scene.h"

namespace weir::sim {
namespace {

const Names kThirdSet = {"memory-6", "memory-7", "memory-8"};

wire::Take FoundAnew(const Bounds& keys) {
  return {.range = {9, keys, kThirdSet, /*joined=*/kEpochLeap},
          .epoch = kEpochLeap,
          .found = true,
          .accept_loss = true};
}

bool HasJoined(Scene& scene, size_t index) {
  return scene.memory(index).service()->Find(1)->Summary().logged().bounds.end.empty();
}

// One copy is too few for the new range to get an owner, so the lane has no route to it.
TEST_F(Scenario, ASealedRangeThatWasGivenUpIsNotJoinedForWantOfARoute) {
  Scene scene(9);
  const Route upper = scene.SealAndStop("old");
  scene.RestartComputeAndClient();
  scene.Pass(1s);
  ASSERT_TRUE(scene.Take(scene.first));
  const Route anew = scene.Call(FoundAnew(upper.range.bounds)).value();
  scene.Put("x", "new");
  for (const size_t index : {6, 7, 8}) scene.memory(index).Kill();
  scene.RestartComputeAndClient();

  for (const size_t index : {3, 4, 5, 6}) scene.memory(index).Start();
  EXPECT_FALSE(scene.Take(upper));
  scene.Pass(10s);
  EXPECT_FALSE(HasJoined(scene, 0));
  for (const size_t index : {7, 8}) scene.memory(index).Start();
  EXPECT_TRUE(scene.Take(anew));
  EXPECT_EQ(scene.Get("x"), "new");
}

// The first compute node has read the sealed rows, and is then cut off while the second recovers.
// Its lease thread, which would tell it of that, stands still.
void RecoverBehindTheBackOfAJoin(Scene& scene, Task lose_sealed_copies) {
  const Route upper = scene.Call(wire::Split{"m"}).value();
  scene.MoveToSecondSet(upper.range.id);
  scene.Put("x", "old");
  for (const size_t index : {0, 1, 2}) scene.CutOffFromCompute(index, 4s);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(10ms);
  scene.compute().process()->threads().front()->StallUntil(scene.now() + 60s);
  lose_sealed_copies();
  scene.StartCompute(1);
  scene.TellSecondCompute({scene.first.range, scene.first.epoch + 10});
  scene.TellSecondCompute(FoundAnew(upper.range.bounds));
  scene.Pass(1s);
  ASSERT_TRUE(scene.Votes(6, 9));
  ASSERT_FALSE(HasJoined(scene, 0));
  ASSERT_EQ(scene.compute().directory()->Find("x").value().range.id, upper.range.id);
}

TEST_F(Scenario, AJoinThatIsUnderWayStopsAtALaterRangeWithItsKeys) {
  Scene scene(9, /*ack_disk=*/true, /*compute_count=*/2);
  RecoverBehindTheBackOfAJoin(scene, [&] {
    for (const size_t index : {3, 4, 5}) scene.CutOffSecondCompute(index, 60s);
  });
  scene.Pass(20s);
  EXPECT_FALSE(HasJoined(scene, 0));
}

TEST_F(Scenario, AJoinThatIsUnderWayDoesNotOutliveItsSealedCopies) {
  Scene scene(9, /*ack_disk=*/true, /*compute_count=*/2);
  RecoverBehindTheBackOfAJoin(scene, [&] {
    for (const size_t index : {3, 4, 5}) scene.memory(index).Kill();
  });
  for (const size_t index : {6, 7, 8}) scene.CutOffFromCompute(index, 60s);
  scene.Pass(20s);
  EXPECT_FALSE(HasJoined(scene, 0));
}

}  // namespace
}  // namespace weir::sim
