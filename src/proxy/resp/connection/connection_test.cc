#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

void SendMany(Peer& peer, std::string_view bytes, size_t count) {
  for (size_t i = 0; i < count; ++i) peer.unsent.Append(bytes);
}

TEST(Connection, SendsEarlierRepliesBeforeClosing) {
  for (const char* last :
       {"*1\r\n$99999999999\r\n", "*1\r\nnonsense", "QUIT\n", "POST / HTTP/1.1\n"}) {
    Rig rig;
    rig.peer.reads = false;
    rig.Ask(fmt::format("SET a 1\nGET a\n{}SET b 2\n", last));
    EXPECT_FALSE(rig.peer.closed());
    rig.peer.reads = true;
    const std::string replies = rig.Ask("SET c 3\n");
    EXPECT_THAT(replies, StartsWith("+OK\r\n$1\r\n1\r\n"));
    EXPECT_EQ(std::ranges::count(replies, '\n'), 4) << replies;
    EXPECT_TRUE(rig.peer.finished);
    EXPECT_EQ(rig.store.data.size(), 1);
  }
}

// Closing would answer its next bytes with a reset, which destroys the replies in the kernel.
TEST(Connection, StaysOpenAfterAProtocolErrorWhileTheClientSends) {
  Rig rig;
  rig.Ask("SET a 1\n*x");
  for (int i = 0; i < 30; ++i) {
    rig.peer.unsent.Append("SET b 2\n");
    rig.Turn(1s);
  }
  EXPECT_TRUE(rig.peer.finished);
  EXPECT_FALSE(rig.peer.closed());
  for (int i = 0; i < 12; ++i) rig.Turn(1s);
  EXPECT_TRUE(rig.peer.closed());
  EXPECT_EQ(rig.store.data.size(), 1);
}

TEST(Connection, FinishesCommandsInFlightAfterTheClientHasGone) {
  Rig rig;
  rig.Send("GET a\nSET a 1\nRANGE a b\nSET a 2\nMULTI\nSET a 3\n");
  rig.peer.receiver->OnClose(absl::UnavailableError("gone"));
  rig.Settle();
  EXPECT_EQ(rig.Ask(rig.Connect(), "GET a\n"), "$1\r\n2\r\n");
}

TEST(Connection, StopsReadingWhileTheStoreIsSlow) {
  Rig rig;
  const std::string command = fmt::format("SET k {}\n", std::string(100, 'v'));
  SendMany(rig.peer, command, 100'000);
  for (int i = 0; i < 100; ++i) rig.Turn(1s);
  EXPECT_EQ(rig.store.pending_count(), 4096);
  EXPECT_GE(rig.peer.unsent.size(), (100'000 - 4096) * command.size() - 2 * rig.peer.packet_size);
  EXPECT_EQ(rig.Ask("").size(), 100'000 * strlen("+OK\r\n"));
}

TEST(Connection, HoldsBackALoadThatComesSteadilyAndTooFast) {
  Rig rig;
  // The store does 4,096 commands in 100 ms, and the client sends four times as many.
  int sent = 0;
  for (int ms = 0; ms < 600; ++ms) {
    for (int i = 0; i < 80; ++i, ++sent) {
      rig.peer.unsent.Append(fmt::format("SET {0} v\nECHO {0}\n", 100'000 + sent));
    }
    rig.Turn(1ms);
    if (ms % 100 == 99) rig.store.AnswerAll();
  }
  EXPECT_LT(rig.store.data.size(), sent / 2);

  const std::vector<std::string> lines = absl::StrSplit(rig.Ask(""), "\r\n");
  ASSERT_EQ(lines.size(), 3 * sent + 1);
  for (size_t i = 0; i + 1 < lines.size(); i += 3) {
    ASSERT_EQ(lines[i], "+OK");
    ASSERT_EQ(lines[i + 2], std::to_string(100'000 + i / 3));
    ASSERT_TRUE(rig.store.data.contains(lines[i + 2]));
  }
  EXPECT_EQ(rig.store.data.size(), sent);
}

TEST(Connection, NeverRefusesAClientThatSendsOnlyAsItIsAnswered) {
  Rig rig;
  const std::string command = Encoding({"SET", "k", std::string(10'000, 'v')});
  size_t sent = 0;
  for (int ms = 0; ms < 1000; ++ms) {
    const size_t answered = std::ranges::count(rig.peer.received, '\n');
    for (int i = 0; i < 10 && sent < answered + 250; ++i, ++sent) rig.peer.unsent.Append(command);
    rig.Turn(1ms);
    for (int i = 0; i < 2 && rig.store.pending_count() > 0; ++i) rig.store.Step(0);
  }
  EXPECT_EQ(rig.Ask("").size(), sent * strlen("+OK\r\n"));
}

TEST(Connection, HoldsLittleForAMillionLargeGetsThatAreNeverRead) {
  Rig rig;
  rig.store.data["k"] = std::string(kValueSizeMax, 'v');
  rig.peer.reads = false;
  SendMany(rig.peer, "GET k\n", 1'000'000);
  rig.Settle();
  EXPECT_LT(rig.peer.output.size(), 18 * kMiB);
  EXPECT_EQ(rig.Ask(rig.Connect(), "PING\n"), "+PONG\r\n");
}

TEST(Connection, RefusesReadsButNotWritesOnceRepliesHaveOvershot) {
  Rig rig;
  rig.Send("RANGE a b\nSET k v\n");
  constexpr size_t kWaitingSize = 321 * kMiB;
  rig.peer.output.Reserve(kWaitingSize + kKiB);
  rig.peer.output.Commit(kWaitingSize);
  rig.store.AnswerAll();
  EXPECT_EQ(rig.peer.output.view().substr(kWaitingSize),
            "-BUSY too many replies are waiting to be read\r\n+OK\r\n");
}

TEST(Connection, TakesAWholePipelineBeforeAnyReplyIsRead) {
  Rig rig;
  const std::string value(500'000, 'v');
  rig.peer.reads = false;
  SendMany(rig.peer, Encoding({"SET", "k", value}) + "GET k\n", 100);
  rig.Settle();
  for (int i = 0; i < 60; ++i) rig.Turn(1s);
  EXPECT_TRUE(rig.peer.unsent.empty());
  rig.peer.reads = true;
  EXPECT_EQ(rig.Ask("").size(), 100 * (strlen("+OK\r\n$500000\r\n\r\n") + value.size()));
}

TEST(Connection, DropsAClientThatSendsPastTheLimitWithoutReading) {
  Rig rig;
  rig.peer.reads = false;
  const std::string echo = Encoding({"ECHO", std::string(200'000, 'v')});
  size_t sent_size = 0;
  for (int i = 0; i < 2000 && rig.peer.unsent.size() < 4 * kMiB; ++i, sent_size += echo.size()) {
    rig.Send(echo);
  }
  const size_t backlog_size = sent_size - rig.peer.unsent.size() - rig.peer.output.size();
  EXPECT_NEAR(backlog_size, 128 * kMiB, kMiB);
  for (int i = 0; i < 8; ++i) rig.Turn(1s);
  EXPECT_FALSE(rig.peer.closed());
  for (int i = 0; i < 4; ++i) rig.Turn(1s);
  EXPECT_TRUE(rig.peer.closed());
}

TEST(Connection, TakesOnlyItsShareOfATurn) {
  Rig rig;
  SendMany(rig.peer, "PING\n", 10'000);
  rig.Turn();
  EXPECT_EQ(rig.peer.received.size(), 256 * strlen("+PONG\r\n"));
  EXPECT_EQ(rig.Ask("").size(), 10'000 * strlen("+PONG\r\n"));
}

TEST(Connection, AllowsAStrangerLittle) {
  for (const std::string& bytes :
       {std::string("*11\r\n"), std::string("*1\r\n$5000\r\n"), std::string(5000, 'a')}) {
    Rig rig("secret");
    EXPECT_THAT(rig.Ask(bytes), HasSubstr("-ERR Protocol error"));
    EXPECT_TRUE(rig.peer.finished);
    for (int i = 0; i < 12; ++i) {
      rig.peer.unsent.Append("PING\n");
      rig.Turn(1s);
    }
    EXPECT_TRUE(rig.peer.closed());
  }
  Rig rig("secret");
  rig.peer.reads = false;
  SendMany(rig.peer, "PING\n", 1'000'000);
  for (int i = 0; i < 20; ++i) rig.Turn(1s);
  const size_t taken_size = 1'000'000 * strlen("PING\n") - rig.peer.unsent.size();
  EXPECT_LT(rig.peer.output.size() + taken_size, 400 * kKiB);
  EXPECT_TRUE(rig.peer.closed());
}

}  // namespace
}  // namespace weir::resp
