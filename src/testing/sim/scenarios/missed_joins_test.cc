// Joins that meet a loss: neither may old keys replace new ones, nor the last copy be freed.

#include "testing/sim/scenarios/test_scene.h"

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

// The range below has joined it once, has split off the keys from "t", and is then lost.
TEST_F(Scenario, ASealedRangeIsJoinedAgainWithoutTheKeysOfALaterOne) {
  for (const bool by_route : {false, true}) {
    SCOPED_TRACE(by_route);
    Scene scene(9);
    scene.Put("n", "kept");
    scene.SealAndStop("old");
    scene.Pass(2s);
    Route top = scene.Call(wire::Split{"t"}).value();
    ASSERT_TRUE(scene.Call(wire::Reconfigure{top.range.id, kFirstSet, kThirdSet}));
    top.range.replicas = kThirdSet;
    scene.Pass(5s);
    scene.Put("x", "new");
    for (const size_t index : {6, 7, 8}) scene.memory(index).Kill();
    scene.RestartComputeAndClient();
    for (const size_t index : {0, 1, 2}) scene.RestartOn(index, scene.memory(index).EmptyDisks());
    by_route ? scene.compute().directory()->Learn(top) : scene.memory(6).Start();
    wire::Take anew = FoundAnew({"", "m"});
    anew.range.replicas = kFirstSet;
    ASSERT_TRUE(scene.Call(anew));

    for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
    scene.Pass(10s);
    EXPECT_EQ(scene.Call(wire::Confirm{"a"}).value().range.bounds.end, "t");
    for (size_t index = by_route ? 6 : 7; index < 9; ++index) scene.memory(index).Start();
    EXPECT_TRUE(scene.Take(top));
    EXPECT_EQ(scene.Get("x"), "new");
    EXPECT_EQ(scene.Get("n"), "kept");
  }
}

void EmptySortedFiles(MemoryNode& node) {
  MemoryNode::Disks disks = node.CopyDisks();
  for (const Names names = *disks[0]->List(); const std::string& name : names) {
    if (name.starts_with("sorted")) disks[0]->Truncate(name, 0);
  }
  node.ReplaceDisks(std::move(disks));
}

enum class Health : uint8_t { kSound, kDamaged, kFailed };

// Writes may follow the join in that log, and joining the sealed rows again would bury them.
void RecoverBesideALoggedJoin(Health health) {
  Scene scene(9);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  scene.MoveToSecondSet(upper.range.id);
  for (int count = 0; count < 40; ++count) {
    scene.Put(fmt::format("a{}", count), std::string(kKiB, 'x'));
  }
  scene.Pass(1s);
  scene.Put("x", "old");
  std::optional<rpc::Code> code;
  scene.BeginCall(wire::Join{upper.range.id}, code);
  for (; !HasJoined(scene, 0); scene.memory(0).service()->Find(1)->Absorb()) scene.Pass(20us);
  scene.RestartComputeAndClient();
  for (const size_t index : {1, 2, 3, 4, 5}) scene.memory(index).Kill();
  scene.Pass(50ms);
  scene.memory(0).Kill();
  ASSERT_TRUE(scene.Call(FoundAnew({"", "m"})));

  if (health == Health::kDamaged) EmptySortedFiles(scene.memory(0));
  for (const size_t index : {0, 3, 4, 5}) scene.memory(index).Start();
  replica::Replica& copy = *scene.memory(0).service()->Find(1);
  if (health == Health::kFailed) copy.Fail(absl::InternalError("a write has failed"));
  const wire::ReplicaSummary summary = copy.Summary();
  ASSERT_EQ(summary.join_end, "");
  ASSERT_EQ(summary.damage.empty(), health != Health::kDamaged);
  ASSERT_TRUE(scene.Holds(3, upper.range.id));
  EXPECT_FALSE(scene.Take({{upper.range.id, upper.range.bounds, kSecondSet}}));
  scene.Pass(10s);
  EXPECT_EQ(scene.Call(wire::Confirm{"a"}).value().range.bounds.end, "m");
  ASSERT_TRUE(scene.Holds(0, 1));

  if (health == Health::kFailed) {
    scene.memory(0).Kill();
    scene.memory(0).Start();
    scene.Pass(1s);
  }
  ASSERT_TRUE(scene.Call(wire::Take{
      .range = {11, upper.range.bounds, {"memory-0", "memory-7", "memory-8"}, 2 * kEpochLeap},
      .epoch = 2 * kEpochLeap,
      .found = true,
      .accept_loss = true,
      .donor = "memory-0",
      .ancestor = 1,
      .ancestor_joined = summary.logged().joined}));
  EXPECT_EQ(scene.Get("x"), "old");
}

TEST_F(Scenario, ASealedRangeIsNotJoinedAgainBesideACopyThatHasOnlyLoggedItsJoin) {
  for (const Health health : {Health::kSound, Health::kDamaged, Health::kFailed}) {
    SCOPED_TRACE(static_cast<int>(health));
    RecoverBesideALoggedJoin(health);
  }
}

// Node 0 shares the lower range with nodes 1 and 2, and the upper one with nodes 3 and 4.
Route SplitAcrossNodes(Scene& scene) {
  Route upper = scene.Call(wire::Split{"m"}).value();
  upper.range.replicas = {"memory-0", "memory-3", "memory-4"};
  EXPECT_TRUE(scene.Call(wire::Reconfigure{upper.range.id, kFirstSet, upper.range.replicas}));
  scene.Pass(3s);
  for (const char* node : {"memory-1", "memory-2"}) {
    EXPECT_TRUE(scene.Call(wire::Evict{upper.range.id, node}));
  }
  scene.Put("x", "last");
  scene.Pass(1s);
  return upper;
}

const Names kWithoutFirst = {"memory-1", "memory-2", "memory-5"};

// Node 5 stands in for node 0 in the range below, so that the other copies can be freed.
void Join(Scene& scene, const Route& upper) {
  // As a comparison would. The two copies that answer must be two witnesses.
  scene.memory(3).service()->Find(upper.range.id)->Judge({}, wire::JudgeRows::Finding::kConfirmed);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(200ms);
  ASSERT_TRUE(scene.Call(wire::Reconfigure{scene.first.range.id, kFirstSet, kWithoutFirst}));
  scene.Pass(2s);
  ASSERT_FALSE(scene.Holds(3, upper.range.id));
}

// A frozen node finds the seal waiting when it wakes, so its copy is joined again.
TEST_F(Scenario, ACopyThatMissedAJoinIsKeptWhileTheJoinedRangeIsLost) {
  for (const bool frozen : {false, true}) {
    SCOPED_TRACE(frozen);
    Scene scene(6);
    const Route upper = SplitAcrossNodes(scene);
    frozen ? scene.Freeze(0, 0s, 3s) : scene.memory(0).Kill();
    Join(scene, upper);
    for (const size_t index : {1, 2, 5}) scene.memory(index).Kill();
    if (!frozen) scene.memory(0).Start();
    scene.Pass(3s);
    EXPECT_FALSE(scene.Take(upper));
    scene.Pass(10s);
    ASSERT_TRUE(scene.Holds(0, upper.range.id));

    for (const Descriptor& range : {Descriptor{1, {"", "m"}, upper.range.replicas}, upper.range}) {
      scene.Call(wire::Take{.range = range, .epoch = kEpochLeap, .accept_loss = true});
    }
    EXPECT_EQ(scene.Get("x"), "last");
  }
}

// The owner of its first key is not enough.
TEST_F(Scenario, ACopyThatMissedAJoinIsFreedOnceAllItsKeysAreServed) {
  Scene scene(9);
  const Route upper = SplitAcrossNodes(scene);
  scene.memory(0).Kill();
  Join(scene, upper);
  const Route top = scene.Call(wire::Split{"t"}).value();
  ASSERT_TRUE(scene.Call(wire::Reconfigure{top.range.id, kWithoutFirst, kThirdSet}));
  scene.Pass(5s);
  for (const size_t index : {6, 7, 8}) scene.memory(index).Kill();
  scene.memory(0).Start();
  scene.Pass(10s);
  EXPECT_TRUE(scene.Holds(0, upper.range.id));
  for (const size_t index : {6, 7, 8}) scene.memory(index).Start();
  scene.Pass(20s);
  EXPECT_FALSE(scene.Holds(0, upper.range.id));
}

}  // namespace
}  // namespace weir::sim
