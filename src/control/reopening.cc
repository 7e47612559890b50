#include "control/reopening.h"

#include <fmt/format.h>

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

bool AreLost(const Look& look, const std::vector<std::string>& nodes) {
  return std::ranges::all_of(nodes, [&](const auto& node) { return look.state.IsLost(node); });
}

// Whether nothing is left of the range, and nothing may come back.
bool IsGone(const Look& look, const RangeView& view) {
  const std::optional<Closure> closure = WhyClosed(view, look.state, look.survey);
  return closure && !view.HasCopy() && AreLost(look, closure->absent);
}

// A copy from before a split has the upper keys too. It keeps them if their own range is gone.
// Not if it is sealed: until its join nothing would show that it has them, and they would be
// founded anew as well.
std::string LastKeyToReclaim(const Look& look, const RangeView& view) {
  const bool sealed =
      std::ranges::any_of(view.replicas, [](const auto& copy) { return copy.second->sealed; });
  std::string end = view.bounds().end;
  while (view.HasCopy() && !sealed && !end.empty()) {
    const RangeView* above = look.chart.Find(end);
    if (above == nullptr || !IsGone(look, *above)) break;
    end = above->bounds().end;
  }
  return end;
}

// Above that of any range that may have had the same keys.
Epoch LeapingEpoch(const Look& look) {
  Epoch highest = 0;
  for (const auto& [id, route] : look.state.routes) highest = std::max(highest, route.epoch);
  for (const RangeView& view : look.chart.ranges) highest = std::max(highest, view.route.epoch);
  return highest + kEpochLeap;
}

absl::StatusOr<wire::Take> PlanTake(const Look& look, const RangeView& view,
                                    const Closure& closure) {
  const std::vector<std::string>& absent = closure.absent;
  if (!view.HasCopy() && !AreLost(look, absent)) {
    return absl::FailedPreconditionError(fmt::format(
        "no copy of it answers; bring back {}, or to start it empty, first run `{}` for each",
        fmt::join(absent, " or "), Command("node lost NAME", look.local_dir)));
  }
  wire::Take take{view.route.range, LeapingEpoch(look), /*found=*/!view.HasCopy(),
                  /*accept_loss=*/true};
  // Under its old id, a copy that comes back could take the new log for a sequel to its own.
  if (take.found) take.range.id = Hash(view.bounds().start, take.epoch) | 1;
  take.range.bounds.end = LastKeyToReclaim(look, view);
  std::vector<std::string>& replicas = take.range.replicas;
  std::erase_if(replicas, [&](const auto& node) { return Has(absent, node); });
  Placement placement(look.state, look.survey);
  while (replicas.size() < kReplicaCount) {
    std::string node = placement.Choose(view, replicas);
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

// A sealed range may turn out to have been joined long ago.
bool IsBuried(const wire::Take& take, const Survey& survey) {
  const auto id = [](const wire::ReplicaSummary& copy) { return copy.route.range.id; };
  return std::ranges::all_of(take.range.replicas, [&](const std::string& node) {
    const wire::Inventory::Reply* inventory = survey.FindInventory(node);
    return inventory == nullptr ? Has(take.absent, node)
                                : std::ranges::count(inventory->replicas, take.range.id, id) == 0;
  });
}

// A range that only takers speak of is a gap too.
std::vector<Bounds> Gaps(const Chart& chart) {
  std::vector<Bounds> gaps = chart.gaps;
  for (const RangeView& view : chart.ranges) {
    if (view.tentative) gaps.push_back(view.bounds());
  }
  return gaps;
}

// The range that had the keys just below may have joined these, and could come back and serve them
// too. So those keys are reopened first, which ends it.
absl::Status CheckKeysBelow(const Look& look, const std::string& start,
                            const std::vector<Reopening>& earlier) {
  if (!earlier.empty() && earlier.back().bounds.end == start) return earlier.back().take.status();
  if (start.empty() || std::ranges::count(Gaps(look.chart), start, &Bounds::end) == 0) return {};
  const std::vector<std::string> silent = SilentMemoryNodes(look.state, look.survey);
  return absl::FailedPreconditionError(fmt::format(
      "no node that answers knows of the keys just below it; {}",
      silent.empty()
          ? "run this again once those are served"
          : fmt::format("bring back {}, or first run `{}` for each", fmt::join(silent, " and "),
                        Command("node lost NAME", look.local_dir))));
}

}  // namespace

std::vector<Reopening> PlanReopenings(const ClusterState& state, const Survey& survey,
                                      const Chart& chart, const std::string& local_dir) {
  const Look look{state, survey, chart, local_dir};
  std::vector<Reopening> reopenings;
  for (const RangeView& view : chart.ranges) {
    const std::optional<Closure> closure = WhyClosed(view, state, survey);
    if (!closure) continue;
    std::vector<std::string> given_up = closure->forgetful;
    given_up.insert(given_up.end(), closure->absent.begin(), closure->absent.end());
    absl::StatusOr<wire::Take> take = PlanTake(look, view, *closure);
    const absl::Status below = CheckKeysBelow(look, view.bounds().start, reopenings);
    if (take.ok() && !below.ok()) take = below;
    reopenings.push_back({view.bounds(), std::move(given_up), std::move(take)});
  }
  return reopenings;
}

ReopeningStage StageOf(const wire::Take& take, std::optional<Seat> asked, const Survey& survey,
                       const Chart& chart) {
  if (!take.found && IsBuried(take, survey)) return {.done = true};
  if (const RangeView* view = chart.Find(take.range.bounds.start)) {
    if (view->bounds().start != take.range.bounds.start) return {.done = true};
    if (view->HasQuorum()) return {.done = true, .served = &view->route};
    // The range below may have been reopened with these keys, and since have been split or deposed.
    if (take.found && view->id() != take.range.id &&
        (view->HasCopy() || view->may_be_joined || view->route.range.joined > take.epoch)) {
      return {.done = true};
    }
    // An owner without a quorum would take seconds to find that it had been replaced.
    if (!asked && view->served != nullptr) asked = view->route.owner;
    // A take-over that is left running could outbid the decree, and close the range again.
    if (!asked && !view->takers.empty()) asked = view->takers.front();
  }
  ReopeningStage stage{.lane = asked ? survey.FindLane(*asked) : nullptr};
  if (stage.lane == nullptr || !stage.lane->reply) stage.lane = survey.EmptiestLane();
  if (stage.lane == nullptr) return stage;
  for (const wire::OwnedRange& owned : stage.lane->reply->ranges) {
    if (owned.route.range.id != take.range.id) continue;
    stage.filling = owned.starting;
    // A sealed range is never served, and the keys below it may have yet to be reopened.
    stage.done = owned.route.epoch > take.epoch && !owned.serving && !owned.starting &&
                 !owned.caught_up.empty();
  }
  return stage;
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
           (below == chart.ranges.end() || !below->HasQuorum() || below->LargestReplica().empty());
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
  return {.bounds = gap, .take = PlanTake(look, view, closure)};
}

}  // namespace weir::control
