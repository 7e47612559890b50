#include "control/admin/feed_handover.h"

#include <gtest/gtest.h>

namespace weir::control {
namespace {

TEST(FeedHandoverTest, AFileGoesToTheNodeThatHasLeastOfIt) {
  const wire::LogExtent file{1, 100, 200};
  const LogExtents others = {{"a", {{1, 0, 300}}},
                             {"b", {{1, 150, 300}}},
                             {"c", {{1, 0, 100}, {2, 0, 9000}}},
                             {"d", {file}}};
  EXPECT_EQ(PlanFeedHandover({{"z", {file}}}, others), (FeedCopies{{"c", {{"z", file}}}}));
}

TEST(FeedHandoverTest, OneThatThreeNodesCoverInOtherPiecesIsNotCopied) {
  const LogExtents others = {{"a", {{1, 0, 300}}},
                             {"b", {{1, 150, 300}, {1, 100, 150}}},
                             {"c", {{1, 0, 120}, {1, 180, 200}, {1, 110, 190}}},
                             {"d", {}}};
  const wire::LogExtent covered{1, 100, 200};
  const wire::LogExtent longer{1, 100, 201};
  EXPECT_EQ(PlanFeedHandover({{"z", {covered}}}, others), FeedCopies());
  EXPECT_EQ(PlanFeedHandover({{"z", {longer}}}, others), (FeedCopies{{"d", {{"z", longer}}}}));

  const FeedLogs logs{.staying = others, .draining = {{"y", {covered}}, {"z", {covered, longer}}}};
  EXPECT_EQ(logs.CountOwed("y"), 0);
  EXPECT_EQ(logs.CountOwed("z"), 1);
  EXPECT_EQ(logs.CountOwed("silent"), 1);
}

TEST(FeedHandoverTest, FilesAreSpreadEvenly) {
  const LogExtents empty = {{"a", {}}, {"b", {}}, {"c", {}}, {"d", {}}, {"e", {}}, {"f", {}}};
  EXPECT_EQ(PlanFeedHandover({{"z", {{1, 0, 10}, {2, 0, 10}}}}, empty).size(), 6);
}

}  // namespace
}  // namespace weir::control
