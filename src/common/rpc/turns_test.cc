// How a running loop shares its turns among real connections, and when it sends.

#include <gmock/gmock.h>

#include <thread>

#include "common/base/clock.h"
#include "common/io/net/test_peer.h"
#include "common/rpc/channel.h"

namespace weir::rpc {
namespace {

void Work(Duration length) {
  for (const Instant end = Now() + length; Now() < end;) {
  }
}

struct End final : Channel::Receiver {
  explicit End(std::unique_ptr<io::Stream> stream)
      : channel(std::move(stream), Channel::Role::kServes, *this) {}
  bool OnFrame(std::string_view /*frame*/) override {
    ++count;
    if (on_frame) on_frame();
    return true;
  }
  void OnClose(const absl::Status& /*reason*/) override {}

  Channel channel;
  size_t count = 0;
  std::function<void()> on_frame;
};

// One thread turns both loops, so the node runs only between a test's steps.
class Turns : public testing::Test {
 protected:
  struct Ends {
    End& caller;
    End& served;
  };

  Ends Connect(io::EventLoop& from, io::EventLoop& to) {
    const auto& listener =
        listeners_.emplace_back(*io::Listener::Open(to, "127.0.0.1:0", {}, [&](const auto&) {
          return io::Listener::Destination{
              &to, [this](auto stream) { ends_.emplace_back(std::move(stream)); }};
        }));
    End& caller = ends_.emplace_back(from.Dial({fmt::format("127.0.0.1:{}", listener->port())}));
    caller.channel.Send(true);
    while (ends_.back().count == 0) {
      from.Turn(1ms);
      to.Turn(1ms);
    }
    ends_.back().count = 0;
    return {caller, ends_.back()};
  }

  const std::unique_ptr<io::EventLoop> node_ = io::EventLoop::Create();
  const std::unique_ptr<io::EventLoop> others_ = io::EventLoop::Create();

 private:
  std::vector<std::unique_ptr<io::Listener>> listeners_;
  std::deque<End> ends_;
};

TEST_F(Turns, AFloodHoldsUpNeitherTimersNorOtherCallers) {
  constexpr size_t kFloodSize = 2000;
  const Ends flood = Connect(*others_, *node_);
  const Ends modest = Connect(*others_, *node_);
  for (size_t i = 0; i < kFloodSize; ++i) flood.caller.channel.Send(true);
  modest.caller.channel.Send(true);
  others_->Turn(0ns);

  size_t in_turn = 0;
  size_t in_turn_max = 0;
  io::Timer timer(*node_, [&] { in_turn = 0; });
  flood.served.on_frame = [&] {
    Work(20us);
    timer.Within(0ns);
    in_turn_max = std::max(in_turn_max, ++in_turn);
    if (flood.served.count == kFloodSize) node_->Stop();
  };
  size_t ahead = kFloodSize;
  modest.served.on_frame = [&] { ahead = flood.served.count; };
  node_->Run();
  EXPECT_LE(ahead, 50);
  EXPECT_LE(in_turn_max, 100);  // The timer fires in the turn after that which set it.
}

TEST_F(Turns, RepliesLeaveBeforeRequestsAreRead) {
  const Ends client = Connect(*others_, *node_);
  const Ends replica = Connect(*node_, *others_);
  client.caller.channel.Send(true);
  replica.served.channel.Send(true);
  others_->Turn(0ns);

  replica.caller.on_frame = [&] { node_->Defer([&] { client.served.channel.Send(true); }); };
  client.served.on_frame = [&] {
    for (int i = 0; i < 100 && client.caller.count == 0; ++i) others_->Turn(10ms);
    node_->Stop();
  };
  node_->Run();
  EXPECT_EQ(client.caller.count, 1);
}

TEST_F(Turns, InputIsAsOldAsItsWaitInTheKernel) {
  const Ends ends = Connect(*others_, *node_);
  Duration age{};
  ends.served.on_frame = [&] { age = ends.served.channel.stream().input_age(); };
  const auto send_and_wait = [&](Duration wait) {
    const Instant start = Now();
    ends.caller.channel.Send(true);
    others_->Turn(0ns);
    std::this_thread::sleep_for(wait);
    for (ends.served.count = 0; ends.served.count == 0;) node_->Turn(1s);
    EXPECT_LE(age, Now() - start);
  };
  // The kernel begins to stamp packets a moment after it was first asked to.
  for (int i = 0; i < 100 && age < 45ms; ++i) send_and_wait(50ms);
  EXPECT_GE(age, 45ms);
  send_and_wait(0ms);
}

TEST_F(Turns, TimersThatAreDueAtOnceAddNoPackets) {
  const Ends client = Connect(*others_, *node_);
  // With input always left over, the period is half of this, and so outlasts the test.
  node_->set_turn_spacing(2h);
  size_t turn_count = 0;
  size_t held_count = 0;
  io::Timer timer(*node_, [&] {
    node_->NoteInputLeft();
    held_count += client.served.channel.stream().unsent() > 0 ? 1 : 0;
    client.served.channel.Send(true);
    ++turn_count < 100 ? timer.After(0ns) : node_->Stop();
  });
  timer.After(0ns);
  node_->Run();
  EXPECT_GE(held_count, 96);  // The first turns come before the cadence.
}

TEST_F(Turns, ALoopWithManyPeersKeepsToItsRateOfSends) {
  node_->NotePeerCount(20);
  std::vector<End*> peers(20);
  for (End*& peer : peers) peer = &Connect(*node_, *others_).caller;
  const Instant start = Now();
  size_t send_count = 0;
  io::Timer timer(*node_, [&] {
    node_->NoteInputLeft();
    for (End* peer : peers) {
      send_count += peer->channel.stream().unsent() == 0 ? 1 : 0;
      peer->channel.Send(true);
    }
    send_count < 1000 ? timer.After(0ns) : node_->Stop();
  });
  timer.After(0ns);
  node_->set_turn_spacing(2ms);
  node_->Run();
  EXPECT_GE(Now() - start, 90ms);
}

}  // namespace
}  // namespace weir::rpc
