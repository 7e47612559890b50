// An upgrade to a release that brings a new level, with nodes that miss it or go back.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

constexpr uint32_t kNext = kKnownLevel + 1;

void RestartMemory(Scene& scene, size_t index, uint32_t known_level) {
  scene.StopCleanly(index);
  scene.memory(index).set_known_level(known_level);
  scene.memory(index).Start();
  scene.Pass(1s);
}

// The compute node too. It then hears that the upgrade is finished.
void Upgrade(Scene& scene, size_t memory_count) {
  for (size_t index = 0; index < memory_count; ++index) RestartMemory(scene, index, kNext);
  scene.compute().set_known_level(kNext);
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
  scene.compute().directory()->RaiseLevel(kNext);
  scene.Pass(3s);
}

uint32_t LogLevel(Scene& scene, size_t index, RangeId range) {
  return scene.Holds(index, range)
             ? scene.memory(index).service()->Find(range)->contents()->StateAtEnd()->level
             : 0;
}

// No program that lacks a level may ever open a log that has it.
void WatchFolders(Scene& scene, size_t index) {
  scene.memory(index).set_watch([&scene, index] {
    EXPECT_LE(LogLevel(scene, index, scene.first.range.id), scene.memory(index).level());
  });
}

TEST_F(Scenario, ALogReachesALevelOnlyOnceItsReplicasFoldersHave) {
  Scene scene(3);
  for (const size_t index : {0, 1, 2}) WatchFolders(scene, index);
  Upgrade(scene, /*memory_count=*/2);
  scene.Put("x", "1");
  EXPECT_EQ(LogLevel(scene, 0, scene.first.range.id), kFirstLevel);
  RestartMemory(scene, 2, kNext);
  scene.Pass(3s);
  const RangeId upper = scene.Call(wire::Split{"m"}).value().range.id;
  scene.Pass(1s);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(LogLevel(scene, index, scene.first.range.id), kNext);
    EXPECT_EQ(LogLevel(scene, index, upper), kNext);
  }
}

TEST_F(Scenario, AComputeNodeThatLacksTheLevelDeposesNoOwner) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  Upgrade(scene, 3);
  const Route route = scene.Call(wire::Confirm{"x"}).value();
  scene.StartCompute(1);
  scene.TellSecondCompute({route.range, route.epoch});
  scene.Pass(2s);
  scene.Put("x", "1");
  EXPECT_TRUE(scene.compute().HasLog(0, route.range.id, route.epoch));
}

TEST_F(Scenario, NewAndWipedReplicasSaveTheLevelFirstEvenIfEtcdHasForgottenIt) {
  Scene scene(6);
  for (size_t index = 0; index < 6; ++index) WatchFolders(scene, index);
  Upgrade(scene, 6);
  scene.Put("x", "1");
  scene.compute().Kill();
  scene.memory(1).Kill();
  scene.memory(1).Start();
  scene.RestartOn(2, scene.memory(2).EmptyDisks());
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
  scene.Pass(3s);
  EXPECT_EQ(LogLevel(scene, 2, scene.first.range.id), kNext);
  ASSERT_LT(scene.memory(5).level(), kNext);
  scene.MoveToSecondSet(scene.first.range.id);
  EXPECT_EQ(LogLevel(scene, 5, scene.first.range.id), kNext);
  EXPECT_EQ(scene.Get("x"), "1");
}

TEST_F(Scenario, AMemoryNodeThatLacksTheLevelIsGivenNothing) {
  Scene scene(4);
  Upgrade(scene, 3);
  ASSERT_TRUE(scene.Call(
      wire::Reconfigure{scene.first.range.id, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  scene.Pass(3s);
  scene.Put("x", "1");
  EXPECT_FALSE(scene.Holds(3, scene.first.range.id));
}

TEST_F(Scenario, AJoinTakesTheHigherLevel) {
  Scene scene(6);
  for (const size_t index : {0, 1, 2}) WatchFolders(scene, index);
  for (size_t index = 0; index < 6; ++index) RestartMemory(scene, index, kNext);
  Route upper = scene.Call(wire::Split{"m"}).value();
  scene.MoveToSecondSet(upper.range.id);
  upper.range.replicas = kSecondSet;
  scene.Put("x", "1");
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  scene.compute().set_known_level(kNext);
  scene.RestartComputeAndClient();
  scene.compute().directory()->RaiseLevel(kNext);
  ASSERT_TRUE(scene.Take(upper));
  scene.Pass(3s);
  ASSERT_EQ(LogLevel(scene, 3, upper.range.id), kNext);

  scene.RestartComputeAndClient();
  for (const size_t index : {0, 1, 2}) scene.memory(index).Start();
  ASSERT_TRUE(scene.Take(scene.first) && scene.Take(upper));
  scene.Pass(3s);
  ASSERT_EQ(LogLevel(scene, 0, scene.first.range.id), kFirstLevel);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(3s);
  EXPECT_EQ(LogLevel(scene, 0, scene.first.range.id), kNext);
  EXPECT_EQ(scene.Get("x"), "1");
}

}  // namespace
}  // namespace weir::sim
