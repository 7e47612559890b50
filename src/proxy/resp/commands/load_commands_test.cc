#include <gmock/gmock.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

struct LoadCommands : testing::Test, Rig {
  std::string IdOf(Peer& client) {
    return std::to_string(std::stoll(Ask(client, "CLIENT ID\n").substr(1)));
  }

  void RunSlowly(const std::string& lines, Duration wait) {
    Send(lines);
    Turn(wait);
    Ask("");
  }
};

TEST_F(LoadCommands, ListsWhatEachClientHasSent) {
  Peer& other = Connect();
  Ask(other, "CLIENT SETNAME billing\nSET k 1\nGET k\n");
  Turn(3s);
  EXPECT_THAT(Ask("CLIENT LIST\n"),
              AllOf(HasSubstr(" name=billing age=3 idle=3 "),
                    HasSubstr(" cmd=get user=default tot-net-in=37 tot-cmds=3\n"),
                    HasSubstr(" name= age=3 idle=0 ")));
  EXPECT_THAT(Ask("CLIENT LIST ID " + IdOf(peer) + "\n"),
              AllOf(HasSubstr("name= "), Not(HasSubstr("billing"))));
  other.receiver->OnClose(absl::UnavailableError(""));
  EXPECT_THAT(Ask("CLIENT LIST TYPE normal\n"),
              AllOf(HasSubstr("name= "), Not(HasSubstr("billing"))));
}

TEST_F(LoadCommands, AKilledClientBeginsNothingMoreAndItsBegunWritesEnd) {
  Peer& victim = Connect();
  Peer& bystander = Connect();
  const std::string kill = "CLIENT KILL ID " + IdOf(victim) + "\n";
  victim.unsent.Append("SET begun 1\n");
  Turn();
  victim.unsent.Append("SET later 1\n");
  EXPECT_EQ(Ask(kill + kill), ":1\r\n:0\r\n");
  EXPECT_TRUE(victim.closed());
  EXPECT_EQ(store.data, (FakeStore::Data{{"begun", "1"}}));
  EXPECT_EQ(Ask(bystander, "PING\n"), "+PONG\r\n");
}

TEST_F(LoadCommands, KillSparesItsCallerUnlessToldAndDoesNothingOnABadFilter) {
  Peer& other = Connect();
  for (const std::string filter :
       {"", "ID x", "TYPE normal ID", "TYPE normal MAXAGE 1", "SKIPME x", "1.2.3.4:5"})
    EXPECT_THAT(Ask("CLIENT KILL " + filter + "\n"), StartsWith("-ERR ")) << filter;
  EXPECT_EQ(Ask("CLIENT KILL USER nobody\n"), ":0\r\n");
  EXPECT_FALSE(other.closed());
  EXPECT_EQ(Ask("CLIENT KILL USER default\n"), ":1\r\n");
  EXPECT_TRUE(other.closed());
  EXPECT_EQ(Ask("CLIENT KILL TYPE normal SKIPME no\nPING\n"), ":1\r\n");
  EXPECT_TRUE(peer.finished);
}

TEST_F(LoadCommands, LogsASlowCommandWithoutItsValueAndNotThoseBehindIt) {
  Ask("CLIENT SETNAME billing\nSET quick 1\n");
  Send("SET slow secret\nSET behind 1\n");
  store.Step(1);
  store.Step(1);
  Turn(60ms);
  store.AnswerAll();
  Ask("");
  EXPECT_EQ(Ask("SLOWLOG GET\n"), "*1\r\n*6\r\n:0\r\n:0\r\n:60000\r\n" + Encoding({"set", "slow"}) +
                                      "$0\r\n\r\n$7\r\nbilling\r\n");
  EXPECT_EQ(Ask("SLOWLOG RESET\nSLOWLOG LEN\n"), "+OK\r\n:0\r\n");
}

TEST_F(LoadCommands, TheSlowLogIsBoundedAndHasASettableThreshold) {
  EXPECT_EQ(Ask("CONFIG SET slowlog-log-slower-than 1000\nCONFIG GET slowlog*\n"),
            "+OK\r\n" + Encoding({"slowlog-log-slower-than", "1000"}));
  for (int i = 0; i < 200; ++i) RunSlowly("RANGE a " + std::string(1000, 'z') + "\n", 2ms);
  EXPECT_EQ(Ask("SLOWLOG LEN\n"), ":128\r\n");
  EXPECT_THAT(Ask("SLOWLOG GET 1\n"),
              AllOf(StartsWith("*1\r\n*6\r\n:199\r\n"),
                    HasSubstr(Encoding({"range", "a", std::string(128, 'z')}))));
  Ask("CONFIG SET slowlog-log-slower-than -1\nSLOWLOG RESET\n");
  RunSlowly("GET k\n", 1s);
  EXPECT_EQ(Ask("SLOWLOG GET -1\n"), "*0\r\n");
}

}  // namespace
}  // namespace weir::resp
