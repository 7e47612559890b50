// What becomes of clients that ask for more than the store can do.

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>
#include <vector>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

// It sends at its own pace, and times the replies, which must be of one line each.
struct PacedClient {
  void Send(Instant now, size_t count) {
    for (; count > 0 && !pauses; --count) {
      peer.unsent.Append(fmt::format(fmt::runtime(commands[sent % commands.size()]), sent));
      ++sent;
      due.push_back(now);
    }
  }

  void Read(Instant now) {
    for (const auto line : absl::StrSplit(peer.received, "\r\n", absl::SkipEmpty())) {
      ++(absl::StartsWith(line, "-BUSY") ? tally.refused : tally.served);
      tally.worst = std::max(tally.worst, now - due.front());
      due.pop_front();
    }
    peer.received.clear();
  }

  Peer& peer;
  std::vector<std::string> commands;
  size_t sent = 0;
  bool pauses = false;
  std::deque<Instant> due;
  struct {
    size_t served = 0;
    size_t refused = 0;
    Duration worst{};
  } tally;
};

const std::string kSet = "SET {} v\n";
const std::string kGet = "GET absent{}\n";

struct OverloadTest : testing::Test {
  static constexpr size_t kCapacity = 100;  // Commands in a millisecond.
  static constexpr size_t kWindowCount = 4096;

  ~OverloadTest() override { rig.Settle(); }

  Peer& Connect() {
    rig.server = Server::Create(rig.loop, rig.store, {.patient_parties = &parties});
    return rig.Connect();
  }

  PacedClient& Add(std::vector<std::string> commands, const std::string& greeting = "") {
    Peer& peer = rig.Connect();
    rig.Ask(peer, greeting);
    return clients.emplace_back(PacedClient{peer, std::move(commands)});
  }

  // Each client sends so many commands in each millisecond. The tallies start anew.
  void Run(Duration length, size_t pace, size_t capacity = kCapacity) {
    for (PacedClient& client : clients) client.tally = {};
    for (; length > 0ms; length -= 1ms) {
      for (PacedClient& client : clients) client.Send(rig.loop.now(), pace);
      for (int i = 0; i < turns_per_ms; ++i) rig.Turn(1000us / turns_per_ms);
      for (size_t i = 0; i < 2 * capacity; ++i) {
        rig.store.Shed(owners_overload, rig.loop.now());
        if (rig.store.pending_count() > 0) rig.store.Step(0);
      }
      for (PacedClient& client : clients) client.Read(rig.loop.now());
      rig.store.data.clear();
    }
  }

  // The lane stands still for so long, again and again, and the clients go on.
  size_t CountRefusalsAmidStalls(Duration stall, Duration gap, int stall_count, size_t pace) {
    size_t refused = 0;
    for (; stall_count > 0; --stall_count) {
      for (PacedClient& client : clients) client.Send(rig.loop.now(), stall / 1ms * pace);
      rig.Turn(stall);
      Run(gap, pace);
      for (const PacedClient& client : clients) refused += client.tally.refused;
    }
    return refused;
  }

  // The lane is the limit. The client sends so many commands in each of its turns.
  void RunSlowTurns(PacedClient& client, int turn_count, size_t pace) {
    client.tally = {};
    for (; turn_count > 0; --turn_count) {
      client.Send(rig.loop.now(), pace);
      rig.Turn(10ms);
      rig.store.AnswerAll();
      client.Read(rig.loop.now());
      rig.store.data.clear();
    }
  }

  // The store has no limit. Each of the round trips, in milliseconds, lasts for 100 ms in turn.
  void RunAtDistance(PacedClient& client, Duration length, size_t pace,
                     const std::vector<size_t>& round_trips) {
    client.tally = {};
    std::deque<size_t> sent_counts;
    for (size_t counted = 0; length > 0ms; length -= 1ms) {
      client.Send(rig.loop.now(), pace);
      for (int i = 0; i < 4; ++i) rig.Turn(250us);
      sent_counts.push_back(rig.store.pending_count() - counted);
      counted = rig.store.pending_count();
      const size_t round_trip = round_trips[length / 100ms % round_trips.size()];
      for (; sent_counts.size() > round_trip; sent_counts.pop_front()) {
        for (size_t i = 0; i < 2 * sent_counts.front(); ++i) rig.store.Step(0);
        counted -= sent_counts.front();
      }
      client.Read(rig.loop.now());
      rig.store.data.clear();
    }
    rig.store.AnswerAll();
  }

  client::PatientParties parties;
  Rig rig;
  Peer& modest = Connect();
  rpc::Overload owners_overload;
  int turns_per_ms = 8;
  std::deque<PacedClient> clients;
};

TEST_F(OverloadTest, TheExcessIsRefusedPromptlyAndServiceReturnsAtOnce) {
  PacedClient& client = Add({kSet, kGet});
  Run(1500ms, 2 * kCapacity);
  Run(500ms, 2 * kCapacity);
  EXPECT_GE(client.tally.served, 500 * kCapacity * 9 / 10);
  EXPECT_LE(client.tally.worst, 50ms);
  Run(100ms, kCapacity / 2);
  Run(500ms, kCapacity / 2);
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_LE(client.tally.worst, 5ms);
}

TEST_F(OverloadTest, WritersThatAskForItAreRefusedButNotAModestClientBesideThem) {
  Add({kSet}, "CLIENT BULK OFF\n");
  Add({kSet}, "CLIENT BULK OFF\n");
  Run(1500ms, kCapacity);
  for (int i = 0; i < 10; ++i) {
    modest.unsent.Append("SET modest v\n");
    Run(50ms, kCapacity);
    EXPECT_EQ(std::exchange(modest.received, ""), "+OK\r\n");
    for (const PacedClient& client : clients) EXPECT_LE(client.tally.worst, 50ms);
  }
}

TEST_F(OverloadTest, ABusyLaneRefusesFastEnoughForManyConnections) {
  turns_per_ms = 1;
  for (int i = 0; i < 32; ++i) Add({kSet, kGet});
  Run(2s, 16);
  Run(300ms, 16);
  size_t served = 0;
  for (const PacedClient& client : clients) {
    EXPECT_LE(client.tally.worst / 1ms, 50) << client.tally.served;
    served += client.tally.served;
  }
  EXPECT_GE(served, 300 * kCapacity * 9 / 10);
}

TEST_F(OverloadTest, AConnectionThatRelapsesAmidAnOverloadIsRefusedAtOnce) {
  Add({kSet, kGet});
  PacedClient& client = Add({kSet, kGet});
  Run(1500ms, 3 * kCapacity / 2);
  client.pauses = true;
  Run(600ms, 3 * kCapacity / 2);
  client.pauses = false;
  Run(600ms, 3 * kCapacity / 2);
  EXPECT_LE(client.tally.worst / 1ms, 50);
}

TEST_F(OverloadTest, ABacklogThatIsMostlyAtTheClientIsFoundToo) {
  PacedClient& client = Add({"SET {} " + std::string(2000, 'v') + "\n"}, "CLIENT BULK OFF\n");
  Run(1s, kCapacity * 3 / 2);
  EXPECT_GT(client.tally.refused, 0);
  EXPECT_TRUE(client.peer.unsent.empty());
}

TEST_F(OverloadTest, ALoneWriterIsHeldBack) {
  PacedClient& client = Add({kSet});
  Run(1s, 2 * kCapacity);
  EXPECT_EQ(client.tally.refused, 0);
}

TEST_F(OverloadTest, SeveralWritersAreHeldBackButNotAModestClientBesideThem) {
  std::vector<std::string> with_a_check(1000, kSet);
  with_a_check.front() = kGet;
  Add({kSet});
  Add({kSet}, "EXISTS k\n");
  Add(with_a_check);
  Run(1s, kCapacity);
  for (const PacedClient& client : clients) EXPECT_EQ(client.tally.refused, 0);
  modest.unsent.Append("SET modest v\n");
  Run(50ms, kCapacity);
  EXPECT_EQ(modest.received, "+OK\r\n");
}

TEST_F(OverloadTest, LoadsThatSaySoAreHeldBack) {
  Add({kSet}, "CLIENT BULK ON\n");
  Add({kSet, kGet}, "client bulk on\n");
  Run(1s, kCapacity);
  for (const PacedClient& client : clients) EXPECT_EQ(client.tally.refused, 0);
}

TEST_F(OverloadTest, ABatchIsNotRefusedHoweverLongItTakes) {
  PacedClient& client = Add({kSet, kGet});
  Run(1ms, 100'000, /*capacity=*/50);
  Run(2100ms, 0, /*capacity=*/50);
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_TRUE(client.due.empty());
}

TEST_F(OverloadTest, NorIsOneThatTookAWhileToArrive) {
  PacedClient& client = Add({"SET p {}\n", "EXISTS p {}\n"});
  client.Send(rig.loop.now(), 10'000);
  RunAtDistance(client, 150ms, 1, {2});
  RunAtDistance(client, 1500ms, 0, {2});
  EXPECT_EQ(client.tally.refused, 0);
}

TEST_F(OverloadTest, TheBacklogOfAStallIsNotRefused) {
  PacedClient& client = Add({kSet, kGet});
  Run(100ms, kCapacity / 2);
  Run(800ms, kCapacity / 2, /*capacity=*/0);
  Run(1s, kCapacity / 2);
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_LT(client.due.size(), 2 * kCapacity);
}

TEST_F(OverloadTest, NorIsThatOfSeveralStallsInARow) {
  PacedClient& client = Add({kSet, kGet});
  Run(100ms, kCapacity / 2);
  EXPECT_EQ(CountRefusalsAmidStalls(200ms, 50ms, 6, kCapacity / 2), 0);
  Run(1500ms, kCapacity / 2);
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_LT(client.due.size(), 2 * kCapacity);
}

TEST_F(OverloadTest, NoStallExcusesAWaitOfSeconds) {
  Add({kSet, kGet});
  EXPECT_GT(CountRefusalsAmidStalls(200ms, 50ms, 20, kCapacity / 2), 0);
}

TEST_F(OverloadTest, StallsDoNotKeepAnOverloadGoing) {
  Add({kSet, kGet});
  Run(1500ms, 2 * kCapacity);
  CountRefusalsAmidStalls(100ms, 200ms, 2, kCapacity / 2);
  EXPECT_EQ(CountRefusalsAmidStalls(100ms, 200ms, 4, kCapacity / 2), 0);
}

TEST_F(OverloadTest, ALoadKeepsItsRateOnAWayWhoseDelayWanders) {
  constexpr size_t kRate = kWindowCount / 50;  // In a millisecond.
  const std::vector<size_t> round_trips = {10, 60, 90, 40};
  PacedClient& client = Add({kSet});
  RunAtDistance(client, 1s, 2 * kRate, round_trips);
  RunAtDistance(client, 5s, 2 * kRate, round_trips);
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_GE(client.tally.served, 5000 * kRate * 8 / 10);
}

TEST_F(OverloadTest, LoadsDoNotComeToTakeTheirOwnQueueForTheWay) {
  for (int i = 0; i < 6; ++i) Add({kSet});
  Run(9s, kCapacity / 10, kCapacity / 2);
  modest.unsent.Append("SET modest v\n");
  Run(25ms, kCapacity / 10, kCapacity / 2);
  EXPECT_EQ(modest.received, "+OK\r\n");
}

TEST_F(OverloadTest, ALaneThatIsBehindServesSomeHoweverManyItMustRefuse) {
  PacedClient& client = Add({kSet}, "CLIENT BULK OFF\n");
  RunSlowTurns(client, 150, 12'000);
  RunSlowTurns(client, 20, 12'000);
  EXPECT_GT(client.tally.refused, 0);
  EXPECT_GE(client.tally.served, client.tally.refused / 4);
}

TEST_F(OverloadTest, ALaneThatIsBehindFindsABacklogInASocketThatItDoesNotGetTo) {
  PacedClient& client = Add({kSet}, "CLIENT BULK OFF\n");
  client.peer.packet_size = 2 * kMiB;
  RunSlowTurns(client, 1, 150'000);
  client.peer.inflow.unread = kMiB;
  RunSlowTurns(client, 100, 0);
  EXPECT_GT(client.tally.refused, 0);
}

TEST_F(OverloadTest, AStoreThatHasBecomeSlowerCarriesAsMuchAsBefore) {
  PacedClient& client = Add({kSet, kGet});
  RunAtDistance(client, 100ms, kCapacity, {1});
  RunAtDistance(client, 1500ms, kCapacity, {80});
  EXPECT_GT(client.tally.refused, 0);
  RunAtDistance(client, 1500ms, kCapacity, {25});
  RunAtDistance(client, 500ms, kCapacity, {25});
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_LE(client.tally.worst, 40ms);
}

TEST_F(OverloadTest, TheRateStaysLevelOnAWayWhoseDelayKeepsChanging) {
  constexpr size_t kMeanMs = 140;
  constexpr size_t kRate = kWindowCount / kMeanMs;  // In a millisecond.
  const std::vector<size_t> round_trips = {kMeanMs - 20, kMeanMs, kMeanMs + 20, kMeanMs};
  PacedClient& client = Add({kSet, kGet});
  RunAtDistance(client, 100ms, kRate, {20});
  RunAtDistance(client, 1500ms, 2 * kRate, round_trips);
  RunAtDistance(client, 5s, 2 * kRate, round_trips);
  EXPECT_GT(client.tally.refused, 0);
  EXPECT_GE(client.tally.served, 5000 * kRate * 8 / 10);
}

TEST_F(OverloadTest, AStuckOwnerHoldsUpNoOtherConnection) {
  PacedClient& client = Add({kSet, kGet});
  Run(100ms, kCapacity);
  rig.Settle();
  for (int connection = 0; connection < 10; ++connection) {
    Peer& stuck = rig.Connect();
    stuck.unsent.Append("CLIENT BULK OFF\n");
    for (int i = 0; i < 4000; ++i) stuck.unsent.Append(fmt::format("SET stuck{} v\n", i));
  }
  for (int i = 0; i < 100; ++i) rig.Turn();
  const size_t stuck_count = rig.store.pending_count();
  ASSERT_EQ(stuck_count, 40'000);
  client.Send(rig.loop.now(), 400);
  for (int i = 0; i < 4; ++i) rig.Turn();
  EXPECT_EQ(rig.store.pending_count(), stuck_count + 400);
}

TEST_F(OverloadTest, AnOwnerThatStallsForSecondsCostsItsConnectionNoRefusal) {
  constexpr size_t kStuckCount = 4;  // In each millisecond.
  PacedClient& client = Add({kSet, kGet});
  Run(100ms, kCapacity);
  rig.Settle();
  for (size_t ms = 0; ms < 2000; ++ms) {
    client.Send(rig.loop.now(), kCapacity);
    for (int i = 0; i < 4; ++i) rig.Turn(250us);
    ASSERT_EQ(rig.store.pending_count(), ms * kStuckCount + kCapacity) << ms;
    for (size_t i = kStuckCount; i < kCapacity; ++i) rig.store.AnswerLast();
    rig.store.data.clear();
  }
  rig.store.AnswerAll();
  Run(300ms, kCapacity / 2);
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_LT(client.due.size(), kCapacity);
}

TEST_F(OverloadTest, AFewSlowAnswersAreNoOverload) {
  PacedClient& client = Add({kSet, kGet});
  Run(100ms, kCapacity / 2);
  for (int ms = 0; ms < 2000; ++ms) {
    client.Send(rig.loop.now(), kCapacity / 2);
    for (int i = 0; i < 4; ++i) rig.Turn(250us);
    const size_t slow_count = ms % 200 == 0 ? 0 : 1;
    while (rig.store.pending_count() > slow_count) rig.store.Step(slow_count);
    client.Read(rig.loop.now());
  }
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_LE(client.tally.worst / 1ms, 205);
}

TEST_F(OverloadTest, CommandsThatWaitForEachOtherAreRefusedToo) {
  PacedClient& client = Add({"SET p {}\n", "EXISTS p {}\n"});
  Run(1500ms, 10);
  Run(200ms, 10);
  EXPECT_GT(client.tally.served, 100);
  EXPECT_LE(client.tally.worst, 50ms);
}

TEST_F(OverloadTest, AChainThatFitsInTheWindowDoesNotFallBehindWithoutEnd) {
  PacedClient& client = Add({"SET p {}\n", "EXISTS p {}\n"});
  RunAtDistance(client, 3s, 1, {20});
  EXPECT_GT(client.tally.refused, 0);
  EXPECT_LE(client.tally.worst / 1ms, 1100);
}

TEST_F(OverloadTest, ButOneThatWasSentAsABatchIsNotRefused) {
  PacedClient& client = Add({"SET p {}\n", "EXISTS p {}\n"});
  client.Send(rig.loop.now(), 200);
  RunAtDistance(client, 5s, 0, {20});
  EXPECT_EQ(client.tally.refused, 0);
  EXPECT_EQ(client.tally.served, 200);
}

TEST_F(OverloadTest, TheScansOfClientsThatHaveLeftDoNotPileUp) {
  // 400 clients a second ask, and hang up. The store answers 50 in that time.
  for (int i = 0; i < 2000; ++i) {
    Peer& peer = rig.Connect();
    peer.unsent.Append("SCAN 0\n");
    rig.Turn(2500us);
    peer.receiver->OnEndOfInput();
    if (i % 4 == 0) rig.store.Step(0, {Status::Code::kBusy, "slow"});
  }
  EXPECT_LT(ConnectionCount(), 200);
  EXPECT_LT(rig.store.pending_count(), 60);
}

TEST_F(OverloadTest, ALongerWayGetsMoreLookupsInFlight) {
  const auto count_in_flight = [this](Duration round_trip) {
    Peer& peer = rig.Connect();
    for (int i = 0; i < 20'000; ++i) peer.unsent.Append(fmt::format("GET {}\n", i));
    for (int round = 0; round < 4; ++round) {
      rig.store.AnswerAll();
      for (int i = 0; i < 20; ++i) rig.Turn();
      rig.Turn(round_trip);
    }
    const size_t count = rig.store.pending_count();
    rig.Settle();
    return count;
  };
  EXPECT_EQ(count_in_flight(200us), 256);
  EXPECT_GT(count_in_flight(5ms), 2000);
}

}  // namespace
}  // namespace weir::resp
