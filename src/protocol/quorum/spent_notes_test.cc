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
    return spent_.Find(all) == SpentNotes::ByNode{{"w", nodes_["w"].notes.value.kept}};
  }
  bool FreesAtAll() { return Frees() || Frees(); }

  std::map<std::string, wire::Inventory::Reply> nodes_;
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

}  // namespace
}  // namespace weir::quorum
