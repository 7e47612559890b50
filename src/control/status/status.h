#pragma once

#include "control/membership/cluster.h"
#include "control/view/survey.h"

namespace weir::control {

// Requests a second, as wire::LaneTotals counts them.
struct Rates {
  double writes = 0;
  double late_writes = 0;
  double refused_writes = 0;
  double reads = 0;
  double failed_guards = 0;
  double aborts = 0;
  double lock_waits = 0;

  Rates& operator+=(const Rates& other) {
    writes += other.writes;
    late_writes += other.late_writes;
    refused_writes += other.refused_writes;
    reads += other.reads;
    failed_guards += other.failed_guards;
    aborts += other.aborts;
    lock_waits += other.lock_waits;
    return *this;
  }
};

struct NodeStatus {
  Member member;
  bool up = false;       // It answered, on every lane.
  bool refuses = false;  // It runs, but with another version or other credentials.
  bool cut_off = false;  // See wire::Report.
  bool draining = false;
  bool is_witness = false;     // It is draining, and some range still relies on it as one.
  bool owes_feed_log = false;  // It is draining, and has yet to hand that over.
  size_t ranges = 0;           // That it serves, or holds a replica of.
  size_t links = 0;            // The most memory nodes that one of its lanes writes to.
  std::optional<Rates> rates;  // Of a compute node that has answered twice.
  // Memory nodes only.
  uint64_t pool_bytes_used = 0;
  uint64_t pool_bytes_max = 0;
  uint64_t log_bytes_used = 0;
  uint64_t log_bytes_max = 0;
  uint64_t disk_bytes_used = 0;
  uint64_t disk_bytes_usable = 0;
  uint64_t disk_bytes_for_puts = 0;
  bool full = false;  // Its disk or its pool refuses puts.
  uint64_t debt_bytes = 0;
  uint64_t memtables = 0;  // The most that one of its ranges has unflushed.

  bool drained() const { return up && draining && ranges == 0 && !is_witness && !owes_feed_log; }
};

struct RangeStatus {
  Route route;           // With the last known owner, if none serves it.
  bool serving = false;  // Its owner answered, serves it, and has a quorum.
  bool full = false;     // It is served, but too few of its replicas have room for puts.
  // The replicas that follow the log, on nodes that answered.
  std::vector<std::string> caught_up;
  std::vector<std::string> witnesses;  // Those that serve, on nodes that answered.
  uint64_t bytes = 0;                  // Of one copy.
  uint64_t debt_bytes = 0;             // Of the replica that is furthest behind in merging.
};

struct BusyRange {
  Route route;
  Rates rates;  // Only of writes and reads.
  wire::HotKeys::Reply hot;
};

struct Problem {
  std::string cause;
  std::string remedy;
};

struct ClusterStatus {
  // The ranges cover the key space, and each has a serving owner and three caught-up replicas,
  // in three zones if there are as many. A node that holds nothing may be down in a healthy
  // cluster; it is still among the problems, unless it was declared lost. So is a range that is
  // full.
  bool healthy = false;
  bool locked_out = false;     // The nodes refuse the requester, so nothing is known of them.
  bool other_version = false;  // Some do so because they speak another version.
  bool restartable = true;     // Not if etcd is down or refuses, for some node or for all.
  bool shares_zones = false;   // Some range has two copies in one of three zones. See ZoneCheck.
  bool has_damage = false;     // Some copy has a damaged file.
  bool repairs_feed = false;   // The change feed's log is short since the disks have changed.
  std::chrono::system_clock::time_point time = std::chrono::system_clock::now();
  ClusterRecord record;
  std::string planner;
  // The earliest that a served range is in, of those that are read-only.
  std::optional<log::Phase> secondary;
  std::vector<NodeStatus> nodes;    // By name.
  std::vector<RangeStatus> ranges;  // In key order.
  std::vector<Problem> problems;    // Those that stop requests come first.
  std::string upgrade_step;         // See Upgrade::NextStep().
  std::vector<BusyRange> busiest;   // A few, the busiest first, once there are rates.

  // Whether a node or a zone may be stopped: it is healthy, every node that is not lost is at work,
  // and each could start again.
  bool complete() const {
    return healthy && restartable && !shares_zones && !has_damage && !repairs_feed &&
           std::ranges::all_of(nodes, [](const NodeStatus& node) {
             return (node.up && !node.cut_off) || node.member.lost;
           });
  }
};

// Asks etcd for the members, and the members for the rest. Blocks for about a second if a node is
// silent. It fails only if etcd does and no members are listed.
absl::StatusOr<ClusterStatus> ReadStatus(const Access& access);

// The same from given answers. `local_dir` is as in Access.
ClusterStatus Diagnose(const ClusterState& state, const Survey& survey,
                       const std::string& local_dir);

std::string FormatJson(const ClusterStatus& status);

enum class Detail : bool { kSummary, kAll };
// No line is over 100 columns, unless a command or long names need more.
std::string FormatText(const ClusterStatus& status, Detail detail = Detail::kSummary);

}  // namespace weir::control
