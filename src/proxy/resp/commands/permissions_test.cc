#include <gmock/gmock.h>

#include "common/io/security/users.h"
#include "proxy/resp/commands/commands.h"
#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

struct Permissions : testing::Test {
  Permissions() {
    const auto users = std::make_shared<io::Users>();
    EXPECT_TRUE(
        users->Replace("user u on >p ~{g}own %R~{g}shown +@all\nuser reader on >p ~* +@read").ok());
    rig.server = Server::Create(rig.loop, rig.store, {.password = "secret", .users = users});
    client = &rig.Connect();
  }
  std::string Ask(const std::string& lines) { return rig.Ask(*client, lines + "\n"); }

  Rig rig;
  Peer* client;
};

TEST_F(Permissions, FollowTheLastLoginThatSucceeded) {
  EXPECT_THAT(Ask("AUTH u secret\nGET k"), AllOf(StartsWith("-WRONGPASS"), HasSubstr("-NOAUTH")));
  EXPECT_THAT(Ask("HELLO 2 AUTH u p\nGET k"), HasSubstr("-NOPERM"));
  for (const std::string line : {"AUTH wrong", "HELLO 2", "HELLO 2 AUTH default secret NONSENSE"}) {
    EXPECT_THAT(Ask(line + "\nGET k"), HasSubstr("-NOPERM")) << line;
  }
  EXPECT_THAT(Ask("AUTH secret\nGET k"), EndsWith("$-1\r\n"));
}

TEST_F(Permissions, BindEachPartOfATransaction) {
  Ask("AUTH u p");
  EXPECT_THAT(Ask("MULTI\nSET {g}own 1\nSET {g}shown 1\nEXEC"),
              AllOf(HasSubstr("-NOPERM"), HasSubstr("-EXECABORT")));
  EXPECT_THAT(Ask("MULTI\nSET {g}own 1\nEXEC IFNE {g}hidden guess"), HasSubstr("-NOPERM"));
  EXPECT_EQ(Ask("EXISTS {g}own {g}shown"), ":0\r\n");
  EXPECT_THAT(Ask("WATCH {g}hidden\nWATCH {g}shown\nMULTI\nSET {g}own 1\nEXEC"),
              AllOf(StartsWith("-NOPERM"), HasSubstr("-EXECABORT")));
  EXPECT_THAT(Ask("WATCH {g}shown\nMULTI\nSET {g}own 1\nEXEC"), EndsWith("*1\r\n+OK\r\n"));
}

TEST_F(Permissions, BindEveryCommandThatHasKeys) {
  for (const Command& command : AllCommands()) {
    if (command.keys.first == 0) continue;
    std::string line(command.name);
    for (int count = 1; count < std::abs(command.arity); ++count) line += " 1";
    EXPECT_THAT(Ask("AUTH u p\n" + line), HasSubstr("-NOPERM")) << line;
    const bool denied = Ask("AUTH reader p\n" + line).starts_with("+OK\r\n-NOPERM");
    // Without options it changes nothing.
    if (command.name != "getex") {
      EXPECT_EQ(denied, (command.flags & Command::kWrite) != 0) << line;
    }
  }
}

TEST_F(Permissions, OnlyTheDefaultUserSeesOtherConnections) {
  for (const std::string line : {"CLIENT LIST", "CLIENT KILL ID 1", "SLOWLOG GET"}) {
    EXPECT_THAT(Ask("AUTH reader p\n" + line), HasSubstr("-NOPERM")) << line;
  }
}

}  // namespace
}  // namespace weir::resp
