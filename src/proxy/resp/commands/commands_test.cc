#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "protocol/topology/cursor_table.h"
#include "proxy/resp/commands/glob.h"
#include "proxy/resp/syntax/parser.h"
#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr char kOk[] = "+OK\r\n";
constexpr char kNull[] = "$-1\r\n";

struct Commands : testing::Test, Rig {
  using Rig::Run;

  // Takes one page of SCAN on a new connection, and moves the cursor on.
  std::vector<std::string> Page(std::string& cursor, std::vector<std::string> options) {
    options.insert(options.begin(), {"SCAN", cursor});
    const std::string reply = Ask(Connect(), Encoding(options));
    const size_t cursor_start = reply.find('\n', 4) + 1;
    cursor = reply.substr(cursor_start, reply.find('\r', cursor_start) - cursor_start);
    EXPECT_LE(std::stoull(cursor), CursorTable::kCursorMax);
    std::string_view keys = std::string_view(reply).substr(cursor_start + cursor.size() + 2);
    Parser parser;
    parser.Next(keys, {});
    return {parser.words().begin(), parser.words().end()};
  }

  std::vector<std::string> ScanAll(const std::vector<std::string>& options) {
    std::vector<std::string> keys;
    std::string cursor = "0";
    do {
      std::ranges::move(Page(cursor, options), std::back_inserter(keys));
    } while (cursor != "0");
    return keys;
  }
};

TEST_F(Commands, ReadsWritesAndDeletesAnyBytes) {
  const std::string key("k\0\r\n\xff", 5);
  EXPECT_EQ(Ask(Encoding({"GET", key})), kNull);
  EXPECT_EQ(Ask(Encoding({"set", key, ""})), kOk);
  EXPECT_EQ(Ask(Encoding({"GeT", key})), "$0\r\n\r\n");
  EXPECT_EQ(Ask(Encoding({"EXISTS", key, "other", key})), ":2\r\n");
  EXPECT_EQ(Ask(Encoding({"DEL", key, key})), ":1\r\n");
  EXPECT_EQ(Ask(Encoding({"EXISTS", key})), ":0\r\n");
  EXPECT_EQ(Run("SET '' ''\r\nGET ''"), "+OK\r\n$0\r\n\r\n");
}

TEST_F(Commands, SetsOnConditions) {
  EXPECT_EQ(Run("SET k 1 XX"), kNull);
  EXPECT_EQ(Run("SET k 1 IFEQ ''"), kNull);
  EXPECT_EQ(Run("SET k 1 NX"), kOk);
  EXPECT_EQ(Run("SET k 2 nx get"), "$1\r\n1\r\n");
  EXPECT_EQ(Run("SET k 2 IFEQ get"), kNull);
  EXPECT_EQ(Run("SET k 2 IFEQ 1"), kOk);
  EXPECT_EQ(Run("SET k 3 GET XX"), "$1\r\n2\r\n");
  EXPECT_EQ(Run("SET k 4 NX NX"), kNull);
  EXPECT_EQ(Run("SET new 4 GET"), kNull);
  EXPECT_EQ(Run("MGET k none new"), "*3\r\n$1\r\n3\r\n$-1\r\n$1\r\n4\r\n");
}

TEST_F(Commands, RefusesBadRequestsAndChangesNothing) {
  for (const char* line : {"SET k v EX 0",
                           "SET k v EX",
                           "SET k v EX x",
                           "SET k v EX 1 PX 1",
                           "SET k v KEEPTTL EX 1",
                           "SET k v EX 9223372036854775",
                           "SETEX k -1 v",
                           "GETEX k KEEPTTL",
                           "EXPIRE k 1 NX GT",
                           "EXPIRE k 1 GT LT",
                           "EXPIRE k 1 SOON",
                           "FLUSHALL",
                           "FLUSHDB SYNC",
                           "DELRANGE a",
                           "SET k v NX XX",
                           "SET k v IFEQ",
                           "SET k v IFEQ a IFEQ b",
                           "SET k",
                           "GET",
                           "GET a b",
                           "MSET a 1 b",
                           "RANGE a",
                           "RANGE a b LIMIT",
                           "RANGE a b LIMIT -1",
                           "RANGE a b LIMIT 1x",
                           "RANGE a b AT 1",
                           "RANGE a b AT ''",
                           "RANGE a b AT",
                           "SNAPSHOT OPEN a",
                           "SNAPSHOT OPEN a b TTL",
                           "SNAPSHOT OPEN a b TTL 0",
                           "SNAPSHOT OPEN a b TTL -1",
                           "SNAPSHOT OPEN a b TTL 1.5",
                           "SNAPSHOT OPEN a b TTL 86401",
                           "SNAPSHOT OPEN a b EX 1",
                           "SNAPSHOT CLOSE",
                           "SNAPSHOT CLOSE 1",
                           "SNAPSHOT LIST",
                           "SCAN x",
                           "SCAN 12345",
                           "SCAN 0 COUNT 0",
                           "SCAN 0 TYPE",
                           "SCAN 0 MATCH",
                           "SELECT 1",
                           "EXEC",
                           "DISCARD",
                           "CONFIG SET save x",
                           "CLIENT KILL x",
                           "CLIENT SETNAME 'a b'",
                           "PING a b",
                           "AUTH x",
                           "HELLO 3 AUTH x",
                           "\"NO\\r\\n+OK\\r\\n\"",
                           "SET k v \"\\r\\n+OK\""}) {
    const std::string reply = Run(line);
    EXPECT_THAT(reply, StartsWith("-ERR ")) << line;
    EXPECT_EQ(reply.find_first_of("\r\n"), reply.size() - 2) << line;
  }
  EXPECT_THAT(Run("LPUSH k"), StartsWith("-ERR unknown command"));
  EXPECT_TRUE(store.data.empty());
}

TEST_F(Commands, AByteOrderMarkDoesNotHideAMulti) {
  EXPECT_EQ(Run("\xef\xbb\xbfMULTI"), "+OK\r\n");
  EXPECT_EQ(Run("SET k v"), "+QUEUED\r\n");
  EXPECT_TRUE(store.data.empty());
}

TEST_F(Commands, EnforcesSizesAndGoesOn) {
  const std::string key(kKeySizeMax, 'k');
  const std::string value(kValueSizeMax, 'v');
  EXPECT_THAT(Ask(Encoding({"SET", key + "k", "v"})), StartsWith("-ERR a key"));
  EXPECT_THAT(Ask(Encoding({"MGET", "a", key + "k"})), StartsWith("-ERR a key"));
  EXPECT_THAT(Ask(Encoding({"SET", key, value + "v", "NX"})), StartsWith("-ERR argument too"));
  EXPECT_TRUE(store.data.empty());
  EXPECT_EQ(Ask(Encoding({"SET", key, value})), kOk);
  EXPECT_TRUE(Ask(Encoding({"GET", key})) == "$1048576\r\n" + value + "\r\n");
}

TEST_F(Commands, WritesKeysOfSeveralGroupsUpToALimit) {
  EXPECT_EQ(Run("MSET t{1}a 1 t{1}b 2 u{1}b 3"), kOk);
  std::string keys;
  for (size_t i = 0; i < kGroupCountMax; ++i) keys += " " + std::to_string(i);
  for (const std::string& lines : {"DEL t{1}a" + keys, "MULTI\nDEL t{1}a\nMGET" + keys + "\nEXEC",
                                   "WATCH t{1}a" + keys + "\nUNWATCH"}) {
    EXPECT_THAT(Run(lines), HasSubstr("-CROSSSLOT ")) << lines;
  }
  EXPECT_THAT(Run("MULTI\nGET u{1}b\nMGET" + keys + "\nEXEC"), HasSubstr("$1\r\n3\r\n"));
  EXPECT_EQ(Run("DEL t{1}a t{1}b t{1}c"), ":2\r\n");
}

TEST_F(Commands, EncodesAnswersThatComeInPages) {
  store.data = {{"a", "1"}, {"b", "2"}, {"c", "3"}};
  Run("HELLO 3");
  EXPECT_EQ(Run("MGET x a y z c\nEXISTS a b c x"),
            "*5\r\n_\r\n$1\r\n1\r\n_\r\n_\r\n$1\r\n3\r\n:3\r\n");
  store.row_count_max = 2;
  EXPECT_EQ(Run("RANGE a z"), "-ERR too large: page\r\n");
  store.row_count_max = 3;
  EXPECT_EQ(Run("RANGE a z REV"), Encoding({"c", "3", "b", "2", "a", "1"}));
}

TEST_F(Commands, ReadsAtASnapshotInTheOrderOfThePipeline) {
  const std::string opened = Run("SET b 1\nSNAPSHOT OPEN b d\nSET b 2\nSET c 2");
  ASSERT_EQ(store.snapshots.size(), 1);
  const std::string id = store.snapshots.begin()->first;
  EXPECT_EQ(opened, fmt::format("{0}${1}\r\n{2}\r\n{0}{0}", kOk, id.size(), id));
  EXPECT_EQ(store.snapshots[id].ttl, 60s);

  for (const char* outside : {"a c", "c e", "c ''", "x y LIMIT 0"}) {
    EXPECT_THAT(Run(fmt::format("RANGE {} AT {}", outside, id)), StartsWith("-ERR the interval"));
  }
  EXPECT_EQ(Run("RANGE d d AT " + id), "*0\r\n");
  const std::string read = "RANGE b d at " + id + " LIMIT 5\n";
  EXPECT_EQ(Run("RANGE b d LIMIT 0 AT " + id), "*0\r\n");
  EXPECT_THAT(Run(read + "snapshot close " + id + "\n" + read),
              StartsWith(Encoding({"b", "1"}) + kOk + "-EXPIRED "));
  EXPECT_THAT(Run("RANGE b d LIMIT 0 AT " + id), StartsWith("-EXPIRED "));
  EXPECT_THAT(Run("RANGE d d AT " + id), StartsWith("-EXPIRED "));
  EXPECT_THAT(Run("SNAPSHOT CLOSE " + id), StartsWith("-EXPIRED "));

  Run("SNAPSHOT OPEN '' '' ttl 86400");
  EXPECT_EQ(store.snapshots.begin()->second.ttl, 24h);
}

TEST_F(Commands, RunsATransactionAtExec) {
  EXPECT_EQ(Run("MULTI\nSET {g}a 1\nPING"), "+OK\r\n+QUEUED\r\n+QUEUED\r\n");
  Run("GET {g}a\nSET {g}a 2 NX\nMSET {g}b 2 {g}c 3\nECHO hi\nMGET {g}b {g}d\nDEL {g}c");
  EXPECT_TRUE(store.data.empty());
  EXPECT_EQ(
      Run("EXEC"),
      "*8\r\n+OK\r\n+PONG\r\n$1\r\n1\r\n$-1\r\n+OK\r\n$2\r\nhi\r\n*2\r\n$1\r\n2\r\n$-1\r\n:1\r\n");
  EXPECT_EQ(Run("MULTI\nEXEC"), "+OK\r\n*0\r\n");
  EXPECT_THAT(Run("MULTI\nMULTI\nPING\nEXEC"), EndsWith("nested\r\n+QUEUED\r\n*1\r\n+PONG\r\n"));
  EXPECT_EQ(Run("MULTI\nGET {g}a\nEXEC"), "+OK\r\n+QUEUED\r\n*1\r\n$1\r\n1\r\n");
}

TEST_F(Commands, AppliesNothingOfARefusedOrDiscardedTransaction) {
  const std::string large = Encoding({"SET", "k", std::string(kValueSizeMax, 'v')});
  std::string too_many;
  for (int i = 0; i < 9; ++i) too_many += large;
  for (const std::string& bad :
       {std::string("NOPE\n"), std::string("SET k v EX 0\n"), std::string("RANGE a b\n"), too_many,
        Encoding({"SET", "k", std::string(kValueSizeMax + 1, 'v')})}) {
    EXPECT_THAT(Ask("MULTI\nSET k 1\n" + bad + "SET k 2\nEXEC\n"), HasSubstr("\r\n-EXECABORT "));
  }
  EXPECT_THAT(Run("MULTI\nSET k 1\nDISCARD\nGET k"), EndsWith("+OK\r\n$-1\r\n"));
  EXPECT_THAT(Run("MULTI\nSET k 1\nRESET\nGET k"), EndsWith("+RESET\r\n$-1\r\n"));
}

TEST_F(Commands, ReadsARange) {
  store.data = {{"a", "1"}, {"b", "2"}, {"c", "3"}};
  EXPECT_EQ(Run("RANGE a c"), Encoding({"a", "1", "b", "2"}));
  EXPECT_EQ(Run("RANGE b ''"), Encoding({"b", "2", "c", "3"}));
  EXPECT_EQ(Run("RANGE '' '' rev LIMIT 2"), Encoding({"c", "3", "b", "2"}));
  EXPECT_EQ(Run("RANGE c a\nRANGE a c LIMIT 0"), "*0\r\n*0\r\n");
}

TEST_F(Commands, PagesInReverseDownToTheEmptyKey) {
  store.data = {{"", "v"}, {"a", "v"}, {"b", "v"}, {"c", "v"}, {"z", "v"}};
  const std::string start;
  std::vector<std::string> keys;
  for (std::string end = "m"; keys.size() < 10; end = keys.back()) {
    const std::vector<std::string> lines =
        absl::StrSplit(Ask(Encoding({"RANGE", start, end, "LIMIT", "2", "REV"})), "\r\n");
    for (size_t i = 2; i < lines.size(); i += 4) keys.push_back(lines[i]);
    if (lines[0] != "*4" || keys.back() == start) break;
  }
  EXPECT_THAT(keys, ElementsAre("c", "b", "a", ""));
}

TEST_F(Commands, ScansEachKeyOnceAcrossConnections) {
  std::vector<std::string> keys = {
      "",  "a",    std::string("a\0", 2),           std::string(kKeySizeMax, 'b'),
      "c", "\xff", std::string(kKeySizeMax, '\xff')};
  for (const std::string& key : keys) store.data[key] = "v";
  EXPECT_EQ(ScanAll({"COUNT", "1"}), keys);
  EXPECT_EQ(ScanAll({}), keys);
  EXPECT_THAT(ScanAll({"MATCH", "\xff*", "COUNT", "1"}), ElementsAre(keys[5], keys[6]));
}

TEST_F(Commands, ScanReadsOnlyThePrefixAndShortensAnOversizedPage) {
  for (int i = 0; i < 1000; ++i) store.data[fmt::format("trip/{:03}", i)] = "v";
  EXPECT_THAT(ScanAll({"MATCH", "trip/4[12]7"}), ElementsAre("trip/417", "trip/427"));
  EXPECT_EQ(store.rows_scanned, 100);
  store.row_count_max = 63;
  EXPECT_EQ(ScanAll({"COUNT", "500"}).size(), 1000);
}

TEST_F(Commands, ScanKeepsWhatItHasRead) {
  for (int i = 0; i < 1000; ++i) store.data[fmt::format("{:0300}", i)] = "v";
  EXPECT_EQ(ScanAll({"MATCH", std::string(290, '0') + "*", "COUNT", "500"}).size(), 1000);
  EXPECT_EQ(std::exchange(store.rows_scanned, 0), 1000);
  store.row_count_max = 400;
  EXPECT_EQ(ScanAll({"COUNT", "500"}).size(), 1000);
  EXPECT_LT(store.rows_scanned, 1010);
}

TEST_F(Commands, ScanEndsAPageEarlyOnACostlyPattern) {
  for (char c = 'a'; c < 'k'; ++c) store.data[std::string(kKeySizeMax, c)] = "v";
  const std::vector<std::string> options = {"MATCH", "*" + std::string(2000, '?'), "COUNT", "100"};
  std::string cursor = "0";
  EXPECT_EQ(Page(cursor, options).size(), 1);
  EXPECT_EQ(ScanAll(options).size(), 10);
}

TEST_F(Commands, ScansOnlyStrings) {
  store.data["k"] = "v";
  EXPECT_THAT(ScanAll({"TYPE", "STRING"}), ElementsAre("k"));
  EXPECT_THAT(ScanAll({"TYPE", "hash"}), ElementsAre());
}

TEST_F(Commands, DescribesAKeyInTheOrderOfThePipeline) {
  const std::string commands = "SET k abc\nTYPE k\nSTRLEN k\nGET k\nUNLINK k\nTYPE k\nSTRLEN k\n";
  const std::string replies = "+OK\r\n+string\r\n:3\r\n$3\r\nabc\r\n:1\r\n+none\r\n:0\r\n";
  EXPECT_EQ(Ask(commands), replies);
  EXPECT_THAT(Run("MULTI\n" + commands + "EXEC"), EndsWith("*7\r\n" + replies));
  store.data["k"] = "v";
  EXPECT_EQ(Run("GET k\nSTRLEN k\nGET k\nTYPE k"), "$1\r\nv\r\n:1\r\n$1\r\nv\r\n+string\r\n");
}

TEST_F(Commands, ListsAndCountsKeysOrSaysThatThereAreTooMany) {
  EXPECT_EQ(Run("KEYS *\nDBSIZE\nSET a 1\nKEYS *\nDBSIZE\nDEL a\nDBSIZE"),
            "*0\r\n:0\r\n+OK\r\n*1\r\n$1\r\na\r\n:1\r\n:1\r\n:0\r\n");
  for (int i = 0; i < 1000; ++i) store.data[fmt::format("trip/{:03}", i)] = "v";
  EXPECT_EQ(Run("DBSIZE"), ":1000\r\n");
  store.row_count_max = 100;
  EXPECT_EQ(Run("KEYS trip/4[19]7"), Encoding({"trip/417", "trip/497"}));
  for (const char* line : {"KEYS *7", "DBSIZE"}) {
    EXPECT_THAT(Run(line), AllOf(StartsWith("-ERR "), HasSubstr("use SCAN")));
  }
}

TEST_F(Commands, RefusesKeysWithACostlyPattern) {
  store.data[std::string(kKeySizeMax, 'a')] = "v";
  EXPECT_THAT(Run("KEYS *" + std::string(2000, '?') + "b"), StartsWith("-ERR the pattern"));
  EXPECT_EQ(Run("KEYS *" + std::string(2000, 'b')), "*0\r\n");
}

TEST_F(Commands, NamesEachFailureOfTheStore) {
  using enum Status::Code;
  for (const auto& [code, prefix] : {std::pair{kBusy, "BUSY"},
                                     {kUnknown, "UNKNOWN"},
                                     {kExpired, "EXPIRED"},
                                     {kInvalid, "ERR"},
                                     {kDamaged, "ERR"}}) {
    Send("SET k v\n");
    store.AnswerAll({code, "a\r\nreason"});
    EXPECT_EQ(Ask(""), fmt::format("-{} a  reason\r\n", prefix));
  }
}

TEST_F(Commands, ChangesProtocolInMidPipeline) {
  EXPECT_THAT(Run("GET k\nHELLO 3\nGET k\nCONFIG GET save\nRESET\nGET k"),
              AllOf(StartsWith("$-1\r\n%7\r\n"), HasSubstr("proto\r\n:3\r\n"),
                    EndsWith("_\r\n%1\r\n$4\r\nsave\r\n$0\r\n\r\n+RESET\r\n$-1\r\n")));
  EXPECT_THAT(Run("HELLO"), StartsWith("*14\r\n"));
  EXPECT_THAT(Run("HELLO 4"), StartsWith("-NOPROTO "));
}

TEST_F(Commands, AnswersHandshakes) {
  EXPECT_EQ(Run("CLIENT SETINFO LIB-NAME x\nSELECT 0"), "+OK\r\n+OK\r\n");
  EXPECT_EQ(Run("CLIENT GETNAME\nCLIENT SETNAME n\nCLIENT GETNAME"), "$-1\r\n+OK\r\n$1\r\nn\r\n");
  EXPECT_NE(Run("CLIENT ID"), Ask(Connect(), "CLIENT ID\n"));
  EXPECT_THAT(Run("INFO"), AllOf(HasSubstr("\r\nloading:0\r\n"), HasSubstr(":compute-7\r\n")));
  EXPECT_THAT(Run("INFO server"), Not(HasSubstr("loading")));
  EXPECT_EQ(Run("CONFIG GET append*"), Encoding({"appendonly", "yes"}));
  EXPECT_THAT(Run("CONFIG GET * " + std::string(kKeySizeMax, '*')), StartsWith("-ERR "));
  EXPECT_EQ(
      Run("COMMAND INFO ping nope"),
      "*2\r\n*10\r\n$4\r\nping\r\n:-1\r\n*0\r\n:0\r\n:0\r\n:0\r\n*0\r\n*0\r\n*0\r\n*0\r\n$-1\r\n");
  EXPECT_THAT(
      Run("COMMAND INFO mset"),
      AllOf(StartsWith("*1\r\n*10\r\n$4\r\nmset\r\n:-3\r\n*1\r\n+write\r\n:1\r\n:-1\r\n:2\r\n"),
            EndsWith("lastkey\r\n:-1\r\n$7\r\nkeystep\r\n:2\r\n$5\r\nlimit\r\n:0\r\n*0\r\n")));
}

TEST(Password, GuardsEveryCommandUntilGiven) {
  Rig rig("secret");
  for (const char* line : {"GET k", "SET k v", "PING", "INFO", "MULTI", "HELLO 3"}) {
    EXPECT_THAT(rig.Run(line), StartsWith("-NOAUTH ")) << line;
  }
  for (const char* line : {"AUTH secre", "AUTH secrets", "AUTH ''", "AUTH other secret",
                           "HELLO 3 AUTH default wrong"}) {
    EXPECT_THAT(rig.Run(line), StartsWith("-WRONGPASS ")) << line;
    EXPECT_THAT(rig.Run("GET k"), StartsWith("-NOAUTH ")) << line;
  }
  EXPECT_EQ(rig.Ask("AUTH secret\n" + Encoding({"SET", "k", std::string(100'000, 'v')})),
            "+OK\r\n+OK\r\n");
  EXPECT_THAT(rig.Run("RESET\nGET k"), HasSubstr("-NOAUTH "));
  EXPECT_THAT(rig.Run("HELLO 3 AUTH default secret\nGET none"), EndsWith("_\r\n"));
}

TEST(Glob, MatchesAsRedisDoes) {
  for (const auto& [pattern, text] : {std::pair{"", ""},
                                      {"*", ""},
                                      {"[a-]", "_"},
                                      {"[a-]x]", "x"},
                                      {"[\\a-c]", "-"},
                                      {"[A-\\]", "\\"},
                                      {"[\x80-\xff]", "\x90"},
                                      {"h?llo", "hello"},
                                      {"*ab*c", "aabxabc"},
                                      {"[a-c]x", "bx"},
                                      {"[c-a]", "b"},
                                      {"[^e]", "a"},
                                      {"a\\*", "a*"},
                                      {"[\\]]", "]"},
                                      {"a\\", "a\\"},
                                      {"[a-\xff]", "0"}}) {
    EXPECT_TRUE(GlobMatches(pattern, text)) << pattern;
    EXPECT_THAT(text, StartsWith(GlobPrefix(pattern)));
  }
  for (const auto& [pattern, text] : {std::pair{"", "a"},
                                      {"?", ""},
                                      {"**", ""},
                                      {"[a-]", "-"},
                                      {"[\\a-c]", "b"},
                                      {"[a-\xff]", "\x90"},
                                      {"*ab", "aba"},
                                      {"[^e]", "e"},
                                      {"a\\*", "ab"},
                                      {"[", "["},
                                      {"a", "A"}}) {
    EXPECT_FALSE(GlobMatches(pattern, text)) << pattern;
  }
}

TEST(CursorTable, KeepsAWaitingCursorThroughALongScanButIsBounded) {
  CursorTable table(4 * kKiB);
  const uint64_t slow = table.Add("slow", 7);
  const uint64_t first = table.Add("first", 7);
  EXPECT_EQ(table.Use(first), "first");
  EXPECT_EQ(table.Use(first), "first");
  for (uint64_t i = 100; i < 1000; ++i) EXPECT_EQ(table.Use(table.Add("fast", i)), "fast");
  EXPECT_EQ(table.Use(first), std::nullopt);
  EXPECT_EQ(table.Use(slow), "slow");

  const uint64_t abandoned = table.Add("abandoned", UINT64_MAX);
  for (uint64_t i = 1000; i < 2000; ++i) table.Add("later", i);
  EXPECT_EQ(table.Use(abandoned), std::nullopt);
}

}  // namespace
}  // namespace weir::resp
