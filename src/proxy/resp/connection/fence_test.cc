// What a connection does when the node's lease has had a break.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr std::string_view kRefusal =
    "-BUSY the node lost its lease, perhaps after this was sent\r\n";

class Fence : public testing::Test {
 protected:
  Fence() {
    rig_.server = Server::Create(rig_.loop, rig_.store, {.origin = &origin_});
    Run(3s);
    peer_ = &rig_.Connect();
    EXPECT_EQ(Ask("SET k first\r\n"), "+OK\r\n");
  }

  void Run(Duration length) {
    for (const Instant end = rig_.loop.now() + length; rig_.loop.now() < end;) {
      rig_.Turn(1ms);
      rig_.store.AnswerAll();
    }
  }
  std::string Ask(std::string_view bytes) {
    peer_->unsent.Append(bytes);
    Run(30ms);
    return std::exchange(peer_->received, "");
  }
  void Partition() {
    in_reach_ = false;
    Run(1s);
    in_reach_ = true;
    Run(100ms);
  }

  Rig rig_;
  bool in_reach_ = true;
  lease::LeasePeriods lease_periods_{rig_.loop, 90ms, [this](Instant asked, auto /*urgency*/) {
                                       if (in_reach_) lease_periods_.OnContact({asked});
                                     }};
  lease::Origin origin_{lease_periods_};
  Peer* peer_ = nullptr;
};

TEST_F(Fence, TheFirstInputIsOldHoweverLateItComes) {
  Partition();
  Run(10s);
  EXPECT_EQ(Ask("SET k old\r\nGET k\r\n"), std::string(kRefusal) + "$5\r\nfirst\r\n");
  EXPECT_EQ(Ask("SET k new\r\n"), "+OK\r\n");
  EXPECT_EQ(origin_.lease_period, 2);
}

TEST_F(Fence, SoIsWhatTheClientHadQueuedBehindIt) {
  Partition();
  for (const std::string_view piece : {"PING\r\n", "SET k a\r\n", "DEL k\r\n", "SET k"}) {
    peer_->unsent.Append(piece);
    Run(5ms);
  }
  Run(1s);
  EXPECT_EQ(Ask(" b\r\nSET j c\r\n"), fmt::format("+PONG\r\n{0}{0}{0}+OK\r\n", kRefusal));
  EXPECT_THAT(rig_.store.data, ElementsAre(Pair("j", "c"), Pair("k", "first")));
}

TEST_F(Fence, AClientThatNeverPausesIsServedAgain) {
  Partition();
  for (int count = 0; count < 200; ++count) {
    peer_->unsent.Append(fmt::format("SET k {}\r\n", count));
    Run(1ms);
  }
  Run(2ms);
  EXPECT_TRUE(peer_->received.starts_with(kRefusal));
  EXPECT_EQ(rig_.store.data["k"], "199");
}

TEST_F(Fence, ASlowLinkThatIsFullHasNotCaughtUp) {
  Partition();
  const std::string_view packet = "SET k old\r\n";
  peer_->inflow.packet_size_max = packet.size();
  for (int count = 0; count < 500; ++count) {
    peer_->unsent.Append(packet);
    ++peer_->inflow.packet_count;
    peer_->inflow.packet_bytes += packet.size();
    Run(count % 100 == 0 ? 200ms : 1ms);
  }
  EXPECT_TRUE(peer_->received.starts_with(kRefusal));
  Run(1s);
  EXPECT_EQ(rig_.store.data["k"], "first");
  EXPECT_THAT(Ask("SET k new\r\n"), testing::EndsWith("+OK\r\n"));
}

TEST_F(Fence, ASteadyWriterOfLargeValuesIsServedAgain) {
  constexpr size_t kPacketSize = 1448;
  peer_->inflow.packet_size_max = kPacketSize;
  for (const size_t size : {1300, 12000}) {
    for (const Duration spacing : {5ms, 100ms}) {
      rig_.store.data.clear();
      Partition();
      const std::string command = fmt::format("SET large {}\r\n", std::string(size, 'v'));
      for (int count = 0; count < 30; ++count) {
        peer_->unsent.Append(command);
        peer_->inflow.packet_count += command.size() / kPacketSize + 1;
        peer_->inflow.packet_bytes += command.size();
        Run(spacing);
      }
      EXPECT_TRUE(std::exchange(peer_->received, "").starts_with(kRefusal));
      EXPECT_TRUE(rig_.store.data.contains("large"));
    }
  }
}

TEST_F(Fence, OpenBugAWriterWhoseCommandsFillTheirPacketsIsServedAgain) {
  Partition();
  const std::string_view command = "SET k new\r\n";
  peer_->inflow.packet_size_max = command.size();
  for (int count = 0; count < 100; ++count) {
    peer_->unsent.Append(command);
    ++peer_->inflow.packet_count;
    peer_->inflow.packet_bytes += command.size();
    peer_->Exchange();
    Run(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rig_.store.data["k"], "new"), "first");
}

TEST_F(Fence, AClientThatTheWindowHoldsBackHasNotPaused) {
  Partition();
  peer_->inflow.unread = 1;
  Ask("SET k old\r\n");
  Run(1s);
  peer_->inflow.unread = 0;
  Ask("SET k queued\r\nSET k behind\r\n");
  EXPECT_EQ(rig_.store.data["k"], "first");
}

TEST_F(Fence, InputThatIsShorterOnceDecryptedIsNoPause) {
  Partition();
  const std::string_view packet = "SET k old\r\n";
  peer_->inflow.unread = 5 * packet.size();
  Ask("PING\r\n");
  peer_->inflow.unread = 0;
  for (int count = 0; count < 7; ++count) {
    peer_->unsent.Append(packet);
    ++peer_->inflow.packet_count;
    peer_->inflow.packet_bytes += 3 * packet.size();
    Run(8ms);
  }
  Run(1s);
  EXPECT_EQ(rig_.store.data["k"], "first");
  EXPECT_THAT(Ask("SET k new\r\n"), testing::EndsWith("+OK\r\n"));
}

TEST_F(Fence, NorDoesItsEndLieBeyondWhatWasSent) {
  Partition();
  peer_->inflow.unread = 1000;
  Ask("PING\r\n");
  peer_->inflow.unread = 0;
  Ask("SET k old\r\n");
  Run(1s);
  EXPECT_THAT(Ask("SET k new\r\n"), testing::EndsWith("+OK\r\n"));
}

TEST_F(Fence, InputThatArrivedBeforeTheBreakIsNotTheFirstAfterIt) {
  peer_->inflow.last_arrival = rig_.loop.now();
  Partition();
  EXPECT_EQ(Ask("SET k buffered\r\n"), kRefusal);
  Run(1s);
  peer_->inflow.last_arrival = rig_.loop.now();
  EXPECT_EQ(Ask("SET k resent\r\n"), kRefusal);
  EXPECT_EQ(Ask("SET k new\r\n"), "+OK\r\n");
}

TEST_F(Fence, WithoutALeaseOnlyReadsAreServed) {
  in_reach_ = false;
  Run(1s);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(Ask("MULTI\r\nDEL k\r\nEXEC\r\nEXISTS k\r\n"),
              fmt::format("+OK\r\n+QUEUED\r\n{}:1\r\n", kRefusal));
  }
}

TEST_F(Fence, AWriteThatWaitedBehindAReadKeepsItsLeasePeriod) {
  peer_->unsent.Append("GET k\r\nSET k old\r\n");
  rig_.Turn();
  rig_.Turn(1s);
  rig_.Turn();
  ASSERT_EQ(lease_periods_.current(), 2);
  origin_.lease_period = 2;
  Run(2ms);
  EXPECT_EQ(rig_.store.data["k"], "old");  // The real store would refuse it.
  EXPECT_EQ(origin_.lease_period, 1);
}

}  // namespace
}  // namespace weir::resp
