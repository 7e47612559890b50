#include <gmock/gmock.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::EndsWith;
using testing::StartsWith;

struct StopTest : testing::Test, Rig {
  void Stop() {
    server->Stop([this] { stopped = true; });
    Turn();
  }

  bool stopped = false;
};

TEST_F(StopTest, AnswersWhatWasBegunAndBeginsNothingAfterwards) {
  Send("SET a 1\nGET a\n");
  Stop();
  EXPECT_FALSE(peer.finished);
  EXPECT_EQ(Ask(""), "+OK\r\n$1\r\n1\r\n");
  EXPECT_TRUE(peer.finished);
  EXPECT_EQ(Ask("SET b 2\n"), "");
  EXPECT_EQ(store.data.size(), 1);
  EXPECT_FALSE(stopped);
  peer.receiver->OnClose(absl::UnavailableError("closed"));
  Turn();
  EXPECT_TRUE(stopped);
}

TEST_F(StopTest, EndsIdleAndNewConnectionsAtOnce) {
  Stop();
  Peer& late = Connect();
  Turn();
  EXPECT_TRUE(peer.finished && late.finished);
}

TEST_F(StopTest, WaitsForTheRestOfAPipelineAndForExec) {
  Ask("SET a 1\nSET b");
  Stop();
  EXPECT_EQ(Ask(" 2\nMULTI\n"), "+OK\r\n+OK\r\n");
  Turn(1500ms);
  EXPECT_EQ(Ask("SET c 3\nEXEC\n"), "+QUEUED\r\n*1\r\n+OK\r\n");
  EXPECT_TRUE(peer.finished);
}

TEST_F(StopTest, DiscardsATransactionThatStaysOpen) {
  Ask("MULTI\nSET a 1\n");
  Stop();
  for (int i = 0; i < 5; ++i) Turn(1s);
  EXPECT_TRUE(peer.finished);
  EXPECT_EQ(Ask("EXEC\n"), "");
  EXPECT_TRUE(store.data.empty());
}

TEST_F(StopTest, WaitsFromWatchToExecWhileTheClientGoesOn) {
  Ask("WATCH a\n");
  Stop();
  for (const char* command : {"GET a\n", "MULTI\n", "SET a 1\n", "EXEC\n"}) {
    Turn(2s);
    ASSERT_FALSE(peer.finished) << command;
    EXPECT_THAT(Ask(command), testing::Not(StartsWith("-")));
  }
  EXPECT_EQ(store.data["a"], "1");
  EXPECT_TRUE(peer.finished);
}

TEST_F(StopTest, CutsBetweenTransactionsThatLeaveNoGap) {
  Ask("MULTI\nSET a 1\n");
  Stop();
  Turn(1s);
  EXPECT_EQ(Ask("EXEC\nWATCH a\n"), "*1\r\n+OK\r\n");
  EXPECT_TRUE(peer.finished);
}

TEST_F(StopTest, DoesNotWaitForEverOnAWatchThatWasLeftOpen) {
  Ask("WATCH a\n");
  Stop();
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(Ask("PING\n"), "+PONG\r\n");
    Turn(1s);
  }
  EXPECT_TRUE(peer.finished);
}

TEST_F(StopTest, CutsOffAClientThatLeavesNoGap) {
  for (int i = 0; i < 10'000; ++i) peer.unsent.Append("SET " + std::to_string(i) + " v\n");
  Turn();
  Stop();
  Turn(1s);
  const size_t reply_count = Ask("").size() / strlen("+OK\r\n");
  EXPECT_TRUE(peer.finished);
  EXPECT_GT(reply_count, 0);
  EXPECT_LT(reply_count, 10'000);
  EXPECT_EQ(store.data.size(), reply_count);
}

// Each may take seconds, so a long line of them would outlast any stop.
TEST_F(StopTest, RefusesCommandsThatStillWaitForEarlierOnes) {
  Send("GET a\nMSET a 1 b 1\n");
  Stop();
  Turn(2s);
  const std::string replies = Ask("");
  EXPECT_THAT(replies, StartsWith("$-1\r\n-BUSY"));
  EXPECT_THAT(replies, EndsWith("stopping\r\n"));
  EXPECT_TRUE(peer.finished);
  EXPECT_TRUE(store.data.empty());
}

TEST_F(StopTest, ASlowReadDoesNotKeepBackTheReplyToALaterWrite) {
  Send("RANGE a b\nGET c\nGET c\nSET k 1\n");
  Stop();
  ASSERT_EQ(store.pending_count(), 3);
  while (store.pending_count() == 3) store.Step(2);
  for (int i = 0; i < 6; ++i) Turn(1s);
  const std::string refusal = "-BUSY the node is stopping\r\n";
  EXPECT_EQ(peer.received, refusal + refusal + refusal + "+OK\r\n");
  EXPECT_TRUE(peer.finished);

  // The store still has the reads, which point into the connection.
  peer.receiver->OnClose(absl::UnavailableError("closed"));
  Turn();
  EXPECT_FALSE(stopped);
  store.AnswerAll();
  Turn();
  EXPECT_TRUE(stopped);
}

TEST_F(StopTest, AnswersTheWritesThatAreStillOpenBeforeTheNodeEnds) {
  Peer& other = Connect();
  other.unsent.Append("WATCH w\nMULTI\nSET w 1\nEXEC\n");
  Send("SET a 1\nGET a\nINCR b\nMULTI\nSET c 1\nEXEC\nDELRANGE x y\n");
  Stop();
  ASSERT_EQ(store.pending_count(), 5);
  for (int i = 0; i < 13; ++i) Turn(1s);
  EXPECT_EQ(peer.received, "");
  Turn(1s);
  const std::string refusal = "-BUSY the node is stopping\r\n";
  const std::string unknown = "-UNKNOWN the node is stopping\r\n";
  const std::string queued = "+OK\r\n+QUEUED\r\n";
  const std::string replies = unknown + refusal + unknown + queued + unknown + unknown;
  EXPECT_EQ(peer.received, replies);
  EXPECT_EQ(other.received, refusal + queued + refusal);
  EXPECT_TRUE(peer.finished && other.finished);

  // The store's late answers go nowhere.
  store.AnswerAll();
  Turn();
  EXPECT_EQ(peer.received, replies);
  for (Peer* client : {&peer, &other}) client->receiver->OnClose(absl::UnavailableError("closed"));
  Turn();
  EXPECT_TRUE(stopped);
}

TEST_F(StopTest, EndsADelRangeOverVeryManyRangesAsUnknown) {
  struct EndlessStore : FakeStore {
    void Transact(std::span<const Operation> /*steps*/, TransactionCallback done) override {
      on_erased = std::move(done);
    }
    TransactionCallback on_erased;
  } endless;
  server = Server::Create(loop, endless, {});
  Peer& client = Connect();
  Ask(client, "DELRANGE a c\n");
  Stop();
  const Outcome more = {.new_value = "b"};
  for (int second = 0; second < 10; ++second) {
    Turn(1s);
    ASSERT_TRUE(endless.on_erased);
    std::exchange(endless.on_erased, nullptr)({}, {&more, 1});
  }
  EXPECT_THAT(Ask(client, ""), StartsWith("-UNKNOWN"));
  EXPECT_TRUE(client.finished);
}

}  // namespace
}  // namespace weir::resp
