#include <gtest/gtest.h>

#include "common/rpc/caller.h"
#include "common/rpc/server.h"
#include "common/rpc/test_loop.h"

namespace weir::rpc {
namespace {

template <uint8_t type>
struct Ask {
  static constexpr uint8_t kType = type;
  using Reply = std::string_view;

  uint64_t size = 0;
  WEIR_FIELDS(size)
};
using Read = Ask<1>;
using Write = Ask<2>;

// Sends calls, and reads nothing.
struct DeafPeer final : Channel::Receiver {
  explicit DeafPeer(io::Loop& loop) : channel(loop.Dial({"node"}), Channel::Role::kAsks, *this) {
    channel.stream().Pause(true);
  }
  bool OnFrame(std::string_view /*frame*/) override { return true; }
  void OnClose(const absl::Status& /*reason*/) override { closed = true; }

  Channel channel;
  bool closed = false;
};

struct BoundsTest : testing::Test {
  void Listen(size_t held_size_max = io::BufferBudget::kSizeMax) {
    loop.listeners["node"] = [this](auto stream) {
      served.push_back(stream.get());
      server.Accept(std::move(stream));
    };
    server.Handle<Read>(
        [this](ReplyTo to, const Read& read) { begun.emplace_back(to, read.size); });
    server.Handle<Write>(
        [this](ReplyTo to, const Write&) { server.Reply(to, std::string_view()); });
    server.Bound<Read>(loop, held_size_max);
  }

  // Answers what is begun, each millisecond, and returns the most that were under way.
  size_t Serve(Duration length) {
    size_t most = 0;
    for (; length > 0ms; length -= 1ms) {
      loop.RunFor(1ms);
      most = std::max(most, begun.size());
      for (const auto& [to, size] : std::exchange(begun, {})) {
        server.Reply(to, std::string_view(value).substr(0, size));
      }
    }
    return most;
  }

  template <class Request>
  void Call(size_t count, size_t size) {
    for (; count > 0; --count) {
      caller.Call(Request{size}, [this](const auto& result) { ++counts[result.code]; });
    }
  }

  const std::string value = std::string(kMiB, 'v');
  TestLoop loop;
  Server server;
  Caller caller{loop, {"node"}};
  std::vector<io::Stream*> served;
  std::vector<std::pair<ReplyTo, size_t>> begun;
  std::map<Code, size_t> counts;
};

TEST_F(BoundsTest, FewLargeReadsRunAtOnceButManySmallOnes) {
  Listen();
  Call<Read>(200, kMiB);
  EXPECT_EQ(Serve(1ms), 16);
  EXPECT_LE(Serve(100ms), 8);
  Call<Read>(10'000, 300);
  EXPECT_GE(Serve(100ms), 1024);
  EXPECT_EQ(counts, (std::map<Code, size_t>{{Code::kOk, 10'200}}));
}

TEST_F(BoundsTest, StuckReadsHoldUpNoWriteAndLaterReadsOnlyBriefly) {
  Listen();
  Call<Read>(50, 1);
  Serve(10ms);
  Call<Read>(6000, 1);
  Call<Write>(1, 0);
  loop.RunFor(1ms);
  EXPECT_EQ(begun.size(), 4096);
  EXPECT_EQ(counts[Code::kOk], 50 + 1);
  loop.RunFor(25ms);
  EXPECT_EQ(begun.size(), 6000);
}

TEST_F(BoundsTest, ANewConnectionWhoseReadsAreSlowGetsFewMore) {
  Listen();
  Call<Read>(4000, kMiB);
  loop.RunFor(500ms);
  EXPECT_EQ(begun.size(), 16 + 3 * 4);
}

TEST_F(BoundsTest, ManyLargeReadsThatAreNeverReadCostLittle) {
  Listen();
  DeafPeer peer(loop);
  for (uint64_t call = 0; call < 200'000; ++call) peer.channel.Send(Read::kType, call, Read{kMiB});
  Serve(2s);
  EXPECT_LT(served.at(0)->unsent(), 100 * kMiB);
  Call<Read>(1, kMiB);
  Serve(5ms);
  EXPECT_EQ(counts[Code::kOk], 1);
}

TEST_F(BoundsTest, RepliesFarAboveTheirChargesAreDropped) {
  Listen();
  Call<Read>(100, 1);
  Serve(5ms);
  Call<Read>(1000, kMiB);
  Serve(5ms);
  EXPECT_EQ(counts[Code::kOk], 100 + 64);
  EXPECT_EQ(counts[Code::kRetry], 1000 - 64);
}

TEST_F(BoundsTest, ReadsThatWaitTooLongAreRefused) {
  Listen();
  Call<Read>(10'000, 1);
  loop.RunFor(1100ms);
  EXPECT_GT(counts[Code::kBusy], 0);
  EXPECT_EQ(counts[Code::kBusy] + begun.size(), 10'000);
}

TEST_F(BoundsTest, AMalformedCallThatHasWaitedClosesItsConnection) {
  Listen();
  DeafPeer peer(loop);
  for (uint64_t call = 0; call < 100; ++call) peer.channel.Send(Read::kType, call, Read{1});
  peer.channel.Send(Read::kType, 100U);
  Serve(5ms);
  EXPECT_TRUE(peer.closed);
}

TEST_F(BoundsTest, ThoseThatHoldMostAreClosed) {
  Listen(8 * kMiB);
  std::list<DeafPeer> peers;
  for (const size_t size : {kMiB, 6 * kMiB, 2 * kMiB}) {
    Buffer& out = peers.emplace_back(loop).channel.stream().Output();
    Save(out.Extend(sizeof(uint32_t)), static_cast<uint32_t>(kFrameSizeMax));
    out.Append(std::string(size, 'x'));
  }
  Serve(5ms);
  for (size_t index = 0; const DeafPeer& peer : peers) EXPECT_EQ(peer.closed, index++ == 1);
}

}  // namespace
}  // namespace weir::rpc
