#pragma once

// What the planner and the status both need to know of the memory nodes' zones.

#include "control/view/placement.h"

namespace weir::control {

// How many of the nodes are in the zone of `node`, which counts too if it is among them.
size_t CountInZoneOf(const std::string& node, const std::vector<std::string>& nodes,
                     const ClusterState& state);

// The memory nodes that hold copies and are out of service, by zone, for each zone that is down:
// most of its nodes are such, and at least two. Their copies are replaced only if an operator says
// so. That would copy much of the store out, and back again when the zone returns. Nodes that
// etcd does not list count as one zone, without a name.
std::map<std::string, std::vector<std::string>> FindDownZones(const ClusterState& state,
                                                              const Placement& placement,
                                                              const ClusterView& cluster_view);

// Finds the ranges that one zone's loss would close, in a cluster that is meant to survive that.
class ZoneCheck {
 public:
  ZoneCheck(const ClusterState& state, const Placement& placement);

  // The zone with two of the range's three copies. Nothing unless the cluster has three zones.
  // One that is down or lost counts, as its nodes may be just about to answer again.
  std::optional<std::string> SharedZone(const RangeView& view) const;
  // Whether three zones have nodes that answer.
  bool can_part() const { return can_part_; }

 private:
  const ClusterState& state_;
  bool can_part_ = false;
  bool has_enough_zones_ = false;
};

}  // namespace weir::control
