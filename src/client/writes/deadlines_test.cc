#include "client/writes/deadlines.h"

#include <gtest/gtest.h>

#include "common/rpc/server.h"
#include "common/rpc/test_loop.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {
namespace {

TEST(Deadlines, TheyPassAQueueThatIsLongerThanTheLease) {
  rpc::TestLoop loop;
  const lease::Clock clock(loop);
  uint64_t deadline = 0;
  rpc::Server server;
  loop.listeners["lane"] = [&](auto stream) { server.Accept(std::move(stream)); };
  server.Handle<wire::Extend>([&](rpc::ReplyTo to, const wire::Extend& request) {
    deadline = request.deadline;
    server.Reply(to, wire::Extend::Reply{clock.Read()});
  });
  lease::LeasePeriods lease(loop, 90ms, [&](Instant asked, auto /*urgency*/) {
    lease.OnReading("witness", {clock.Read(), asked, asked});
    lease.OnContact({asked});
  });
  Link link(loop, {"lane"});
  Deadlines deadlines(loop, lease, /*client=*/7);
  loop.RunFor(100ms);
  deadlines.For(link, lease.current());
  loop.RunFor(100ms);

  for (int turn = 0; turn < 300; ++turn) {
    if (turn == 50) {
      EXPECT_EQ(loop.dial_counts["lane"], 1);
      loop.HoldBack("lane", rpc::TestLoop::Way::kRequests, 1s);
    }
    deadlines.Extend(link);
    loop.RunFor(20ms);
    // The first few may be late.
    if (turn >= 50 && turn < 55) continue;
    ASSERT_GT(lease::Distance(clock.Read(), deadline), 0ns) << turn;
  }
  EXPECT_EQ(loop.ConnectionCount("lane"), 1);
}

}  // namespace
}  // namespace weir::client
