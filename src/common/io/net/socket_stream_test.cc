#include "common/io/net/socket_stream.h"

#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>

#include "common/io/net/bundle.h"
#include "common/io/net/test_peer.h"
#include "common/io/security/test_tls.h"

namespace weir::io {
namespace {

using testing::HasSubstr;

std::string Noise(size_t size) {
  std::string bytes(size, '\0');
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<char>(i * i / 251 + i);
  return bytes;
}

class Connected : TestAuthority, public testing::TestWithParam<bool>, public TestNetwork {
 protected:
  Connected() : TestNetwork(credentials()) {}

  static bool tls() { return GetParam(); }
  Credentials credentials() const { return tls() ? WithTls(Issue("node")) : Credentials(); }

  void SetUp() override {
    Listen(credentials());
    caller_.emplace(loop->Dial({address(), Service::kVerbs}));
    ASSERT_TRUE(TurnUntil([&] { return !accepted.empty() && caller().stream->ever_connected(); }));
  }

  TestPeer& caller() { return *caller_; }
  TestPeer& node() { return accepted.front(); }

 private:
  std::optional<TestPeer> caller_;
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, Connected, testing::Bool());

TEST_P(Connected, CarriesBytesBothWaysAndCountsThem) {
  for (int i = 0; i < 5; ++i) loop->Turn(5ms);  // For the first credits.
  const uint64_t sent = CounterValue("weir_net_verbs_sent_bytes_total");
  const uint64_t received = CounterValue("weir_net_verbs_received_bytes_total");
  caller().stream->Output().Append("question");
  node().stream->Output().Append("answer");
  ASSERT_TRUE(
      TurnUntil([&] { return node().received == "question" && caller().received == "answer"; }));
  const uint64_t size =
      14 + 2 * Bundle::kHeaderSize + (tls() ? 2 * 22 : 0);  // A record adds 22 bytes.
  EXPECT_EQ(CounterValue("weir_net_verbs_sent_bytes_total") - sent, size);
  EXPECT_EQ(CounterValue("weir_net_verbs_received_bytes_total") - received, size);
}

TEST_P(Connected, OffersUnusedBytesAgainWhateverTheFrameSize) {
  for (const size_t frame_size : {7, 5'000, 100'000, 6'000'000}) {
    const std::string bytes = Noise(12'000'000 / frame_size * frame_size);
    node().received.clear();
    node().on_data = [&](std::string_view data) { return data.size() / frame_size * frame_size; };
    caller().stream->Output().Append(bytes);
    ASSERT_TRUE(TurnUntil([&] { return node().received.size() == bytes.size(); }));
    EXPECT_TRUE(node().received == bytes) << frame_size;
  }
}

TEST_P(Connected, APausedReaderBacksUpTheWriterUntilItResumes) {
  const std::string bytes = Noise(48 * kMiB);
  node().stream->Pause(true);
  caller().stream->Output().Append(bytes);
  TurnFor(50ms);
  EXPECT_EQ(node().received, "");
  EXPECT_GT(caller().stream->unsent(), 0);
  EXPECT_EQ(caller().drained_count, 0);
  node().stream->Pause(false);
  ASSERT_TRUE(TurnUntil([&] { return node().received.size() == bytes.size(); }));
  EXPECT_TRUE(node().received == bytes);
  EXPECT_EQ(caller().drained_count, 1);
}

TEST_P(Connected, ResumingOffersUnusedInputWithoutNewBytes) {
  node().on_data = [&](std::string_view /*bytes*/) {
    node().stream->Pause(true);
    return 1;
  };
  caller().stream->Output().Append("abc");
  for (const std::string_view expected : {"a", "ab", "abc"}) {
    ASSERT_TRUE(TurnUntil([&] { return node().received == expected; }));
    node().stream->Pause(false);
    EXPECT_EQ(node().received, expected);
  }
}

TEST_P(Connected, APausedStreamHearsOfOutputThatWentAtOnce) {
  node().stream->Output().Append("reply");
  node().stream->Pause(true);
  EXPECT_TRUE(TurnUntil([&] { return node().drained_count == 1; }));
}

TEST_P(Connected, BytesOutlastAStreamDestroyedInItsCallback) {
  const std::string bytes = Noise(kMiB);
  node().on_data = [&](std::string_view data) -> size_t {
    if (data.size() < bytes.size()) return 0;
    node().stream.reset();
    return data.size();
  };
  caller().stream->Output().Append(bytes);
  ASSERT_TRUE(TurnUntil([&] { return caller().closed.has_value(); }));
  EXPECT_TRUE(node().received == bytes);
  EXPECT_FALSE(node().closed);
}

TEST_P(Connected, APausedStreamNoticesAReset) {
  node().stream->Pause(true);
  caller().stream->Pause(true);
  node().stream->Output().Append("left unread");
  TurnFor(10ms);
  caller().stream.reset();
  EXPECT_TRUE(TurnUntil([&] { return node().closed.has_value(); }));
}

TEST_P(Connected, AnIdleStreamGivesItsBufferBack) {
  caller().stream->Output().Append(Noise(kMiB));
  EXPECT_TRUE(TurnUntil([&] { return caller().stream->Output().capacity() == 0; }));
  EXPECT_EQ(node().received.size(), kMiB);
}

TEST(Dial, ResolvesNamesAndHoldsOutputUntilConnected) {
  TestNetwork network;
  network.Listen();
  const TestPeer caller(
      network.loop->Dial({fmt::format("localhost:{}", network.listener->port())}));
  caller.stream->Output().Append("early");
  EXPECT_FALSE(caller.stream->ever_connected());
  EXPECT_TRUE(network.TurnUntil(
      [&] { return !network.accepted.empty() && network.accepted[0].received == "early"; }));
  network.loop->Dial({"localhost:" + std::to_string(network.listener->port())}).reset();
  network.TurnFor(10ms);
  EXPECT_EQ(network.accepted.size(), 1);
}

TEST(Dial, ReportsTroubleByClosingLater) {
  TestNetwork network;
  network.Listen();
  const std::string vacant = network.address();
  network.listener.reset();
  for (const auto& [address, cause] : std::vector<std::pair<std::string, std::string>>{
           {vacant, "refused"}, {"no port", "host:port"}, {"127.0.0.1:70000", "host:port"}}) {
    const TestPeer caller(network.loop->Dial({address}));
    EXPECT_FALSE(caller.closed);
    ASSERT_TRUE(network.TurnUntil([&] { return caller.closed.has_value(); }));
    EXPECT_THAT(caller.closed->ToString(), HasSubstr(cause));
    EXPECT_FALSE(caller.stream->ever_connected());
  }
}

TEST(Listener, NamesTheAddressThatIsTaken) {
  TestNetwork network;
  network.Listen();
  const auto second = Listener::OpenPlain(*network.loop, network.address(), nullptr);
  EXPECT_THAT(second.status().ToString(),
              HasSubstr(network.address() + ": Address already in use"));
}

// UBSan needs descriptors of its own to check virtual calls.
#ifndef __SANITIZE_ADDRESS__
TEST(Listener, RestsWhileOutOfDescriptors) {
  TestNetwork network;
  network.ListenPlain();
  const TestPeer caller(network.loop->DialPlain(network.address()));
  {
    rlimit before{};
    getrlimit(RLIMIT_NOFILE, &before);
    const rlimit none{0, before.rlim_max};
    setrlimit(RLIMIT_NOFILE, &none);
    const absl::Cleanup restore = [&] { setrlimit(RLIMIT_NOFILE, &before); };
    const uint64_t turns = CounterValue("weir_loop_turns_total");
    network.TurnFor(200ms);
    EXPECT_LT(CounterValue("weir_loop_turns_total") - turns, 50);
    EXPECT_TRUE(network.accepted.empty());
  }
  EXPECT_TRUE(network.TurnUntil([&] { return network.accepted.size() == 1; }));
}

TEST(Listener, LeavesTheLastDescriptorsToTheNode) {
  TestNetwork network;
  network.ListenPlain();
  std::deque<TestPeer> callers;
  for (int i = 0; i < 100; ++i) callers.emplace_back(network.loop->DialPlain(network.address()));
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit few{160, before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  const absl::Cleanup restore = [&] { setrlimit(RLIMIT_NOFILE, &before); };
  ASSERT_TRUE(network.TurnUntil([&] { return callers.back().closed.has_value(); }));
  EXPECT_FALSE(network.accepted.empty());
  std::vector<FileDescriptor> own;
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(own.emplace_back(dup(STDERR_FILENO)));
}
#endif

TEST(Crowd, MovesOnlyAFewMegabytesInATurn) {
  TestNetwork network;
  network.ListenPlain();
  constexpr size_t kCrowdSize = 300;
  const std::string bytes = Noise(100'000);
  std::deque<TestPeer> crowd;
  while (crowd.size() < kCrowdSize) crowd.emplace_back(network.loop->DialPlain(network.address()));
  ASSERT_TRUE(network.TurnUntil([&] { return network.accepted.size() == kCrowdSize; }));

  for (const TestPeer& caller : crowd) caller.stream->Output().Append(bytes);
  size_t total = 0;
  ASSERT_TRUE(network.TurnUntil([&] {
    const size_t before = std::exchange(total, 0);
    for (const TestPeer& served : network.accepted) total += served.received.size();
    EXPECT_LT(total - before, 3 * kMiB);
    return total == kCrowdSize * bytes.size();
  }));
  EXPECT_TRUE(network.accepted.back().received == bytes);
}

TEST(Listener, KnowsLoopbackAddresses) {
  for (const char* address : {"127.0.0.1:1", "127.9.9.9:0", "[::1]:1", "localhost:1"}) {
    EXPECT_TRUE(*IsLoopback(address)) << address;
  }
  for (const char* address : {"0.0.0.0:1", "[::]:1", "192.0.2.1:1"}) {
    EXPECT_FALSE(*IsLoopback(address)) << address;
  }
  EXPECT_FALSE(IsLoopback(":1").ok());
}

}  // namespace
}  // namespace weir::io
