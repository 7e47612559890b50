#include "common/io/net/test_peer.h"

namespace weir::io {
namespace {

// The node has a loop of its own, so that the caller's can stand still.
struct ConnectorTest : testing::Test, TestNetwork {
  void SetUp() override {
    Listen();
    caller->set_turning(EventLoop::Turning::kByProgram);
  }

  std::unique_ptr<EventLoop> caller = EventLoop::Create();
};

TEST_F(ConnectorTest, AHandshakeEndsBetweenPollsOnceTheyHaveProvedFarApart) {
  TestPeer first(caller->Dial({.address = address()}));
  first.stream->Output().Append("hello");
  TurnFor(200ms);
  caller->Turn(0ns);
  EXPECT_TRUE(TurnUntil([&] { return accepted.size() == 1; }));

  const TestPeer second(caller->Dial({.address = address(), .connection = 1}));
  ASSERT_TRUE(TurnUntil([&] { return accepted.size() == 2; }));
  EXPECT_TRUE(TurnUntil([&] {
    caller->Turn(0ns);
    return accepted[0].received == "hello" && second.stream->ever_connected();
  }));
}

TEST_F(ConnectorTest, ADialOnAThreadReportsAFailureOrIsDropped) {
  caller->set_turning(EventLoop::Turning::kSeldom);
  for (const Duration disk_id : {0ms, 1ms, 20ms}) {
    const TestPeer dropped(caller->Dial({.address = address()}));
    TurnFor(disk_id);
  }
  const TestPeer refused(caller->Dial({.address = address(), .lane = kRefusedLane}));
  EXPECT_TRUE(TurnUntil([&] {
    caller->Turn(0ns);
    return refused.closed.has_value();
  }));
  EXPECT_FALSE(refused.stream->ever_connected());
}

}  // namespace
}  // namespace weir::io
