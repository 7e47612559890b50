#include <fmt/core.h>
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
        users
            ->Replace("user u on >p ~{g}own %R~{g}shown +@all\nuser reader on >p ~* +@read\n"
                      "user g on >p guarded ~* +@all\nuser mild on >p ~* +@all -delrange")
            .ok());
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

TEST_F(Permissions, MayLeaveOutRangeDeletes) {
  EXPECT_EQ(Ask("AUTH mild p\nSET a 1"), "+OK\r\n+OK\r\n");
  EXPECT_EQ(Ask("DELRANGE a b"), "-NOPERM user mild has no permission to delete ranges\r\n");
  EXPECT_EQ(Ask("DEL a"), ":1\r\n");
}

TEST_F(Permissions, AGuardedUserHasNoWriteWithoutACondition) {
  for (const Command& command : AllCommands()) {
    std::string line(command.name);
    if (!(command.flags & Command::kWrite) || line.starts_with("flush")) continue;
    for (int count = 1; count < std::abs(command.arity); ++count) line += fmt::format(" {}", count);
    if (command.name == "getex") line += " PERSIST";
    const bool has_own = command.name.ends_with("nx") || command.name == "delifeq";
    EXPECT_EQ(Ask("AUTH g p\n" + line).starts_with("+OK\r\n-NOPERM user g is guarded"), !has_own)
        << line;
  }
  EXPECT_THAT(Ask("WATCH 1"), StartsWith("-NOPERM user g is guarded"));
}

struct Guarded : Permissions {
  Guarded() { Ask("AUTH g p"); }
  bool Allows(const std::string& lines) { return Ask(lines).find("-NOPERM") == std::string::npos; }
};

TEST_F(Guarded, AConditionMustNameOneStateOfItsKey) {
  for (const char* line : {"SET a 1 NX", "SET a 2 IFEQ 1 GET", "SET a 2 IFEQ 2 EX 9", "GET a",
                           "TTL a", "MSETNX {g}a 1 {g}b 2", "MULTI\nGET {g}a\nEXEC XX {g}b"}) {
    EXPECT_TRUE(Allows(line)) << line;
  }
  for (const char* line : {"SET a 1 XX", "SET a 1 IFNE 1", "SET a 1 GET", "EXPIRE a 9 NX",
                           "EXPIRE a 9 XX LT", "MULTI\nDEL a\nEXEC XX a"}) {
    EXPECT_FALSE(Allows(line)) << line;
  }
}

TEST_F(Guarded, ATransactionMustUseUpOneOfItsConditions) {
  const auto allows = [&](const std::string& commands, const std::string& conditions) {
    return Allows("MULTI\nINCR {g}cash\n" + commands + "\nEXEC " + conditions);
  };
  for (const char* commands : {"SET {g}r 2", "SETEX {g}r 9 2", "INCR {g}r", "APPEND {g}r 0",
                               "SET {g}r 2\nPEXPIRE {g}r 9 GT"}) {
    EXPECT_TRUE(allows(commands, "NX {g}r")) << commands;
    EXPECT_TRUE(allows(commands, "NX {g}other IFEQ {g}r 1")) << commands;
  }
  for (const char* commands : {"PING", "SET {g}other 2", "SET {g}r 2 XX", "EXPIRE {g}r 9",
                               "SET {g}r 2\nDEL {g}r", "INCR {g}r\nDECR {g}r", "APPEND {g}r ''"}) {
    EXPECT_FALSE(allows(commands, "NX {g}r")) << commands;
    EXPECT_FALSE(allows(commands, "IFEQ {g}r 1")) << commands;
  }
  EXPECT_TRUE(allows("DEL {g}r", "IFEQ {g}r 1"));
  EXPECT_FALSE(allows("DEL {g}r", "NX {g}r"));
  EXPECT_FALSE(allows("SET {g}r 1", "IFEQ {g}r 1"));
  EXPECT_FALSE(allows("INCRBY {g}r 0", "IFEQ {g}r 1"));
  EXPECT_FALSE(allows("SET {g}r 1", "IFNE {g}r 1"));
  EXPECT_FALSE(allows("SET {g}r 1", ""));
  EXPECT_TRUE(Allows("MULTI\nPEXPIRE lock 900\nEXEC IFEQ lock mine"));
}

TEST_F(Guarded, NoCommandOfATransactionCouldPassWithoutIt) {
  for (const std::string own : {"SET {g}a 1 NX", "DELIFEQ {g}a 1", "MSETNX {g}a 1 {g}b 1"}) {
    EXPECT_TRUE(Allows("MULTI\n" + own + "\nGET {g}r\nEXEC")) << own;
    for (const std::string& commands : {own + "\nSET {g}r 1", "SET {g}r 1\n" + own, own}) {
      EXPECT_FALSE(Allows("MULTI\n" + commands + "\nEXEC NX {g}r")) << commands;
    }
    EXPECT_FALSE(Allows("MULTI\n" + own + "\nSET {g}r 1 NX\nEXEC")) << own;
  }
  EXPECT_EQ(Ask("EXISTS {g}r"), ":0\r\n");
}

TEST_F(Permissions, OnlyTheDefaultUserSeesOtherConnections) {
  for (const std::string line : {"CLIENT LIST", "CLIENT KILL ID 1", "SLOWLOG GET"}) {
    EXPECT_THAT(Ask("AUTH reader p\n" + line), HasSubstr("-NOPERM")) << line;
  }
}

}  // namespace
}  // namespace weir::resp
