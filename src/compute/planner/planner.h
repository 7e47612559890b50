#pragma once

#include <functional>
#include <random>

#include "compute/planner/balance.h"
#include "compute/planner/joins.h"
#include "compute/planner/move_budget.h"
#include "compute/planner/replica_balancer.h"
#include "compute/planner/slow_nodes.h"
#include "compute/planner/strain.h"
#include "control/view/division.h"

namespace weir::control {

// What the planner wants done. Each step is safe to repeat, to drop, and to race with another
// planner's: the next observation shows what came of it.
struct Plan {
  struct Take {
    LaneId lane_id;
    wire::Take call;
    std::string_view reason;
  };
  struct Split {
    Route route;
    // It splits at the key, or at the middle by this memory node's word if that is higher. Either
    // may be empty.
    std::string key;
    std::string ask_replica;
    std::string_view reason;
  };
  struct Watch {
    LaneId lane_id;
    uint64_t rate = 0;  // See wire::AwaitLoad.
  };

  // Record this as the first range, unless the cluster has one or is formed.
  std::optional<Descriptor> first_range;
  bool mark_formed = false;
  std::vector<Take> takes;
  std::vector<Split> splits;
  std::vector<Watch> watches;
  std::vector<LaneId> samples;  // See wire::SampleLoad.
  Joins::Steps joins;
  Repairs::Steps repairs;
  std::vector<Route> routes_to_write;
  std::vector<RangeId> routes_to_delete;
  // The ranges that have two copies in one zone, though they need not. Set if it had inventories.
  std::optional<size_t> shared_zone_count;
  // The memory nodes whose copies the others lack the room for. Set once in a while.
  std::optional<size_t> irreplaceable_count;
  // Look again soon, with inventories.
  bool unsettled = false;
  // It begins nothing and no range waits, so the next look can wait if looks are dear.
  bool quiet = false;
  // A load is being cut up, so look again as soon as a step has ended. It needs no inventories.
  bool hurried = false;
};

// Decides who owns each range, where ranges split, and where their copies are. It does no I/O
// and reads no clock. What it remembers only paces it, so a new planner can start from nothing at
// any time.
//
// Each Decide() is one look at the cluster. It draws a ClusterView from the nodes' answers, and
// then:
//   1. gives the ranges that no lane serves an owner, where leases have not, and returns those
//      that standbys have taken;
//   2. relieves SlowNodes, evens out the lanes by Traffic and Strain, and keeps their Links few
//      (LaneBalancer), all within one MoveBudget;
//   3. splits the ranges that are too large, cuts those that have or may get too much of the load
//      (Division), and joins those that stay small (Joins);
//   4. replaces copies that are lost (Repairs), and evens out the memory nodes (ReplicaBalancer);
//   5. brings the range map in etcd up to date.
class Planner {
 public:
  struct Options {
    uint64_t range_size = kGiB;
    uint64_t seed = 0;
    Duration replace_after = 60s;
    bool fixed_replicas = false;  // Copies move only for repairs, drains and zones.
    // A node that starts or comes back is given no served range for so long, while clients connect.
    Duration greeting_time{};
  };

  explicit Planner(const Options& options)
      : options_(options),
        random_(options.seed),
        joins_(options.range_size),
        repairs_(options.replace_after, /*replaces_laggards=*/!options.fixed_replicas),
        replica_balancer_(options.range_size, options.fixed_replicas) {}

  // `etcd_heard_at` is when the latest call to etcd began, or Instant::min() if that failed. The
  // samples are those that have come since the last look.
  Plan Decide(Instant now, const ClusterState& state, const Survey& survey,
              Instant etcd_heard_at = Instant::max(), std::span<const LoadSample> samples = {});

 private:
  // What keeps the steps on one range apart.
  struct Pace {
    Route route;
    // A step is under way. It is over once the route changes, or at this time.
    Instant busy_until;
    Instant reshaped_at;
    Instant owned_since;
    Duration stay{};  // With the standby that last took it.
    Instant moved_at = Instant::min();
    Instant lacks_copy_since = Instant::max();
    int looks_unowned = 0;
    bool is_hot = false;
    std::optional<LaneId> given_to;  // By the step under way.
    // To be cut off once a sample shows where: see LaneBalancer::FindPieces().
    double piece_part = 0;
  };
  struct Look;

  void UpdatePaces(const Look& look);
  void NoteArrivals(const Look& look);
  void ObserveStrain(Look& look);
  void Found(Look& look);
  void AdoptOrphans(Look& look);
  void ReturnRanges(Look& look);
  bool HasThirdCopyOrEtcd(const Look& look, const RangeView& view) const;
  bool CanMove(const Look& look, const RangeView& view) const;
  bool IsGreeted(const Look& look, const LaneId& lane_id) const;
  void SplitRanges(Look& look);
  bool IsOversized(const Look& look, const RangeView& view) const;
  bool IsHot(const Look& look, const RangeView& view) const;
  // Empty if it needs none, or if a sample must first show where.
  std::string FindLoadCut(Look& look, const RangeView& view);
  void WatchLanes(Look& look) const;
  // A range is dormant while it is placed for a load that has yet to come. Null if it is not.
  const Spread* AwaitedSpread(const Look& look, const RangeView& view) const;
  void EvenOut(Look& look);
  std::vector<LaneBalancer::Move> EvenByLoad(const Look& look, size_t count_max);
  std::vector<LaneBalancer::Move> CutLinks(const Look& look);
  void PlaceCopies(Look& look);
  std::vector<ReplicaBalancer::Candidate> FreeToSpread(const Look& look) const;
  // By the load of that spread; or else by the shares, if there are any, or by number. Only ranges
  // for which `may_move` holds, if it is given, are movable.
  LaneBalancer Weigh(const Look& look, const Spread* spread = nullptr,
                     const std::function<bool(const RangeView&)>& may_move = nullptr) const;
  void Give(Look& look, const RangeView& view, const LaneId& lane_id, std::string_view reason);

  Options options_;
  std::mt19937_64 random_;
  Traffic traffic_;
  MoveBudget budget_;
  Strain strain_;
  SlowNodes slow_nodes_;
  Joins joins_;
  Repairs repairs_;
  ReplicaBalancer replica_balancer_;
  ByRange<Pace> paces_;
  std::map<std::string, Instant> greeted_at_;  // For the nodes that answer and have no range.
  std::vector<Instant> load_splits_;           // The recent ones, in order.
  Instant cut_at_ = Instant::min();            // Of a hot range, or for a Spread.
  Instant heated_at_ = Instant::min();         // When a range last became hot.
  Instant pieces_wanted_at_ = Instant::min();
  Instant next_headroom_check_ = Instant::min();
  Instant links_cut_at_ = Instant::min();
};

}  // namespace weir::control
