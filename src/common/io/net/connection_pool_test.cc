#include "common/io/net/connection_pool.h"

#include <set>

#include "common/base/codec.h"
#include "common/io/net/lane_balancer.h"
#include "common/io/net/test_peer.h"

namespace weir::io {
namespace {

using testing::HasSubstr;

// Two lanes on each side. The parameter says whether they are a crew, or else both one loop. One
// thread turns them all.
class Shared : public testing::TestWithParam<bool> {
 protected:
  struct Process {
    Process() {
      if (GetParam()) EventLoop::FormCrew(std::array{&lane(0), &lane(1)});
    }
    EventLoop& lane(size_t index) { return *lanes.at(GetParam() ? index : 0); }

    std::array<std::unique_ptr<EventLoop>, 2> lanes{EventLoop::Create(), EventLoop::Create()};
  };
  struct Ends {
    TestPeer& caller;
    TestPeer& served;
  };

  ~Shared() override { StopNetworkLoops(); }

  void StopNetworkLoops() {
    for (Process* process : {&caller_, &node_}) {
      for (const size_t index : {0, 1}) {
        EpollLoop::Of(process->lane(0)).NetworkLoop(index).connections().StopServing();
      }
    }
  }

  void Turn() {
    for (Process* process : {&caller_, &node_}) {
      for (EventLoop* loop : {&process->lane(0), &process->lane(1)}) {
        if (std::ranges::count(hung_, loop) == 0) loop->Turn(20us);
      }
    }
  }
  [[nodiscard]] bool TurnUntil(const std::function<bool()>& done) {
    for (const Instant deadline = Now() + 30s; !done() && Now() < deadline;) Turn();
    return done();
  }
  void TurnFor(Duration length) {
    for (int i = 0; i < 5; ++i) Turn();
    for (const Instant end = Now() + length; Now() < end;) Turn();
    Turn();
  }

  std::string address() const { return fmt::format("127.0.0.1:{}", listener_->port()); }
  TestPeer& Dial(size_t from, uint32_t to, uint8_t connection = 0) {
    caller_.lane(from).NotePeerCount(peer_count_);
    return dialed_.emplace_back(
        caller_.lane(from).Dial({.address = address(), .lane = to, .connection = connection}));
  }
  Ends Connect(size_t from, uint32_t to, uint8_t connection = 0) {
    const size_t count = accepted_[to].size();
    TestPeer& caller = Dial(from, to, connection);
    EXPECT_TRUE(
        TurnUntil([&] { return accepted_[to].size() > count && caller.stream->ever_connected(); }));
    return {caller, accepted_[to].at(count)};
  }

  // The caller's sockets that lead to the node.
  std::vector<int> Sockets() const {
    std::vector<int> sockets;
    for (int socket = 0; socket < 256; ++socket) {
      SocketAddress peer{.size = sizeof(sockaddr_storage)};
      if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) == 0 &&
          peer.port() == listener_->port()) {
        sockets.push_back(socket);
      }
    }
    return sockets;
  }
  void Inject(std::string_view bytes) const {
    ASSERT_EQ(send(Sockets().at(0), bytes.data(), bytes.size(), 0), bytes.size());
  }

  void ExpectExchange(const Ends& ends) {
    ends.caller.received = ends.served.received = "";
    ends.caller.stream->Output().Append("question");
    ends.served.stream->Output().Append("answer");
    EXPECT_TRUE(TurnUntil(
        [&] { return ends.served.received == "question" && ends.caller.received == "answer"; }));
  }

  Process caller_;
  Process node_;
  size_t peer_count_ = EventLoop::kFewPeersMax + 1;
  std::vector<EventLoop*> hung_;
  std::unique_ptr<Listener> listener_ =
      *Listener::Open(node_.lane(0), "127.0.0.1:0", {}, [this](const Listener::Guest& guest) {
        return Listener::Destination{&node_.lane(guest.lane), [this, guest](auto stream) {
                                       accepted_[guest.lane].emplace_back(std::move(stream));
                                     }};
      });
  std::deque<TestPeer> dialed_;
  // By lane. Without a crew, a connection's streams are not told apart.
  struct {
    std::deque<TestPeer>& operator[](uint32_t lane) { return lanes.at(GetParam() ? lane : 0); }
    std::array<std::deque<TestPeer>, 2> lanes;
  } accepted_;
};

INSTANTIATE_TEST_SUITE_P(DirectAndRelayed, Shared, testing::Bool());

TEST_P(Shared, WithFewPeersLanesNeedNoNetworkLoop) {
  peer_count_ = EventLoop::kFewPeersMax;
  const Ends first = Connect(0, 0);
  const Ends second = Connect(0, 1);
  EXPECT_EQ(Sockets().size(), 2);
  ExpectExchange(first);
  ExpectExchange(second);
  if (!GetParam()) return;
  StopNetworkLoops();
  ExpectExchange(first);
  ExpectExchange(second);
}

TEST_P(Shared, ALargeMessageGetsItsRoomAtOnceIfOneAsLargeCameBefore) {
  peer_count_ = EventLoop::kFewPeersMax;
  const Ends ends = Connect(0, 0);
  const std::string message(kMiB, 'm');
  std::set<const char*> places;
  ends.served.on_data = [&](std::string_view bytes) {
    if (bytes.size() > message.size() / 5) places.insert(bytes.data());
    return bytes.size() == message.size() ? bytes.size() : 0;
  };
  // The stream forgets the size once a second.
  for (int count = 0; count < 20 && places.size() != 1; ++count) {
    places.clear();
    ends.served.received.clear();
    ends.caller.stream->Output().Append(message);
    ASSERT_TRUE(TurnUntil([&] { return ends.served.received == message; }));
  }
  EXPECT_EQ(places.size(), 1);
}

TEST_P(Shared, AllLanesUseOneConnectionWhichEndsWithTheLastStream) {
  const std::array all{Connect(0, 0), Connect(0, 1), Connect(1, 0), Connect(1, 1)};
  for (const Ends& ends : all) {
    EXPECT_EQ(Sockets().size(), 1);
    ExpectExchange(ends);
    ends.caller.stream.reset();
    ASSERT_TRUE(TurnUntil([&] { return ends.served.closed.has_value(); }));
  }
  EXPECT_EQ(Sockets().size(), 0);
}

TEST_P(Shared, ASpareHasAConnectionOfItsOwn) {
  Connect(0, 0);
  ExpectExchange(Connect(0, 0, /*connection=*/1));
  EXPECT_EQ(Sockets().size(), 2);
}

TEST_P(Shared, ALaneThatDoesNotReadStopsOnlyItsOwnCallers) {
  const Ends stuck = Connect(0, 0);
  const Ends other = Connect(0, 1);
  if (GetParam()) hung_ = {&node_.lane(0)};
  stuck.served.stream->Pause(true);
  std::string bytes;
  for (size_t i = 0; bytes.size() < 16 * kMiB; ++i) bytes += fmt::format("{:1000}", i);
  for (size_t at = 0; at < bytes.size(); at += 100'000, Turn()) {
    stuck.caller.stream->Output().Append(bytes.substr(at, 100'000));
  }
  TurnFor(50ms);
  ExpectExchange(other);
  EXPECT_GT(stuck.caller.stream->unsent(), 8 * kMiB);

  hung_.clear();
  stuck.served.stream->Pause(false);
  ASSERT_TRUE(TurnUntil([&] {
    return stuck.served.received.size() == bytes.size() && stuck.caller.drained_count > 0;
  }));
  EXPECT_TRUE(stuck.served.received == bytes);
}

TEST_P(Shared, ASmallCallPassesALargeValue) {
  const Ends large = Connect(0, 0);
  const Ends small = Connect(1, 1);
  TurnFor(1ms);
  size_t ahead = 0;
  small.served.on_data = [&](std::string_view bytes) {
    ahead = large.served.received.size();
    return bytes.size();
  };
  large.caller.stream->Output().Append(std::string(8 * kMiB, 'v'));
  ExpectExchange(small);
  EXPECT_LT(ahead, kMiB);
}

TEST_P(Shared, InputKeepsItsAgeOnTheWayToItsLane) {
  const Ends ends = Connect(0, 1);
  Duration age{};
  ends.served.on_data = [&](std::string_view bytes) {
    age = ends.served.stream->input_age();
    return bytes.size();
  };
  for (int i = 0; i < 100 && age < 45ms; ++i) {
    hung_ = {&node_.lane(1)};
    ends.caller.stream->Output().Append("x");
    TurnFor(50ms);
    hung_.clear();
    TurnFor(0ms);
  }
  EXPECT_GE(age, 45ms);
}

TEST_P(Shared, AFlippedBitClosesTheConnectionAndReachesNobody) {
  const Ends ends = Connect(0, 0);
  const Ends other = Connect(1, 1);
  const uint64_t before = CounterValue("weir_net_damaged_bundles_total");
  Buffer bytes;
  for (const char* body : {"pay 100", "pay 200"}) {
    AppendBundle({.stream = 1, .body = body}, BodyChecksum::kOn, bytes);
  }
  bytes.data()[bytes.size() - 3] ^= 4;
  Inject(bytes.view());
  ASSERT_TRUE(
      TurnUntil([&] { return ends.served.closed && ends.caller.closed && other.caller.closed; }));
  EXPECT_EQ(ends.served.received, "pay 100");
  EXPECT_THAT(ends.served.closed->ToString(), HasSubstr("damaged"));
  EXPECT_TRUE(ends.caller.stream->ever_connected());
  EXPECT_EQ(CounterValue("weir_net_damaged_bundles_total") - before, 1);
}

TEST_P(Shared, ACallerCannotOpenStreamsWithoutBound) {
  const Ends ends = Connect(0, 0);
  Buffer bytes;
  for (uint32_t id = 2; id < 1000; ++id) {
    AppendBundle({Bundle::Kind::kOpen, id, 0, BytesOf(uint32_t{0})}, BodyChecksum::kOn, bytes);
  }
  Inject(bytes.view());
  ASSERT_TRUE(TurnUntil([&] { return ends.served.closed.has_value(); }));
  EXPECT_EQ(accepted_[0].size(), Multiplexer::kStreamCountMax);
}

TEST_P(Shared, FurtherStreamsGetAnotherConnection) {
  for (size_t i = 0; i <= Multiplexer::kStreamCountMax; ++i) Dial(0, 0);
  ASSERT_TRUE(TurnUntil([&] { return accepted_[0].size() > Multiplexer::kStreamCountMax; }));
  EXPECT_EQ(Sockets().size(), 2);
}

TEST_P(Shared, AStreamThatReplacesASilentOneGetsANewConnection) {
  const Ends silent = Connect(0, 0);
  const Ends other = Connect(1, 1);
  TurnFor(1ms);
  hung_ = {&node_.lane(0), &node_.lane(1)};
  silent.caller.stream->Output().Append("anybody there?");
  TurnFor(60ms);
  silent.caller.stream.reset();
  Dial(0, 0);
  ASSERT_TRUE(TurnUntil([&] { return Sockets().size() == 2; }));
  hung_.clear();
  ExpectExchange(other);
}

TEST_P(Shared, AFinishedStreamDeliversItsOutputFirst) {
  const Ends ends = Connect(0, 0);
  const Ends other = Connect(0, 1);
  ends.served.stream->Output().Append(std::string(6 * kMiB, 'r'));
  ends.served.stream->Finish();
  ASSERT_TRUE(TurnUntil([&] { return ends.caller.closed && ends.served.closed; }));
  EXPECT_EQ(ends.caller.received.size(), 6 * kMiB);
  ExpectExchange(other);
}

TEST_P(Shared, AClosedPortLeavesNewStreamsInNoDoubt) {
  const Ends ends = Connect(0, 0);
  listener_->Close();
  for (const char* cause : {"stopping", "refused"}) {
    const TestPeer& late = Dial(1, 1);
    late.stream->Output().Append("write");
    ASSERT_TRUE(TurnUntil([&] { return late.closed.has_value(); }));
    EXPECT_THAT(late.closed->ToString(), HasSubstr(cause));
    EXPECT_FALSE(late.stream->ever_connected());
  }
  ExpectExchange(ends);
}

TEST(LaneBalancer, FillsTheLaneThatACallerHasLeft) {
  const LaneBalancer balancer(3);
  const auto planner = balancer.Choose({.lane = 0});
  std::vector<LaneBalancer::Choice> owners;
  for (const size_t lane : {0, 1, 2})
    EXPECT_EQ(*owners.emplace_back(balancer.Choose({.lane = 9})), lane);
  owners[1].reset();
  EXPECT_EQ(*balancer.Choose({.lane = 9}), 1);
}

}  // namespace
}  // namespace weir::io
