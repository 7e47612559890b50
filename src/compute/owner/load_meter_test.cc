#include "compute/owner/load_meter.h"

#include <gtest/gtest.h>

#include "common/rpc/test_loop.h"

namespace weir::owner {
namespace {

TEST(LoadMeter, TheMedianFollowsTheLoadAndTheBounds) {
  rpc::TestLoop loop;
  rpc::Server server;
  LoadWatch watch(loop, server);
  LoadMeter meter(loop, watch);
  const auto read_from = [&](int first) {
    for (int i = 0; i < 10'000; ++i) meter.CountRead(std::to_string(first + i % 100));
  };
  EXPECT_EQ(meter.MedianKey({}), "");
  read_from(100);
  EXPECT_NEAR(std::stoi(meter.MedianKey({})), 150, 15);
  read_from(500);
  EXPECT_NEAR(std::stoi(meter.MedianKey({})), 550, 15);
  EXPECT_NEAR(std::stoi(meter.MedianKey({"", "550"})), 525, 10);
  EXPECT_EQ(meter.MedianKey({"", "505"}), "");
}

}  // namespace
}  // namespace weir::owner
