#pragma once

// What Weir keeps in etcd. docs/formats/etcd.md describes the keys and values.

#include <absl/status/status.h>

#include <algorithm>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/base/level.h"
#include "control/etcd/lineage.h"
#include "control/etcd/spread.h"
#include "protocol/log/secondary.h"
#include "protocol/topology/recovery_orders.h"
#include "protocol/topology/route.h"

namespace weir::control {

enum class Role : uint8_t { kCompute, kMemory };

std::string_view NameOf(Role role);
std::string_view AckName(bool ack_disk);

inline constexpr uint32_t kLaneCountMax = 256;

// A node that has joined the cluster, running or not. Addresses are host:port.
struct Member {
  std::string name;
  Role role = Role::kCompute;
  std::string address;  // Weir's own protocols.
  std::string resp;     // Compute nodes only.
  std::string metrics;
  uint32_t lanes = 1;
  std::string zone;
  // An operator has declared it gone for good. It stops being so if it ever registers again.
  bool lost = false;
  // Of the program that it last started with. Empty and 0 if they are not known.
  std::string release;
  uint32_t wire_version = 0;
  uint32_t known_level = kFirstLevel;  // The highest that that program knows.
  // Orders the processes that have had this name. 0 if it is not known.
  uint64_t start = 0;

  bool operator==(const Member&) const = default;
};

struct ClusterRecord {
  // Random. It is empty only if a compute node from before 0.5 has found etcd empty.
  std::string id;
  bool ack_disk = true;
  std::optional<Descriptor> first_range;
  // From now on the key space has a history, and no range is ever created from nothing.
  bool formed = false;
  uint32_t level = kFirstLevel;
  Lineage lineage;
  uint64_t setbacks = 0;  // See Testimony.

  // With the level that it needs. It must not be a rival.
  void Extend(const Lineage& other) {
    lineage.Extend(other);
    level = std::max(level, LevelOf(lineage));
  }
};

// All of Weir's keys in etcd at one revision.
struct ClusterState {
  std::optional<ClusterRecord> record;
  std::map<std::string, Member> members;
  // The lease of each member that holds one. A killed node's lasts for some seconds more.
  std::map<std::string, int64_t> leases;
  std::string planner;  // Empty if none is elected.
  // The range map: a hint.
  std::map<RangeId, Route> routes;
  RecoveryOrders recovery_orders;
  // The keys that operators named lately in `weir move`, and to which node.
  std::map<std::string, std::string> assignments;
  // The nodes that are to be emptied, and to get nothing new.
  std::map<std::string, std::string> drains;
  // By prefix, from `weir spread`.
  std::map<std::string, Spread> spreads;
  // The digest of the memory nodes' disks for which the change feed's log was last repaired.
  std::string feed_disks;
  // A hint of whether the cluster is read-only, since which phase, and whom it follows.
  log::Phase phase{};
  // The memory nodes that wait for `weir init`, with what their folders say.
  std::map<std::string, ClusterRecord> waiting;

  bool HoldsCluster() const { return record && !record->id.empty(); }
  bool IsDraining(const std::string& node) const { return drains.contains(node); }
  bool IsAssigned(const Bounds& bounds) const {
    const auto assignment = assignments.lower_bound(bounds.start);
    return assignment != assignments.end() && bounds.Contains(assignment->first);
  }
  bool IsLost(const std::string& node) const {
    const auto member = members.find(node);
    return member != members.end() && member->second.lost;
  }

  // Takes in one key of etcd; no value means that it was deleted. Unknown keys are ignored.
  absl::Status Apply(const std::string& key, const std::optional<std::string>& value,
                     int64_t lease);
};

inline const std::string kKeyPrefix = "/weir/";
inline const std::string kClusterKey = kKeyPrefix + "cluster";
inline const std::string kPlannerKey = kKeyPrefix + "planner";
inline const std::string kFeedKey = kKeyPrefix + "feed";
inline const std::string kPhaseKey = kKeyPrefix + "phase";
std::string MemberKey(const std::string& name);
std::string LiveKey(const std::string& name);
std::string DrainKey(const std::string& name);
std::string JournalKey(const std::string& name);
std::string LineageKey(const std::string& name);
std::string WaitingKey(const std::string& name);
std::string RouteKey(RangeId range);
std::string RecoveryOrderKey(const Bounds& bounds);
std::string AssignmentKey(std::string_view key);
std::string SpreadKey(std::string_view prefix);

nlohmann::json ToJson(const Member& member);
nlohmann::json ToJson(const Route& route);

std::string ToValue(const ClusterRecord& record);
std::string ToValue(const Member& member);
std::string ToValue(const Route& route);
std::string ToValue(const RecoveryId& recovery);
std::string ToValue(const Spread& spread);
std::string ToValue(const log::Phase& phase);
std::string RecoveryOrderValue(Epoch epoch);
std::string FeedValue(const std::string& disks);
// The value of the keys that only name a node: liveness, the planner, assignments and drains.
std::string NodeValue(const std::string& name);

std::string Hex(std::string_view bytes);
std::string RangeName(RangeId range);

}  // namespace weir::control
