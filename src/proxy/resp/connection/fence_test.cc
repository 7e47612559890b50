// When a connection takes its writes to be born, above all after a break in the node's lease.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr std::string_view kRefusal =
    "-BUSY the node lost its lease, perhaps after this was sent: it stalled, or too few memory "
    "nodes answer it\r\n";

// Unless `is_contended_` is cleared, the store refuses old writes, in the port's own words.
class Fence : public testing::Test {
 protected:
  Fence() {
    rig_.server = Server::Create(rig_.loop, rig_.store, {.origin = &origin_});
    rig_.store.admit_write = [this] {
      if (!is_contended_ || origin_.birth.lease_period == lease_periods_.current()) return Status{};
      return Status{Status::Code::kBusy, kRefusal.substr(6, kRefusal.size() - 8)};
    };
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
  bool is_contended_ = true;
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
  EXPECT_EQ(origin_.birth.lease_period, 2);
}

TEST_F(Fence, OldInputIsPassedOnAsFromBeforeTheFirstBreak) {
  is_contended_ = false;
  Partition();
  Partition();
  EXPECT_EQ(Ask("SET k old\r\n"), "+OK\r\n");
  EXPECT_EQ(origin_.birth.lease_period, 1);
}

TEST_F(Fence, SoIsACommandThatBeganThen) {
  Ask("SET k");
  Partition();
  Ask(" ol");
  EXPECT_EQ(Ask("d\r\n"), kRefusal);
}

TEST_F(Fence, TheWriteAfterAPoolsPingIsNew) {
  Partition();
  peer_->unsent.Append("PING\r\n");
  while (peer_->received.empty()) Run(1ms);
  EXPECT_EQ(Ask("SET k new\r\n"), "+PONG\r\n+OK\r\n");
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

TEST_F(Fence, AWriterWhoseCommandsFillTheirPacketsIsServedIfItsKeysAreItsOwn) {
  is_contended_ = false;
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
  Run(1s);
  EXPECT_EQ(rig_.store.data["k"], "new");
  EXPECT_THAT(peer_->received, testing::Not(testing::HasSubstr("BUSY")));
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

TEST_F(Fence, AWriteWaitsForALeaseThatHasOnlyJustLapsed) {
  is_contended_ = false;
  in_reach_ = false;
  Run(100ms);
  ASSERT_EQ(lease_periods_.current(), lease::kNoLeasePeriod);
  EXPECT_EQ(Ask("SET k old\r\n"), "");
  in_reach_ = true;
  Run(30ms);
  EXPECT_EQ(Ask(""), "+OK\r\n");
}

TEST_F(Fence, AWriteThatWaitedBehindAReadKeepsItsLeasePeriod) {
  peer_->unsent.Append("MGET j k\r\nSET k old\r\n");
  rig_.Turn();
  rig_.Turn(1s);
  rig_.Turn();
  ASSERT_EQ(lease_periods_.current(), 2);
  origin_.birth.lease_period = 2;
  Run(2ms);
  EXPECT_EQ(rig_.store.data["k"], "first");
  EXPECT_EQ(origin_.birth.lease_period, 1);
}

TEST_F(Fence, AWriteIsBornBeforeAShortStallInWhichItMayHaveCome) {
  const Instant stalled = rig_.loop.now();
  peer_->unsent.Append("SET k new\r\n");
  rig_.Turn(60ms);
  EXPECT_EQ(origin_.birth.at, stalled);
}

TEST_F(Fence, WhatTheClientHadToKeepWhileNothingMovedIsAsOldAsThat) {
  constexpr int kCount = 50'000;  // More than the port reads while the store stands still.
  std::vector<Instant> births;
  rig_.store.admit_write = [&] {
    births.push_back(origin_.birth.at);
    return Status{};
  };
  const Instant sent = rig_.loop.now();
  for (int count = 0; count < kCount; ++count)
    peer_->unsent.Append(fmt::format("SET {} {}\r\n", count, std::string(100, 'v')));
  for (int turn = 0; turn < 500; ++turn) rig_.Turn(1ms);
  ASSERT_FALSE(peer_->unsent.empty());
  Run(3s);
  ASSERT_EQ(births.size(), kCount);
  EXPECT_LE(std::ranges::max(births), sent);

  const Instant later = rig_.loop.now();
  Ask("SET k new\r\n");
  EXPECT_GE(births.back(), later);
}

TEST_F(Fence, NoReplyMovesTheBirthsOfAPipelineHoweverLong) {
  for (const int count : {20, 200, 2000}) {
    std::vector<Instant> births;
    rig_.store.admit_write = [&] {
      births.push_back(origin_.birth.at);
      return Status{};
    };
    const Instant sent = rig_.loop.now();
    for (int index = 0; index < count; ++index)
      peer_->unsent.Append("GET k\r\nSET n 1\r\nMGET k n\r\n");
    Run(10s);
    EXPECT_THAT(births, testing::AllOf(testing::SizeIs(count), testing::Each(sent))) << count;
  }
}

TEST_F(Fence, ABacklogThatTricklesInStaysOld) {
  std::vector<Instant> births;
  rig_.store.admit_write = [&] {
    births.push_back(origin_.birth.at);
    return Status{};
  };
  const Instant sent = rig_.loop.now();
  std::string backlog;
  for (int count = 0; count < 5000; ++count)
    backlog += fmt::format("SET {:04} {}\r\n", count, std::string(90, 'v'));
  for (size_t start = 0, size = 100'000; start < backlog.size();
       start += std::exchange(size, 999)) {
    peer_->unsent.Append(std::string_view(backlog).substr(start, size));
    rig_.store.AnswerAll();
    rig_.Turn(1ms);
  }
  Run(100ms);
  EXPECT_THAT(births, testing::AllOf(testing::SizeIs(5000), testing::Each(sent)));
}

TEST_F(Fence, ASteadyClientThatIsNeverIdleCatchesUp) {
  peer_->unsent.Append(Encoding({"SET", "k", std::string(100'000, 'v')}));
  for (int count = 0; count < 100; ++count) {
    peer_->unsent.Append(fmt::format("SET {} v\r\n", count));
    rig_.Turn(1ms);
  }
  EXPECT_LT((rig_.loop.now() - origin_.birth.at) / 1ms, 5);
}

TEST_F(Fence, AClientThatAwaitsEachLargeBatchIsNotBehind) {
  for (int count = 0; count < 100; ++count) {
    const Instant sent = rig_.loop.now();
    peer_->unsent.Append(Encoding({"SET", "k", std::string(200 * kKiB, 'v')}));
    Run(3ms);
    ASSERT_EQ(std::exchange(peer_->received, ""), "+OK\r\n");
    ASSERT_LT((sent - origin_.birth.at) / 1ms, 5) << count;
  }
}

TEST_F(Fence, AClientThatBeginsToReadItsRepliesMovesNoBirth) {
  rig_.store.data["large"] = std::string(100 * kKiB, 'v');
  peer_->reads = false;
  const Instant sent = rig_.loop.now();
  for (int count = 0; count < 400; ++count) peer_->unsent.Append("GET large\r\n");
  peer_->unsent.Append("SET k late\r\n");
  Run(1s);
  ASSERT_EQ(rig_.store.data["k"], "first");
  peer_->reads = true;
  Run(1s);
  ASSERT_EQ(rig_.store.data["k"], "late");
  EXPECT_EQ(origin_.birth.at, sent);
}

TEST_F(Fence, EachReplyToASteadyWriterLeavesAtOnceAfterAStall) {
  size_t sent_count = 0;
  for (int turn = 0; turn < 1000; ++turn) {
    for (int count = 0; count < 30; ++count)
      peer_->unsent.Append(fmt::format("SET k{} v\r\n", sent_count++));
    rig_.Turn(1ms);
    if (turn < 300 || turn > 450) rig_.store.AnswerAll();
  }
  EXPECT_GE(peer_->received.size() / 5, sent_count - 60);
}

TEST_F(Fence, OnlyAConnectionThatSaysSoHasNoBirths) {
  is_contended_ = false;
  EXPECT_EQ(Ask("CLIENT BULK ON\r\nSET k loaded\r\n"), "+OK\r\n+OK\r\n");
  EXPECT_EQ(origin_.birth.lease_period, lease::kNoLeasePeriod);
  EXPECT_EQ(Ask("CLIENT BULK OFF\r\nSET k new\r\n"), "+OK\r\n+OK\r\n");
  EXPECT_EQ(origin_.birth.lease_period, 1);
}

TEST_F(Fence, TheRefusalOfAnOvertakenWriteTellsALoadWhatToDo) {
  rig_.store.admit_write = [] { return Status{Status::Code::kBusy, wire::Write::kOvertaken}; };
  EXPECT_THAT(Ask("SET k late\r\n"), testing::HasSubstr("CLIENT BULK ON"));
}

TEST_F(Fence, ASlowCommandIsBornWithItsLastByte) {
  for (int count = 0; count < 1000; ++count) {
    peer_->unsent.Append(count == 0 ? "SET k " : "v");
    Run(2ms);
  }
  const Instant finished = rig_.loop.now();
  EXPECT_EQ(Ask("\r\n"), "+OK\r\n");
  EXPECT_EQ(origin_.birth.at, finished - 1ms);  // It may have waited for the packet before.
}

TEST_F(Fence, AConnectionIsAnotherPartyAfterAWriteInDoubt) {
  const uint64_t party = rig_.store.party;
  EXPECT_EQ(Ask("GET k\r\n"), "$5\r\nfirst\r\n");
  EXPECT_EQ(rig_.store.party, party);
  peer_->unsent.Append("SET k doubtful\r\nRANGE a z\r\n");
  rig_.Turn(1ms);
  rig_.store.Step(0, {Status::Code::kUnknown, "no answer"});
  Run(4ms);
  EXPECT_NE(rig_.store.party, party);
}

TEST_F(Fence, NoCommandGoesOutInAnotherConnectionsName) {
  FakeStore large_store;
  Peer& other = rig_.peers.emplace_back();
  const auto server =
      Server::Create(rig_.loop, rig_.store, {.store_for_large_reads = &large_store});
  server->Accept(std::make_unique<FakeStream>(other));
  const uint64_t party = rig_.store.party;
  other.unsent.Append("SNAPSHOT OPEN a z\r\n");
  Run(2ms);
  EXPECT_EQ(rig_.store.snapshots.size(), 1);
  EXPECT_NE(rig_.store.party, party);
}

TEST_F(Fence, ASearchDoesNotTakeItsOwnRestForABacklog) {
  Partition();
  for (int turn = 0; turn < 500; ++turn) {
    for (int count = 0; count < 50; ++count)
      peer_->unsent.Append(fmt::format("SET k{} {}\r\n", count, std::string(50, 'v')));
    Run(1ms);
    peer_->inflow.unread = peer_->unsent.size();
  }
  EXPECT_EQ(origin_.birth.lease_period, 2);
}

}  // namespace
}  // namespace weir::resp
