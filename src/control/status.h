#pragma once

#include "control/cluster.h"
#include "control/survey.h"

namespace weir::control {

struct NodeStatus {
  Member member;
  bool up = false;  // It answered, on every lane.
  bool draining = false;
  size_t ranges = 0;  // That it serves, or holds a replica of.
  // Memory nodes only.
  uint64_t pool_bytes_used = 0;
  uint64_t pool_bytes_max = 0;
  uint64_t disk_bytes_used = 0;
  uint64_t debt_bytes = 0;
  uint64_t memtables = 0;  // The most that one of its ranges has unflushed.
};

struct RangeStatus {
  Route route;           // With the last known owner, if none serves it.
  bool serving = false;  // Its owner answered, serves it, and has a quorum.
  // The replicas that follow the log, on nodes that answered.
  std::vector<std::string> caught_up;
  uint64_t bytes = 0;       // Of one copy.
  uint64_t debt_bytes = 0;  // Of the replica that is furthest behind in merging.
};

struct Problem {
  std::string cause;
  std::string remedy;
};

struct ClusterStatus {
  // The ranges cover the key space, and each has a serving owner and three caught-up replicas.
  // A node that holds nothing may be down in a healthy cluster; it is still among the problems,
  // unless it was declared lost.
  bool healthy = false;
  ClusterRecord record;
  std::string planner;
  std::vector<NodeStatus> nodes;    // By name.
  std::vector<RangeStatus> ranges;  // In key order.
  std::vector<Problem> problems;
};

// Asks etcd for the members, and the members for the rest. Blocks for about a second if a node is
// silent. It fails only if etcd does and no members are listed.
absl::StatusOr<ClusterStatus> ReadStatus(const Access& access);

// The same from given answers. `local_dir` is as in Access.
ClusterStatus Diagnose(const ClusterState& state, const Survey& survey,
                       const std::string& local_dir);

std::string FormatJson(const ClusterStatus& status);
std::string FormatText(const ClusterStatus& status);

}  // namespace weir::control
