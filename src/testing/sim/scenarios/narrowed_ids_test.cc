// Rights are judged by the interval in a snapshot's id, so an id with another must close nothing.

#include "client/reads/snapshot_id.h"
#include "protocol/wire/snapshot_number.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

void Pin(Scene& scene, const Bounds& part, uint64_t number) {
  const wire::Stamp at = scene.Call(wire::Hold{part.start}).value().at;
  ASSERT_TRUE(scene.Call(wire::Pin{part, at, number, 1h / 1ms}));
}

TEST_F(Scenario, ANarrowedIdClosesNoPartOfASnapshot) {
  Scene scene(3);
  ASSERT_TRUE(scene.Call(wire::Split{"m"}));
  scene.Put("x", "");
  const client::SnapshotId id{wire::SnapshotNumber(5, {"c", "z"}), {"c", "z"}, 5};
  Pin(scene, {"c", "m"}, id.number);
  Pin(scene, {"m", "z"}, id.number);
  for (const Bounds& own : {Bounds{"a", "b"}, {"c", "d"}, {"c", "m"}, {"m", ""}}) {
    EXPECT_EQ(scene.CloseSnapshot(client::SnapshotId{id.number, own, id.salt}.Text()),
              Status::Code::kExpired);
  }
  EXPECT_EQ(scene.CloseSnapshot(id.Text()), Status::Code::kOk);
}

TEST_F(Scenario, AnIdOfAnEarlierReleaseMustCoverThePin) {
  Scene scene(3);
  scene.Put("x", "");
  Pin(scene, {"c", "z"}, 7);
  EXPECT_EQ(scene.CloseSnapshot(client::SnapshotId{7, {"c", "d"}}.Text()), Status::Code::kExpired);
  EXPECT_EQ(scene.CloseSnapshot(client::SnapshotId{7, {"c", "z"}}.Text()), Status::Code::kOk);
}

}  // namespace
}  // namespace weir::sim
