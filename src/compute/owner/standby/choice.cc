#include "compute/owner/standby/choice.h"

#include <algorithm>
#include <map>

namespace weir::owner {
namespace {

// A node's lanes share these out, so that a second lane adds no beats.
constexpr size_t kCountPerNode = 4;
// A lone standby's load would double.
constexpr size_t kCountPerLaneMin = 2;

}  // namespace

void InterleaveZones(std::vector<RunningNode>& nodes) {
  std::ranges::sort(nodes, {}, &RunningNode::name);
  std::map<std::string, size_t> zone_sizes;
  std::map<std::string, size_t> ranks;
  for (const RunningNode& node : nodes) ranks[node.name] = zone_sizes[node.zone]++;
  std::ranges::sort(
      nodes, {}, [&](const RunningNode& node) { return std::tie(ranks.at(node.name), node.zone); });
}

std::vector<LaneId> ChooseStandbys(const LaneId& self, std::vector<RunningNode> nodes) {
  if (std::ranges::count(nodes, self.node, &RunningNode::name) == 0) {
    nodes.push_back({.lane_count = 1, .name = self.node});
  }
  InterleaveZones(nodes);
  std::ranges::rotate(nodes, std::ranges::find(nodes, self.node, &RunningNode::name));
  const RunningNode own = nodes.front();
  std::erase_if(nodes, [&](const RunningNode& node) {
    return node.name == own.name || node.draining || node.lane_count == 0;
  });
  const auto shares_zone = [&](const RunningNode& node) { return node.zone == own.zone; };
  if (!std::ranges::all_of(nodes, shares_zone)) std::erase_if(nodes, shares_zone);

  // Each further node that it sends to would cost all its lanes a packet in each period.
  nodes.resize(std::min(nodes.size(), kCountPerNode));
  const size_t share = kCountPerNode / std::max<size_t>(own.lane_count, 1);
  const size_t count = std::min(nodes.size(), std::max(share, kCountPerLaneMin));
  std::vector<LaneId> standbys;
  for (size_t index = 0; index < count; ++index) {
    const RunningNode& node = nodes[(self.lane * count + index) % nodes.size()];
    standbys.push_back({node.name, self.lane % node.lane_count, node.address});
  }
  return standbys;
}

}  // namespace weir::owner
