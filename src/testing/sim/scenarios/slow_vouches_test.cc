// A proxy's lease counts from the contact that its witness names, so an old one is of no use to it.

#include "protocol/lease/clock.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using SlowVouches = Scenario;

TEST_F(SlowVouches, OneThatWasHeldNamesNoContactFromBeforeTheHold) {
  for (const Duration delay : {5ms, 30ms, 80ms}) {
    SCOPED_TRACE(fmt::format("{} ms", delay / 1ms));
    Scene scene(3);
    scene.Pass(1s);
    // This ends just after a contact, which is recent enough for the next question.
    ASSERT_TRUE(scene.Call(wire::Vouch{}).value().in_touch);
    for (const size_t index : {0, 1, 2}) scene.CutOffFromCompute(index, delay);
    const wire::Vouch::Reply reply = scene.Call(wire::Vouch{.at_once = true}).value();
    ASSERT_TRUE(reply.in_touch);
    EXPECT_GT(lease::Distance(reply.asked, reply.answered), delay - 1ms);
    EXPECT_GE(lease::Distance(reply.asked, reply.contact), 0ns);
  }
}

}  // namespace
}  // namespace weir::sim
