#include "control/view/zones.h"

#include <set>

namespace weir::control {

size_t CountInZoneOf(const std::string& node, const std::vector<std::string>& nodes,
                     const ClusterState& state) {
  const auto member = state.members.find(node);
  if (member == state.members.end()) return 0;
  return std::ranges::count_if(nodes, [&](const std::string& name) {
    const auto other = state.members.find(name);
    return other != state.members.end() && other->second.zone == member->second.zone;
  });
}

std::map<std::string, std::vector<std::string>> FindDownZones(const ClusterState& state,
                                                              const Placement& placement,
                                                              const ClusterView& cluster_view) {
  std::map<std::string, std::vector<std::string>> zones;
  for (const auto& [name, member] : state.members) {
    if (member.role != Role::kMemory || member.lost || member.zone.empty() || placement.Find(name))
      continue;
    const auto counts_on_it = [&name = name](const RangeView& view) {
      return view.HasMember(name);
    };
    if (std::ranges::any_of(cluster_view.ranges, counts_on_it)) zones[member.zone].push_back(name);
  }
  // An etcd that has lost its data knows no zone of the nodes that were away then.
  std::set<std::string> unlisted;
  for (const RangeView& view : cluster_view.ranges) {
    for (const std::string& name : view.route.range.replicas) {
      if (!state.members.contains(name)) unlisted.insert(name);
    }
  }
  zones[""].assign(unlisted.begin(), unlisted.end());
  std::erase_if(zones, [&](const auto& entry) {
    const auto& [zone, away] = entry;
    const size_t up_count = std::ranges::count(placement.nodes(), zone, &Placement::Node::zone);
    return away.size() < 2 || away.size() <= up_count || up_count == placement.nodes().size();
  });
  return zones;
}

ZoneCheck::ZoneCheck(const ClusterState& state, const Placement& placement) : state_(state) {
  std::set<std::string_view> zones;
  for (const Placement::Node& node : placement.nodes()) {
    if (!node.draining) zones.insert(node.zone);
  }
  can_part_ = zones.size() >= kReplicaCount;
  if (zones.size() < 2) return;
  for (const auto& [name, member] : state.members) {
    if (member.role == Role::kMemory && !member.zone.empty()) zones.insert(member.zone);
  }
  has_enough_zones_ = zones.size() >= kReplicaCount;
}

std::optional<std::string> ZoneCheck::SharedZone(const RangeView& view) const {
  const std::vector<std::string>& members = view.route.range.replicas;
  if (!has_enough_zones_ || members.size() != kReplicaCount) return std::nullopt;
  for (const std::string& node : members) {
    if (CountInZoneOf(node, members, state_) > 1) return state_.members.at(node).zone;
  }
  return std::nullopt;
}

}  // namespace weir::control
