#include "compute/planner/planner.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "control/view/zones.h"

namespace weir::control {
namespace {

// How long a step may take before it is tried again.
constexpr Duration kStepTime = 2s;
// A survey is not one instant: a range that changes hands can be missing from one, but not two.
constexpr int kLooksUntilOrphan = 2;
constexpr size_t kAdoptionsPerLookMax = 256;

// A range that a standby has taken stays for so long, and until its lane has had no stall for so
// long.
constexpr Duration kCalmTime = 1s;
// If it is taken again within that time of its return, it stays so many times as long, up to that.
constexpr int kStayFactor = 4;
constexpr Duration kStayMax = 16s;
// The budget holds a move for each piece, or for this share of the ranges, and at least so many.
constexpr size_t kBudgetDivisor = 3;
constexpr size_t kBudgetSizeMin = 8;

// Until they have flushed, both parts of a split count all of the memtables that they share.
constexpr Duration kSizeSettlingTime = 1s;
// A node keeps as much disk free as its largest range takes, for merging that.
constexpr uint64_t kRangesPerDiskMin = 8;
// No split starts while this many steps are under way, or one for each lane if that is more.
constexpr size_t kStepCountMax = 16;

// Splits for load stop at this many small ranges for each piece. Small ranges that have piled up
// must not block a surge, so half as many splits in this time are still made, of ranges too busy
// for a lane.
constexpr size_t kSmallRangesPerPieceMax = 3;
constexpr Duration kLoadSplitMemory = 10min;
// For so long after a cut, its parts may still be on their way to their lanes.
constexpr Duration kCuttingTime = 1s;
// And their copies, unless the machines are slow.
constexpr Duration kSpreadingTimeMax = 10s;
// A lane tells of a load that is this many times its present one, and at least that.
constexpr double kWatchFactor = 2;
constexpr double kWatchedRateMin = 10'000;

// It plans the repair of every node, so it is dear.
constexpr Duration kTimeBetweenHeadroomChecks = 1min;

// The upper part of an ascending range is cheap to move while it is this young, and holds a quarter
// of a full range or these bytes.
constexpr Duration kNewTailTime = 3s;
constexpr uint64_t kNewTailBytes = 64 * kMiB;

// How far a lane may be above the mean, as a share of that. It is the first after a second's
// evidence, and falls with the root of that, as the noise does. It is the largest in a restless
// cluster whose lanes have time to spare.
constexpr double kFirstTolerance = 0.2;
constexpr double kToleranceMin = 0.08;
constexpr double kToleranceMax = 0.4;
// Ranges are cut to even out the lanes only with the first tolerance at most, and so far apart.
constexpr double kPieceToleranceMax = 0.1;
constexpr Duration kTimeBetweenPieces = 3s;
// A range weighs this part of the mean one more than its load, so that idle ones are spread too.
// All bear alike a load that stays nowhere.
constexpr double kIdleWeight = 0.02;
constexpr Duration kTimeBetweenMoves = 5s;
constexpr Duration kTimeBetweenLinkCuts = 1s;
constexpr Duration kRestlessTimeBetweenLinkCuts = 30s;
// A range with under this share of the mean rate is not moved for its links, which carry little.
constexpr double kColdShare = 0.1;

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

// A lane that is merely slow keeps its ranges for as long as etcd hears from its node.
bool IsOrphan(const ClusterState& state, const Survey& survey, const RangeView& view) {
  if (view.served != nullptr || !view.takers.empty()) return false;
  const LaneAnswer* owner = survey.FindLane(view.route.owner);
  return owner == nullptr || owner->reply || owner->refused ||
         !state.leases.contains(owner->lane_id.node);
}

bool LacksCopy(const RangeView& view) {
  const size_t wanted = std::max<size_t>(view.route.range.replicas.size(), kReplicaCount);
  return view.served == nullptr || view.served->caught_up.size() < wanted;
}

double Tolerance(const Traffic& traffic) {
  return std::clamp(kFirstTolerance / std::sqrt(traffic.evidence()), kToleranceMin, kToleranceMax);
}

std::string FindSpreadCut(const ClusterState& state, const Division& division,
                          const Bounds& bounds) {
  for (const auto& [prefix, spread] : state.spreads) {
    if (std::string key = FindSpreadCut(spread, division, bounds); !key.empty()) return key;
  }
  return "";
}

void UpdateMap(const ClusterState& state, const ClusterView& cluster_view, Plan& plan) {
  for (const RangeView& view : cluster_view.ranges) {
    const auto written = state.routes.find(view.id());
    if (view.served && (written == state.routes.end() || Supersedes(view.route, written->second))) {
      plan.routes_to_write.push_back(view.route);
    }
  }
  for (const RangeId range : cluster_view.obsolete) {
    if (state.routes.contains(range)) plan.routes_to_delete.push_back(range);
  }
}

}  // namespace

struct Planner::Look {
  std::optional<size_t> LaneOf(const LaneId& lane_id) const {
    const auto it = lane_numbers.find(Lane(lane_id.node, lane_id.lane));
    return it == lane_numbers.end() ? std::nullopt : std::optional(it->second);
  }
  // A draining node keeps its ranges while no other answers.
  bool IsDrained(const LaneId& lane_id) const {
    return open_lane_count < lanes.size() && state.IsDraining(lane_id.node);
  }
  // The lane that a standby holds the range for, if that may have it back some time.
  std::optional<size_t> HomeOf(const RangeView& view) const {
    if (!view.served || !view.served->home || IsDrained(*view.served->home)) return std::nullopt;
    if (slow_nodes.shunned(view.served->home->node)) return std::nullopt;
    return LaneOf(*view.served->home);
  }

  Instant now;
  Instant etcd_heard_at;
  const ClusterState& state;
  const Survey& survey;
  const SlowNodes& slow_nodes;
  ClusterView cluster_view;
  std::vector<LaneId> lanes;  // Those that answered.
  absl::flat_hash_map<Lane, size_t> lane_numbers;
  std::vector<double> lane_rates;
  size_t open_lane_count = 0;
  uint64_t range_size = 0;
  std::optional<Division> division;
  bool evens_out = false;  // It moves some range for that.
  Plan plan;
};

Plan Planner::Decide(Instant now, const ClusterState& state, const Survey& survey,
                     Instant etcd_heard_at, std::span<const LoadSample> samples) {
  // While a load is being spread, the lanes that wait for a few memory nodes are not the slow ones.
  if (now >= cut_at_ + (replica_balancer_.is_relieving() ? kSpreadingTimeMax : kCuttingTime))
    slow_nodes_.Observe(now, state, survey, strain_.has_headroom());
  Look look{now, etcd_heard_at, state, survey, slow_nodes_, ClusterView::Draw(state, survey)};
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    look.lane_numbers[{lane.lane_id.node, lane.lane_id.lane}] = look.lanes.size();
    look.lanes.push_back(lane.lane_id);
    if (!state.IsDraining(lane.lane_id.node)) ++look.open_lane_count;
  }
  look.range_size = options_.range_size;
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply) continue;
    look.range_size =
        std::min(look.range_size, inventory.reply->disk_bytes_max / kRangesPerDiskMin);
  }
  if (look.open_lane_count == 0) look.open_lane_count = look.lanes.size();
  if (!state.record || look.lanes.empty()) return {.unsettled = true};

  look.division.emplace(state, look.open_lane_count);
  traffic_.Observe(now, look.cluster_view, look.open_lane_count, samples);
  ObserveStrain(look);
  UpdatePaces(look);
  NoteArrivals(look);
  AdoptOrphans(look);
  if (state.record->formed) {
    ReturnRanges(look);
    EvenOut(look);
    SplitRanges(look);
    if (!survey.inventories.empty())
      look.plan.joins = joins_.Decide(now, state, look.cluster_view, traffic_);
    PlaceCopies(look);
    WatchLanes(look);
  } else {
    Found(look);
  }
  Plan& plan = look.plan;
  UpdateMap(state, look.cluster_view, plan);
  const bool some_range_waits =
      std::ranges::any_of(look.cluster_view.ranges, [&](const RangeView& view) {
        return view.served == nullptr ||
               now <= paces_.at(view.id()).reshaped_at + kSizeSettlingTime;
      });
  plan.quiet = state.record->formed && look.cluster_view.gaps.empty() && plan.takes.empty() &&
               plan.splits.empty() && plan.joins.joins.empty() && plan.repairs.evictions.empty() &&
               std::ranges::none_of(plan.repairs.reconfigures, &Repairs::Reconfigure::is_news) &&
               !some_range_waits;
  plan.unsettled = !plan.quiet || traffic_.active() || !plan.repairs.reconfigures.empty() ||
                   replica_balancer_.restless();
  return std::move(plan);
}

void Planner::UpdatePaces(const Look& look) {
  paces_.Follow(look.cluster_view);
  std::set<size_t> losing_lanes;
  for (const RangeView& view : look.cluster_view.ranges) {
    Pace& pace = paces_.at(view.id());
    if (view.served != nullptr && pace.route != view.route) {
      if (pace.route.range.id == 0 || pace.route.range.bounds != view.bounds())
        pace.reshaped_at = look.now;
      if (pace.route.owner != view.route.owner) {
        const bool bounced = look.now < std::exchange(pace.owned_since, look.now) + kCalmTime;
        const bool was_given = std::exchange(pace.given_to, std::nullopt) == view.route.owner;
        const std::optional<size_t> lane = look.LaneOf(pace.route.owner);
        if (lane && !was_given) losing_lanes.insert(*lane);
        if (view.served->home)
          pace.stay = std::clamp(bounced ? kStayFactor * pace.stay : 0ns, kCalmTime, kStayMax);
      }
      pace.route = view.route;
      pace.busy_until = {};
    }
    pace.lacks_copy_since =
        LacksCopy(view) ? std::min(pace.lacks_copy_since, look.now) : Instant::max();
    const bool is_hot = IsHot(look, view);
    if (!std::exchange(pace.is_hot, is_hot) && is_hot) heated_at_ = look.now;
    pace.looks_unowned = IsOrphan(look.state, look.survey, view) ? pace.looks_unowned + 1 : 0;
  }
  const size_t size = std::max({kBudgetSizeMin, look.division->piece_count(),
                                look.cluster_view.ranges.size() / kBudgetDivisor});
  budget_.Observe(look.now, losing_lanes.size(), look.lanes.size(), size);
  if (traffic_.surged()) budget_.Fill();
}

// Told by having no range, because the node that has just come back may be this planner's own.
void Planner::NoteArrivals(const Look& look) {
  const std::map<std::string, Instant> earlier = std::exchange(greeted_at_, {});
  const Instant for_new = look.now + options_.greeting_time;
  for (const LaneId& lane_id : look.lanes) {
    greeted_at_[lane_id.node] = earlier.contains(lane_id.node) ? earlier.at(lane_id.node) : for_new;
  }
  for (const RangeView& view : look.cluster_view.ranges) {
    greeted_at_.erase(view.route.owner.node);
    // The clients of a node that has only stalled are still connected.
    if (look.HomeOf(view) &&
        !look.survey.FindLane(*view.served->home)->reply->stall_ages_ms.empty())
      greeted_at_.erase(view.served->home->node);
  }
}

void Planner::ObserveStrain(Look& look) {
  std::vector<double>& rates = look.lane_rates;
  rates.resize(look.lanes.size());
  for (const RangeView& view : look.cluster_view.ranges) {
    if (const auto lane = look.LaneOf(view.route.owner)) rates[*lane] += traffic_.rate(view.id());
  }
  strain_.Observe(look.now, look.survey, [&](const LaneId& lane_id) {
    return rates[*look.LaneOf(lane_id)] > Traffic::kRateMin;
  });
}

void Planner::Found(Look& look) {
  const std::vector<RangeView>& ranges = look.cluster_view.ranges;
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
  std::optional<LaneBalancer> balancer;
  for (const RangeView& view : look.cluster_view.ranges) {
    const Pace& pace = paces_.at(view.id());
    if (pace.looks_unowned < kLooksUntilOrphan || look.now < pace.busy_until) continue;
    if (look.plan.takes.size() == kAdoptionsPerLookMax) break;
    if (!balancer) balancer = Weigh(look);
    // Clients still look for the range where it was, so a restarted owner gets it back.
    std::optional<size_t> lane = look.LaneOf(view.route.owner);
    if (!lane || look.IsDrained(view.route.owner)) {
      balancer->Add(lane.emplace(balancer->Lightest()), {.load = 1}, {}, /*movable=*/false);
    }
    Give(look, view, look.lanes[*lane], "nobody serves it");
  }
}

void Planner::ReturnRanges(Look& look) {
  const auto is_calm = [&](const LaneId& lane_id) {
    const LaneAnswer* lane = look.survey.FindLane(lane_id);
    if (lane == nullptr || !lane->reply) return false;
    const std::vector<uint32_t>& ages = lane->reply->stall_ages_ms;
    return ages.empty() || ages.back() * 1ms >= kCalmTime;
  };
  for (const RangeView& view : look.cluster_view.ranges) {
    if (budget_.left() == 0) return;
    const std::optional<size_t> lane = look.HomeOf(view);
    if (!lane || !CanMove(look, view) || !view.served->learner.empty()) continue;
    const LaneId& home = look.lanes[*lane];
    // If the standby stalls too, the range's own load may be the cause.
    if (is_calm(home) && (is_calm(view.route.owner) || look.IsDrained(view.route.owner)) &&
        IsGreeted(look, home) &&
        look.now >= paces_.at(view.id()).owned_since + paces_.at(view.id()).stay) {
      Give(look, view, home, "whose stall is over");
    }
  }
}

// With neither, a move or a split cannot commit, and closes the range for reads too. The two may
// have failed together, so etcd must have answered since the copy went. And each copy that is left
// writes its own mark, so it must be in touch with etcd too.
bool Planner::HasThirdCopyOrEtcd(const Look& look, const RangeView& view) const {
  if (!LacksCopy(view)) return true;
  const auto in_touch = [&](const std::string& node) { return look.state.leases.contains(node); };
  return look.etcd_heard_at >= paces_.at(view.id()).lacks_copy_since &&
         (view.served == nullptr || std::ranges::all_of(view.served->caught_up, in_touch));
}

// Without a quorum, a take-over would not finish.
bool Planner::CanMove(const Look& look, const RangeView& view) const {
  return view.served && (view.IsWhole() || view.votes().IsQuorum(view.served->caught_up)) &&
         HasThirdCopyOrEtcd(look, view) && view.takers.empty() &&
         look.now >= paces_.at(view.id()).busy_until;
}

bool Planner::IsGreeted(const Look& look, const LaneId& lane_id) const {
  const auto greeted = greeted_at_.find(lane_id.node);
  return greeted == greeted_at_.end() || look.now >= greeted->second;
}

bool Planner::IsOversized(const Look& look, const RangeView& view) const {
  uint64_t size_max = look.range_size;
  if (replica_balancer_.IsMoving(view.id())) {
    size_max *= 2;  // A split would leave its upper part on the old nodes.
  } else if (traffic_.Ascends(view.id())) {
    size_max = size_max / 4 * 3;  // What a split near the tail leaves behind should need no other.
  }
  return view.bytes() > size_max &&
         look.now >= paces_.at(view.id()).reshaped_at + kSizeSettlingTime;
}

bool Planner::IsHot(const Look& look, const RangeView& view) const {
  return look.division->IsHot(traffic_.share(view.id())) && traffic_.MayCut(view.id());
}

std::string Planner::FindLoadCut(Look& look, const RangeView& view) {
  const std::span<const std::string> slices = traffic_.Slices(view.id());
  if (slices.empty()) {
    if (!Has(look.plan.samples, view.route.owner)) look.plan.samples.push_back(view.route.owner);
    return "";
  }
  const double piece_part = std::exchange(paces_.at(view.id()).piece_part, 0);
  const std::optional<std::string> key =
      FindCut(slices, IsHot(look, view) ? look.division->LowerPart(traffic_.share(view.id()))
                                        : 1 - piece_part);
  if (key && CanSplitAt(view.bounds(), *key)) return *key;
  traffic_.NoteIndivisible(view.id());
  return "";
}

void Planner::SplitRanges(Look& look) {
  std::erase_if(load_splits_, [&](Instant at) { return at + kLoadSplitMemory < look.now; });
  const size_t small_count_max = kSmallRangesPerPieceMax * look.division->piece_count();
  size_t small_count = 0;
  size_t step_count = 0;
  // Those tried least lately come first, so that ranges that cannot be split starve no others.
  std::multimap<Instant, std::pair<const RangeView*, std::string>> candidates;
  for (const RangeView& view : look.cluster_view.ranges) {
    Pace& pace = paces_.at(view.id());
    if (view.bytes() < options_.range_size / 4) ++small_count;
    if (look.now >= pieces_wanted_at_ + kCuttingTime) pace.piece_part = 0;
    if (look.now < pace.busy_until || !view.takers.empty()) {
      ++step_count;
      continue;
    }
    if (view.served == nullptr || look.IsDrained(view.route.owner)) continue;
    std::string spread_cut = FindSpreadCut(look.state, *look.division, view.bounds());
    const bool gives_piece = pace.piece_part > 0 && traffic_.MayCut(view.id());
    if ((!spread_cut.empty() || gives_piece || IsOversized(look, view) || IsHot(look, view)) &&
        HasThirdCopyOrEtcd(look, view)) {
      candidates.emplace(pace.busy_until, std::pair(&view, std::move(spread_cut)));
    }
  }
  bool hurried = step_count > 0;
  for (auto& [tried_at, candidate] : candidates) {
    const RangeView& view = *candidate.first;
    if (step_count >= std::max(kStepCountMax, look.division->piece_count())) break;
    if (!FullNode(view, look.survey, step_count + 1).empty()) continue;
    Plan::Split split{view.route, std::move(candidate.second)};
    const bool is_hot = IsHot(look, view);
    if (!split.key.empty()) {
      split.reason = "a spread";
      budget_.Fill();
      cut_at_ = look.now;
    } else if (IsOversized(look, view)) {
      // Halves of an ascending load would never fill, and the upper one would be dear to move.
      if (traffic_.Ascends(view.id())) split.key = view.served->busy_key;
      split.ask_replica = view.LargestReplica();
      split.reason = "size";
    } else if (small_count < small_count_max ||
               (load_splits_.size() < small_count_max / 2 &&
                traffic_.share(view.id()) * look.open_lane_count > 1)) {
      split.key = FindLoadCut(look, view);
      hurried |= is_hot;
      if (split.key.empty()) continue;
      split.reason = is_hot ? "load" : "even lanes";
      if (is_hot) cut_at_ = look.now;
      ++small_count;
      load_splits_.push_back(look.now);
    } else {
      continue;
    }
    look.plan.splits.push_back(std::move(split));
    ++step_count;
    paces_.at(view.id()).busy_until = look.now + kStepTime;
    paces_.at(view.id()).given_to.reset();
  }
  look.plan.hurried = look.now < cut_at_ + kCuttingTime && (hurried || step_count > 0);
}

void Planner::WatchLanes(Look& look) const {
  if (traffic_.wary() || look.division->piece_count() == 1) return;
  for (size_t lane = 0; lane < look.lanes.size(); ++lane) {
    const double rate = std::max(kWatchedRateMin, kWatchFactor * look.lane_rates[lane]);
    look.plan.watches.push_back({look.lanes[lane], static_cast<uint64_t>(rate)});
  }
}

const Spread* Planner::AwaitedSpread(const Look& look, const RangeView& view) const {
  const Spread* spread = SpreadOf(look.state, view.bounds());
  const bool has_come = spread != nullptr && traffic_.informed() &&
                        traffic_.share(view.id()) >= spread->PartIn(view.bounds()) / 2;
  return has_come ? nullptr : spread;
}

void Planner::EvenOut(Look& look) {
  const auto give = [&](const std::vector<LaneBalancer::Move>& moves, std::string_view reason) {
    for (const LaneBalancer::Move& move : moves) {
      if (!IsGreeted(look, look.lanes[move.to_lane])) continue;
      const RangeView& view = look.cluster_view.ranges[move.item];
      paces_.at(view.id()).moved_at = look.now;
      Give(look, view, look.lanes[move.to_lane], reason);
      look.evens_out = true;
    }
    return !moves.empty();
  };
  const size_t calm_count_max =
      std::max<size_t>({2, look.lanes.size() / 4, look.cluster_view.ranges.size() / 32});
  const size_t urgent_count_max = std::max(calm_count_max, look.lanes.size());
  if (look.open_lane_count < look.lanes.size()) {
    std::vector<const Spread*> kinds = {nullptr};
    for (const auto& [prefix, spread] : look.state.spreads) kinds.push_back(&spread);
    for (const Spread* spread : kinds) {
      if (give(Weigh(look, spread).EmptyClosedLanes(urgent_count_max), "to drain its node")) return;
    }
  }
  if (budget_.left() == 0) return;
  if (traffic_.informed() && slow_nodes_.any_slow() &&
      give(Weigh(look).Relieve(std::min(calm_count_max, budget_.left())), "as its node is slow")) {
    return budget_.NoteUpset();
  }
  for (const auto& [prefix, spread] : look.state.spreads) {
    LaneBalancer balancer = Weigh(look, &spread);
    const double tolerance = kToleranceMin * balancer.MeanLoad();
    give(std::move(balancer).Even(tolerance, tolerance, std::min(urgent_count_max, budget_.left())),
         "for a spread");
  }
  const size_t count_max = std::min(calm_count_max, budget_.left());
  const std::string_view reason = "to even out the lanes";
  if (!traffic_.informed()) {
    give(Weigh(look).Even(HUGE_VAL, 0, count_max), reason);
  } else if (!give(EvenByLoad(look, count_max), reason)) {
    give(CutLinks(look), "to keep lanes on few memory nodes");
  }
}

std::vector<LaneBalancer::Move> Planner::EvenByLoad(const Look& look, size_t count_max) {
  // A lane's other ranges need not make way for a load that is about to be divided.
  const bool is_cutting = look.now < std::max(cut_at_, heated_at_) + kCuttingTime;
  const auto may_move = [&](const RangeView& view) {
    return !is_cutting || look.now < paces_.at(view.id()).reshaped_at + kCuttingTime;
  };
  const LaneBalancer balancer = Weigh(look, nullptr, may_move);
  const bool is_coarse = budget_.restless() && !is_cutting && slow_nodes_.have_room();
  const double relative_tolerance = is_coarse ? kToleranceMax : Tolerance(traffic_);
  const double tolerance = relative_tolerance * balancer.MeanLoad();
  if (!balancer.IsUneven(tolerance)) return {};
  if (is_cutting || balancer.IsUneven(kToleranceMax * balancer.MeanLoad()))
    count_max = std::min(std::max(count_max, look.lanes.size()), budget_.left());
  auto moves =
      LaneBalancer(balancer).Even(tolerance, is_coarse ? tolerance : tolerance / 2, count_max);
  if (!moves.empty() || is_cutting || relative_tolerance > kPieceToleranceMax ||
      look.now < pieces_wanted_at_ + kTimeBetweenPieces) {
    return moves;
  }
  for (const auto& [item, part] : balancer.FindPieces(tolerance, tolerance / 2)) {
    const RangeId range = look.cluster_view.ranges[item].id();
    // A quiet piece would be joined again.
    if (part * traffic_.rate(range) < Traffic::kRateMin) continue;
    paces_.at(range).piece_part = part;
    pieces_wanted_at_ = look.now;
  }
  return {};
}

// An idle cluster stays still: links cost it nothing, and the next load may need other owners.
std::vector<LaneBalancer::Move> Planner::CutLinks(const Look& look) {
  const Duration pause = budget_.restless() ? kRestlessTimeBetweenLinkCuts : kTimeBetweenLinkCuts;
  if (traffic_.idle() || look.now < links_cut_at_ + pause) return {};
  links_cut_at_ = look.now;
  const double share_min = kColdShare / static_cast<double>(look.cluster_view.ranges.size());
  const auto may_move = [&](const RangeView& view) {
    return view.IsWhole() && !replica_balancer_.IsMoving(view.id()) &&
           traffic_.share(view.id()) > share_min && !traffic_.Ascends(view.id()) &&
           look.now >= paces_.at(view.id()).reshaped_at + kTimeBetweenMoves;
  };
  LaneBalancer balancer = Weigh(look, nullptr, may_move);
  const double tolerance = kToleranceMin * 3 / 4 * balancer.MeanLoad();
  // Moves at one time hold a pipeline up only once, so rare rounds are larger.
  const size_t count_max =
      std::max<size_t>(2, look.cluster_view.ranges.size() / (budget_.restless() ? 24 : 64));
  return std::move(balancer).CutLinks(tolerance, std::min(count_max, budget_.left()));
}

LaneBalancer Planner::Weigh(const Look& look, const Spread* spread,
                            const std::function<bool(const RangeView&)>& may_move) const {
  LaneBalancer balancer;
  // The unit is the mean range.
  const auto range_count = static_cast<double>(look.cluster_view.ranges.size());
  const double idle_weight = std::max(kIdleWeight, 1 - traffic_.total_share());
  double weight_sum = 0;
  for (const LaneId& lane_id : look.lanes) {
    if (!look.IsDrained(lane_id)) weight_sum += slow_nodes_.weight(lane_id.node);
  }
  const double fair_load = spread == nullptr && traffic_.informed() ? range_count / weight_sum : 0;
  for (const LaneId& lane_id : look.lanes) {
    const double handicap =
        std::max(strain_.handicap(lane_id), 1 - slow_nodes_.weight(lane_id.node));
    const bool is_closed = look.IsDrained(lane_id);
    balancer.AddLane(lane_id.node, is_closed,
                     {strain_.strained(lane_id) || slow_nodes_.shunned(lane_id.node),
                      is_closed ? 0 : handicap * fair_load, slow_nodes_.weight(lane_id.node),
                      slow_nodes_.slow(lane_id.node)});
  }
  for (size_t i = 0; i < look.cluster_view.ranges.size(); ++i) {
    const RangeView& view = look.cluster_view.ranges[i];
    const Pace& pace = paces_.at(view.id());
    // A range weighs on the lane that is to get it, or to get it back, if any.
    const auto home = look.HomeOf(view);
    const LaneId& taker = view.takers.empty() ? view.route.owner : view.takers.front();
    const auto lane =
        home ? home
             : look.LaneOf(look.now < pace.busy_until ? pace.given_to.value_or(taker) : taker);
    if (!lane) continue;
    const std::vector<std::string>& replicas = view.route.range.replicas;
    // A learner would have to start again.
    const bool movable = !home && CanMove(look, view) &&
                         (look.IsDrained(view.route.owner) ||
                          (view.served->learner.empty() && !look.state.IsAssigned(view.bounds()) &&
                           look.now >= pace.moved_at + kTimeBetweenMoves));
    const double load = spread != nullptr ? range_count * spread->PartIn(view.bounds())
                        : traffic_.informed()
                            ? idle_weight + range_count * traffic_.share(view.id())
                            : 1;
    // A dormant range is moved only for its spread, and counts for nothing by number.
    const Spread* awaited = AwaitedSpread(look, view);
    if (load == 0 || (spread == nullptr && awaited != nullptr && !traffic_.informed())) continue;
    balancer.Add(*lane, {i, load}, replicas,
                 movable && awaited == spread && (!may_move || may_move(view)));
  }
  return balancer;
}

void Planner::PlaceCopies(Look& look) {
  Repairs::Steps& steps = look.plan.repairs;
  const auto is_moving = [&](RangeId range) { return replica_balancer_.IsMoving(range); };
  const bool informed = !look.survey.inventories.empty();
  Placement placement = informed ? replica_balancer_.Review(look.now, look.state, look.survey,
                                                            look.cluster_view, traffic_)
                                 : Placement(look.state, look.survey);
  steps =
      repairs_.Decide(look.now, look.state, look.survey, look.cluster_view, placement, is_moving);
  if (!informed) return;
  const ZoneCheck zones(look.state, placement);
  look.plan.shared_zone_count = std::ranges::count_if(
      look.cluster_view.ranges,
      [&](const RangeView& view) { return zones.SharedZone(view).has_value(); });
  if (look.now >= next_headroom_check_) {
    next_headroom_check_ = look.now + kTimeBetweenHeadroomChecks;
    look.plan.irreplaceable_count = placement.FindIrreplaceable(look.cluster_view).size();
  }
  replica_balancer_.Start(look.now, placement, FreeToSpread(look));
  replica_balancer_.AddSteps(look.cluster_view, steps.reconfigures);
}

std::vector<ReplicaBalancer::Candidate> Planner::FreeToSpread(const Look& look) const {
  std::vector<ReplicaBalancer::Candidate> candidates;
  if (!look.plan.repairs.reconfigures.empty()) return candidates;
  const auto has_risen = [&](const RangeView& view) { return traffic_.HasJustRisen(view.id()); };
  const bool surges = std::ranges::any_of(look.cluster_view.ranges, has_risen);
  for (const RangeView& view : look.cluster_view.ranges) {
    const Pace& pace = paces_.at(view.id());
    if (!view.HasQuorum() || !view.served->learner.empty() ||
        view.route.range.replicas.size() != kReplicaCount || !view.takers.empty() ||
        look.now < pace.busy_until || replica_balancer_.IsMoving(view.id()) || look.HomeOf(view)) {
      continue;
    }
    const Duration age = look.now - pace.reshaped_at;
    const bool is_new_tail = traffic_.Ascends(view.id()) && age < kNewTailTime &&
                             view.bytes() <= std::max(look.range_size / 4, kNewTailBytes);
    // Copies are placed to suit their owners, so those settle first.
    if (!is_new_tail && (look.plan.hurried || look.evens_out)) continue;
    const bool has_laggard = !view.bytes_if_plain && view.CaughtUp().size() < kReplicaCount;
    // While owners keep changing, copies that followed them would never arrive.
    const bool stays = !budget_.restless();
    candidates.push_back({&view, is_new_tail, stays ? look.now - pace.owned_since : 0ns,
                          has_laggard, !traffic_.idle(), surges && !has_risen(view)});
  }
  return candidates;
}

void Planner::Give(Look& look, const RangeView& view, const LaneId& lane_id,
                   std::string_view reason) {
  Pace& pace = paces_.at(view.id());
  pace.busy_until = look.now + kStepTime;
  pace.given_to = lane_id;
  if (view.served != nullptr) budget_.Spend();
  const wire::Take call{
      .range = view.route.range, .epoch = view.route.epoch, .optional = view.served != nullptr};
  look.plan.takes.push_back({lane_id, call, reason});
}

}  // namespace weir::control
