#include "protocol/quorum/spent_notes.h"

#include <gtest/gtest.h>

namespace weir::quorum {
namespace {

class SpentNotesTest : public testing::Test {
 protected:
  SpentNotesTest() {
    nodes_["w"].notes.value.kept = {{1, 2, 100}};
    for (const char* member : {"a", "b", "c"}) {
      nodes_[member].replicas = {{.route = {.range = {.id = 1, .replicas = {"a", "b", "c"}}},
                                  .standing = wire::Standing::kVoter,
                                  .logged_epoch = 2,
                                  .logged_end = 100}};
    }
  }

  bool Frees() {
    SpentNotes::Inventories all;
    for (const auto& [name, inventory] : nodes_) all[name] = &inventory;
    const auto marked_end = [this](const std::string& node) { return marked_ends_[node]; };
    return spent_.Find(all, marked_end) == SpentNotes::ByNode{{"w", nodes_["w"].notes.value.kept}};
  }
  bool FreesAtAll() { return Frees() || Frees(); }

  std::map<std::string, wire::Inventory::Reply> nodes_;
  std::map<std::string, uint64_t> marked_ends_;
  SpentNotes spent_;
};

TEST_F(SpentNotesTest, ANoteGoesAtTheSecondSurveyThatShowsAllMembersPastIt) {
  EXPECT_FALSE(Frees());
  EXPECT_TRUE(Frees());
}

TEST_F(SpentNotesTest, ItStaysWhileAMemberIsBehindInQuarantineOrEmpty) {
  wire::ReplicaSummary& third = nodes_["c"].replicas.front();
  third.logged_end = 99;
  EXPECT_FALSE(FreesAtAll());
  third.logged_end = 100;
  third.standing = wire::Standing::kRestarted;
  EXPECT_FALSE(FreesAtAll());
  nodes_["c"].replicas.clear();
  EXPECT_FALSE(FreesAtAll());
}

TEST_F(SpentNotesTest, ItStaysUntilTheirRecordsAreDurable) {
  nodes_["c"].notes.value.journal_end = 7;
  EXPECT_FALSE(FreesAtAll());
  nodes_["c"].notes.value.journal_durable_end = 7;
  nodes_["c"].continuity.boot_ids = {2};
  EXPECT_FALSE(Frees());
  EXPECT_TRUE(Frees());
}

TEST_F(SpentNotesTest, OneOfARangeWithoutCopiesGoesOnceItHasStoodStill) {
  for (const char* member : {"a", "b", "c"}) nodes_[member].replicas.clear();
  EXPECT_FALSE(Frees());
  nodes_["w"].notes.value.kept.front().position = 200;
  EXPECT_FALSE(Frees());
  EXPECT_TRUE(Frees());
}

TEST_F(SpentNotesTest, OneOfARangeWithoutCopiesStaysUntilMarksCoverTheBurials) {
  for (const char* member : {"a", "b", "c"}) nodes_[member].replicas.clear();
  wire::KeptNotes& journal = nodes_["a"].notes.value;
  journal.journal_end = journal.journal_durable_end = 7;
  EXPECT_FALSE(FreesAtAll());
  // A busy node's mark never reaches the end that the latest survey saw.
  journal.journal_end = journal.journal_durable_end = 9;
  EXPECT_FALSE(Frees());
  marked_ends_["a"] = 7;
  EXPECT_TRUE(Frees());
}

TEST_F(SpentNotesTest, ACopyThatComesBackMustBeBuriedAndMarkedAnew) {
  const wire::ReplicaSummary copy = nodes_["c"].replicas.front();
  for (const char* member : {"a", "b", "c"}) nodes_[member].replicas.clear();
  nodes_["c"].notes.value.journal_end = 7;
  EXPECT_FALSE(FreesAtAll());
  nodes_["c"].replicas = {copy};
  EXPECT_FALSE(Frees());
  nodes_["c"].replicas.clear();
  nodes_["c"].notes.value.journal_end = 9;
  marked_ends_["c"] = 7;
  EXPECT_FALSE(FreesAtAll());
  marked_ends_["c"] = 9;
  EXPECT_TRUE(Frees());
}

}  // namespace
}  // namespace weir::quorum
