#include "node/descriptors.h"

#include <gmock/gmock.h>

namespace weir::node {
namespace {

TEST(Descriptors, ClientsGetLessInALargerCluster) {
  const io::Quotas alone = PlanComputeDescriptors(4096, 4).quotas;
  const io::Quotas large = PlanComputeDescriptors(4096, 4, {40, 80}).quotas;
  EXPECT_GT(alone.clients, 4096 / 4 * 3);
  EXPECT_GT(4096 - large.callers, 40 * 4 * 2 + 76 * 4 * 2);
  EXPECT_GT(large.callers - large.clients - large.monitors, 76 * 4 * 2);
}

TEST(Descriptors, EveryLimitThatIsAcceptedLeavesRoomForAll) {
  for (const size_t lanes : {1, 2, 16, 256}) {
    for (size_t limit = 0; limit < 20'000; ++limit) {
      if (const auto plan = PlanComputeDescriptors(limit, lanes); plan.shortage.ok()) {
        ASSERT_GE(plan.quotas.clients, 16) << limit;
        ASSERT_GE(plan.quotas.callers, plan.quotas.clients + plan.quotas.monitors + 16) << limit;
      }
      if (const auto plan = PlanMemoryDescriptors(limit, lanes, kGiB); plan.shortage.ok()) {
        ASSERT_GE(plan.quotas.callers, plan.quotas.monitors + 24) << limit;
        ASSERT_LT(plan.quotas.callers + plan.quotas.files + 32 * lanes, limit);
      }
    }
    EXPECT_TRUE(PlanComputeDescriptors(20'000, lanes).shortage.ok());
    EXPECT_TRUE(PlanMemoryDescriptors(20'000, lanes, kGiB).shortage.ok());
  }
}

}  // namespace
}  // namespace weir::node
