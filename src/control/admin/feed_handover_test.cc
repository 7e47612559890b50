#include "control/admin/feed_handover.h"

#include <gtest/gtest.h>

namespace weir::control {
namespace {

FeedCopies Copies(const LogExtents& sources, const LogExtents& staying) {
  return PlanFeedCopies(sources, {.staying = staying}).copies;
}

TEST(FeedHandoverTest, AFileGoesToTheNodeThatHasLeastOfIt) {
  const wire::LogExtent file{1, 100, 200};
  const LogExtents others = {{"a", {{1, 0, 300}}},
                             {"b", {{1, 150, 300}}},
                             {"c", {{1, 0, 100}, {2, 0, 9000}}},
                             {"d", {file}}};
  EXPECT_EQ(Copies({{"z", {file}}}, others), (FeedCopies{{"c", {{"z", file}}}}));
}

TEST(FeedHandoverTest, OneThatThreeNodesCoverInOtherPiecesIsNotCopied) {
  const LogExtents others = {{"a", {{1, 0, 300}}},
                             {"b", {{1, 150, 300}, {1, 100, 150}}},
                             {"c", {{1, 0, 120}, {1, 180, 200}, {1, 110, 190}}},
                             {"d", {}}};
  const wire::LogExtent covered{1, 100, 200};
  const wire::LogExtent longer{1, 100, 201};
  EXPECT_EQ(Copies({{"z", {covered}}}, others), FeedCopies());
  EXPECT_EQ(Copies({{"z", {longer}}}, others), (FeedCopies{{"d", {{"z", longer}}}}));

  const FeedLogs logs{.staying = others, .draining = {{"y", {covered}}, {"z", {covered, longer}}}};
  EXPECT_EQ(logs.CountOwed("y"), 0);
  EXPECT_EQ(logs.CountOwed("z"), 1);
  EXPECT_EQ(logs.CountOwed("silent"), 1);
}

TEST(FeedHandoverTest, FilesAreSpreadEvenly) {
  const LogExtents empty = {{"a", {}}, {"b", {}}, {"c", {}}, {"d", {}}, {"e", {}}, {"f", {}}};
  EXPECT_EQ(Copies({{"z", {{1, 0, 10}, {2, 0, 10}}}}, empty).size(), 6);
}

TEST(FeedHandoverTest, OnlyWhatANodeNeitherHasNorIsExcusedFromIsCopied) {
  const wire::LogExtent skipped{1, 100, 200};
  const std::vector<wire::LogExtent> files = {{1, 0, 100}, skipped, {1, 200, 300}};
  const FeedLogs logs{.staying = {{"a", files}, {"b", files}, {"c", {}}},
                      .excused = {{"c", {{1, 0, 100}, {1, 200, wire::FeedPlace::kSealed}}}}};
  EXPECT_EQ(PlanFeedCopies(logs.AllFiles(), logs).copies, (FeedCopies{{"c", {{"a", skipped}}}}));
}

TEST(FeedHandoverTest, MergedExtentsShowWhetherAnyPositionIsShort) {
  // A copy has moved from c to d.
  FeedLogs logs{.staying = {{"a", {{1, 0, 900}}},
                            {"b", {{1, 0, 900}}},
                            {"c", {{1, 0, 500}}},
                            {"d", {{1, 500, 800}}}},
                .excused = {{"d", {{1, 800, wire::FeedPlace::kSealed}, {2, 0, 100}}}}};
  EXPECT_FALSE(logs.HasShortPositions());
  logs.staying["d"] = {{1, 501, 800}};
  EXPECT_TRUE(logs.HasShortPositions());
  logs.staying["a"].push_back({1, 400, 600});
  logs.draining["z"] = {{1, 0, 900}};
  EXPECT_TRUE(logs.HasShortPositions());
  logs.staying["e"] = {{1, 500, 501}};
  EXPECT_FALSE(logs.HasShortPositions());
}

TEST(FeedHandoverTest, FilesThatStayShortAreNamed) {
  const wire::LogExtent file{1, 100, 200};
  const wire::LogExtent lost{1, 150, 300};
  FeedLogs logs{.staying = {{"a", {file}}, {"b", {}}, {"c", {}}, {"d", {}}},
                .draining = {{"z", {}}},
                .damaged = {{"b", {file}}, {"z", {lost}}},
                .room = {{"b", 99}, {"c", 99}}};
  const FeedPlan plan = PlanFeedCopies(logs.AllFiles(), logs);
  EXPECT_EQ(plan.copies, (FeedCopies{{"d", {{"a", file}}}}));
  EXPECT_EQ(plan.without_room, (LogExtents{{"a", {file}}}));
  EXPECT_EQ(plan.beyond_repair, (LogExtents{{"z", {lost}}}));
  EXPECT_EQ(logs.CountOwed("z"), 1);
}

}  // namespace
}  // namespace weir::control
