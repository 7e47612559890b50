// How a lane's time, load and memory are shared among its connections.

#include <gmock/gmock.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::StartsWith;

const std::string kLarge(kValueSizeMax, 'v');

struct SharingTest : testing::Test {
  void Configure(Options options) {
    rig.server.reset();
    rig.server = Server::Create(rig.loop, rig.store, std::move(options));
  }

  std::vector<Peer*> Connect(size_t count, std::string_view bytes, size_t repeats = 1) {
    std::vector<Peer*> peers(count);
    for (Peer*& peer : peers) {
      peer = &rig.Connect();
      for (size_t i = 0; i < repeats; ++i) peer->unsent.Append(bytes);
    }
    return peers;
  }

  void Turns(size_t count, Duration length = 1us) {
    for (; count > 0; --count) rig.Turn(length);
  }

  Rig rig;
};

size_t CountClosed(const std::vector<Peer*>& peers) {
  return std::ranges::count_if(peers, &Peer::closed);
}

TEST_F(SharingTest, PipeliningConnectionsTakeShortTurnsAndAModestOneNeverWaits) {
  constexpr size_t kReplySize = std::string_view("+PONG\r\n").size();
  const std::vector<Peer*> greedy = Connect(100, "PING\n", 3000);
  Turns(1);
  for (Peer* peer : greedy) peer->received.clear();
  size_t total = 0;
  for (int turn = 0; turn < 80; ++turn) {
    rig.Send("PING\nPING\n");
    EXPECT_EQ(std::exchange(rig.peer.received, "").size(), 2 * kReplySize);
    const size_t before = std::exchange(total, 0);
    for (const Peer* peer : greedy) total += peer->received.size() / kReplySize;
    EXPECT_LT(total - before, 512);
  }
  for (const Peer* peer : greedy) EXPECT_GT(peer->received.size() / kReplySize, total / 200);
}

TEST_F(SharingTest, ALoopDoesNotPauseWhileConnectionsQueueForItsTurns) {
  Connect(4, "PING\n", 3000);
  Turns(2);
  EXPECT_TRUE(rig.loop.behind());
  rig.Settle();
  EXPECT_FALSE(rig.loop.behind());
}

TEST_F(SharingTest, LargeWritesGoAFewAtATimeInTurnAndSmallOnesPassThem) {
  const std::vector<Peer*> greedy = Connect(12, Encoding({"SET", "k", kLarge}), 3);
  Turns(50);
  EXPECT_EQ(rig.store.pending_count(), 4);
  rig.Send("SET small 1\n");
  EXPECT_EQ(rig.store.pending_count(), 5);
  for (int round = 0; round < 4; ++round) {
    rig.store.AnswerAll();
    Turns(20);
    EXPECT_EQ(rig.store.pending_count(), 4);
  }
  for (const Peer* peer : greedy) EXPECT_THAT(peer->received, StartsWith("+OK"));
  rig.Settle();
  for (const Peer* peer : greedy) EXPECT_EQ(peer->received, "+OK\r\n+OK\r\n+OK\r\n");
}

TEST_F(SharingTest, ALoadThatIsStuckSlowsOthersButDoesNotStopThem) {
  Connect(6, Encoding({"SET", "k", kLarge}));
  Turns(50);
  EXPECT_EQ(rig.store.pending_count(), 4);
  Turns(25, 1ms);
  EXPECT_EQ(rig.store.pending_count(), 6);
}

TEST_F(SharingTest, ManyNewConnectionsDoNotAllReadAtOnce) {
  const std::vector<Peer*> peers = Connect(500, "GET k\n");
  Turns(5);
  EXPECT_EQ(rig.store.pending_count(), 16);
  rig.store.AnswerAll();
  Turns(10);
  EXPECT_GT(rig.store.pending_count(), 100);
  rig.Settle();
  for (const Peer* peer : peers) EXPECT_EQ(peer->received, "$-1\r\n");
}

TEST_F(SharingTest, ALargePoolLeavesRoomForLargeCommandsAndFirstReads) {
  Connect(1000, Encoding({"SET", "k", std::string(300, 'v')}), 16);
  Turns(100);
  ASSERT_EQ(rig.store.pending_count(), 16'000);
  Connect(1, Encoding({"SET", "k", kLarge}));
  Connect(4, "GET k\n");
  Turns(20);
  EXPECT_EQ(rig.store.pending_count(), 16'005);
  rig.Settle();
}

TEST_F(SharingTest, ADistantStoreGetsMoreSmallCommandsAtOnceButNoMoreLargeOnes) {
  rig.Send("SET k v\n");
  Turns(10, 1ms);
  rig.Settle();
  Connect(8, Encoding({"SET", "k", std::string(300, 'v')}), 2000);
  Turns(200);
  EXPECT_EQ(rig.store.pending_count(), 16'000);
  rig.Settle();
  Connect(6, Encoding({"SET", "k", kLarge}));
  Turns(50);
  EXPECT_EQ(rig.store.pending_count(), 4);
  rig.Settle();
}

TEST_F(SharingTest, ReadsThatAreLikelyToBeLargeGoTheirOwnWay) {
  FakeStore other;
  Configure({.store_for_large_reads = &other});
  other.data["large"] = kLarge;
  Peer& greedy = *Connect(1, "GET large\n").front();
  Peer& modest = *Connect(1, "GET small\n").front();
  Turns(5);
  EXPECT_EQ(other.pending_count(), 2);  // Nothing is known of either yet.
  other.AnswerAll();
  Turns(20);
  greedy.unsent.Append("GET large\nSET k 1\n");
  modest.unsent.Append("GET small\n");
  Turns(5);
  EXPECT_EQ(other.pending_count(), 1);
  EXPECT_EQ(rig.store.pending_count(), 2);
  other.AnswerAll();
  rig.Settle();
}

TEST_F(SharingTest, APageOfAScanWaitsForItsCursorsCopies) {
  struct Exchange final : CursorExchange {
    void Share(uint64_t, std::string, io::Loop&, Task done) override {
      on_copied = std::move(done);
    }
    void Find(uint64_t, Bounds, io::Loop&, OnFound) override {}
    Task on_copied;
  } exchange;
  Configure({.cursors = &exchange});
  rig.store.data = {{"a", ""}, {"b", ""}};
  Peer& peer = rig.Connect();
  EXPECT_EQ(rig.Ask(peer, "SCAN 0 COUNT 1\n"), "");
  exchange.on_copied();
  EXPECT_THAT(rig.Ask(peer, ""), testing::EndsWith(Encoding({"a"})));
}

TEST_F(SharingTest, RidersCopyALargeValueOverSeveralTurns) {
  for (int i = 0; i < 20; ++i) rig.Run("GET k");
  rig.store.data["k"] = kLarge;
  for (int i = 0; i < 30; ++i) rig.peer.unsent.Append("GET k\n");
  rig.Turn();
  rig.store.AnswerAll();
  Turns(3);
  EXPECT_EQ(rig.peer.received.size(), 0);
  Turns(20);
  EXPECT_EQ(rig.peer.received.size(), 30 * (kLarge.size() + strlen("$1048576\r\n\r\n")));
}

TEST_F(SharingTest, ThoseThatLeaveMostUnreadAreClosed) {
  Configure({.held_size_max = 16 * kMiB});
  rig.store.data["k"] = kLarge;
  Peer& slow = *Connect(1, Encoding({"ECHO", std::string(100'000, 'v')})).front();
  const std::vector<Peer*> deaf = Connect(40, "GET k\n", 100);
  for (Peer& peer : rig.peers) peer.reads = false;
  Turns(1);
  rig.Settle();
  size_t total = 0;
  for (const Peer* peer : deaf) total += peer->closed() ? 0 : peer->output.size();
  EXPECT_LE(total, 16 * kMiB);
  EXPECT_LT(CountClosed(deaf), 40);
  EXPECT_FALSE(slow.closed());
  EXPECT_GT(rig.Ask(rig.Connect(), "GET k\n").size(), kLarge.size());
}

TEST_F(SharingTest, RepliesThatHaveLeftCountAgainstNobody) {
  Configure({.held_size_max = 8 * kMiB});
  rig.store.data["k"] = kLarge;
  const std::vector<Peer*> peers = Connect(30, "");
  for (Peer* peer : peers) EXPECT_GT(rig.Ask(*peer, "GET k\n").size(), kLarge.size());
  EXPECT_EQ(CountClosed(peers), 0);
}

TEST_F(SharingTest, LargeCommandsPastTheBoundAreRefusedAndTheirConnectionsGoOn) {
  for (const size_t withheld : {0, 10}) {
    Configure({.held_size_max = 8 * kMiB});
    rig.store.data.clear();
    const std::vector<Peer*> peers = Connect(30, "");
    for (size_t index = 0; Peer * peer : peers) {
      const std::string set = Encoding({"SET", std::to_string(index++), kLarge});
      peer->unsent.Append(std::string_view(set).substr(0, set.size() - withheld));
      Turns(10);
    }
    size_t refused_count = 0;
    for (size_t index = 0; Peer * peer : peers) {
      const std::string replies = rig.Ask(*peer, withheld > 0 ? "vvvvvvvv\r\nPING\n" : "PING\n");
      const bool stored = rig.store.data.contains(std::to_string(index++));
      EXPECT_THAT(replies, StartsWith(stored ? "+OK\r\n" : "-BUSY too many large commands"));
      EXPECT_THAT(replies, testing::EndsWith("\r\n+PONG\r\n"));
      refused_count += stored ? 0 : 1;
    }
    EXPECT_GE(refused_count, 18);
    EXPECT_LE(refused_count, 24);
  }
}

TEST_F(SharingTest, OpenTransactionsCount) {
  Configure({.held_size_max = 8 * kMiB});
  std::vector<Peer*> peers = Connect(12, "");
  for (Peer* peer : peers) rig.Ask(*peer, "MULTI\n" + Encoding({"SET", "k", kLarge}));
  size_t applied_count = 0;
  for (Peer* peer : peers) applied_count += rig.Ask(*peer, "EXEC\n") == "*1\r\n+OK\r\n";
  EXPECT_GE(applied_count, 7);
  EXPECT_LE(applied_count, 8);
}

std::string DelOfEmptyKeys(size_t count) {
  std::vector<std::string> words(count + 1);
  words[0] = "DEL";
  return Encoding(words);
}

TEST_F(SharingTest, ATransactionCountsWithItsSteps) {
  Configure({.held_size_max = 8 * kMiB});
  const std::vector<Peer*> peers = Connect(12, "");
  for (Peer* peer : peers) rig.Ask(*peer, "MULTI\n" + DelOfEmptyKeys(kMiB / sizeof(Operation)));
  EXPECT_GE(CountClosed(peers), 4);
  EXPECT_LE(CountClosed(peers), 6);
}

TEST_F(SharingTest, AnUnfinishedCommandCountsWithItsListOfWords) {
  Configure({.held_size_max = 8 * kMiB});
  const std::string del = DelOfEmptyKeys(65'000);  // 0.4 MiB, and 1 MiB for the list.
  const std::vector<Peer*> peers = Connect(12, "");
  size_t kept_count = 0;
  for (Peer* peer : peers) rig.Ask(*peer, std::string_view(del).substr(0, del.size() - 2));
  for (Peer* peer : peers) kept_count += rig.Ask(*peer, "\r\n") == ":0\r\n";
  EXPECT_EQ(CountClosed(peers), 0);
  EXPECT_GE(kept_count, 4);
  EXPECT_LE(kept_count, 6);
}

TEST_F(SharingTest, CommandsOfVeryManyEmptyKeysAreALargeLoad) {
  Connect(12, DelOfEmptyKeys(kMiB / sizeof(Operation)));
  Turns(50);
  EXPECT_LE(rig.store.pending_count(), 5);
  rig.Settle();
}

TEST_F(SharingTest, AConnectionPastTheMaximumIsToldSo) {
  Configure({.connection_count_max = 2});
  const std::vector<Peer*> peers = Connect(3, "SET k 1\n");
  rig.Settle();
  Turns(2, 1ms);
  EXPECT_EQ(peers[1]->received, "+OK\r\n");
  EXPECT_EQ(peers[2]->received, "-ERR max number of clients reached\r\n");
  EXPECT_EQ(CountClosed(peers), 1);
  rig.Ask(*peers[0], "QUIT\n");
  peers[0]->receiver->OnEndOfInput();
  Turns(2, 1ms);
  EXPECT_EQ(rig.Ask(rig.Connect(), "PING\n"), "+PONG\r\n");
}

}  // namespace
}  // namespace weir::resp
