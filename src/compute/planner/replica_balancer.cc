#include "compute/planner/replica_balancer.h"

#include <cmath>
#include <functional>

#include "common/base/lists.h"
#include "control/view/division.h"

namespace weir::control {
namespace {

using Node = Placement::Node;
using Seconds = std::chrono::duration<double>;

// A range weighs this share of a full one more than it holds. So small ones are spread by number,
// and no copy moves for a few megabytes' sake.
constexpr double kEmptyRangeShare = 1.0 / 16;
constexpr double kEmptyRangeBytesMax = 64 * kMiB;

// How far a move must leave its target below where its source was, as a share of a node's fair
// relative load: to be made at once, and to be made at all, once that has lasted.
constexpr double kUrgentSlack = 0.4;
constexpr double kLastingSlack = 0.15;
// For a range with a member that lags.
constexpr double kSwampedSlack = 1.5;
constexpr Duration kLastingTime = 2s;

// Copies are too dear to chase a passing load. So a large range's load counts only as it lasts,
// while a drop counts at once.
constexpr Seconds kLoadSettlingTime = 8s;

// A crowded node sheds copies to nodes that stay emptier by this much.
constexpr double kFillMargin = 0.1;

// A lane with too many links has its copies gathered on the nodes that it uses most. They follow an
// owner only after a time in which a fail-over or a move may well be undone.
constexpr Duration kOwnerSettlingTime = 15s;
// Larger copies wait longer, and go only while there is under one move for so many nodes.
constexpr uint64_t kCheapBytesMax = 32 * kMiB;
constexpr Duration kDearSettlingTime = 1min;
constexpr size_t kNodesPerDearMove = 16;
constexpr Duration kTimeBetweenDearSearches = 2s;
// Nor do they go with under this share of the usual load for their size: an idle link costs
// nothing.
constexpr double kDearLoadShareMin = 0.5;

// Every compute node hears of each move, and small copies move quickly. So the more memory nodes
// there are, the fewer ranges move such copies at once: this many, divided by their number.
constexpr size_t kCheapMovesTimesNodes = 8192;
constexpr size_t kCheapMovesMin = 16;

// A new copy stays for this long. Small ones would otherwise follow every swing of the large.
constexpr Duration kCooldown = 10s;

// A move is called off after this time, and a second for each of these bytes.
constexpr Duration kMovePatience = 30s;
constexpr uint64_t kMoveBytesPerSecondMin = kMiB;

bool IsCrowded(const Node& node) { return node.Fill() > Placement::kFillMax; }

}  // namespace

// Finds swaps of one member for another node, each on the placement that the last one left.
class ReplicaBalancer::Search {
 public:
  struct Range {
    const RangeView* view = nullptr;
    bool is_new_tail = false;
    Duration owned_for{};
    bool has_laggard = false;
    bool is_loaded = false;
    bool is_bystander = false;
    uint64_t bytes = 0;
    RelativeLoad relative_load;
    const Links* links = nullptr;
    const Links* lane_links = nullptr;
    absl::InlinedVector<const Node*, kReplicaCount> members;
    absl::InlinedVector<const Node*, kReplicaCount> nodes;  // With the swaps so far.
  };
  struct Swap {
    Range* range = nullptr;
    const Node* from = nullptr;
    const Node* to = nullptr;
    std::tuple<int, int, double> rank;
  };
  using Wanted = std::function<bool(const Range&, const Node& from, const Node& to)>;
  struct Swaps {
    std::vector<Swap> list;
    Wanted wanted;
  };

  Search(ReplicaBalancer& replica_balancer, Instant now, Placement& placement,
         const std::vector<Candidate>& candidates)
      : replica_balancer_(replica_balancer), now_(now), placement_(placement) {
    ranges_.reserve(candidates.size());
    for (const auto& [view, is_new_tail, owned_for, has_laggard, is_loaded, is_bystander] :
         candidates) {
      Range range{view,
                  is_new_tail,
                  owned_for,
                  has_laggard,
                  is_loaded,
                  is_bystander,
                  view->bytes(),
                  placement.RelativeLoadOf(*view),
                  &placement.LinksOf(*view),
                  &placement.LaneLinksOf(*view)};
      for (const std::string& name : view->route.range.replicas) {
        if (const Node* node = placement.Find(name)) range.members.push_back(node);
      }
      range.nodes = range.members;
      if (range.nodes.size() == kReplicaCount) ranges_.push_back(std::move(range));
    }
    for (const Node& node : placement.nodes()) {
      if (!node.draining && !node.ailing) targets_.push_back(&node);
    }
  }

  void PartZones() {
    const auto in_first_zone = [&](const Node* node) { return node->zone == targets_[0]->zone; };
    if (std::ranges::all_of(targets_, in_first_zone)) return;
    Make(Find([](const Range& range, const Node& from) { return ZoneMates(range, from, from) > 0; },
              [](const Range& range, const Node& from, const Node& to) {
                return ZoneMates(range, from, to) < ZoneMates(range, from, from);
              }));
  }

  void PlaceTails() {
    Make(Find([](const Range& range, const Node&) { return range.is_new_tail; },
              [](const Range& range, const Node& from, const Node& to) {
                return from.relative_load.bytes - to.relative_load.bytes >
                       1.5 * range.relative_load.bytes;
              }));
  }

  void Shed() {
    Make(Find([](const Range&, const Node& from) { return IsCrowded(from); },
              [](const Range&, const Node& from, const Node&) { return IsCrowded(from); }));
  }

  // The swaps that gain more than `slack`, to be given to Make().
  Swaps FindUneven(double slack) {
    // For each Spread, a load that no node is below.
    absl::flat_hash_map<const Spread*, RelativeLoad> leasts;
    for (const Range& range : ranges_) {
      const auto [found, is_new] =
          leasts.try_emplace(range.relative_load.spread, RelativeLoad{1, 1, 1});
      if (!is_new) continue;
      RelativeLoad& least = found->second;
      for (const Node* node : targets_) {
        const RelativeLoad one = node->LoadFor(range.relative_load);
        least = {std::min(least.bytes, one.bytes), std::min(least.load, one.load),
                 std::min(least.expected, one.expected)};
      }
    }
    return Find(
        [&](const Range& range, const Node& from) {
          const RelativeLoad& own = range.relative_load;
          return !range.is_new_tail && !range.is_bystander &&
                 Gain(own, from.LoadFor(own), leasts.at(own.spread)) > slack;
        },
        [=](const Range& range, const Node& from, const Node& to) {
          return Gain(range, from, to) > slack;
        });
  }

  // Both nodes stay so near their shares that this leaves nothing to even out. Evening out needs
  // a gap of one copy more than its slack, and a little of that is used too.
  void CutLinks() {
    seeks_dear_ = now_ >= replica_balancer_.next_dear_search_;
    if (seeks_dear_) replica_balancer_.next_dear_search_ = now_ + kTimeBetweenDearSearches;
    const auto may_leave = [this](const Range& range, const Node& from) {
      return range.links->Excess() > 0 && MayFollowOwner(range) && StaysNearShare(range, from, -1);
    };
    Make(Find(may_leave, [=](const Range& range, const Node& from, const Node& to) {
      return range.links->To(to.number) >= range.links->To(from.number) &&
             StaysNearShare(range, to, 1) && may_leave(range, from);
    }));
  }

  // A copy waits for its best node. If it took any that is free, its owner would soon use them all.
  void Make(Swaps swaps) {
    std::ranges::stable_sort(swaps.list, std::greater(), [](const Swap& swap) {
      const auto& [fit, affinity, gain] = swap.rank;
      const LaneId& owner = swap.range->view->route.owner;
      return std::tie(fit, affinity, owner.node, owner.lane, gain);
    });
    for (const Swap& found : swaps.list) {
      if (MustWait(*found.range)) continue;
      const std::optional<Swap> swap = Best(*found.range, *found.from, swaps.wanted);
      if (!swap) continue;
      Arrivals& arrivals = replica_balancer_.arrivals_[std::string(swap->to->name)];
      const uint64_t bytes = arrivals.bytes + swap->range->bytes;
      if (arrivals.count >= (bytes > kArrivingBytesMax ? 1 : kArrivalsPerNodeMax)) continue;
      arrivals = {arrivals.count + 1, bytes};
      Record(*swap);
    }
  }

 private:
  bool MustWait(const Range& range) const {
    const auto& moves = replica_balancer_.moves_;
    return range.bytes <= kCheapBytesMax && !moves.contains(range.view->id()) &&
           moves.size() >=
               std::max(kCheapMovesTimesNodes / placement_.nodes().size(), kCheapMovesMin);
  }

  bool MayFollowOwner(const Range& range) const {
    if (range.bytes <= kCheapBytesMax) return range.owned_for >= kOwnerSettlingTime;
    return seeks_dear_ && range.owned_for >= kDearSettlingTime &&
           range.relative_load.load >= kDearLoadShareMin * range.relative_load.bytes &&
           replica_balancer_.moves_.size() * kNodesPerDearMove < targets_.size();
  }

  // How many of the range's other nodes are in the zone of `node`.
  static size_t ZoneMates(const Range& range, const Node& leaver, const Node& node) {
    return std::ranges::count_if(range.nodes, [&](const Node* other) {
      return other != &leaver && other->zone == node.zone;
    });
  }

  // Half of what a swap takes off the sum of the nodes' squared relative loads, for each unit
  // moved. That sum only falls, so evening out comes to an end.
  static double Gain(const RelativeLoad& own, const RelativeLoad& from, const RelativeLoad& to) {
    return own.Rate({from.bytes - to.bytes - own.bytes, from.load - to.load - own.load,
                     from.expected - to.expected - own.expected});
  }

  static double Gain(const Range& range, const Node& from, const Node& to) {
    const RelativeLoad& own = range.relative_load;
    return Gain(own, from.LoadFor(own), to.LoadFor(own));
  }

  // Whether the node does not overshoot its share when it gains the copy, or with -1, loses it.
  static bool StaysNearShare(const Range& range, const Node& node, int sign) {
    const RelativeLoad& own = range.relative_load;
    const double size = own.Rate(own);
    const double gap_max = kLastingSlack + std::min(size, kLastingSlack / 3);
    return sign * (own.Rate(node.LoadFor(own)) - 1) + size <= gap_max / 2;
  }

  // A move that parts two copies in one zone may fill its node as far as a repair.
  bool Allows(const Range& range, const Node& from, const Node& to) const {
    const size_t mates_before = ZoneMates(range, from, from);
    const size_t mates_after = ZoneMates(range, from, to);
    const double fill_max =
        mates_after < mates_before
            ? 1
            : std::clamp(from.Fill() - kFillMargin, Placement::kRoomyFillMax, 1 - kFillMargin);
    return std::ranges::count(range.nodes, &to) + std::ranges::count(range.members, &to) == 0 &&
           mates_after <= mates_before && to.Fill(range.bytes, 1) <= fill_max &&
           placement_.HasRoom(to, *range.view);
  }

  // A node that is swamped or full could otherwise never be relieved, as its own copies lag.
  static bool MayMoveWithLaggard(const Range& range, const Node& from, const Node& to) {
    return (range.is_loaded && Gain(range, from, to) > kSwampedSlack) ||
           (IsCrowded(from) && !Has(range.view->CaughtUp(), std::string(from.name)));
  }

  // The better swap need not be corrected later, or else leaves the range's owner with fewer links.
  std::tuple<int, int, double> Rank(const Range& range, const Node& from, const Node& to) const {
    if (range.is_new_tail) return {0, 0, from.relative_load.bytes - to.relative_load.bytes};
    const auto affinity = [&](const Links& links) {
      return links.To(to.number) - links.To(from.number);
    };
    return {2 * StaysNearShare(range, to, 1) + StaysNearShare(range, from, -1),
            affinity(*range.lane_links) +
                (std::ssize(targets_) > Links::kWanted ? affinity(*range.links) : 0),
            Gain(range, from, to)};
  }

  std::optional<Swap> Best(Range& range, const Node& from, const Wanted& wanted) const {
    std::optional<Swap> best;
    for (const Node* to : targets_) {
      if (!wanted(range, from, *to)) continue;
      if (range.has_laggard && !MayMoveWithLaggard(range, from, *to)) continue;
      const auto rank = Rank(range, from, *to);
      if ((!best || rank > best->rank) && Allows(range, from, *to))
        best = {&range, &from, to, rank};
    }
    return best;
  }

  Swaps Find(absl::FunctionRef<bool(const Range&, const Node& from)> may_leave, Wanted wanted) {
    Swaps swaps{.wanted = std::move(wanted)};
    for (Range& range : ranges_) {
      if (MustWait(range)) continue;
      for (size_t i = 0; i < kReplicaCount; ++i) {
        const Node& from = *range.nodes[i];
        if (&from != range.members[i] || !may_leave(range, from)) continue;
        if (replica_balancer_.cooldowns_.contains({range.view->id(), std::string(from.name)}))
          continue;
        if (const auto swap = Best(range, from, swaps.wanted)) swaps.list.push_back(*swap);
      }
    }
    return swaps;
  }

  // The new node takes the old one's place in the list, which pairs them in the owner's changes.
  void Record(const Swap& swap) {
    Range& range = *swap.range;
    std::ranges::replace(range.nodes, swap.from, swap.to);
    placement_.Remove(*range.view, swap.from->name);
    placement_.Add(*range.view, swap.to->name);
    Move& move = replica_balancer_.moves_[range.view->id()];
    move.deadline = now_ + kMovePatience + 1s * (range.bytes / kMoveBytesPerSecondMin);
    move.newcomers.emplace_back(swap.to->name);
    move.replicas.clear();
    for (const Node* node : range.nodes) move.replicas.emplace_back(node->name);
  }

  ReplicaBalancer& replica_balancer_;
  Instant now_;
  Placement& placement_;
  std::vector<Range> ranges_;
  std::vector<const Node*> targets_;
  bool seeks_dear_ = false;
};

Placement ReplicaBalancer::Review(Instant now, const ClusterState& state, const Survey& survey,
                                  const ClusterView& cluster_view, const Traffic& traffic) {
  Placement placement(state, survey);
  WeighRanges(now, state, cluster_view, traffic, placement);
  auto earlier = std::exchange(moves_, {});
  arrivals_.clear();
  std::erase_if(cooldowns_, [&](const auto& copy) { return copy.second <= now; });
  for (const RangeView& view : cluster_view.ranges) {
    const auto move = earlier.find(view.id());
    if (move == earlier.end()) continue;
    const std::vector<std::string>& members = view.route.range.replicas;
    const std::vector<std::string>& wanted = move->second.replicas;
    const auto takes_copy = [&](const std::string& name) {
      const Node* node = placement.Find(name);
      return node != nullptr && !node->draining &&
             (view.HasMember(name) || placement.HasRoom(*node, view));
    };
    for (const std::string& node : move->second.newcomers)
      cooldowns_[{view.id(), node}] = now + kCooldown;
    if (view.served == nullptr || view.served->caught_up.size() + 1 < members.size() ||
        now > move->second.deadline || std::ranges::is_permutation(wanted, members) ||
        !std::ranges::all_of(wanted, takes_copy)) {
      continue;
    }
    for (const std::string& node : members) {
      if (!Has(wanted, node)) placement.Remove(view, node);
    }
    for (const std::string& node : wanted) {
      if (view.HasMember(node)) continue;
      placement.Add(view, node);
      ++arrivals_[node].count;
      arrivals_[node].bytes += view.bytes();
    }
    moves_.insert(earlier.extract(move));
  }
  return placement;
}

void ReplicaBalancer::WeighRanges(Instant now, const ClusterState& state,
                                  const ClusterView& cluster_view, const Traffic& traffic,
                                  Placement& placement) {
  loads_.Follow(cluster_view);
  const double kept = std::exp(-Seconds(now - std::exchange(weighed_at_, now)) / kLoadSettlingTime);
  const double empty_size = std::min<double>(kEmptyRangeShare * range_size_, kEmptyRangeBytesMax);
  std::vector<RelativeLoad> shares;
  double total_size = 1;
  double lasting = 0;  // The upper part of a split starts from what the whole had.
  for (const RangeView& view : cluster_view.ranges) {
    std::optional<double>& load = loads_.at(view.id());
    lasting = load.value_or(lasting);
    const double share = traffic.share(view.id());
    // An ascending load moves on by itself, and the other ranges must not flee from it.
    const bool ascends = traffic.Ascends(view.id());
    const bool counts_at_once = share < lasting || (view.bytes() <= empty_size && !ascends);
    load = counts_at_once ? share : std::lerp(ascends ? 0 : share, lasting, kept);
    const Spread* spread = SpreadOf(state, view.bounds());
    const double expected = spread != nullptr ? spread->PartIn(view.bounds()) : 0;
    shares.push_back({view.bytes() + (expected > 0 ? 0 : empty_size), *load, expected, spread});
    total_size += shares.back().bytes;
  }
  // A few bytes in a Spread's ranges are not worth evening out.
  total_size = std::max(total_size, empty_size * cluster_view.ranges.size());
  const double set_count =
      static_cast<double>(std::ranges::count(placement.nodes(), false, &Node::draining)) /
      kReplicaCount;
  for (size_t i = 0; i < shares.size(); ++i) {
    const auto& [size, load, expected, spread] = shares[i];
    placement.Weigh(cluster_view.ranges[i], {size / total_size * set_count, load * set_count,
                                             expected * set_count, spread});
  }
}

void ReplicaBalancer::Start(Instant now, Placement& placement,
                            const std::vector<Candidate>& candidates) {
  const std::optional<Instant> uneven_since = std::exchange(uneven_since_, std::nullopt);
  Search search(*this, now, placement, candidates);
  search.PartZones();
  if (only_zones_) return;
  search.PlaceTails();
  search.Shed();
  is_relieving_ = !moves_.empty() && is_relieving_;
  const size_t move_count = moves_.size();
  search.Make(search.FindUneven(kUrgentSlack));
  is_relieving_ |= moves_.size() > move_count;
  Search::Swaps swaps = search.FindUneven(kLastingSlack);
  if (swaps.list.empty()) search.CutLinks();
  if (swaps.list.empty() && moves_.empty()) return;
  uneven_since_ = uneven_since.value_or(now);
  if (now >= *uneven_since_ + kLastingTime) search.Make(std::move(swaps));
}

void ReplicaBalancer::AddSteps(const ClusterView& cluster_view,
                               std::vector<Repairs::Reconfigure>& reconfigures) {
  for (const RangeView& view : cluster_view.ranges) {
    const auto move = moves_.find(view.id());
    if (move == moves_.end()) continue;
    reconfigures.push_back({view.route.owner,
                            {view.id(), view.route.range.replicas, move->second.replicas},
                            std::exchange(move->second.is_news, false)});
  }
}

}  // namespace weir::control
