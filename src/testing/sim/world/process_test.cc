#include "testing/sim/world/process.h"

#include <gtest/gtest.h>

#include "testing/sim/world/network.h"

namespace weir::sim {
namespace {

TEST(SimulatedLoop, SleepsWhileItsClockStandsStill) {
  World world(/*seed=*/1, Trace::kNothing);
  const Physics physics;
  Network network(world, physics);
  Host host("host", world, physics);
  host.SetPace(world.now(), /*percent=*/100, /*pause=*/1s);
  Process process(network, host);
  bool fired = false;
  io::Timer timer(process.AddLoop(), [&] { fired = true; });
  timer.After(1us);
  world.RunUntil(1s);
  EXPECT_FALSE(fired);
  world.RunUntil(1s + 2us);
  EXPECT_TRUE(fired);
  EXPECT_LT(world.event_count(), 10);
}

}  // namespace
}  // namespace weir::sim
