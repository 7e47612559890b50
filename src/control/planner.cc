#include "control/planner.h"

#include <algorithm>

namespace weir::control {
namespace {

// How long a step may take before it is tried again.
constexpr Duration kStepTime = 2s;
// A survey is not one instant: a range that changes hands can be missing from one, but not two.
constexpr int kLooksUntilOrphan = 2;
constexpr size_t kAdoptionsPerLookMax = 256;

// Until they have flushed, both parts of a split count all of the memtables that they share.
constexpr Duration kSizeSettlingTime = 1s;
// No split starts while this many steps are under way, or one for each lane if that is more.
constexpr size_t kStepCountMax = 16;

// Below this many operations a second, a range is not split for load and a cluster counts as idle.
constexpr double kRateMin = 2000;
// A range is hot with more than this share of a lane's fair load. Halving then ends at two to four
// ranges a lane.
constexpr double kHotShare = 0.55;
// Splits for load stop at this many small ranges a lane, which bounds them whatever the traffic.
constexpr size_t kSmallRangesPerLaneMax = 6;

// What a move must gain, as a share of a lane's fair load: to be made at once, and to be made at
// all, once the gain has lasted.
constexpr double kUrgentGain = 0.4;
constexpr double kLastingGain = 0.15;
constexpr Duration kLastingTime = 2s;
constexpr Duration kTimeBetweenMoves = 5s;
// A pause in the load shorter than this does not undo the balance by load.
constexpr Duration kIdleTime = 5s;

// As many different zones as there are, up to kReplicaCount nodes.
std::vector<std::string> ChooseReplicas(const ClusterState& state, const Survey& survey) {
  std::map<std::string, size_t> zone_counts;
  std::multimap<size_t, std::string> by_rank_in_zone;
  for (const auto& [name, member] : state.members) {
    if (survey.FindInventory(name)) by_rank_in_zone.emplace(zone_counts[member.zone]++, name);
  }
  std::vector<std::string> chosen;
  for (const auto& [rank, name] : by_rank_in_zone) {
    if (chosen.size() < kReplicaCount) chosen.push_back(name);
  }
  return chosen;
}

bool IsPinned(const ClusterState& state, const Bounds& bounds) {
  const auto pin = state.pins.lower_bound(bounds.start);
  return pin != state.pins.end() && bounds.Contains(pin->first);
}

// A lane that is merely slow keeps its ranges for as long as etcd hears from its node.
bool IsOrphan(const ClusterState& state, const Survey& survey, const RangeView& view) {
  if (view.served != nullptr || !view.takers.empty()) return false;
  const LaneAnswer* owner = survey.FindLane(view.route.owner);
  return owner == nullptr || owner->reply || owner->refused ||
         !state.leases.contains(owner->seat.node);
}

void UpdateMap(const ClusterState& state, const Chart& chart, Plan& plan) {
  for (const RangeView& view : chart.ranges) {
    const auto written = state.routes.find(view.id());
    if (view.served && (written == state.routes.end() || Supersedes(view.route, written->second))) {
      plan.routes_to_write.push_back(view.route);
    }
  }
  for (const RangeId range : chart.obsolete) {
    if (state.routes.contains(range)) plan.routes_to_delete.push_back(range);
  }
}

}  // namespace

struct Planner::Look {
  std::optional<size_t> LaneOf(const Seat& seat) const {
    const auto it = lane_numbers.find({seat.node, seat.lane});
    return it == lane_numbers.end() ? std::nullopt : std::optional(it->second);
  }

  Instant now;
  const ClusterState& state;
  const Survey& survey;
  Chart chart;
  std::vector<Seat> lanes;  // Those that answered.
  std::map<std::pair<std::string, uint32_t>, size_t> lane_numbers;
  Plan plan;
};

Plan Planner::Decide(Instant now, const ClusterState& state, const Survey& survey) {
  Look look{now, state, survey, Chart::Draw(state, survey)};
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    look.lane_numbers[{lane.seat.node, lane.seat.lane}] = look.lanes.size();
    look.lanes.push_back(lane.seat);
  }
  if (!state.record || look.lanes.empty()) return {.unsettled = true};

  traffic_.Observe(now, look.chart);
  UpdatePaces(look);
  AdoptOrphans(look);
  if (state.record->formed) {
    look.plan.repairs = repairs_.Decide(now, state, survey, look.chart);
    SplitRanges(look);
    if (!survey.inventories.empty())
      look.plan.joins = joins_.Decide(now, state, look.chart, traffic_);
    EvenOut(look);
  } else {
    Found(look);
  }
  Plan& plan = look.plan;
  UpdateMap(state, look.chart, plan);
  const bool some_range_waits = std::ranges::any_of(look.chart.ranges, [&](const RangeView& view) {
    return view.served == nullptr || now <= paces_.at(view.id()).reshaped_at + kSizeSettlingTime;
  });
  plan.unsettled = !state.record->formed || traffic_.active() || !look.chart.gaps.empty() ||
                   !plan.takes.empty() || !plan.splits.empty() || !plan.joins.joins.empty() ||
                   !plan.repairs.regroups.empty() || !plan.repairs.evictions.empty() ||
                   some_range_waits;
  return std::move(plan);
}

void Planner::UpdatePaces(const Look& look) {
  std::map<RangeId, Pace> earlier = std::exchange(paces_, {});
  for (const RangeView& view : look.chart.ranges) {
    Pace& pace = paces_[view.id()] = std::move(earlier[view.id()]);
    if (view.served != nullptr && pace.route != view.route) {
      if (pace.route.range.id == 0 || pace.route.range.bounds != view.bounds())
        pace.reshaped_at = look.now;
      pace.route = view.route;
      pace.busy_until = {};
    }
    pace.looks_unowned = IsOrphan(look.state, look.survey, view) ? pace.looks_unowned + 1 : 0;
  }
}

void Planner::Found(Look& look) {
  const std::vector<RangeView>& ranges = look.chart.ranges;
  if (const auto& first = look.state.record->first_range) {
    look.plan.mark_formed = std::ranges::any_of(
        ranges, [&](const RangeView& view) { return view.served || view.id() != first->id; });
    if (look.plan.mark_formed) look.plan.takes.clear();
    for (Plan::Take& take : look.plan.takes) take.call.found = true;
  } else if (!ranges.empty()) {
    look.plan.mark_formed = true;  // etcd was restored to a time before the founding.
  } else if (auto replicas = ChooseReplicas(look.state, look.survey);
             replicas.size() == kReplicaCount) {
    look.plan.first_range = {.id = random_() | 1, .replicas = std::move(replicas)};
  }
}

void Planner::AdoptOrphans(Look& look) {
  std::optional<Scales> scales;
  for (const RangeView& view : look.chart.ranges) {
    const Pace& pace = paces_.at(view.id());
    if (pace.looks_unowned < kLooksUntilOrphan || look.now < pace.busy_until) continue;
    if (look.plan.takes.size() == kAdoptionsPerLookMax) break;
    if (!scales) scales = Weigh(look, /*by_load=*/false);
    // Clients still look for the range where it was, so a restarted owner gets it back.
    std::optional<size_t> lane = look.LaneOf(view.route.owner);
    if (!lane) scales->AddLoad(lane.emplace(scales->Lightest()), 1);
    Give(look, view, look.lanes[*lane], "nobody serves it");
  }
}

bool Planner::IsOversized(const Look& look, const RangeView& view) const {
  return view.bytes() > options_.range_size &&
         look.now >= paces_.at(view.id()).reshaped_at + kSizeSettlingTime;
}

bool Planner::IsHot(const Look& look, const RangeView& view) const {
  const double fair_load = traffic_.total_rate() / look.lanes.size();
  return look.lanes.size() > 1 &&
         traffic_.rate(view.id()) > std::max(kRateMin, kHotShare * fair_load) &&
         traffic_.WorthSplitting(look.now, view.id()) &&
         CanSplitAt(view.bounds(), view.served->busy_key);
}

void Planner::SplitRanges(Look& look) {
  size_t small_count = 0;
  size_t step_count = 0;
  // Those tried least lately come first, so that ranges that cannot be split starve no others.
  std::multimap<Instant, const RangeView*> candidates;
  for (const RangeView& view : look.chart.ranges) {
    const Instant busy_until = paces_.at(view.id()).busy_until;
    if (view.bytes() < options_.range_size / 4) ++small_count;
    if (look.now < busy_until || !view.takers.empty()) {
      ++step_count;
    } else if (view.served != nullptr && (IsOversized(look, view) || IsHot(look, view))) {
      candidates.emplace(busy_until, &view);
    }
  }
  for (const auto& [tried_at, view] : candidates) {
    if (step_count >= std::max(kStepCountMax, look.lanes.size())) break;
    if (!FullNode(*view, look.survey, step_count + 1).empty()) continue;
    if (IsOversized(look, *view)) {
      look.plan.splits.push_back({.route = view->route, .ask_replica = view->LargestReplica()});
    } else if (small_count++ < kSmallRangesPerLaneMax * look.lanes.size()) {
      look.plan.splits.push_back({.route = view->route, .key = view->served->busy_key});
    } else {
      continue;
    }
    ++step_count;
    paces_.at(view->id()).busy_until = look.now + kStepTime;
  }
}

void Planner::EvenOut(Look& look) {
  for (const Scales::Move& move : ChooseMoves(look)) {
    const RangeView& view = look.chart.ranges[move.item];
    paces_.at(view.id()).moved_at = look.now;
    Give(look, view, look.lanes[move.to_lane], "to even out the lanes");
  }
}

std::vector<Scales::Move> Planner::ChooseMoves(const Look& look) {
  const size_t count_max = std::max<size_t>(2, look.lanes.size() / 4);
  const std::optional<Instant> uneven_since = std::exchange(uneven_since_, std::nullopt);
  if (traffic_.total_rate() < kRateMin) {
    if (look.now < loaded_at_ + kIdleTime) return {};
    return Weigh(look, /*by_load=*/false).Even(0, count_max);
  }
  loaded_at_ = look.now;
  const double fair_load = traffic_.total_rate() / look.lanes.size();
  Scales scales = Weigh(look, /*by_load=*/true);
  auto moves = Scales(scales).Even(kUrgentGain * fair_load, count_max);
  if (!moves.empty()) return moves;
  moves = std::move(scales).Even(kLastingGain * fair_load, count_max);
  if (moves.empty()) return {};
  uneven_since_ = uneven_since.value_or(look.now);
  if (look.now < *uneven_since_ + kLastingTime) return {};
  return moves;
}

Scales Planner::Weigh(const Look& look, bool by_load) const {
  Scales scales;
  for (const Seat& seat : look.lanes) scales.AddLane(seat.node);
  for (size_t i = 0; i < look.chart.ranges.size(); ++i) {
    const RangeView& view = look.chart.ranges[i];
    // An orphan weighs on the lane that will get it back, if there is one.
    const auto lane = look.LaneOf(view.takers.empty() ? view.route.owner : view.takers.front());
    if (!lane) continue;
    const double load = by_load ? traffic_.rate(view.id()) : 1;
    const Pace& pace = paces_.at(view.id());
    // Without a quorum, a take-over would not finish. A learner would have to start again.
    if (view.served && view.served->caught_up.size() > view.route.range.replicas.size() / 2 &&
        view.served->learner.empty() && view.takers.empty() && look.now >= pace.busy_until &&
        look.now >= pace.moved_at + kTimeBetweenMoves && !IsPinned(look.state, view.bounds())) {
      scales.AddItem(*lane, load, i);
    } else {
      scales.AddLoad(*lane, load);
    }
  }
  return scales;
}

void Planner::Give(Look& look, const RangeView& view, const Seat& seat, std::string_view reason) {
  paces_.at(view.id()).busy_until = look.now + kStepTime;
  const wire::Take call{
      .range = view.route.range, .epoch = view.route.epoch, .optional = view.served != nullptr};
  look.plan.takes.push_back({seat, call, reason});
}

}  // namespace weir::control
