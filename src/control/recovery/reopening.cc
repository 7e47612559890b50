#include "control/recovery/reopening.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "control/membership/cluster.h"
#include "control/view/closure.h"
#include "control/view/placement.h"
#include "protocol/quorum/latest_copy.h"

namespace weir::control {
namespace {

using Names = std::vector<std::string>;

// Of any range, as one from before a split or a join has these keys too.
std::vector<quorum::NodeCopy> CopiesOf(const Bounds& keys, const Survey& survey) {
  std::vector<quorum::NodeCopy> copies;
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply) continue;
    const std::string& disk = inventory.reply->disk_trouble;
    for (const wire::ReplicaSummary& copy : inventory.reply->replicas) {
      if (HoldsSomeOf(copy, keys))
        copies.push_back({node, &copy, disk.empty() ? copy.failure : "the disk " + disk});
    }
  }
  return copies;
}

// What all the parts of one plan share.
struct Look {
  const ClusterState& state;
  const Survey& survey;
  const ClusterView& cluster_view;
  const std::string& local_dir;
  bool may_start_empty = true;
  bool may_take_disputed = true;
  Epoch epoch = HighestEpoch(state, survey, cluster_view) + kEpochLeap;
  log::Phase phase = LatestPhase(state, survey);
  std::vector<Bounds> gaps = Gaps(cluster_view);
  Placement placement{state, survey};  // With the copies that are planned so far.
};

// Those that may hold writes which no answering copy has.
Names Unheard(const Closure& closure) {
  Names nodes = closure.absent;
  nodes.insert(nodes.end(), closure.elsewhere.begin(), closure.elsewhere.end());
  return nodes;
}

std::string DisputedKeys(const quorum::Part& part) {
  if (part.latest == nullptr) return "";
  Names descriptions;
  for (const Bounds& disputed : part.latest->summary->credence.disputed) {
    const Bounds keys = disputed.Intersect(part.keys);
    if (!keys.empty()) descriptions.push_back(Describe(keys));
  }
  // Its comparison ended at the first page that was wrong.
  if (part.latest->summary->credence.outvoted) descriptions = {Describe(part.keys)};
  return fmt::format("{}", fmt::join(descriptions, " and "));
}

// Whether anything shows that those keys have passed to another range, by a join or a recovery, of
// which the copy knows nothing.
bool PredatesJoin(const Look& look, const wire::ReplicaSummary& copy, const Bounds& keys) {
  const RangeId id = copy.route.range.id;
  const auto is_later = [&](const Descriptor& range) {
    return range.joined > copy.logged().joined && range.id != id &&
           !range.bounds.Intersect(keys).empty();
  };
  for (const auto& [mapped, route] : look.state.routes) {
    if (is_later(route.range)) return true;
  }
  if (const RangeView* view = look.cluster_view.Find(keys.start)) {
    const bool is_repeat = view->BestCopy() != nullptr && quorum::IsBeingFounded(*view->BestCopy());
    if (!view->later_members.empty() || (!is_repeat && is_later(view->route.range))) return true;
  }
  const auto was_joined = [&](const wire::Departure& departure) {
    return departure.range == id && departure.replicas.empty() &&
           !RecoveredBetween(departure.epoch, copy.logged_epoch);
  };
  return std::ranges::any_of(look.survey.inventories, [&](const auto& entry) {
    return entry.second.reply && std::ranges::any_of(entry.second.reply->departures, was_joined);
  });
}

absl::Status CheckSource(const Look& look, const quorum::Part& part) {
  if (part.latest == nullptr) {
    if (look.may_start_empty) return absl::OkStatus();
    return absl::FailedPreconditionError("no copy of it answers; " +
                                         UnlistedNodesRemedy(look.local_dir));
  }
  if (!look.may_start_empty && PredatesJoin(look, *part.latest->summary, part.keys))
    return UnconfirmedGap(part.keys, look.survey, look.local_dir);
  if (!part.latest->trouble.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("its latest copy, on {0}, cannot be read: {1}. Mend that and restart {0}. Or "
                    "give up the copy: stop the node, and declare it lost",
                    part.latest->node, part.latest->trouble));
  }
  // Its clones would agree with it, which ends the dispute.
  if (const std::string keys = DisputedKeys(part); !keys.empty() && !look.may_take_disputed) {
    return absl::FailedPreconditionError(fmt::format(
        "its latest copy, on {0}, differed from the others, and may be wrong about the keys {1}. "
        "Bring back another copy. Or give up this one: stop {0}, and declare it lost. Or take it, "
        "and then check those keys: {2}",
        part.latest->node, keys,
        Command("recover --accept-loss --accept-disputed-keys", look.local_dir)));
  }
  return absl::OkStatus();
}

// Only copies of one range repair each other. So a damaged one that has peers keeps its range's id,
// provided that no copy has to drop any keys.
bool NeedsItsPeers(const RangeView& view, const quorum::Part& part) {
  const wire::ReplicaSummary& copy = *part.latest->summary;
  return !copy.damage.empty() && part.latest->range() == view.id() && view.replicas.size() > 1 &&
         view.kept.empty() && copy.sealed == 0 && !quorum::IsBeingFounded(copy) &&
         copy.route.range.bounds == part.keys && copy.logged().bounds == part.keys;
}

// Whether the node would refuse puts once it had that much more.
bool IsCramped(const Look& look, const std::string& name, uint64_t bytes) {
  const Placement::Node* node = look.placement.Find(name);
  return node != nullptr && node->room <= static_cast<double>(bytes);
}

bool HasDiskTrouble(const Look& look, const std::string& name) {
  const wire::Inventory::Reply* inventory = look.survey.FindInventory(name);
  return inventory != nullptr && !inventory->disk_trouble.empty();
}

// At most, as the source may have more keys.
uint64_t BytesOf(const quorum::Part& part) {
  return part.latest != nullptr ? part.latest->summary->bytes : 0;
}

// Fills up the take's replicas: with old members that have room, then with other nodes that have,
// and only then with those that seem to lack it, as sizes are estimates. One that could not
// promise, as it does not answer or its disk hangs or has failed, may only stand in for the third.
absl::Status Place(Look& look, const RangeView& old, const Names& absent, uint64_t bytes,
                   wire::Take& take) {
  Names& replicas = take.range.replicas;
  // No node holds any of it, as the old copies stay until the new ones are whole.
  RangeView view{.route = {{.id = take.range.id, .replicas = old.route.range.replicas}},
                 .bytes_if_plain = bytes};
  const auto add_old_members = [&](bool even_cramped) {
    for (const std::string& node : old.route.range.replicas) {
      if (replicas.size() == kReplicaCount || Has(replicas, node) || Has(absent, node)) continue;
      if (!even_cramped && IsCramped(look, node, bytes)) continue;
      if (HasDiskTrouble(look, node)) continue;
      replicas.push_back(node);
      // Otherwise it gets the room back for the next range.
      if (!old.replicas.contains(node)) look.placement.Add(view, node);
    }
  };
  const auto add_others = [&] {
    while (replicas.size() < kReplicaCount) {
      std::string node = look.placement.Choose(view, replicas);
      if (node.empty()) return;
      replicas.push_back(std::move(node));
    }
  };
  add_old_members(/*even_cramped=*/!take.found);
  add_others();
  add_old_members(/*even_cramped=*/true);
  view.bytes_if_plain = std::min(bytes, old.bytes());
  add_others();
  if (replicas.size() == kReplicaCount) return absl::OkStatus();

  Names stand_ins = absent;
  for (const auto& [name, member] : look.state.members) {
    if (member.role == Role::kMemory && !look.survey.Answers(name)) stand_ins.push_back(name);
  }
  for (const auto& [name, answer] : look.survey.inventories) {
    if (HasDiskTrouble(look, name)) stand_ins.push_back(name);
  }
  std::erase_if(stand_ins, [&](const std::string& node) { return Has(replicas, node); });
  if (replicas.size() + 1 < kReplicaCount || stand_ins.empty()) {
    return absl::ResourceExhaustedError(
        fmt::format("it needs {} memory nodes that answer and have room; {}",
                    stand_ins.empty() ? "three" : "two", AddMemoryCommand(look.local_dir)));
  }
  replicas.push_back(take.absent.emplace_back(stand_ins.front()));
  return absl::OkStatus();
}

absl::StatusOr<wire::Take> PlanTake(Look& look, const RangeView& view, const Closure& closure,
                                    const quorum::Part& part) {
  WEIR_TRY(CheckSource(look, part));
  const Epoch epoch = look.epoch;
  // `joined` ends the old ranges even if this take logs nothing.
  wire::Take take{{Hash(part.keys.start, epoch) | 1, part.keys, {}, /*joined=*/epoch},
                  epoch,
                  /*found=*/true,
                  /*accept_loss=*/true};
  if (part.latest != nullptr) {
    take.range.replicas = {part.latest->node};
    take.found = !NeedsItsPeers(view, part);
    if (take.found) {
      take.donor = part.latest->node;
      take.ancestor = part.latest->range();
      take.ancestor_joined = part.latest->summary->logged().joined;
      // Copies of one id must all have begun with the same rows.
      take.range.id = Hash(take.donor, take.range.id ^ take.ancestor) | 1;
    } else {
      take.range.id = view.id();
      take.range.joined = part.latest->summary->route.range.joined;
    }
    take.sole_copy = std::ranges::all_of(CopiesOf(part.keys, look.survey), [&](const auto& copy) {
      return copy.summary == part.latest->summary || quorum::IsBeingFounded(*copy.summary);
    });
    // Otherwise it would fill no peer.
    const wire::ReplicaSummary& source = *part.latest->summary;
    if (source.credence.outvoted && source.damage.empty()) take.sole_copy = true;
  }
  for (const auto& [node, inventory] : look.survey.inventories) {
    if (inventory.reply) take.surveyed.push_back(node);
  }
  take.others_retired = {true};
  take.phase = {look.phase};
  WEIR_TRY(Place(look, view, closure.absent, BytesOf(part), take));
  return take;
}

Names CrampedReplicas(const Survey& survey, const wire::Take& take, uint64_t bytes) {
  Names nodes = take.range.replicas;
  std::erase_if(nodes, [&](const std::string& node) {
    const wire::Inventory::Reply* inventory = survey.FindInventory(node);
    const uint64_t needed = take.found && node != take.donor ? bytes : 0;
    return inventory == nullptr || inventory->disk_bytes_for_puts > needed;
  });
  return nodes;
}

Reopening::Source SourceOf(const Look& look, const RangeView& view, const quorum::Part& part) {
  using enum Reopening::Source;
  if (part.latest == nullptr) return kNone;
  if (PredatesJoin(look, *part.latest->summary, part.keys)) return kAcrossJoin;
  if (part.latest->range() == view.id()) return kOwnCopy;
  const Bounds& applied = part.latest->summary->route.range.bounds;
  const std::string& start = view.bounds().start;
  // An earlier recovery has begun to replace that copy's range.
  const bool is_repeat = view.BestCopy() != nullptr && quorum::IsBeingFounded(*view.BestCopy());
  if (is_repeat && applied.start == start && part.latest->summary->sealed == 0) return kOwnCopy;
  return applied.start < start && applied.Contains(part.keys.start) ? kBeforeSplit : kAcrossJoin;
}

std::optional<Bounds> SealedAbove(const Look& look, const std::string& start) {
  std::optional<Bounds> keys;
  for (std::string end = start; !end.empty();) {
    const RangeView* above = look.cluster_view.Find(end);
    if (above == nullptr || above->replicas.empty() || above->BestCopy()->sealed == 0 ||
        WhyClosed(*above, look.state, look.survey)) {
      break;
    }
    end = above->bounds().end;
    keys = {start, end};
  }
  return keys;
}

// An owner or the map may know of a split that the latest copy has not applied. If nothing else is
// left of the upper part, its keys are as closed as the range's own, and are reopened with those.
Bounds ClosedKeys(const Look& look, const RangeView& view) {
  Bounds keys = view.bounds();
  while (!keys.end.empty()) {
    const auto gap = std::ranges::find(look.gaps, keys.end, &Bounds::start);
    if (gap == look.gaps.end() || !SilentMemoryNodes(look.state, look.survey).empty()) break;
    const Bounds wider{keys.start, gap->end};
    const std::vector<quorum::NodeCopy> copies = CopiesOf(wider, look.survey);
    const std::vector<quorum::Part> parts = quorum::DivideByLatestCopy(copies, wider);
    const quorum::Part& across = *std::ranges::find_if(
        parts, [&](const auto& part) { return part.keys.Contains(keys.end); });
    if (across.latest == nullptr || across.keys.start == keys.end) break;
    keys.end = across.keys.end;
  }
  return keys;
}

void PlanParts(Look& look, const RangeView& view, const Bounds& keys, const Closure& closure,
               std::vector<Reopening>& reopenings) {
  Names given_up = closure.forgetful;
  std::ranges::copy(Unheard(closure), std::back_inserter(given_up));
  const std::vector<quorum::NodeCopy> copies = CopiesOf(keys, look.survey);
  for (const quorum::Part& part : quorum::DivideByLatestCopy(copies, keys)) {
    absl::StatusOr<wire::Take> take = PlanTake(look, view, closure, part);
    Reopening& added = reopenings.emplace_back(
        Reopening{part.keys, given_up, std::move(take), SourceOf(look, view, part),
                  part.latest != nullptr ? part.latest->summary->damage : "", BytesOf(part)});
    added.disputed = DisputedKeys(part);
    if (part.latest != nullptr) added.whole_until = part.latest->summary->whole_until.value;
    if (added.take.ok()) added.cramped = CrampedReplicas(look.survey, *added.take, added.bytes);
  }
  Reopening& last = reopenings.back();
  last.sealed_above = SealedAbove(look, keys.end);
  if (last.sealed_above && last.take.ok() && !look.may_start_empty &&
      PredatesJoin(look, *look.cluster_view.Find(keys.end)->BestCopy(), *last.sealed_above)) {
    last.take = UnconfirmedGap(*last.sealed_above, look.survey, look.local_dir);
  }
}

// Whether a new plan would draw on another copy. A source that is silent is waited for.
bool HasOtherSource(const wire::Take& take, const Survey& survey) {
  if (!take.found || (!take.donor.empty() && !survey.Answers(take.donor))) return false;
  std::vector<quorum::NodeCopy> copies = CopiesOf(take.range.bounds, survey);
  const auto is_new = [&](const auto& copy) { return copy.range() == take.range.id; };
  const auto has_started = [&](const auto& copy) {
    return is_new(copy) && !quorum::IsBeingFounded(*copy.summary);
  };
  if (std::ranges::any_of(copies, has_started)) return false;
  std::erase_if(copies, is_new);
  return std::ranges::any_of(
      quorum::DivideByLatestCopy(copies, take.range.bounds), [&](const quorum::Part& part) {
        if (part.latest == nullptr) return !take.donor.empty();
        return part.latest->node != take.donor || part.latest->range() != take.ancestor;
      });
}

// One that is held up may be waiting for the keys above it, so its best log has to do.
bool HasSettledEnd(const RangeView& view, const ClusterState& state, const Survey& survey) {
  if (!view.IsHeldUp()) return view.HasQuorum() && !view.LargestReplica().empty();
  const wire::ReplicaSummary& best = *view.BestCopy();
  return !WhyClosed(view, state, survey) && best.sealed == 0 &&
         best.route.range.bounds == view.bounds() && best.logged().bounds == view.bounds();
}

}  // namespace

Epoch HighestEpoch(const ClusterState& state, const Survey& survey,
                   const ClusterView& cluster_view) {
  Epoch highest = state.record ? state.record->lineage.latest().epoch : 0;
  for (const auto& [id, route] : state.routes) highest = std::max(highest, route.epoch);
  for (const RangeView& view : cluster_view.ranges) highest = std::max(highest, view.route.epoch);
  for (const auto& [bounds, epoch] : state.recovery_orders.epochs())
    highest = std::max(highest, epoch);
  // The cluster view leaves out obsolete ranges, whose copies would make the recovery order expire.
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply) continue;
    for (const wire::ReplicaSummary& copy : inventory.reply->replicas) {
      highest = std::max({highest, copy.logged_epoch, copy.route.epoch});
    }
  }
  return highest;
}

absl::Status CheckNoneIsMissing(const ClusterState& state, const Survey& survey,
                                const ClusterView& cluster_view, const std::string& local_dir) {
  const Names silent = SilentMemoryNodes(state, survey);
  std::set<std::string> missing(silent.begin(), silent.end());
  // etcd may not list these.
  for (const RangeView& view : cluster_view.ranges) {
    missing.insert(view.route.range.replicas.begin(), view.route.range.replicas.end());
    if (const std::optional<Closure> closure = WhyClosed(view, state, survey))
      missing.insert(closure->elsewhere.begin(), closure->elsewhere.end());
  }
  std::erase_if(missing, [&](const std::string& node) {
    return state.IsLost(node) || survey.FindInventory(node) != nullptr;
  });
  if (missing.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "a memory node that takes no part could never join again with its data; bring back {}, or "
      "to give up that data, first run `{}` for each",
      fmt::join(missing, " and "), Command("node lost NAME", local_dir)));
}

absl::Status RefusalIn(const std::vector<Reopening>& reopenings) {
  for (const Reopening& reopening : reopenings) {
    if (reopening.take.ok()) continue;
    const absl::Status& cause = reopening.take.status();
    return {cause.code(), fmt::format("could not reopen the range {}: {}",
                                      Describe(reopening.bounds), std::string(cause.message()))};
  }
  return absl::OkStatus();
}

absl::Status CheckAllCanBeReopened(const ClusterState& state, const Survey& survey,
                                   const ClusterView& cluster_view, const std::string& local_dir,
                                   bool may_start_empty, bool may_take_disputed) {
  WEIR_TRY(CheckNoneIsMissing(state, survey, cluster_view, local_dir));
  const std::vector<Reopening> reopenings =
      PlanReopenings(state, survey, cluster_view, local_dir, may_start_empty, may_take_disputed);
  WEIR_TRY(RefusalIn(reopenings));
  for (const Bounds& gap : Gaps(cluster_view)) {
    const auto has_gap = [&](const Reopening& one) { return one.bounds.Intersect(gap) == gap; };
    if (std::ranges::any_of(reopenings, has_gap)) continue;
    if (!may_start_empty) return UnconfirmedGap(gap, survey, local_dir);
    WEIR_TRY(
        RefusalIn(PlanRefounding(gap, state, survey, cluster_view, local_dir, may_take_disputed)));
  }
  return absl::OkStatus();
}

std::string CutTransactions(const Reopening& reopening, const Survey& survey, UnixMs now) {
  std::string bound = " Any transaction across groups that wrote to it";
  // One that is still to come shows a wrong clock.
  if (reopening.whole_until != 0 && reopening.whole_until <= now) {
    bound += fmt::format(" and had no answer by {:%FT%TZ}",
                         fmt::gmtime(static_cast<std::time_t>(reopening.whole_until / 1000)));
  }
  bound += " may be left in part.";
  std::string lines;
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    for (const wire::OwnedRange& range : lane.reply->ranges) {
      for (const auto& [own_key, other_key] : range.stuck_transactions.value) {
        if (reopening.bounds.Contains(other_key))
          lines += fmt::format("\n  {} with {}", Printable(other_key), Printable(own_key));
      }
    }
  }
  return lines.empty() ? bound : bound + " These were still under way:" + lines;
}

bool HoldsSomeOf(const wire::ReplicaSummary& copy, const Bounds& keys) {
  const auto overlaps = [&](const Bounds& held) {
    return held.Contains(keys.start) || keys.Contains(held.start);
  };
  // A plan asks this of every copy for every range, and KeysOf() copies two keys.
  return copy.pending || copy.join_end ? overlaps(quorum::KeysOf(copy))
                                       : overlaps(copy.route.range.bounds);
}

std::vector<Bounds> Gaps(const ClusterView& cluster_view) {
  std::vector<Bounds> gaps = cluster_view.gaps;
  for (const RangeView& view : cluster_view.ranges) {
    if (view.tentative) gaps.push_back(view.bounds());
  }
  return gaps;
}

std::set<std::string> HoldersOf(const Bounds& keys, const Survey& survey) {
  std::set<std::string> nodes;
  for (const quorum::NodeCopy& copy : CopiesOf(keys, survey)) nodes.emplace(copy.node);
  return nodes;
}

absl::Status UnknownKeys(std::string_view keys, const ClusterState& state, const Survey& survey,
                         const std::string& local_dir) {
  const Names silent = SilentMemoryNodes(state, survey);
  return absl::FailedPreconditionError(fmt::format(
      "no node that answers knows of the keys {}; {}", keys,
      silent.empty()
          ? "run this again once the keys below those are served"
          : fmt::format("bring back {}, or first run `{}` for each", fmt::join(silent, " and "),
                        Command("node lost NAME", local_dir))));
}

std::string UnlistedNodesRemedy(const std::string& local_dir) {
  return "start every memory node, on its own disks: an etcd that was wiped or restored does not "
         "list them all. Only if the copies are gone for good, go on without them: " +
         Command("recover --accept-loss --no-unlisted-nodes", local_dir);
}

absl::Status UnconfirmedGap(const Bounds& gap, const Survey& survey, const std::string& local_dir) {
  const std::vector<quorum::NodeCopy> copies = CopiesOf(gap, survey);
  const std::string trouble =
      copies.empty()
          ? "no node that answers knows of the keys " + Describe(gap)
          : fmt::format(
                "the keys {} would go back to a copy from before a split or a join, as no "
                "node that answers has a later one",
                Describe(gap));
  return absl::FailedPreconditionError(trouble + "; " + UnlistedNodesRemedy(local_dir));
}

std::set<std::string> SilentNodesToGiveUp(const ClusterState& state, const Survey& survey,
                                          const ClusterView& cluster_view) {
  std::set<std::string> nodes;
  for (const Reopening& reopening : PlanReopenings(state, survey, cluster_view, /*local_dir=*/"")) {
    if (reopening.take.ok()) nodes.insert(reopening.given_up.begin(), reopening.given_up.end());
  }
  if (!Gaps(cluster_view).empty() && SilentMemoryNodes(state, survey).empty()) {
    for (const auto& [node, answer] : survey.inventories) nodes.insert(node);
  }
  std::erase_if(nodes, [&](const std::string& node) { return survey.Answers(node); });
  return nodes;
}

std::vector<Reopening> PlanReopenings(const ClusterState& state, const Survey& survey,
                                      const ClusterView& cluster_view, const std::string& local_dir,
                                      bool may_start_empty, bool may_take_disputed) {
  Look look{state, survey, cluster_view, local_dir, may_start_empty, may_take_disputed};
  std::vector<Reopening> reopenings;
  for (const RangeView& view : cluster_view.ranges) {
    const std::optional<Closure> closure = WhyClosed(view, state, survey);
    if (!closure) continue;
    PlanParts(look, view, ClosedKeys(look, view), *closure, reopenings);
  }
  return reopenings;
}

ReopeningStage StageOf(const wire::Take& take, std::optional<LaneId> asked, const Survey& survey,
                       const ClusterView& cluster_view) {
  const RangeView* view = cluster_view.Find(take.range.bounds.start);
  if (view != nullptr && view->HasQuorum()) {
    // Otherwise the old copies are back, or the range below has joined the keys.
    const bool reopened = asked && view->route.range.joined >= take.epoch;
    return {.served = reopened ? &view->route : nullptr, .outdated = !reopened};
  }
  if (HasOtherSource(take, survey)) return {.outdated = true};
  if (!asked && view != nullptr && view->id() == take.range.id) {
    // An owner without a quorum would take seconds to find that it had been replaced.
    if (view->served != nullptr) asked = view->route.owner;
    // A take-over that is left running could outbid the recovery order, and close the range again.
    if (!asked && !view->takers.empty()) asked = view->takers.front();
  }
  ReopeningStage stage{.lane = asked ? survey.FindLane(*asked) : nullptr};
  if (stage.lane == nullptr || !stage.lane->reply) stage.lane = survey.EmptiestLane();
  if (stage.lane == nullptr) return stage;
  for (const wire::OwnedRange& owned : stage.lane->reply->ranges) {
    if (owned.route.range.id != take.range.id) continue;
    stage.filling = owned.starting && DamageInTheWay(take, survey).empty();
  }
  return stage;
}

std::string DamageInTheWay(const wire::Take& take, const Survey& survey) {
  const std::vector<quorum::NodeCopy> copies = CopiesOf(take.range.bounds, survey);
  const quorum::NodeCopy* latest = quorum::LatestCopy(copies, take.range.bounds.start);
  if (take.sole_copy || latest == nullptr || latest->summary->damage.empty()) return "";
  return fmt::format(
      "its best copy, on {}, has a damaged file: {}. Put a good file back. Or give up the other "
      "copies of its keys: stop their nodes, and declare them lost",
      latest->node, latest->summary->damage);
}

std::vector<Bounds> AbandonedGaps(const ClusterState& state, const Survey& survey,
                                  const ClusterView& cluster_view) {
  if (!state.record || !state.record->formed || !SilentMemoryNodes(state, survey).empty())
    return {};
  std::vector<Bounds> gaps = Gaps(cluster_view);
  std::erase_if(gaps, [&](const Bounds& gap) {
    const auto ends_at_gap = [&](const RangeView& view) { return view.bounds().end == gap.start; };
    const auto below = std::ranges::find_if(cluster_view.ranges, ends_at_gap);
    return !gap.start.empty() &&
           (below == cluster_view.ranges.end() || !HasSettledEnd(*below, state, survey));
  });
  return gaps;
}

std::vector<Reopening> PlanRefounding(const Bounds& gap, const ClusterState& state,
                                      const Survey& survey, const ClusterView& cluster_view,
                                      const std::string& local_dir, bool may_take_disputed) {
  std::vector<Reopening> reopenings;
  Look look{state, survey, cluster_view, local_dir, /*may_start_empty=*/true, may_take_disputed};
  PlanParts(look, {.route = {{.bounds = gap}}}, gap, {}, reopenings);
  return reopenings;
}

}  // namespace weir::control
