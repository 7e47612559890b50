#include "control/status/status.h"

#include <fmt/format.h>

#include <set>

#include "client/reads/snapshot_id.h"
#include "common/base/lists.h"
#include "control/recovery/reopening.h"
#include "control/status/clock_problems.h"
#include "control/status/secondary.h"
#include "control/view/closure.h"
#include "control/view/lockout.h"
#include "control/view/placement.h"
#include "control/view/upgrade.h"
#include "control/view/zones.h"

namespace weir::control {
namespace {

constexpr const char* kPoolRemedy =
    "write less until flushes catch up; if this lasts, check the disks or raise --pool-size";

// Puts memory-2 before memory-10.
std::tuple<std::string_view, size_t, std::string_view> NumericOrder(const NodeStatus& node) {
  const std::string_view name = node.member.name;
  return {name.substr(0, name.find_last_not_of("0123456789") + 1), name.size(), name};
}

class Doctor {
 public:
  Doctor(const ClusterState& state, const Survey& survey, const std::string& local_dir)
      : state_(state), survey_(survey), local_dir_(local_dir) {}

  ClusterStatus Examine() && {
    status_.record = state_.record.value_or(ClusterRecord{});
    status_.planner = state_.planner;
    const Upgrade upgrade = Upgrade::Of(state_, survey_);
    status_.record.level = upgrade.level;
    status_.upgrade_step = upgrade.NextStep(local_dir_);
    for (const auto& [name, member] : state_.members) ExamineNode(member);
    ExplainCutOffNodes();
    const ClusterView cluster_view = ClusterView::Draw(state_, survey_);
    if (!lockout_) abandoned_ = AbandonedGaps(state_, survey_, cluster_view);
    for (const RangeView& view : cluster_view.ranges) ExamineRange(view);
    if (!status_.record.formed) {
      ExplainForming();
    } else {
      for (const Bounds& gap : cluster_view.gaps) ExplainGap(gap);
    }
    std::vector<Problem>& problems = status_.problems;
    if (!lockout_) ExplainDownZones(cluster_view);
    List(weaknesses_, problems.end());
    problems.insert(problems.end(), clock_problems_.begin(), clock_problems_.end());
    List(risks_, problems.end());
    if (std::optional<Problem> lag = SecondaryProblem(status_)) problems.push_back(*std::move(lag));
    List(shortages_, problems.begin());
    List(outages_, problems.begin());
    if (lockout_ && !lockout_->refusing.empty()) {
      status_.locked_out = lockout_->total;
      status_.other_version = lockout_->kind == Lockout::Kind::kVersion;
      if (lockout_->total) problems.clear();
      problems.insert(problems.begin(), {lockout_->cause, lockout_->remedy});
    }
    status_.healthy = status_.record.formed && cluster_view.gaps.empty() && outages_.empty() &&
                      weaknesses_.empty();
    if (problems.empty()) ExplainLackOfHeadroom(cluster_view);
    for (NodeStatus& node : status_.nodes) {
      node.ranges = range_counts_[node.member.name];
      node.is_witness =
          node.draining && !RangesWitnessedBy(node.member.name, cluster_view, survey_).empty();
    }
    CountLinks();
    std::ranges::sort(status_.nodes, {}, NumericOrder);
    return std::move(status_);
  }

 private:
  // By cause and remedy, so that a thousand ranges with one trouble make one line.
  using Findings = std::map<std::pair<std::string, std::string>, std::vector<Bounds>>;

  void List(const Findings& findings, std::vector<Problem>::iterator place) {
    for (const auto& [finding, ranges] : findings) {
      const std::string& start = ranges[0].start;
      const std::string subject = ranges.size() == 1
                                      ? "the range " + Describe(ranges[0])
                                      : fmt::format("{} ranges, the first from {}", ranges.size(),
                                                    start.empty() ? "the start" : Printable(start));
      place = status_.problems.insert(place, {subject + ": " + finding.first, finding.second}) + 1;
    }
  }

  void ExamineNode(const Member& member) {
    NodeStatus node{
        .member = member, .up = !member.lost, .draining = state_.IsDraining(member.name)};
    node.refuses = lockout_ && lockout_->refusing.contains(member.name);
    const auto hear = [&](const auto& answer) {
      if (answer.reply || !std::exchange(node.up, false) || node.refuses) return;
      // A node that keeps its lease is running, whatever keeps it from answering.
      const bool running = state_.leases.contains(member.name);
      status_.problems.push_back(
          {fmt::format("{} does not answer ({})", member.name, answer.trouble),
           fmt::format("{}{}; or if it is gone for good: {}",
                       running ? "if it runs, check the network; otherwise: " : "",
                       StartCommand(member.name), Command("node lost " + member.name))});
    };
    for (const LaneAnswer& lane : survey_.lanes) {
      if (lane.lane_id.node != member.name) continue;
      hear(lane);
      if (lane.reply && lane.lane_id.lane == 0)
        ExplainRefused(member.name, lane.reply->refused_files);
      node.cut_off = node.cut_off || (lane.reply && lane.reply->cut_off);
    }
    if (member.role == Role::kMemory) hear(survey_.inventories.at(member.name));
    if (const auto* inventory = survey_.FindInventory(member.name)) {
      ExplainRefused(member.name, inventory->refused_files);
      node.pool_bytes_used = inventory->pool_bytes_used;
      node.pool_bytes_max = inventory->pool_bytes_max;
      node.log_bytes_used = inventory->log_bytes_used;
      node.log_bytes_max = inventory->log_bytes_max;
      node.disk_bytes_used = inventory->disk_bytes_used;
      node.disk_bytes_usable = inventory->disk_bytes_usable;
      node.disk_bytes_for_puts = inventory->disk_bytes_for_puts;
      if (!inventory->disk_trouble.empty()) {
        status_.problems.push_back(
            {fmt::format("the disk of {} {}", member.name, inventory->disk_trouble),
             DiskRepair(member.name)});
      }
      if (inventory->outvoted_count > 0) {
        status_.problems.push_back(
            {fmt::format("{} has had wrong rows in {} of its copies since it started", member.name,
                         inventory->outvoted_count),
             "check its machine's memory, and drain it if that is bad; otherwise report a bug"});
      }
      if (node.disk_bytes_for_puts == 0) {
        node.full = true;
        status_.problems.push_back({"the disk of " + member.name + " is full", DiskRemedy()});
        ExplainSnapshots(inventory->replicas);
      } else if (std::ranges::any_of(inventory->replicas, &wire::ReplicaSummary::pool_full)) {
        node.full = true;
        status_.problems.push_back({"the pool of " + member.name + " is full", kPoolRemedy});
      }
      range_counts_[member.name] = inventory->replicas.size();
      for (const auto& replica : inventory->replicas) {
        node.debt_bytes += replica.debt_bytes;
        if (!replica.damage.empty()) ExplainDamage(member.name, replica);
        node.memtables = std::max(node.memtables, replica.memtables);
      }
      if (RoomForReplicas(*inventory) == 0) {
        status_.problems.push_back({member.name + " has no room for more ranges, so none splits",
                                    "restart it with a larger --pool-size"});
      }
    }
    status_.nodes.push_back(std::move(node));
  }

  void ExplainRefused(const std::string& node, const std::vector<std::string>& files) {
    for (const std::string& file : files) {
      status_.restartable = false;
      status_.problems.push_back(
          {fmt::format("{} has refused a change, and still runs on the old {}", node, file),
           "mend that on its machine, and do not restart it before"});
    }
  }

  // With fewer memory nodes, those are the cause.
  void ExplainCutOffNodes() {
    if (CountUp(Role::kMemory) < kReplicaCount) return;
    for (const NodeStatus& node : status_.nodes) {
      if (!node.cut_off) continue;
      status_.problems.push_back(
          {node.member.name +
               " reaches too few memory nodes, so its Redis clients' writes get BUSY",
           "check the way from its machine to theirs, and its credentials"});
    }
  }

  void ExamineRange(const RangeView& view) {
    RangeStatus range{
        .route = view.route, .serving = view.HasQuorum(), .caught_up = view.CaughtUp()};
    for (const auto& [node, replica] : view.replicas) {
      range.bytes = std::max(range.bytes, replica->bytes);
      range.debt_bytes = std::max(range.debt_bytes, replica->debt_bytes);
      if (!view.HasMember(node)) ExplainIfFailed(node, *replica);
    }
    if (view.bytes() > 0) range.bytes = view.bytes();
    for (const std::string& node : view.route.range.replicas) {
      if (!Has(range.caught_up, node)) {
        ExplainReplica(view, node);
      } else if (!survey_.FindInventory(node)->disk_trouble.empty()) {
        Note(view, fmt::format("the copy on {} cannot store writes", node), DiskRepair(node));
      }
    }
    if (view.route.range.replicas.size() > kReplicaCount) {
      Note(view, "a copy is being replaced", "wait");
    }
    if (const wire::ReplicaSummary* best = view.BestCopy()) {
      range.witnesses = log::Witnesses::Of(best->witnesses.value).serving;
      std::erase_if(range.witnesses,
                    [&](const auto& node) { return !survey_.FindInventory(node); });
    }
    ExplainDifferences(view);
    if (view.served != nullptr) {
      ExplainTime(view);
      const log::Phase& phase = view.served->phase.value;
      std::optional<log::Phase>& earliest = status_.secondary;
      if (phase.read_only() && (!earliest || phase.rank() < earliest->rank())) earliest = phase;
    }
    if (view.served != nullptr && view.served->blocking_snapshot != 0) {
      risks_[{"too many snapshots are open, so no other opens and no dump begins",
              SnapshotRemedy(view.served->blocking_snapshot)}]
          .push_back(view.bounds());
    }
    if (const auto zone = zone_check_.SharedZone(view)) ExplainSharedZone(view, *zone);
    if (range.serving) {
      ++range_counts_[view.route.owner.node];
      range.full = !view.confirmed && ExplainIfFull(view, range.caught_up);
    } else if (status_.record.formed) {
      ExplainUnserved(view);
    }
    status_.ranges.push_back(std::move(range));
  }

  void CountLinks() {
    std::map<std::string, std::set<std::string>> links;
    for (const RangeStatus& range : status_.ranges) {
      const auto& [descriptor, epoch, owner] = range.route;
      if (!range.serving) continue;
      links[owner.node].insert(descriptor.replicas.begin(), descriptor.replicas.end());
    }
    for (NodeStatus& node : status_.nodes) node.links = links[node.member.name].size();
  }

  // A member that is not caught up.
  void ExplainReplica(const RangeView& view, const std::string& node) {
    const auto replica = view.replicas.find(node);
    if (state_.IsLost(node)) {
      if (!view.HasQuorum()) return;
      const bool has_spare = placement_.Replace(view, node);
      Note(view,
           fmt::format("the copy on {} is lost, and {}", node,
                       has_spare ? "is being replaced" : "no other memory node has room for one"),
           has_spare ? "wait" : AddMemoryCommand(local_dir_));
    } else if (lockout_ && lockout_->refusing.contains(node)) {
      Note(view, fmt::format("the copy on {} cannot be asked", node), "see above");
    } else if (survey_.FindInventory(node) == nullptr && view.confirmed &&
               Has(view.served->caught_up, node)) {
      Note(view, fmt::format("the copy on {} cannot be asked, but follows its owner", node),
           "check the way from this machine to " + node);
    } else if (survey_.FindInventory(node) == nullptr) {
      const bool lacks_room =
          view.HasQuorum() && HasOutsider(view) && !placement_.Replace(view, node);
      Note(view,
           fmt::format("the copy on {} is out of reach{}", node,
                       lacks_room ? ", and no other memory node has room for one" : ""),
           StartCommand(node) + (lacks_room ? "; or: " + AddMemoryCommand(local_dir_) : ""));
    } else if (replica != view.replicas.end() && !replica->second->failure.empty()) {
      Note(view, fmt::format("the copy on {} has failed: {}", node, replica->second->failure),
           DiskRepair(node));
    } else if (view.kept.contains(node)) {
      Note(view,
           fmt::format("the copy on {} is kept as it was before a split, as no later one that "
                       "answers has the keys {} undamaged",
                       node, Describe(view.kept.at(node))),
           "bring back, repair or recover those keys first");
    } else if (view.HasQuorum()) {
      Note(view, fmt::format("the copy on {} is catching up", node), "wait");
    }
  }

  void ExplainDifferences(const RangeView& view) {
    for (const auto& [node, replica] : view.replicas) {
      if (!view.HasMember(node)) continue;
      const wire::Credence& credence = replica->credence;
      if (credence.outvoted) {
        Note(view,
             fmt::format("the copy on {} differs from the others, and is being replaced", node),
             "wait");
      } else if (!credence.disputed.empty()) {
        Note(view,
             fmt::format("copies differed on the keys {}{}, so the one on {} answers no read of "
                         "them until it is confirmed",
                         Describe(credence.disputed.front()),
                         credence.disputed.size() > 1 ? " and others" : "", node),
             "bring back any copy that is away; if this lasts, use SET or DELRANGE on those keys, "
             "and close the snapshots from before that");
      }
    }
  }

  void ExplainTime(const RangeView& view) {
    constexpr uint64_t kErrorMsMax = 2000;
    if (view.served->time_lead_ms > kErrorMsMax) {
      risks_
          [{"the time by which keys expire is ahead of the clocks, so short times to live and "
            "some deadlines are refused",
            "check the memory nodes' clocks; if they are right, it ends once they have caught up"}]
              .push_back(view.bounds());
    }
    if (view.served->time_lag_ms > kErrorMsMax && clock_problems_.empty()) {
      risks_
          [{"the replicas' clocks disagree, so keys expire late and a time to live may be refused",
            "bring back any memory node that is away, and set all nodes' clocks right"}]
              .push_back(view.bounds());
    }
  }

  // Whether any node could take a copy, given the room.
  bool HasOutsider(const RangeView& view) const {
    return std::ranges::any_of(placement_.nodes(), [&](const Placement::Node& node) {
      return !node.draining && !view.HasMember(std::string(node.name));
    });
  }

  void ExplainDownZones(const ClusterView& cluster_view) {
    for (const auto& [zone, nodes] : FindDownZones(state_, placement_, cluster_view)) {
      status_.problems.insert(
          status_.problems.begin(),
          {fmt::format("{} is down, and its copies are not rebuilt in the others unasked",
                       zone.empty() ? "a zone that etcd has forgotten" : "zone " + Printable(zone)),
           fmt::format("bring it back; or to rebuild them, for each of its {} nodes that hold "
                       "copies: {}",
                       nodes.size(), Command("node lost " + nodes.front()))});
    }
  }

  void ExplainLackOfHeadroom(const ClusterView& cluster_view) {
    const std::vector<std::string> nodes = placement_.FindIrreplaceable(cluster_view);
    if (nodes.empty()) return;
    status_.problems.push_back(
        {fmt::format("if {}{} were lost, the others would lack the room to replace its copies",
                     nodes.front(),
                     nodes.size() > 1 ? fmt::format(" or one of {} more", nodes.size() - 1) : ""),
         DiskRemedy()});
  }

  void ExplainSharedZone(const RangeView& view, const std::string& zone) {
    const auto is_free_zone = [&](const Placement::Node& node) {
      return CountInZoneOf(std::string(node.name), view.route.range.replicas, state_) == 0;
    };
    const bool has_room = std::ranges::any_of(placement_.nodes(), [&](const Placement::Node& node) {
      return !node.draining && is_free_zone(node) && placement_.HasRoom(node, view);
    });
    const std::string cause =
        fmt::format("two copies are in {}, so its loss would stop reads and writes",
                    zone.empty() ? "the zone without a name" : "zone " + Printable(zone));
    status_.shares_zones = true;
    if (!zone_check_.can_part()) {
      risks_[{cause, "start memory nodes in a third zone"}].push_back(view.bounds());
    } else if (has_room) {
      Note(view, cause, "wait until one has moved, and stop no zone before");
    } else {
      Note(
          view, cause,
          "the zone that lacks a copy has no room for one; there, " + AddMemoryCommand(local_dir_));
    }
  }

  // A put needs room on a majority. The full nodes are named in problems of their own.
  bool ExplainIfFull(const RangeView& view, const std::vector<std::string>& voters) {
    std::vector<std::string> roomy;
    bool for_disk = false;
    for (const std::string& node : voters) {
      const bool disk_full = survey_.FindInventory(node)->disk_bytes_for_puts == 0;
      for_disk = for_disk || disk_full;
      if (!disk_full && !view.replicas.at(node)->pool_full) roomy.push_back(node);
    }
    if (view.votes().IsQuorum(roomy)) return false;
    const std::string cause =
        fmt::format("puts get BUSY, because {} are full", for_disk ? "disks" : "pools");
    shortages_[{cause, for_disk ? DiskRemedy() : kPoolRemedy}].push_back(view.bounds());
    return true;
  }

  void ExplainUnserved(const RangeView& view) {
    const std::optional<Closure> closure = WhyClosed(view, state_, survey_);
    const std::vector<std::string> silent = SearchAwaits(view, state_, survey_);
    const std::vector<std::string> witnesses = AwaitedWitnesses(view, state_, survey_);
    if (lockout_ && (closure || !silent.empty() || !witnesses.empty())) {
      NoteOutage(view, "not known to be served, because " + lockout_->cause, lockout_->remedy);
    } else if (closure && closure->ordered) {
      NoteOutage(view, "not served, because a recovery has begun and has not ended",
                 "start every memory node that can be started, and then: " +
                     Command("recover --accept-loss"));
    } else if (closure) {
      ExplainClosed(view, *closure);
    } else if (!silent.empty()) {
      NoteOutage(view,
                 fmt::format("not served, because a copy has lost data, and {} may hold newer ones",
                             fmt::join(silent, " and ")),
                 "bring back all of those but one, or declare them lost");
    } else if (!witnesses.empty()) {
      NoteOutage(view,
                 fmt::format("not served, because too few copies can vote, and the witness {} is "
                             "out of service",
                             witnesses.front()),
                 fmt::format("bring back {}, or if it is gone for good: {}", witnesses.front(),
                             Command("node lost " + witnesses.front())));
    } else if (CountUp(Role::kCompute) == 0) {
      NoteOutage(view, "not served, because no compute node answers", "start a compute node");
    } else if (!awaited_.empty()) {
      NoteOutage(view,
                 fmt::format("not served, because all memory nodes have stopped, and only {} may "
                             "know whether etcd and the other disks are old",
                             fmt::join(awaited_, " and ")),
                 "bring back each of those, or if it is gone for good: " +
                     Command("node lost " + awaited_.front()));
    } else if (view.IsHeldUp()) {
      NoteOutage(view, "not served, because it needs a copy that is kept from before a split",
                 "see below");
    } else {
      NoteOutage(view, view.served ? "waiting for a quorum" : "waiting for a new owner",
                 Has(abandoned_, view.bounds()) ? AbandonedRemedy() : "wait");
    }
  }

  void ExplainClosed(const RangeView& view, Closure closure) {
    // So that ranges on the same nodes make one problem.
    for (auto* nodes :
         {&closure.forgetful, &closure.unvouched, &closure.restarted, &closure.absent}) {
      std::ranges::sort(*nodes);
    }
    std::erase_if(closure.forgetful,
                  [&](const auto& node) { return Has(closure.unvouched, node); });
    std::vector<std::string> awaited;
    std::vector<std::string> causes;
    if (!closure.forgetful.empty()) {
      causes.push_back(fmt::format("{} may have lost acknowledged writes",
                                   fmt::join(closure.forgetful, " and ")));
    }
    if (!closure.unvouched.empty()) {
      causes.push_back(fmt::format("{} started without the records that would unmask an old disk",
                                   fmt::join(closure.unvouched, " and ")));
    }
    if (!closure.restarted.empty()) {
      causes.push_back(fmt::format("{} restarted", fmt::join(closure.restarted, " and ")));
    }
    for (const std::string& node : closure.absent) {
      causes.push_back(node + (state_.IsLost(node) ? " is lost" : " is out of service"));
      if (!state_.IsLost(node)) awaited.push_back(node);
    }
    for (const std::string& node : closure.elsewhere) {
      const bool is_lost = state_.IsLost(node);
      causes.push_back(fmt::format("{} is {} and may hold a newer copy", node,
                                   is_lost ? "lost" : "out of service"));
      if (!is_lost) awaited.push_back(node);
    }
    std::string safe_way;
    if (!awaited.empty() && (!closure.awaits_trust || closure.unvouched.size() == 1)) {
      safe_way = fmt::format("bring back {}, or ", fmt::join(awaited, " and "));
    }
    // A node that has run on another disk takes its true one for an old one.
    if (closure.forgetful.size() > 1) safe_way += "put their disks back if you can, and then ";
    std::string last_resort =
        "give up any writes that the other copies lack: " + Command("recover --accept-loss");
    if (closure.awaits_one_node) {
      last_resort = "if it is gone for good: " + Command("node lost " + awaited.front());
    } else if (closure.awaits_trust) {
      last_resort = fmt::format(
          "vouch that no folder or file of {} was put back from a snapshot or backup: {}",
          fmt::join(closure.unvouched, " or "), Command("recover --trust-disks"));
    }
    NoteOutage(
        view,
        fmt::format("not served, because too few copies can vote: {}", fmt::join(causes, ", ")),
        safe_way + last_resort);
  }

  // No range needs the copy, so the cluster may be healthy. One line for each node is enough.
  void ExplainIfFailed(const std::string& node, const wire::ReplicaSummary& replica) {
    if (replica.failure.empty() || !survey_.FindInventory(node)->disk_trouble.empty() ||
        !with_failed_spares_.insert(node).second) {
      return;
    }
    status_.problems.push_back(
        {fmt::format("a copy on {} has failed, and keeps its space until a restart: {}", node,
                     replica.failure),
         DiskRepair(node)});
  }

  // Whoever opened one may have lost its id. One for all keys closes it just as well.
  static std::string SnapshotRemedy(uint64_t snapshot) {
    return "wait for it to end; or, unless a dump or a reader needs it, send: SNAPSHOT CLOSE " +
           client::SnapshotId{snapshot}.Text();
  }

  void ExplainSnapshots(const std::vector<wire::ReplicaSummary>& replicas) {
    for (const wire::ReplicaSummary& replica : replicas) {
      if (replica.oldest_snapshot == 0) continue;
      std::vector<Bounds>& ranges =
          shortages_[{"an open snapshot keeps deleted and overwritten keys on a full disk",
                      SnapshotRemedy(replica.oldest_snapshot)}];
      if (!Has(ranges, replica.route.range.bounds)) ranges.push_back(replica.route.range.bounds);
    }
  }

  // The copy still votes, so the cluster may be healthy.
  void ExplainDamage(const std::string& node, const wire::ReplicaSummary& replica) {
    status_.has_damage = true;
    status_.problems.push_back(
        {fmt::format("the copy on {} of the range {} has a damaged file: {}", node,
                     Describe(replica.route.range.bounds), replica.damage),
         "wait; if every copy is damaged, stop one of their nodes and put a good file back"});
  }

  void ExplainForming() {
    const size_t memory_count = CountUp(Role::kMemory);
    const bool enough = memory_count >= kReplicaCount && CountUp(Role::kCompute) > 0;
    status_.problems.push_back(
        {fmt::format("the cluster is not formed yet: it needs 1 compute node and {} memory nodes, "
                     "and {} and {} answer",
                     kReplicaCount, CountUp(Role::kCompute), memory_count),
         enough ? "wait" : "start more nodes, with weir compute and weir memory"});
  }

  void ExplainGap(const Bounds& gap) {
    const std::set<std::string> holders = HoldersOf(gap, survey_);
    const std::string cause =
        holders.empty() ? "no node knows of a range " + Describe(gap)
                        : fmt::format(
                              "no range has the keys {}, and a recovery would take them from an "
                              "earlier range's copy on {}",
                              Describe(gap), fmt::join(holders, " or "));
    status_.problems.push_back(
        {cause, Has(abandoned_, gap) ? AbandonedRemedy()
                                     : "start every memory node, and wait for the range below it"});
  }

  std::string AbandonedRemedy() const {
    return "if this lasts, " + UnlistedNodesRemedy(local_dir_);
  }

  void Note(const RangeView& view, const std::string& cause, const std::string& remedy) {
    weaknesses_[{cause, remedy}].push_back(view.bounds());
  }

  void NoteOutage(const RangeView& view, const std::string& cause, const std::string& remedy) {
    outages_[{cause, remedy}].push_back(view.bounds());
  }

  size_t CountUp(Role role) const {
    return std::ranges::count_if(
        status_.nodes, [&](const NodeStatus& node) { return node.up && node.member.role == role; });
  }

  std::string Command(const std::string& words) const {
    return control::Command(words, local_dir_);
  }

  std::string DiskRemedy() const {
    return "delete keys, free disk space or raise --disk-limit; or: " +
           AddMemoryCommand(local_dir_);
  }

  std::string DiskRepair(const std::string& node) const {
    return fmt::format("mend the disk and stop {}, then: {}", node, StartCommand(node));
  }

  std::string StartCommand(const std::string& node) const {
    if (!local_dir_.empty()) return Command("local start") + " " + node;
    const auto it = state_.members.find(node);
    const Role role = it == state_.members.end() ? Role::kMemory : it->second.role;
    return fmt::format("on its machine, weir {} --name {} with its usual flags", NameOf(role),
                       node);
  }

  const ClusterState& state_;
  const Survey& survey_;
  const std::string& local_dir_;
  const std::vector<Problem> clock_problems_ = ClockProblems(survey_, local_dir_);
  const std::optional<Lockout> lockout_ = FindLockout(state_, survey_);
  const std::vector<std::string> awaited_ = AwaitedAfterFullStop(state_, survey_);
  Placement placement_{state_, survey_};
  const ZoneCheck zone_check_{state_, placement_};
  ClusterStatus status_;
  std::vector<Bounds> abandoned_;
  std::map<std::string, size_t> range_counts_;
  std::set<std::string> with_failed_spares_;
  Findings outages_;
  Findings shortages_;
  Findings weaknesses_;
  Findings risks_;  // They leave the cluster healthy.
};

}  // namespace

ClusterStatus Diagnose(const ClusterState& state, const Survey& survey,
                       const std::string& local_dir) {
  return Doctor(state, survey, local_dir).Examine();
}

}  // namespace weir::control
