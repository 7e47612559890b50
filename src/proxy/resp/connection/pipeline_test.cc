#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "common/base/hash.h"
#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr Status kBusy = {Status::Code::kBusy, "full"};

std::string Bulk(const std::string& bytes) {
  return fmt::format("${}\r\n{}\r\n", bytes.size(), bytes);
}

TEST(Pipeline, AlternatesOnAHotKeyInFewRoundTrips) {
  Rig rig;
  rig.store.data["k"] = "0";
  std::string expected;
  for (int i = 0; i < 2000; ++i) {
    rig.peer.unsent.Append(fmt::format("GET k\nSET k {}\n", i + 1));
    expected += Bulk(std::to_string(i)) + "+OK\r\n";
  }
  EXPECT_LT(rig.Settle(), 30);
  EXPECT_EQ(rig.peer.received, expected);
}

TEST(Pipeline, SharesOneLookupAmongGetsThatArrivedTogether) {
  Rig rig;
  rig.Send("GET k\nGET k\nGET k\n");
  EXPECT_EQ(rig.store.pending_count(), 1);
  EXPECT_EQ(rig.Settle(), 1);
  EXPECT_EQ(rig.peer.received, "$-1\r\n$-1\r\n$-1\r\n");
}

TEST(Pipeline, NeverAnswersFromWhatWasSentBeforeTheGetArrived) {
  for (const char* ahead : {"SET k mine\n", "GET k\n", "SET k mine\nGET k\n"}) {
    Rig rig;
    rig.Send(ahead);
    rig.store.Step(0);
    rig.store.data["k"] = "theirs";
    rig.Send("GET k\n");
    EXPECT_THAT(rig.Ask(""), EndsWith(Bulk("theirs"))) << ahead;
  }
}

TEST(Pipeline, GetsOfAKeyThatArriveApartShareARoundTrip) {
  Rig rig;
  rig.store.data["k"] = "v";
  rig.Run("GET k");
  for (int i = 0; i < 3; ++i) rig.Send("GET k\n");
  EXPECT_EQ(rig.Settle(), 1);
  EXPECT_EQ(rig.peer.received, Bulk("v") + Bulk("v") + Bulk("v"));
}

TEST(Pipeline, AGetThatMayHaveBeenReadFirstIsSentAgain) {
  for (const bool in_new_epoch : {false, true}) {
    Rig rig;
    rig.store.data["k"] = "old";
    rig.Run("GET k");
    for (int i = 0; i < 2; ++i) rig.Send("GET k\n");
    ASSERT_EQ(rig.store.pending_count(), 2);
    rig.store.Step(1);
    rig.store.data["k"] = "new";
    if (in_new_epoch) rig.store.now = {2, 0};  // After a join, positions may be lower.
    EXPECT_EQ(rig.Ask(""), Bulk("new") + Bulk("new"));
  }
}

TEST(Pipeline, OneWhoseAnswerComesFirstTakesTheLaterOfTheTwo) {
  for (const bool is_read_first : {false, true}) {
    Rig rig;
    rig.store.data["k"] = "old";
    rig.Run("GET k");
    for (int i = 0; i < 2; ++i) rig.Send("GET k\n");
    rig.store.Step(is_read_first ? 1 : 0);
    rig.store.data["k"] = "new";
    rig.store.Step(is_read_first ? 0 : 1);
    rig.store.Step(1);
    rig.Turn();
    EXPECT_EQ(rig.Settle(), 1);
    EXPECT_EQ(rig.peer.received, Bulk(is_read_first ? "new" : "old") + Bulk("new"));
  }
}

std::pair<std::string, std::string> KeysWithOneHash(Rig& rig) {
  rig.Run("GET k");
  // The connection's first party is its seed.
  std::map<uint32_t, std::string> by_hash;
  std::string first;
  std::string second;
  for (int number = 0; first == second; ++number) {
    second = std::to_string(number);
    first = by_hash.try_emplace(Hash(second, rig.store.party), second).first->second;
  }
  return {first, second};
}

TEST(Pipeline, NoWritePassesAGetByWayOfAnotherKeyWithItsHash) {
  Rig rig;
  const auto [first, second] = KeysWithOneHash(rig);
  rig.Send(fmt::format("GET {0}\nSET {1} 1\nSET {0} 2\n", first, second));
  EXPECT_EQ(rig.store.pending_count(), 1);
}

TEST(Pipeline, KeysWithTheSameHashKeepTheirOwnValues) {
  Rig rig;
  const auto [first, second] = KeysWithOneHash(rig);
  rig.store.data = {{first, "first"}, {second, "second"}};
  for (const std::string& key : {first, second}) rig.Send("GET " + key + "\n");
  EXPECT_EQ(rig.store.pending_count(), 1);
  rig.store.AnswerLast();
  EXPECT_EQ(rig.Ask(""), Bulk("first") + Bulk("second"));
  EXPECT_EQ(rig.Ask(fmt::format("SET {0} new\nGET {1}\nGET {0}\n", first, second)),
            "+OK\r\n" + Bulk("second") + Bulk("new"));
}

TEST(Pipeline, ReadsTheStoreBehindAFailedSetUnlessALaterOneHasGone) {
  Rig rig;
  rig.store.data["k"] = "old";
  rig.Send("SET k 1\nGET k\nGET k\n");
  rig.store.AnswerAll(kBusy);
  EXPECT_EQ(rig.Ask(""), "-BUSY full\r\n" + Bulk("old") + Bulk("old"));

  rig.Send("SET k 1\nGET k\nSET k 2\nGET k\n");
  rig.store.Step(0, kBusy);
  EXPECT_EQ(rig.Ask(""),
            "-BUSY full\r\n-BUSY the write ahead of this read failed\r\n+OK\r\n" + Bulk("2"));
}

TEST(Pipeline, AfterAnUnknownOutcomeAWritePassesNoneFromBefore) {
  Rig rig;
  rig.Send("SET other 1\nSET k 1\n");
  rig.store.Step(0, {Status::Code::kUnknown, "no answer"});
  rig.store.Step(0);
  rig.Send("SET k 2\nSET j 1\nSET j 2\n");
  EXPECT_EQ(rig.store.pending_count(), 3);
  EXPECT_THAT(rig.Ask("GET k\n"), EndsWith("+OK\r\n+OK\r\n+OK\r\n+OK\r\n" + Bulk("2")));
}

TEST(Pipeline, NorDoesItPassThemBehindALaterGet) {
  Rig rig;
  rig.Run("GET k");
  rig.Send("SET other 1\nSET k 1\n");
  rig.store.Step(0, {Status::Code::kUnknown, "no answer"});
  rig.store.Step(0);
  rig.Send("GET k\nSET k 2\n");
  EXPECT_EQ(rig.store.pending_count(), 1);
}

TEST(Pipeline, NorDoesItPassThemBehindALaterRider) {
  Rig rig;
  // Until it has seen small values, a connection sends few lookups at once.
  std::string commands = "SET other 1\nSET k 1\nGET k\n";
  for (int i = 0; i < 100; ++i) commands += fmt::format("GET x{}\n", i);
  rig.Send(commands + "GET k\nSET k 2\n");
  ASSERT_LT(rig.store.pending_count(), 100);
  rig.store.Step(0, {Status::Code::kUnknown, "no answer"});
  rig.store.Step(0);
  for (int turn = 0; turn < 200; ++turn) {
    rig.Turn();
    ASSERT_GT(rig.store.pending_count(), 0);
    if (rig.store.pending_count() > 1) rig.store.AnswerLast();
  }
  EXPECT_FALSE(rig.store.data.contains("k"));
  EXPECT_THAT(rig.Ask("GET k\n"), EndsWith(Bulk("1") + "+OK\r\n" + Bulk("2")));
}

// Copying the large values takes several turns, and the DEL arrives between two of them.
TEST(Pipeline, AWriteWaitsForTheGetsBehindASetThatHasFailed) {
  Rig rig;
  rig.store.data = {{"k", "old"}, {"large", std::string(kValueSizeMax, 'x')}};
  rig.Run("GET k");  // So that small values are expected, and all the commands are begun at once.
  std::string commands = "SET k new\nGET k\n";
  for (int i = 0; i < 10; ++i) commands += "GET large\n";
  rig.Send(commands + "GET k\n");
  rig.store.Step(0, kBusy);
  rig.store.AnswerAll();
  rig.Send("DEL k\n");
  rig.store.Step(rig.store.pending_count() - 1);
  const std::string replies = rig.Ask("");
  EXPECT_EQ(replies.substr(0, 21), "-BUSY full\r\n" + Bulk("old"));
  EXPECT_EQ(replies.substr(replies.size() - 13), Bulk("old") + ":1\r\n");
}

TEST(Pipeline, APacedLoopSendsAShortPipelinesRepliesTogetherButNotLate) {
  for (const bool is_paced : {false, true}) {
    Rig rig;
    rig.loop.set_spacing(is_paced ? 1ms : 0ms);
    const auto answer_one = [&] {
      rig.store.Step(0);
      rig.store.Step(0);
      rig.Turn(1ms);
      return std::exchange(rig.peer.received, "");
    };
    rig.Send("GET a\nSET b 1\n");
    EXPECT_EQ(answer_one(), is_paced ? "" : "$-1\r\n");
    EXPECT_EQ(answer_one(), is_paced ? "$-1\r\n+OK\r\n" : "+OK\r\n");
    rig.Send("SET a 1\nSET stuck 1\n");
    const std::string early = answer_one();
    rig.Turn(30ms);
    EXPECT_EQ(early + rig.peer.received, "+OK\r\n");
    rig.Settle();
  }
}

TEST(Pipeline, AScanHoldsUpOnlyItsOwnKeys) {
  Rig rig;
  rig.Send("SET b 1\nRANGE a c\nSET a 2\nSET c 3\nGET d\nRANGE e f\n");
  EXPECT_EQ(rig.store.pending_count(), 4);
  EXPECT_THAT(rig.Ask(""), HasSubstr(Encoding({"b", "1"})));
}

TEST(Pipeline, ScansOfOneIntervalKeepTheirOrderWhateverTheirLimit) {
  Rig rig;
  rig.store.data = {{"a", "1"}, {"z", "1"}};
  rig.Send("RANGE a '' LIMIT 1\nRANGE a '' LIMIT 1 REV\n");
  rig.store.Step(rig.store.pending_count() - 1);
  rig.store.data = {{"a", "2"}, {"z", "2"}};
  EXPECT_EQ(rig.Ask(""), Encoding({"a", "2"}) + Encoding({"z", "2"}));
}

TEST(Pipeline, CommandsThatArriveApartShareARoundTrip) {
  Rig rig;
  rig.store.data["k"] = "0";
  rig.Run("GET k");
  for (const char* command : {"GET k\n", "SET k 1\n", "GET k\n", "SET k 2\n", "SET k 3\n",
                              "EXISTS k\n", "DEL k\n", "SET j 4\n", "RANGE a k\n", "RANGE a k\n"}) {
    rig.Send(command);
  }
  EXPECT_EQ(rig.Settle(), 1);
  EXPECT_EQ(rig.peer.received, Bulk("0") + "+OK\r\n" + Bulk("1") +
                                   "+OK\r\n+OK\r\n:1\r\n:1\r\n+OK\r\n" + Encoding({"j", "4"}) +
                                   Encoding({"j", "4"}));
}

TEST(Pipeline, WithOlderNodesReadsAndWritesWaitForEachOther) {
  for (const auto& [first, second] :
       {std::pair("GET k\n", "SET k 1\n"), {"SET k 1\n", "GET k\n"}}) {
    Rig rig;
    rig.store.has_order = false;
    rig.Run("GET k");
    rig.Send(first);
    rig.Send(second);
    EXPECT_EQ(rig.store.pending_count(), 1);
  }
}

TEST(Pipeline, NoWritePassesAGetFromBeforeAnUpgradeBehindALaterOne) {
  Rig rig;
  rig.store.has_order = false;
  rig.Run("GET k");
  rig.Send("GET k\n");
  rig.store.has_order = true;
  for (const char* command : {"GET k\n", "SET k 1\n"}) rig.Send(command);
  EXPECT_EQ(rig.store.pending_count(), 2);
}

TEST(Pipeline, AGetThatWasPassedIsReadAtTheMarkOfTheFirstWriteThatLanded) {
  Rig rig;
  rig.store.data["k"] = "old";
  rig.Run("GET k");
  rig.Send("GET k\nSET k 1\nSET k 2\nSET k 3\n");
  ASSERT_EQ(rig.store.pending_count(), 4);
  rig.store.Step(1, kBusy);
  rig.store.Step(2);
  rig.store.Step(3);
  EXPECT_EQ(rig.Ask(""), Bulk("old") + "-BUSY full\r\n+OK\r\n+OK\r\n");

  // For a while, writes then wait.
  for (const size_t count : {1, 2}) {
    rig.Send("GET k\nSET k 4\n");
    EXPECT_EQ(rig.store.pending_count(), count);
    rig.Settle();
    rig.Turn(1s);
  }
}

TEST(Pipeline, OneThatAWriteInDoubtMayHavePassedIsRefused) {
  Rig rig;
  rig.Send("GET k\nSET k 1\nSET k 2\n");
  rig.store.Step(1, {Status::Code::kUnknown, "no answer"});
  rig.store.data["k"] = "1";
  rig.store.Step(2);
  EXPECT_THAT(rig.Ask(""), testing::StartsWith("-BUSY a later write"));
}

TEST(Pipeline, AGetThatWasReadInTimeDoesNotWaitForTheWriteBehindIt) {
  Rig rig;
  rig.Send("GET k\nSET k 1\n");
  rig.store.Step(0);
  rig.store.Step(0);
  rig.Turn();
  EXPECT_EQ(rig.peer.received, "$-1\r\n");
  rig.Settle();
}

TEST(Pipeline, AGetBehindAFailedWriteStillFollowsTheOneBeforeThat) {
  Rig rig;
  rig.Run("GET k");
  for (const char* command : {"SET k 1\n", "SET k 2\n", "GET k\n"}) rig.Send(command);
  ASSERT_EQ(rig.store.pending_count(), 3);
  rig.store.Step(1, kBusy);
  rig.store.Step(2);
  EXPECT_EQ(rig.Ask(""), "+OK\r\n-BUSY full\r\n" + Bulk("1"));
}

TEST(Pipeline, NoRiderReadsTheStoreOnceAWriteMayHavePassedAGetBehindIt) {
  Rig rig;
  rig.Run("GET k");
  for (const char* commands : {"SET k 1\nGET k\n", "GET k\n", "SET k 2\n"}) rig.Send(commands);
  rig.store.Step(0, kBusy);
  EXPECT_THAT(rig.Ask(""), testing::Not(HasSubstr(Bulk("2"))));
}

// Random commands, with the replies that running them one at a time would give.
class Model {
 public:
  static std::vector<std::string> Draw(std::mt19937_64& random, size_t key_count, bool in_multi) {
    const auto key = [&] { return fmt::format("{{g}}{}", random() % key_count); };
    const std::string value = std::to_string(random() % 1000);
    switch (random() % (in_multi ? 14 : 17)) {
      case 0:
        return {"DEL", key(), key()};
      case 1:
        return {"EXISTS", key()};
      case 2:
        return {"MGET", key(), key()};
      case 3:
        return {"MSET", key(), value, key(), value};
      case 4:
        return {"SET", key(), value, "NX"};
      case 5:
        return {"ECHO", value};
      case 14:
        return {"RANGE", key(), key()};
      case 15:
      case 16:
        return {"RANGE", key(), "~", "LIMIT", "1"};
      default:
        return random() % 2 == 0 ? std::vector<std::string>{"GET", key()}
                                 : std::vector<std::string>{"SET", key(), value};
    }
  }

  std::string Run(const std::vector<std::string>& words) {
    const std::string& name = words[0];
    if (name == "ECHO") return Bulk(words[1]);
    if (name == "GET") return Read(words[1]);
    if (name == "MGET") return "*2\r\n" + Read(words[1]) + Read(words[2]);
    if (name == "EXISTS") return fmt::format(":{}\r\n", data.count(words[1]));
    if (name == "DEL") return fmt::format(":{}\r\n", data.erase(words[1]) + data.erase(words[2]));
    if (name == "RANGE") {
      std::vector<std::string> rows;
      for (const auto& [key, value] : data) {
        if (key >= words[1] && key < words[2]) rows.insert(rows.end(), {key, value});
      }
      if (words.size() > 3 && !rows.empty()) rows.resize(2);
      return Encoding(rows);
    }
    if (words.back() == "NX" && data.contains(words[1])) return "$-1\r\n";
    data[words[1]] = words[2];
    if (name == "MSET") data[words[3]] = words[4];
    return "+OK\r\n";
  }

  std::map<std::string, std::string, std::less<>> data;

 private:
  std::string Read(const std::string& key) {
    return data.contains(key) ? Bulk(data[key]) : "$-1\r\n";
  }
};

// Lets the store take random steps, some of them refusals, between turns.
void Churn(Rig& rig, std::mt19937_64& random, bool refusals) {
  rig.Turn(1ms);
  for (uint64_t steps = random() % 8; steps > 0 && rig.store.pending_count() > 0; --steps) {
    rig.store.Step(random() % rig.store.pending_count(),
                   refusals && random() % 8 == 0 ? kBusy : Status());
  }
}

TEST(Pipeline, RandomPipelinesAnswerAsIfRunOneAtATime) {
  for (uint64_t seed = 0; seed < 1800; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Rig rig;
    rig.peer.packet_size = 1 + random() % (seed % 3 == 0 ? 30 : 1000);
    const size_t key_count = 1 + random() % 8;
    const bool refusals = seed % 2 == 0;
    if (seed >= 1500) rig.loop.set_spacing(1ms);
    rig.store.has_order = seed % 5 != 0;

    // An entry of more than one command is a transaction.
    std::vector<std::vector<std::vector<std::string>>> script(100);
    for (auto& entry : script) {
      entry.resize(random() % 10 == 0 ? 2 : 1);
      if (entry.size() > 1) rig.peer.unsent.Append("MULTI\n");
      for (auto& words : entry) {
        words = Model::Draw(random, key_count, entry.size() > 1);
        rig.peer.unsent.Append(Encoding(words));
      }
      if (entry.size() > 1) rig.peer.unsent.Append("EXEC\n");
    }
    rig.peer.unsent.Append("QUIT\n");
    for (int turns = 0; !rig.peer.finished; ++turns) {
      ASSERT_LT(turns, 100'000);
      Churn(rig, random, refusals);
    }

    Model model;
    std::string_view replies = rig.peer.received;
    for (const auto& entry : script) {
      if (entry.size() > 1) replies.remove_prefix(strlen("+OK\r\n+QUEUED\r\n+QUEUED\r\n"));
      if (refusals && replies.starts_with("-BUSY ")) {
        replies.remove_prefix(replies.find('\n') + 1);
        continue;
      }
      std::string expected = entry.size() > 1 ? "*2\r\n" : "";
      for (const auto& words : entry) expected += model.Run(words);
      ASSERT_EQ(replies.substr(0, expected.size()), expected) << entry[0][0];
      replies.remove_prefix(expected.size());
    }
    ASSERT_EQ(replies, "+OK\r\n");
    ASSERT_EQ(rig.store.data, model.data);
  }
}

TEST(Pipeline, ReadsAreFreshAndNeverGoBackWhileAnotherClientWrites) {
  // All but the first two return k's value. Half of the runs use only the first five.
  // A further third uses only GET.
  const char* const reads[] = {"RANGE a '' LIMIT 1\n",
                               "RANGE '' '' LIMIT 1 REV\n",
                               "RANGE b '' LIMIT 1\n",
                               "RANGE a '' LIMIT 2\n",
                               "RANGE '' '' LIMIT 2 REV\n",
                               "RANGE k l\n",
                               "GET k\n",
                               "GET k\n",
                               "GET k\n",
                               "MGET k j\n"};
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    Rig rig;
    rig.store.data = {{"a", ""}, {"z", ""}};
    std::vector<int> version_at_arrival;
    for (int version = 0; version < 200; ++version) {
      rig.store.data["k"] = fmt::format("v{}", version);
      for (uint64_t count = random() % 3; count > 0; --count) {
        const size_t index = seed >= 200 ? 6 : random() % (seed % 2 == 0 ? 5 : std::size(reads));
        rig.peer.unsent.Append(reads[index]);
        if (index >= 2) version_at_arrival.push_back(version);
      }
      Churn(rig, random, false);
    }
    const std::vector<std::string> pieces = absl::StrSplit(rig.Ask(""), 'v');
    ASSERT_EQ(pieces.size(), version_at_arrival.size() + 1);
    for (int previous = 0, i = 0; const int arrival : version_at_arrival) {
      const int version = std::stoi(pieces[++i]);
      ASSERT_GE(version, std::max(std::exchange(previous, version), arrival)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace weir::resp
