#include "compute/owner/standby/choice.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

namespace weir::owner {
namespace {

// One node for each letter, which is its zone and begins its name.
std::vector<RunningNode> Nodes(std::string_view zones, uint16_t lane_count = 1) {
  std::vector<RunningNode> nodes;
  for (const char zone : zones) {
    nodes.push_back({.lane_count = lane_count,
                     .name = fmt::format("{}{}", zone, nodes.size()),
                     .zone = {zone}});
  }
  return nodes;
}

TEST(ChooseStandbys, SpreadsThemEvenlyOverOtherZones) {
  const std::vector<RunningNode> nodes = Nodes("aaaaaaabbbbbbbcccccc");
  std::map<std::string, int> duties;
  for (const RunningNode& node : nodes) {
    for (const LaneId& standby : ChooseStandbys({node.name}, nodes)) {
      EXPECT_FALSE(standby.node.starts_with(node.zone));
      ++duties[standby.node];
    }
  }
  for (const RunningNode& node : nodes) EXPECT_NEAR(duties[node.name], 4, 1);
}

TEST(ChooseStandbys, GivesTwoLanesAsManyAsOne) {
  std::multiset<std::string> chosen;
  for (const uint32_t lane : {0, 1}) {
    for (const LaneId& standby : ChooseStandbys({"a0", lane}, Nodes("aaaaaaa", 2))) {
      chosen.insert(standby.node);
    }
  }
  EXPECT_THAT(chosen, testing::ElementsAre("a1", "a2", "a3", "a4"));
}

TEST(ChooseStandbys, LeavesOutItsOwnNodeAndThoseThatDrain) {
  EXPECT_TRUE(ChooseStandbys({"a0"}, {}).empty());
  std::vector<RunningNode> nodes = Nodes("aab");
  nodes[2].draining = true;
  EXPECT_THAT(ChooseStandbys({"a0"}, nodes), testing::ElementsAre(LaneId{"a1"}));
}

}  // namespace
}  // namespace weir::owner
