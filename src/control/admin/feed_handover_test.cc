#include "control/admin/feed_handover.h"

#include <gtest/gtest.h>

namespace weir::control {
namespace {

TEST(FeedHandoverTest, AFileGoesToTheNodeThatHasLeastOfIt) {
  const wire::LogExtent file{1, 100, 200};
  const LogExtents others = {
      {"a", {{1, 0, 300}}}, {"b", {{1, 150, 300}}}, {"c", {{1, 0, 100}, {2, 0, 9000}}}};
  EXPECT_EQ(PlanFeedHandover({file}, others), (LogExtents{{"c", {file}}}));
}

TEST(FeedHandoverTest, OneThatThreeNodesCoverInOtherPiecesIsNotCopied) {
  const LogExtents others = {{"a", {{1, 0, 300}}},
                             {"b", {{1, 150, 300}, {1, 100, 150}}},
                             {"c", {{1, 0, 120}, {1, 180, 200}, {1, 110, 190}}},
                             {"d", {}}};
  EXPECT_EQ(PlanFeedHandover({{1, 100, 200}}, others), LogExtents());
  EXPECT_EQ(PlanFeedHandover({{1, 100, 201}}, others), (LogExtents{{"d", {{1, 100, 201}}}}));
}

TEST(FeedHandoverTest, FilesAreSpreadEvenly) {
  const LogExtents plan = PlanFeedHandover({{1, 0, 10}, {2, 0, 10}}, {{"a", {}}, {"b", {}}});
  EXPECT_EQ(plan.size(), 2);
}

}  // namespace
}  // namespace weir::control
