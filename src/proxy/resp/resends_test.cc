// The replies inside a transaction, for a client that sends unanswered commands again.

#include <gmock/gmock.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::EndsWith;
using testing::StartsWith;

struct ResendingClient : testing::Test, Rig {
  ResendingClient() { EXPECT_EQ(Ask("CLIENT SETINFO LIB-NAME ioredis(app)\n"), "+OK\r\n"); }
};

TEST_F(ResendingClient, GetsNoReplyInsideATransactionUntilItsExecIsRead) {
  EXPECT_EQ(Ask("GET k\nMULTI\n"), "$-1\r\n");
  for (const char* command : {"SET k 1\n", "SET k 2\n"}) {
    Turn(200ms);
    EXPECT_EQ(Ask(command), "");
  }
  // Were they to wait for the result too, a client might send all of an applied transaction again.
  Send("EXEC\n");
  EXPECT_EQ(std::exchange(peer.received, ""), "+OK\r\n+QUEUED\r\n+QUEUED\r\n");
  EXPECT_EQ(Ask(""), "*2\r\n+OK\r\n+OK\r\n");
}

TEST_F(ResendingClient, NorInALongOne) {
  std::string commands = "MULTI\n";
  for (int i = 0; i < 10'000; ++i) commands += "SET k 1\n";
  Send(commands);
  for (int i = 0; i < 1000; ++i) Turn();
  EXPECT_EQ(Ask(""), "");
  EXPECT_EQ(Ask("DISCARD\n").size(), 5 + 10'000 * 9 + 5);
}

TEST_F(ResendingClient, NorIfItsInputEndsFirst) {
  Send("MULTI\nSET k 1\n");
  peer.receiver->OnEndOfInput();
  Turn(1s);
  EXPECT_EQ(Ask(""), "");
  EXPECT_TRUE(peer.closed());
}

TEST_F(ResendingClient, GetsErrorsInTheirPlaces) {
  EXPECT_EQ(Ask("MULTI\nMULTI\n" + Encoding({"SET", "k", std::string(2 * kMiB, 'v')})), "");
  EXPECT_THAT(Ask("SET k 1\nEXEC\n"),
              testing::MatchesRegex(".OK..-ERR MULTI.*-ERR.*QUEUED..-EXECABORT.*"));
  EXPECT_EQ(Ask("MULTI\nQUIT\n"), "+OK\r\n+OK\r\n");
}

TEST_F(ResendingClient, IsToldOfAProtocolError) {
  EXPECT_THAT(Ask("MULTI\n*1\r\nx"), StartsWith("+OK\r\n-ERR Protocol error"));
}

TEST_F(ResendingClient, ThatAwaitsEachReplyWaitsOnlyOnce) {
  EXPECT_EQ(Ask("MULTI\n"), "");
  Turn(250ms);
  EXPECT_EQ(Ask(""), "+OK\r\n");
  EXPECT_EQ(Ask("SET k 1\n"), "+QUEUED\r\n");
  EXPECT_EQ(Ask("EXEC\n"), "*1\r\n+OK\r\n");
  EXPECT_EQ(Ask("MULTI\n"), "+OK\r\n");
  EXPECT_THAT(Ask("EXEC\nMULTI\nEXEC\nMULTI\n"), EndsWith("*0\r\n"));
}

TEST_F(ResendingClient, IsNotToldThatALoneExecChangedNothing) {
  EXPECT_THAT(Ask("EXEC\n"), StartsWith("-UNKNOWN"));
}

TEST_F(ResendingClient, IsNoOtherLibrary) {
  EXPECT_EQ(Ask(Connect(), "CLIENT SETINFO LIB-NAME redis-py\nMULTI\n"), "+OK\r\n+OK\r\n");
}

}  // namespace
}  // namespace weir::resp
