// A compute node that may have missed a recovery serves nothing.

#include <gmock/gmock.h>

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

constexpr Duration kCutLength = 20s;

void LoseEtcd(Scene& scene, size_t compute = 0) {
  scene.compute(compute).directory()->isolation().HearEtcd(Instant::min());
}

TEST_F(Scenario, AnOwnerWithoutEtcdStopsOnceHalfTheMemoryNodesAreSilent) {
  Scene scene(4);
  LoseEtcd(scene);
  scene.Put("x", "old");
  scene.CutOffFromCompute(3, 2 * kCutLength);
  scene.Pass(2 * Isolation::kPatience);
  EXPECT_EQ(scene.Get("x"), "old");
  scene.CutOffFromCompute(2, kCutLength);
  scene.Pass(Isolation::kPatience + 100ms);
  EXPECT_NE(scene.Get("x"), "old");
  EXPECT_EQ(scene.Write({{Operation::Kind::kErase, "x"}}), Status::Code::kBusy);
  scene.Pass(kCutLength);
  EXPECT_EQ(scene.Get("x"), "old");
}

TEST_F(Scenario, NodesThatAreDeclaredLostIsolateNobody) {
  Scene scene(4);
  LoseEtcd(scene);
  scene.Put("x", "old");
  scene.compute().directory()->SetLost("memory-3", true);
  for (const size_t index : {2, 3}) scene.memory(index).Kill();
  scene.Pass(2 * Isolation::kPatience);
  EXPECT_EQ(scene.Get("x"), "old");
}

TEST_F(Scenario, AnIsolatedOwnersRangePassesOnlyToANodeThatIsNotIsolated) {
  for (const bool has_etcd : {true, false}) {
    Scene scene(4, /*ack_disk=*/true, /*compute_count=*/2);
    scene.StartCompute(1);
    LoseEtcd(scene);
    if (!has_etcd) LoseEtcd(scene, 1);
    scene.Put("x", "old");
    for (const size_t index : {2, 3}) scene.memory(index).Kill();
    scene.Pass(3 * Isolation::kPatience);
    const Route route = scene.compute().directory()->Find("x").value();
    scene.Pass(Isolation::kPatience);
    EXPECT_EQ(scene.compute().directory()->Find("x"), route);
    EXPECT_EQ(scene.Get("x") == "old", has_etcd);
  }
}

}  // namespace
}  // namespace weir::sim
