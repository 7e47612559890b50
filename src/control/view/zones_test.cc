#include "control/view/zones.h"

#include <gmock/gmock.h>

#include "compute/planner/test_cluster.h"

namespace weir::control {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(Zones, OneStaysDownWhenEtcdHasForgottenItsNodes) {
  TestCluster cluster(1, 1, 6);
  for (int index = 0; index < 6; ++index)
    cluster.state.members.at("m" + std::to_string(index)).zone = std::to_string(index % 3);
  cluster.ranges[""] = {.route = {{1, {}, {"m0", "m1", "m2"}}, 1, {"c0"}}};
  cluster.Split("k");
  cluster.At("z").route.range.replicas = {"m3", "m4", "m5"};
  cluster.silent = {"m2", "m5"};
  const auto down_zones = [&] {
    const Survey survey = cluster.TakeSurvey();
    return FindDownZones(cluster.state, Placement(cluster.state, survey),
                         ClusterView::Draw(cluster.state, survey));
  };
  EXPECT_THAT(down_zones(), ElementsAre(Pair("2", ElementsAre("m2", "m5"))));
  for (const std::string& node : cluster.silent) cluster.state.members.erase(node);
  EXPECT_THAT(down_zones(), ElementsAre(Pair("", ElementsAre("m2", "m5"))));
}

}  // namespace
}  // namespace weir::control
