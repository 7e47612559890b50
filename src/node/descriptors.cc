#include "node/descriptors.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "protocol/wire/owner_calls.h"

namespace weir::node {
namespace {

// Ports, folders, etcd, small files, and the loops that every node has.
constexpr size_t kNodeNeed = 40;
// A lane and its network loop.
constexpr size_t kLoopNeed = 7;
// Two loops, and one file for each of its threads, jobs and copies from peers.
constexpr size_t kMemoryLaneNeed = 32;
// The journal keeps its spare files open: so many, and more once they are of the largest size.
constexpr size_t kJournalNeed = 20;
constexpr uint64_t kJournalSizePerSpare = 128 * kMiB;
// For admin commands and handshakes, for readers of the metrics, and to be of any use.
constexpr size_t kPeerCountMin = 16;
constexpr size_t kMonitorCount = 4;
constexpr size_t kClientCountMin = 16;
constexpr size_t kSortedFileCountMin = 16;
// These parts of the limit are for the unforeseen, and for more readers of the metrics.
constexpr size_t kMarginDivisor = 16;
constexpr size_t kMonitorDivisor = 64;
constexpr Duration kUpdatePeriod = 1s;

size_t Less(size_t count, size_t taken) { return count - std::min(count, taken); }

// `need` leaves out the parts that grow with the limit.
absl::Status CheckLimit(size_t limit, size_t need, size_t lanes) {
  const size_t least = need + need / 8 + kMonitorCount;
  if (limit >= least) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the limit on open files is {}, but this node needs {} with --lanes {}; raise "
      "the hard limit (ulimit -n, or LimitNOFILE under systemd), or give it fewer lanes",
      limit, least, lanes));
}

io::Quotas QuotasBeside(size_t limit, size_t own_need) {
  return {.callers = Less(limit, own_need + limit / kMarginDivisor),
          .clients = 0,
          .monitors = kMonitorCount + limit / kMonitorDivisor};
}

}  // namespace

DescriptorPlan PlanComputeDescriptors(size_t limit, size_t lanes, ClusterSize cluster) {
  const size_t memory_nodes = std::max(cluster.memory_nodes, wire::kReplicaCount);
  const size_t all_lanes = std::max(cluster.compute_lanes, lanes);
  // Each lane reaches the other nodes' lanes, once more for large reads, and a planner all lanes.
  // They call likewise.
  const size_t lane_links = 2 * lanes * (all_lanes - lanes) + all_lanes;
  // Each lane's verbs and calls, the lease and the planner.
  const size_t memory_links = memory_nodes * (2 * lanes + 2);
  const size_t own_need = kNodeNeed + kLoopNeed * lanes + lane_links + memory_links;
  const size_t peer_need = kPeerCountMin + lane_links;

  DescriptorPlan plan{.quotas = QuotasBeside(limit, own_need)};
  // Few nodes make all the links that they might, so one that seems short still serves everybody.
  io::Quotas& quotas = plan.quotas;
  quotas.callers = std::max(quotas.callers, limit / 2);
  quotas.clients = std::max(Less(quotas.callers, peer_need + quotas.monitors), limit / 8);
  plan.shortage = CheckLimit(limit, own_need + peer_need + kClientCountMin, lanes);
  return plan;
}

DescriptorPlan PlanMemoryDescriptors(size_t limit, size_t lanes, uint64_t journal_size) {
  const size_t own_need =
      kNodeNeed + kMemoryLaneNeed * lanes + kJournalNeed + journal_size / kJournalSizePerSpare;
  // A file that is closed costs a little time, and a peer that is refused costs service.
  const size_t files = std::max(Less(limit, own_need) / 4, kSortedFileCountMin);
  io::Quotas quotas = QuotasBeside(limit, own_need + files);
  quotas.files = files;
  return {quotas, CheckLimit(limit, own_need + kSortedFileCountMin + 2 * kPeerCountMin, lanes)};
}

QuotaKeeper::QuotaKeeper(io::Loop& loop, const Directory& directory, size_t lanes)
    : directory_(directory), lanes_(lanes), timer_(loop, [this] { Update(); }) {
  Update();
}

void QuotaKeeper::Update() {
  ClusterSize cluster{.memory_nodes = directory_.MemoryNodes().size()};
  for (const RunningNode& node : directory_.Roster()) cluster.compute_lanes += node.lane_count;
  const DescriptorPlan plan = PlanComputeDescriptors(io::DescriptorCountMax(), lanes_, cluster);
  io::SetQuotas(plan.quotas);
  if (std::exchange(shortage_, plan.shortage) != plan.shortage && !shortage_.ok()) {
    spdlog::warn("in a cluster of this size, {}", std::string(shortage_.message()));
  }
  timer_.After(kUpdatePeriod);
}

}  // namespace weir::node
