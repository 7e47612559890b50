// A lane vouches only for the ranges that have stood still since it held them all.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// The first keys of the parts that a release names, if that comes between.
Names ReleasedAfter(const std::function<void(Scene&)>& between) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  scene.StartCompute(1);
  EXPECT_TRUE(scene.Call(wire::Split{"m"}));
  scene.Pass(1s);
  const Fixed64 hold = scene.Call(wire::HoldLane{.freeze = true}).value().hold;
  between(scene);
  const wire::ReleaseLane::Reply reply = scene.Call(wire::ReleaseLane{hold}).value();
  EXPECT_FALSE(scene.Call(wire::ReleaseLane{hold}));
  Names starts;
  for (const wire::HeldPart& part : reply.parts) starts.push_back(part.bounds.start);
  std::ranges::sort(starts);
  return starts;
}

TEST_F(Scenario, ALaneReleasesNoRangeWhoseHoldRanOut) {
  EXPECT_EQ(ReleasedAfter([](Scene& /*scene*/) {}), (Names{"", "m"}));
  EXPECT_EQ(ReleasedAfter([](Scene& scene) { scene.Put("a", "passed"); }), Names{"m"});
}

TEST_F(Scenario, ALaneReleasesNoRangeThatItHasLostUnawares) {
  const auto fence = [](Scene& scene) {
    for (const size_t index : {0, 1, 2}) {
      scene.memory(index).service()->Find(1)->Fence({1, 100, {"compute-1"}, /*take_over=*/true});
    }
  };
  EXPECT_EQ(ReleasedAfter(fence), Names{"m"});
}

}  // namespace
}  // namespace weir::sim
