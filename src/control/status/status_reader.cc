#include "control/status/status_reader.h"

#include <fmt/format.h>

#include "common/base/lists.h"
#include "control/admin/feed_handover.h"
#include "control/etcd/etcd_maintenance.h"
#include "control/etcd/registry.h"
#include "control/status/busiest.h"

namespace weir::control {
namespace {

// A survey that overlaps a move or a split shows a range without an owner, so it is repeated.
constexpr int kSurveyCountMax = 4;
constexpr Duration kSurveyPause = 30ms;

// Nothing if the lane has restarted between the two.
std::optional<Rates> RatesBetween(const wire::LaneTotals& before, const wire::LaneTotals& after,
                                  Duration elapsed) {
  bool fell = false;
  const auto rate = [&](uint64_t first, uint64_t last) {
    fell = fell || last < first;
    return static_cast<double>(last - first) / std::chrono::duration<double>(elapsed).count();
  };
  const Rates rates{rate(before.writes, after.writes),
                    rate(before.late_writes, after.late_writes),
                    rate(before.refused_writes, after.refused_writes),
                    rate(before.reads, after.reads),
                    rate(before.failed_guards.value, after.failed_guards.value),
                    rate(before.aborts.value, after.aborts.value),
                    rate(before.lock_waits.value, after.lock_waits.value)};
  return fell ? std::nullopt : std::optional(rates);
}

// Each of its copies must then have etcd note every write.
bool NeedsMarks(const RangeStatus& range) {
  const size_t member_count = range.route.range.replicas.size();
  return range.serving && range.witnesses.empty() &&
         range.caught_up.size() < std::max<size_t>(member_count, wire::kReplicaCount);
}

// A range that is closed has no owner to say which copies are caught up.
bool NeedsMarksOf(const std::string& name, const RangeStatus& range, const ClusterStatus& status) {
  if (range.serving) return NeedsMarks(range) && Has(range.caught_up, name);
  const std::vector<std::string>& members = range.route.range.replicas;
  const auto is_absent_member = [&](const NodeStatus& node) {
    return !node.up && Has(members, node.member.name);
  };
  return range.witnesses.empty() && Has(members, name) &&
         std::ranges::count_if(status.nodes, is_absent_member) == 1;
}

// Under --ack memory one mark covers a node's whole run, but the node may have yet to leave it.
std::string CaveatOnMarks(const ClusterStatus& status) {
  if (status.record.ack_disk) return "";
  return ", but only if a copy has yet to leave its first mark in etcd since its start";
}

void AddOwedFeedLogs(Console& console, ClusterStatus& status) {
  std::optional<FeedLogs> logs;
  for (NodeStatus& node : status.nodes) {
    if (node.member.role != Role::kMemory || !node.drained()) continue;
    if (!logs) logs = ListFeedLogs(console);
    node.owes_feed_log = logs->CountOwed(node.member.name) > 0;
  }
}

// Such as "2 on memory-0, 1 on memory-3".
std::string CountByNode(const LogExtents& files) {
  std::string text;
  for (const auto& [node, extents] : files)
    text += fmt::format("{}{} on {}", text.empty() ? "" : ", ", extents.size(), node);
  return text;
}

void AddFeedRepair(Console& console, ClusterStatus& status) {
  const bool is_all_else_well = status.complete();
  if (!is_all_else_well && (status.locked_out || IsFeedRepairHeldUp(console))) return;
  const std::optional<FeedPlan> plan = FindFeedRepairs(console);
  status.repairs_feed = !plan || !plan->copies.empty();
  if (!is_all_else_well) return;
  if (status.repairs_feed) {
    status.problems.push_back(
        {"some of the change feed's log has too few copies, and is being copied",
         "wait for that before you stop a memory node; if it lasts, see that they reach each "
         "other"});
  }
  if (plan && !plan->without_room.empty()) {
    status.problems.push_back(
        {"files of the change feed's log have too few copies, and no other node has room for "
         "them: " +
             CountByNode(plan->without_room),
         "add disk or a memory node, or lower --feed-retention"});
  }
  if (plan && !plan->beyond_repair.empty()) {
    status.problems.push_back(
        {"files of the change feed's log are damaged, and have no sound copy: " +
             CountByNode(plan->beyond_repair),
         "a reader that is so far behind may have to copy the store again; the files go when "
         "--feed-retention is over"});
  }
}

}  // namespace

StatusReader::StatusReader(const Access& access)
    : local_dir_(access.local_dir),
      console_(access),
      known_{.record = ClusterRecord{.formed = true}} {
  for (const Member& member : access.listed_members) known_.members[member.name] = member;
}

absl::StatusOr<ClusterStatus> StatusReader::Read() {
  absl::Status etcd;
  for (int count = 1;; ++count) {
    if (etcd.ok()) etcd = console_.Look();
    if (etcd.ok()) {
      known_ = console_.state();
      known_.planner.clear();
    } else if (known_.members.empty() || absl::IsAlreadyExists(etcd)) {
      return etcd;
    } else {
      console_.Look(known_);
    }
    ClusterStatus status = Diagnose(console_.state(), console_.survey(), local_dir_);
    if (status.healthy || status.locked_out || !status.record.formed || count == kSurveyCountMax) {
      if (etcd.ok()) AddNodesWithoutEtcd(status);
      AddEtcdProblem(std::move(etcd), status);
      AddOwedFeedLogs(console_, status);
      AddFeedRepair(console_, status);
      AddRates(status);
      return status;
    }
    Pause(kSurveyPause);
  }
}

void StatusReader::AddNodesWithoutEtcd(ClusterStatus& status) {
  const auto running_without_lease = [&](const ClusterState& state) {
    std::vector<std::string> names;
    for (const NodeStatus& node : status.nodes) {
      if (node.up && !state.leases.contains(node.member.name)) names.push_back(node.member.name);
    }
    return names;
  };
  if (running_without_lease(console_.state()).empty()) return;
  // A node may have started since etcd was read.
  const auto state = ReadState(console_.etcd());
  if (!state.ok()) return;
  const std::vector<std::string> names = running_without_lease(*state);
  if (names.empty()) return;
  status.restartable = false;
  status.problems.push_back(
      {fmt::format("not in touch with etcd, and so unable to plan or to restart: {}",
                   fmt::join(names, ", ")),
       "if this lasts, their logs say why; check their --etcd-cert-file and the network"});
  for (const std::string& name : names) {
    const auto needs_its_marks = [&](const RangeStatus& range) {
      return NeedsMarksOf(name, range, status);
    };
    if (std::ranges::none_of(status.ranges, needs_its_marks)) continue;
    status.problems.insert(status.problems.begin(),
                           {name +
                                " is not in touch with etcd, so its ranges that lack a copy "
                                "take no writes and get no new copy" +
                                CaveatOnMarks(status),
                            "check its --etcd-cert-file and its way to etcd; waiting does not mend "
                            "it, and do not restart it"});
  }
}

void StatusReader::AddEtcdProblem(absl::Status etcd, ClusterStatus& status) {
  std::vector<Problem>& problems = status.problems;
  const auto place = etcd.ok() ? problems.end() : problems.begin();
  if (etcd.ok()) {
    const auto usage = console_.etcd().ReadUsage();
    etcd = usage.ok() ? CheckUsage(*usage, console_.etcd().endpoints()) : usage.status();
    if (etcd.ok()) return;
  }
  if (TroubleOf(etcd) != EtcdTrouble::kNearlyFull) status.restartable = false;
  std::string remedy = RemedyOf(etcd);
  if (!local_dir_.empty() && (remedy.empty() || TroubleOf(etcd) == EtcdTrouble::kNoLeader)) {
    remedy = Command("local up", local_dir_);
  }
  std::string cause = CauseOf(etcd);
  if (TroubleOf(etcd) != EtcdTrouble::kNearlyFull &&
      std::ranges::any_of(status.ranges, NeedsMarks)) {
    cause += "; without it, ranges that lack a copy take no writes" + CaveatOnMarks(status);
  }
  problems.insert(place, {std::move(cause), remedy.empty() ? "start etcd" : remedy});
}

void StatusReader::AddRates(ClusterStatus& status) {
  const Duration elapsed = console_.surveyed_at() - last_surveyed_at_;
  for (const LaneAnswer& lane : console_.survey().lanes) {
    const LaneAnswer* before = last_survey_.FindLane(lane.lane_id);
    if (!lane.reply || before == nullptr || !before->reply) continue;
    const auto rates = RatesBetween(before->reply->totals, lane.reply->totals, elapsed);
    if (!rates) continue;
    NodeStatus& node = *std::ranges::find(status.nodes, lane.lane_id.node,
                                          [](const NodeStatus& one) { return one.member.name; });
    (node.rates ? *node.rates : node.rates.emplace()) += *rates;
  }
  status.busiest = FindBusiest(last_survey_, console_.survey(), elapsed);
  for (auto& [route, rates, hot] : status.busiest) {
    const auto reply =
        console_.Ask(NodeClient::EndpointOf(route.owner), wire::HotKeys{route.range.id});
    if (reply.ok()) hot = *reply;
  }
  last_survey_ = console_.survey();
  last_surveyed_at_ = console_.surveyed_at();
}

absl::StatusOr<ClusterStatus> ReadStatus(const Access& access) {
  return StatusReader(access).Read();
}

}  // namespace weir::control
