#include "protocol/quorum/verdict.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

namespace weir::quorum {
namespace {

using wire::Standing;
using enum Verdict::Kind;

// Every log names disk id 1 and boot id 1 of every node. The range is new, unless it is `old`.
log::Identities IdentitiesOf(bool old) {
  log::Identities identities;
  for (const char* node : {"a", "b", "c", "d"}) identities.latest.push_back({node, 1, 1});
  if (!old) identities.founders = identities.latest;
  return identities;
}

constexpr uint64_t kDoubtful = uint64_t{7} << wire::DiskDoubt::kShift;  // A boot id.

const std::map<std::string, Copy, std::less<>> kCopies = {
    {"voter", {Standing::kVoter, false, {1, {1}}}},
    {"resumed", {Standing::kVoter, false, {1, {2, 1}}}},
    // Its reply is outdated, or it resumed from a clean stop for the second time.
    {"stranger", {Standing::kVoter, false, {1, {3}}}},
    {"restarted", {Standing::kRestarted, false, {1, {2}}}},
    {"spared", {Standing::kRestarted, false, {2, {2}}}},  // Its node lost some other range.
    {"forgetful", {Standing::kForgetful, false, {2, {2}}}},
    {"unvouched", {Standing::kUnvouched, false, {1, {kDoubtful}, {{7}}}}},
    // These hold nothing.
    {"asleep-unvouched", {Standing::kEmpty, false, {1, {kDoubtful}, {{7}}}}},
    {"asleep", {Standing::kEmpty, false, {1, {1}}}},
    {"asleep-resumed", {Standing::kEmpty, false, {1, {2, 1}}}},
    {"asleep-restarted", {Standing::kEmpty, false, {1, {2}}}},
    {"wiped", {Standing::kEmpty, false, {2, {2}}}},
    {"freed", {Standing::kEmpty, true, {1, {1}}}},
};

TEST(Judge, TrustsAReplyAsFarAsTheLogKnowsItsNode) {
  constexpr Standing kVotes = Standing::kVoter;
  constexpr Standing kWaits = Standing::kRestarted;
  constexpr Standing kLost = Standing::kForgetful;
  const std::tuple<const char*, Standing, Standing, Standing> rows[] = {
      // In a new range, in an old one, and in one whose log names nobody.
      {"voter", kVotes, kVotes, kWaits},
      {"resumed", kVotes, kVotes, kWaits},
      {"stranger", kWaits, kWaits, kWaits},
      {"restarted", kWaits, kWaits, kWaits},
      {"spared", kWaits, kWaits, kWaits},
      {"forgetful", kLost, kLost, kLost},
      {"asleep", kVotes, kLost, kLost},
      {"asleep-resumed", kVotes, kLost, kLost},
      {"asleep-restarted", kWaits, kLost, kLost},
      {"wiped", kLost, kLost, kLost},
      {"freed", kLost, kLost, kLost},
  };
  for (const auto& [name, in_new, in_old, in_blank] : rows) {
    SCOPED_TRACE(name);
    EXPECT_EQ(Judge("a", kCopies.at(name), IdentitiesOf(/*old=*/false)), in_new);
    EXPECT_EQ(Judge("a", kCopies.at(name), IdentitiesOf(/*old=*/true)), in_old);
    EXPECT_EQ(Judge("a", kCopies.at(name), {}), in_blank);
  }
}

// The words are about the nodes a, b, c and d in turn: "silent", "declared" (lost), or one of
// kCopies. That may go on with ":" and its log's end, and then ":" and its replica set, and
// then ":swap".
Evidence EvidenceOf(const std::string& words, bool old = false) {
  Evidence evidence{.replicas = {"a", "b", "c"}};
  std::string node = "a";
  for (const auto word : absl::StrSplit(words, ' ')) {
    const std::vector<std::string> parts = absl::StrSplit(word, ':');
    if (parts[0] == "declared") evidence.declared_lost.insert(node);
    if (kCopies.contains(parts[0])) {
      Copy& copy = evidence.copies[node] = kCopies.at(parts[0]);
      if (copy.standing != Standing::kEmpty) {
        copy.rank = {1, parts.size() > 1 ? std::stoul(parts[1]) : 1};
        copy.replicas = absl::StrSplit(parts.size() > 2 ? parts[2] : "abc", "");
        copy.identities = IdentitiesOf(old);
        copy.swapping = parts.size() > 3;
      }
    }
    ++node[0];
  }
  return evidence;
}

struct Row {
  const char* words;
  Verdict::Kind kind;
  const char* best = "";  // If it is adoptable.
  const char* basis = "";
};

void Expect(const std::vector<Row>& rows, bool old = false) {
  for (const Row& row : rows) {
    SCOPED_TRACE(row.words);
    const Verdict verdict = Decide(EvidenceOf(row.words, old));
    EXPECT_EQ(verdict.kind, row.kind);
    EXPECT_EQ(verdict.adoptable() ? verdict.best : "", row.best);
    EXPECT_EQ(absl::StrJoin(verdict.basis, ""), row.basis);
  }
}

TEST(Decide, ASwapNeedsMostOfTheOldSetAndOfTheNew) {
  Expect({{"voter:2:abcd:swap voter:1 silent silent", kVoters, "a", "ab"},
          {"voter:2:abcd:swap voter:2:abcd:swap silent silent", kVoters, "a", "ab"},
          {"voter:2:abcd:swap voter:2:abcd:swap wiped wiped", kVoters, "a", "ab"},
          {"silent voter:2:abcd:swap voter:2:abcd:swap voter:1", kVoters, "b", "bcd"},
          {"silent voter:2:abcd:swap voter:2:abcd:swap silent", kSilent},
          {"silent voter:2:abcd:swap silent voter:2:abcd:swap", kSilent},
          {"silent silent voter:2:abcd:swap voter:2:abcd:swap", kSilent},
          // Any of these four may have left since.
          {"voter:2:abcd voter:2:abcd silent silent", kSilent},
          {"voter:2:abcd:swap voter:3:abcd silent silent", kSilent}});
}

TEST(Decide, TwoVotersSuffice) {
  Expect({{"voter:1 voter:2 silent", kVoters, "b", "ab"},
          {"voter:1 voter:2 wiped", kVoters, "b", "ab"},
          {"voter:1 voter:2 restarted:3", kVoters, "b", "ab"},
          {"voter:2 resumed:1 silent", kVoters, "a", "ab"},
          {"resumed resumed declared", kVoters, "a", "ab"},
          {"voter silent silent", kSilent},
          {"voter stranger silent", kSilent}});
}

TEST(Decide, ACopyThatCrashedCountsOnlyBesideAllTheOthers) {
  Expect({{"voter restarted silent", kSilent},
          {"restarted restarted silent", kSilent},
          {"restarted:1 restarted:3 spared:2", kAll, "b", "abc"},
          {"voter:1 stranger:2 restarted:3", kAll, "c", "abc"},
          {"restarted:1 restarted:2 wiped", kAllButLost, "b", "abc"},
          {"restarted:1 voter:2 forgetful:3", kAllButLost, "c", "abc"},
          {"restarted:1 restarted:2 declared", kAllButLost, "b", "ab"},
          {"voter:2 restarted:1 declared", kAllButLost, "a", "ab"}});
}

TEST(Decide, TwoLossesCloseTheRange) {
  Expect({{"voter wiped wiped", kClosed},
          {"restarted forgetful wiped", kClosed},
          {"voter freed wiped", kClosed},
          {"voter declared wiped", kClosed},
          {"voter declared declared", kClosed},
          {"forgetful forgetful forgetful", kClosed},
          {"wiped wiped wiped", kClosed},
          {"asleep wiped wiped", kClosed},
          {"silent wiped wiped", kSilent}});
}

TEST(Decide, AnUnvouchedCopyCountsAsLostAndMayStillBeTheBest) {
  Expect({{"voter:1 voter:2 unvouched:3", kVoters, "b", "ab"},
          {"restarted:1 restarted:2 unvouched:3", kAllButLost, "c", "abc"},
          {"voter unvouched unvouched", kClosed},
          {"voter unvouched wiped", kClosed},
          {"voter unvouched declared", kClosed},
          {"voter asleep-unvouched asleep-unvouched", kClosed}});
  const Verdict verdict = Decide(EvidenceOf("unvouched asleep-unvouched forgetful"));
  EXPECT_EQ(verdict.unvouched, (Names{"a", "b"}));
  EXPECT_EQ(verdict.surely_lost_count(), 1);
}

TEST(Judge, ADoubtSaysNothingOfARangeThatWasMadeSince) {
  const log::Identities made_since{.founders = {{"a", 1, kDoubtful + 1}}};
  EXPECT_EQ(Judge("a", kCopies.at("asleep-unvouched"), made_since), Standing::kRestarted);
}

TEST(Decide, ANodeThatSleptThroughTheSplitHasLostNothing) {
  Expect({{"voter asleep silent", kVoters, "a", "ab"},
          {"voter asleep-resumed silent", kVoters, "a", "ab"},
          {"voter asleep-restarted silent", kSilent},
          {"restarted asleep asleep", kAll, "a", "abc"},
          {"restarted asleep-restarted wiped", kAllButLost, "a", "abc"},
          {"forgetful asleep asleep-restarted", kAllButLost, "a", "abc"},
          {"silent asleep asleep", kSilent}});
}

TEST(Decide, OnceAllHaveHadTheRangeOneThatLacksItHasLostIt) {
  Expect({{"voter asleep silent", kSilent},
          {"restarted asleep-restarted wiped", kClosed},
          {"restarted restarted asleep", kAllButLost, "a", "abc"}},
         /*old=*/true);
}

TEST(Decide, ABasisIsOfTheSetWithWhichItsBestLogEnds) {
  Expect({{"voter:2:abcd voter:1 silent silent", kSilent},
          {"voter:2:abcd voter:1 silent voter:1", kVoters, "a", "abd"},
          {"restarted:2:abcd voter:1 voter:1 silent", kVoters, "b", "bc"},
          {"silent restarted:3:bcd voter:2:abcd voter:2:abcd", kAll, "b", "bcd"},
          {"wiped voter:2:abcd restarted:2:abcd voter:2:abcd", kAllButLost, "b", "abcd"},
          {"wiped voter:2:abcd wiped voter:2:abcd", kClosed}});
}

TEST(Decide, AdoptsNoLogThatLacksWhatIsKnownToHaveCommitted) {
  Evidence evidence = EvidenceOf("voter:5 voter:9 restarted:7");
  evidence.committed = {1, 9};
  EXPECT_EQ(Decide(evidence).kind, kVoters);
  // However long the log is, a later epoch outranks it.
  evidence.committed = {2, 3};
  EXPECT_EQ(Decide(evidence).kind, kClosed);
}

TEST(Decide, AReplyIsVoidOnceALaterBootIdHasRejoined) {
  Evidence evidence = EvidenceOf("voter:1 voter:2 silent");
  evidence.copies["b"].identities.latest.front().boot_id = 2;
  const Verdict verdict = Decide(evidence);
  EXPECT_EQ(verdict.kind, kSilent);
  EXPECT_EQ(verdict.restarted, Names{"a"});
}

}  // namespace
}  // namespace weir::quorum
