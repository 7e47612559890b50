#include "control/reopening.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/hash.h"
#include "control/closure.h"
#include "control/cluster.h"
#include "control/placement.h"

namespace weir::control {
namespace {

struct Look {
  const ClusterState& state;
  const Survey& survey;
  const Chart& chart;
  const std::string& local_dir;
};

using Names = std::vector<std::string>;

// Fails unless all of `nodes` are declared lost.
absl::Status CheckLost(const Look& look, Names nodes, std::string_view trouble,
                       std::string_view aim) {
  std::erase_if(nodes, [&](const auto& node) { return look.state.IsLost(node); });
  if (nodes.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{}; bring back {}, or to {}, first run `{}` for each", trouble,
                  fmt::join(nodes, " or "), aim, Command("node lost NAME", look.local_dir)));
}

// Those that may hold writes which no answering copy has.
Names Unheard(const Closure& closure) {
  Names nodes = closure.absent;
  nodes.insert(nodes.end(), closure.elsewhere.begin(), closure.elsewhere.end());
  return nodes;
}

bool HoldsKey(const RangeView& view, std::string_view key) {
  return view.HasCopy() && view.BestCopy()->logged().bounds.Contains(key);
}

// A join record has all the rows of the range above, so no copy of that is later.
bool HasLoggedJoinOf(const RangeView& view, const RangeView& above) {
  return above.may_be_joined && HoldsKey(view, above.bounds().start) &&
         !view.BestCopy()->route.range.bounds.Contains(above.bounds().start);
}

// A copy from before a split has the upper keys too, and drops those beyond the end that it is
// reopened with. So it keeps them if their own range is gone, and waits if that may yet turn out.
// Not if it is sealed: until its join nothing would show that it has them, and they would be
// founded anew as well.
absl::StatusOr<std::string> LastKeyToReclaim(const Look& look, const RangeView& view) {
  const bool sealed =
      std::ranges::any_of(view.replicas, [](const auto& copy) { return copy.second->sealed; });
  const std::vector<Bounds> gaps = Gaps(look.chart);
  std::string end = view.bounds().end;
  while (!sealed && !end.empty() && HoldsKey(view, end)) {
    Bounds next;
    Names unheard;
    if (const auto gap = std::ranges::find(gaps, end, &Bounds::start); gap != gaps.end()) {
      next = *gap;
      unheard = SilentMemoryNodes(look.state, look.survey);
    } else {
      const RangeView& above = *look.chart.Find(end);
      next = above.bounds();
      if (!HasLoggedJoinOf(view, above)) {
        const std::optional<Closure> closure = WhyClosed(above, look.state, look.survey);
        if (!closure || above.HasCopy()) break;
        unheard = Unheard(*closure);
      }
    }
    WEIR_TRY(CheckLost(
        look, unheard,
        fmt::format("its copy is the only one that answers with the keys {}", Describe(next)),
        "go back to that copy"));
    end = next.end;
  }
  return end;
}

// Above that of any range that may have had the same keys. Nothing but the clock tells of a
// recovery that etcd has forgotten and whose nodes are away, so each second counts as one leap.
Epoch LeapingEpoch(const Look& look) {
  // 2025, which keeps epochs exact in JSON readers that use doubles.
  constexpr Duration kOrigin = 1'735'689'600s;
  Epoch highest = kEpochLeap * (std::max(look.survey.wall_time - kOrigin, Duration{}) / 1s);
  for (const auto& [id, route] : look.state.routes) highest = std::max(highest, route.epoch);
  for (const RangeView& view : look.chart.ranges) highest = std::max(highest, view.route.epoch);
  for (const auto& [bounds, epoch] : look.state.decrees.epochs())
    highest = std::max(highest, epoch);
  // The chart leaves out obsolete ranges, whose copies would make the decree expire.
  for (const auto& [node, inventory] : look.survey.inventories) {
    if (!inventory.reply) continue;
    for (const wire::ReplicaSummary& copy : inventory.reply->replicas) {
      highest = std::max(highest, copy.logged_epoch);
    }
  }
  return highest + kEpochLeap;
}

bool CanDonate(const wire::ReplicaSummary& copy, const std::string& key) {
  return copy.route.range.bounds.Contains(key) && !copy.sealed && copy.failure.empty() &&
         copy.damage.empty();
}

bool IsFromBeforeSplit(const wire::ReplicaSummary& copy, const std::string& key) {
  return copy.route.range.bounds.start < key && CanDonate(copy, key);
}

// The ranges above are reopened later, and may need this one's copies from before a split. In
// place, it would cut its best copy short, or wait for one that is kept. So it is founded out of
// its best copy instead, which leaves them all as they are.
void SpareOldCopies(const Look& look, const RangeView& view, wire::Take& take) {
  const wire::ReplicaSummary* best = view.BestCopy();
  wire::ReplicaSummary logged = *best;
  logged.route.range = best->logged();
  Bounds& bounds = take.range.bounds;
  if (view.kept.empty() && !FindLastKeys(logged, bounds.end, look.survey)) return;
  const bool awaits_join = best->logged().joined != best->route.range.joined;
  if (awaits_join || !CanDonate(*best, bounds.start)) {
    std::erase_if(take.range.replicas, [&](const auto& node) { return view.kept.contains(node); });
    return;
  }
  take.found = true;
  take.ancestor = view.id();
  for (const auto& [node, copy] : view.replicas) {
    if (copy == best) take.donor = node;
  }
  const Bounds held = bounds.Intersect(best->logged().bounds);
  bounds.end = held.EndsBefore(view.bounds().end) ? view.bounds().end : held.end;
}

// The latest copy that has the take's first key. Whichever range has a key, its epochs only rise.
void ChooseDonor(const Look& look, wire::Take& take) {
  std::optional<std::pair<Epoch, Position>> best;
  for (const auto& [node, inventory] : look.survey.inventories) {
    if (!inventory.reply || !inventory.reply->disk_trouble.empty()) continue;
    for (const wire::ReplicaSummary& copy : inventory.reply->replicas) {
      const std::pair rank(copy.logged_epoch, copy.logged_end);
      if (!IsFromBeforeSplit(copy, take.range.bounds.start) || rank <= best) continue;
      best = rank;
      take.donor = node;
      take.ancestor = copy.route.range.id;
    }
  }
}

// Its copy may have caught up with the range below since the plan was made.
bool HasLostDonor(const wire::Take& take, const Survey& survey) {
  const wire::Inventory::Reply* inventory = survey.FindInventory(take.donor);
  return inventory != nullptr &&
         std::ranges::none_of(inventory->replicas, [&](const wire::ReplicaSummary& copy) {
           const RangeId id = copy.route.range.id;
           return id == take.range.id ||
                  (id == take.ancestor && CanDonate(copy, take.range.bounds.start));
         });
}

// A former member may have a later copy than any member that is left.
void IncludeBestCopy(const Look& look, const RangeView& view, Names& replicas) {
  std::optional<std::tuple<Epoch, Position, bool>> best;
  std::string holder;
  for (const auto& [node, copy] : view.replicas) {
    const bool sound = copy->failure.empty() && copy->damage.empty() &&
                       look.survey.FindInventory(node)->disk_trouble.empty();
    const std::tuple rank(copy->logged_epoch, copy->logged_end, Has(replicas, node));
    if ((!sound && !Has(replicas, node)) || rank <= best) continue;
    best = rank;
    holder = node;
  }
  if (holder.empty() || Has(replicas, holder)) return;
  replicas.insert(replicas.begin(), holder);
  if (replicas.size() > kReplicaCount) replicas.resize(kReplicaCount);
}

// Of any range, as one from before a split or a join has these keys too.
size_t CountCopies(const Survey& survey, const Bounds& bounds) {
  size_t count = 0;
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply) continue;
    count += std::ranges::count_if(inventory.reply->replicas, [&](const auto& copy) {
      return !copy.route.range.bounds.Intersect(bounds).empty() ||
             !copy.logged().bounds.Intersect(bounds).empty();
    });
  }
  return count;
}

absl::StatusOr<wire::Take> PlanTake(const Look& look, const RangeView& view,
                                    const Closure& closure) {
  const std::vector<std::string>& absent = closure.absent;
  WEIR_TRY(view.HasCopy()
               ? CheckLost(look, closure.elsewhere,
                           "it may have moved on from the copies that answer", "go back to those")
               : CheckLost(look, Unheard(closure), "no copy of it answers", "start it empty"));
  const absl::StatusOr<std::string> end = LastKeyToReclaim(look, view);
  WEIR_TRY(end.status());
  wire::Take take{view.route.range, LeapingEpoch(look), /*found=*/!view.HasCopy(),
                  /*accept_loss=*/true};
  take.range.bounds.end = *end;
  take.found ? ChooseDonor(look, take) : SpareOldCopies(look, view, take);
  // Under its old id, a copy that comes back could take the new log for a sequel to its own.
  if (take.found) {
    take.range.id = Hash(view.bounds().start, take.epoch) | 1;
    take.range.joined = take.epoch;  // It ends the old range even if this take logs nothing.
  }
  take.sole_copy = CountCopies(look.survey, take.range.bounds) == 1;
  std::vector<std::string>& replicas = take.range.replicas;
  std::erase_if(replicas, [&](const auto& node) { return Has(absent, node); });
  if (!take.donor.empty()) {
    // Copies of one id must all have begun with the same keys.
    take.range.id = Hash(take.donor, take.range.id ^ take.ancestor) | 1;
    std::erase(replicas, take.donor);
    replicas.insert(replicas.begin(), take.donor);
    if (replicas.size() > kReplicaCount) replicas.resize(kReplicaCount);
  }
  if (!take.found) IncludeBestCopy(look, view, replicas);
  Placement placement(look.state, look.survey);
  RangeView placed = view;
  if (take.found) placed.kept.clear();  // Its copies are new ones.
  while (replicas.size() < kReplicaCount) {
    std::string node = placement.Choose(placed, replicas);
    if (node.empty()) {
      if (replicas.size() + 1 < kReplicaCount || absent.empty()) {
        return absl::ResourceExhaustedError(
            fmt::format("it needs {} memory nodes that answer and have room; {}",
                        absent.empty() ? "three" : "two", AddMemoryCommand(look.local_dir)));
      }
      node = take.absent.emplace_back(absent.front());
    }
    replicas.push_back(std::move(node));
  }
  return take;
}

// The copy that a take goes on from; null if it starts empty.
const wire::ReplicaSummary* SourceOf(const wire::Take& take, const Survey& survey) {
  const auto rank = [](const auto& copy) { return std::pair(copy.logged_epoch, copy.logged_end); };
  const wire::ReplicaSummary* best = nullptr;
  for (const std::string& node : take.found ? Names{take.donor} : take.range.replicas) {
    const wire::Inventory::Reply* inventory = survey.FindInventory(node);
    if (inventory == nullptr) continue;
    for (const wire::ReplicaSummary& copy : inventory->replicas) {
      if (copy.route.range.id != (take.found ? RangeId{take.ancestor} : take.range.id)) continue;
      if (best == nullptr || rank(copy) > rank(*best)) best = &copy;
    }
  }
  return best;
}

Reopening WithMissedJoins(const Look& look, Reopening reopening) {
  if (!reopening.take.ok()) return reopening;
  const Descriptor& range = reopening.take->range;
  const wire::ReplicaSummary* source = SourceOf(*reopening.take, look.survey);
  if (source != nullptr && !reopening.reclaimed && source->logged().joined < range.joined &&
      source->logged().bounds.EndsBefore(range.bounds.end)) {
    reopening.empty = {source->logged().bounds.end, range.bounds.end};
  }
  for (std::string end = range.bounds.end; !end.empty();) {
    const RangeView* above = look.chart.Find(end);
    if (above == nullptr || above->replicas.empty() || !above->BestCopy()->sealed ||
        WhyClosed(*above, look.state, look.survey)) {
      break;
    }
    end = above->bounds().end;
    reopening.sealed_above = {range.bounds.end, end};
  }
  return reopening;
}

// A sealed range may turn out to have been joined long ago.
bool IsBuried(const wire::Take& take, const Survey& survey) {
  const auto id = [](const wire::ReplicaSummary& copy) { return copy.route.range.id; };
  return std::ranges::all_of(take.range.replicas, [&](const std::string& node) {
    const wire::Inventory::Reply* inventory = survey.FindInventory(node);
    return inventory == nullptr ? Has(take.absent, node)
                                : std::ranges::count(inventory->replicas, take.range.id, id) == 0;
  });
}

// The range that had the keys below may have joined these, and could come back and serve them too.
// So those keys are reopened first, which ends it. Only a served range in between rules that out.
absl::Status CheckKeysBelow(const Look& look, std::string start,
                            const std::vector<Reopening>& earlier) {
  const std::vector<Bounds> gaps = Gaps(look.chart);
  const auto takes_keys_below = [&](const Reopening& lower) {
    return lower.take.ok() &&
           (lower.take->range.bounds.end == start || lower.take->range.bounds.Contains(start));
  };
  if (std::ranges::any_of(earlier, takes_keys_below)) return {};
  while (!start.empty() && std::ranges::count(gaps, start, &Bounds::end) == 0) {
    if (!earlier.empty() && earlier.back().bounds.end == start) return earlier.back().take.status();
    const auto below = std::ranges::find(look.chart.ranges, start,
                                         [](const RangeView& view) { return view.bounds().end; });
    if (below == look.chart.ranges.end() || below->HasQuorum()) return {};
    start = below->bounds().start;
  }
  if (start.empty()) return {};
  return UnknownKeys("below it", look.state, look.survey, look.local_dir);
}

// One that is held up may be waiting for the keys above it, so its best log has to do.
bool HasSettledEnd(const RangeView& view, const ClusterState& state, const Survey& survey) {
  if (!view.IsHeldUp()) return view.HasQuorum() && !view.LargestReplica().empty();
  const wire::ReplicaSummary& best = *view.BestCopy();
  return !WhyClosed(view, state, survey) && !best.sealed &&
         best.route.range.bounds == view.bounds() && best.logged().bounds == view.bounds();
}

}  // namespace

std::vector<Bounds> Gaps(const Chart& chart) {
  std::vector<Bounds> gaps = chart.gaps;
  for (const RangeView& view : chart.ranges) {
    if (view.tentative) gaps.push_back(view.bounds());
  }
  return gaps;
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
         "list them all. Only if the copies are gone for good, start the keys empty: " +
         Command("recover --accept-loss --no-unlisted-nodes", local_dir);
}

std::set<std::string> SilentNodesToGiveUp(const ClusterState& state, const Survey& survey,
                                          const Chart& chart) {
  std::set<std::string> nodes;
  for (const Reopening& reopening : PlanReopenings(state, survey, chart, /*local_dir=*/"")) {
    if (reopening.take.ok()) nodes.insert(reopening.given_up.begin(), reopening.given_up.end());
  }
  if (!Gaps(chart).empty() && SilentMemoryNodes(state, survey).empty()) {
    for (const auto& [node, answer] : survey.inventories) nodes.insert(node);
  }
  std::erase_if(nodes, [&](const std::string& node) { return survey.Answers(node); });
  return nodes;
}

std::vector<Reopening> PlanReopenings(const ClusterState& state, const Survey& survey,
                                      const Chart& chart, const std::string& local_dir) {
  const Look look{state, survey, chart, local_dir};
  std::vector<Reopening> reopenings;
  for (const RangeView& view : chart.ranges) {
    const std::optional<Closure> closure = WhyClosed(view, state, survey);
    if (!closure) continue;
    if (const Reopening* lower = reopenings.empty() ? nullptr : &reopenings.back();
        lower != nullptr && lower->take.ok() &&
        lower->take->range.bounds.Contains(view.bounds().start) &&
        HasLoggedJoinOf(*chart.Find(lower->bounds.start), view)) {
      continue;
    }
    Names given_up = closure->forgetful;
    std::ranges::copy(Unheard(*closure), std::back_inserter(given_up));
    absl::StatusOr<wire::Take> take = PlanTake(look, view, *closure);
    const absl::Status below = CheckKeysBelow(look, view.bounds().start, reopenings);
    if (take.ok() && !below.ok()) take = below;
    const std::string& start = view.bounds().start;
    const bool reclaimed = std::ranges::any_of(reopenings, [&](const Reopening& lower) {
      return lower.take.ok() && lower.take->range.bounds.Contains(start) &&
             HoldsKey(*chart.Find(lower.bounds.start), start);
    });
    reopenings.push_back(
        {view.bounds(), std::move(given_up), std::move(take), reclaimed, view.HasCopy()});
    reopenings.back() = WithMissedJoins(look, std::move(reopenings.back()));
  }
  return reopenings;
}

ReopeningStage StageOf(const wire::Take& take, std::optional<Seat> asked, const Survey& survey,
                       const Chart& chart) {
  if (!take.found && IsBuried(take, survey)) return {.done = true};
  if (const RangeView* view = chart.Find(take.range.bounds.start)) {
    if (view->bounds().start != take.range.bounds.start) return {.done = true};
    const bool replaces = take.found && view->id() != take.ancestor;
    // Nodes that were given up have come back, and the decree closes their range.
    if (asked && view->route.epoch < take.epoch &&
        (view->HasQuorum() || (replaces && view->HasCopy()))) {
      return {.outdated = true};
    }
    if (view->HasQuorum()) return {.done = true, .served = &view->route};
    // The range below may have been reopened with these keys, and since have been split or deposed.
    if (replaces && view->id() != take.range.id &&
        (view->HasCopy() || view->may_be_joined || view->route.range.joined > take.epoch)) {
      return {.done = true};
    }
    // An owner without a quorum would take seconds to find that it had been replaced.
    if (!asked && view->served != nullptr) asked = view->route.owner;
    // A take-over that is left running could outbid the decree, and close the range again.
    if (!asked && !view->takers.empty()) asked = view->takers.front();
  }
  if (HasLostDonor(take, survey)) return {.outdated = true};
  ReopeningStage stage{.lane = asked ? survey.FindLane(*asked) : nullptr};
  if (stage.lane == nullptr || !stage.lane->reply) stage.lane = survey.EmptiestLane();
  if (stage.lane == nullptr) return stage;
  for (const wire::OwnedRange& owned : stage.lane->reply->ranges) {
    if (owned.route.range.id != take.range.id) continue;
    stage.filling = owned.starting && DamageInTheWay(take, chart).empty();
    // A sealed range is never served, and the keys below it may have yet to be reopened.
    stage.done = owned.route.epoch > take.epoch && !owned.serving && !owned.starting &&
                 !owned.caught_up.empty();
  }
  return stage;
}

std::string DamageInTheWay(const wire::Take& take, const Chart& chart) {
  const RangeView* view = chart.Find(take.range.bounds.start);
  if (view == nullptr || take.sole_copy) return "";
  for (const auto& [node, copy] : view->replicas) {
    if (copy != view->BestCopy() || copy->damage.empty()) continue;
    return fmt::format(
        "its best copy, on {}, has a damaged file: {}. Put a good file back. Or give up the other "
        "copies of its keys: stop their nodes, and declare them lost",
        node, copy->damage);
  }
  return "";
}

std::vector<Bounds> AbandonedGaps(const ClusterState& state, const Survey& survey,
                                  const Chart& chart) {
  if (!state.record || !state.record->formed || !SilentMemoryNodes(state, survey).empty())
    return {};
  std::vector<Bounds> gaps = Gaps(chart);
  std::erase_if(gaps, [&](const Bounds& gap) {
    const auto ends_at_gap = [&](const RangeView& view) { return view.bounds().end == gap.start; };
    const auto below = std::ranges::find_if(chart.ranges, ends_at_gap);
    return !gap.start.empty() &&
           (below == chart.ranges.end() || !HasSettledEnd(*below, state, survey));
  });
  return gaps;
}

Reopening PlanRefounding(const Bounds& gap, const ClusterState& state, const Survey& survey,
                         const Chart& chart, const std::string& local_dir) {
  const Look look{state, survey, chart, local_dir};
  const RangeView view{.route = {{.bounds = gap}}};
  // As for any range, one that is lost may stand in for a third node.
  Closure closure;
  for (const auto& [name, member] : state.members) {
    if (member.role == Role::kMemory && member.lost) closure.absent.push_back(name);
  }
  return WithMissedJoins(look, {.bounds = gap, .take = PlanTake(look, view, closure)});
}

}  // namespace weir::control
