#pragma once

#include "compute/planner/by_range.h"

namespace weir::control {

// Follows the rate of requests in each range through splits and moves, and learns where splitting
// does not divide it.
class Traffic {
 public:
  // Below this many operations a second, a range is not split for load and a cluster is idle.
  static constexpr double kRateMin = 2000;

  void Observe(Instant now, const ClusterView& cluster_view);

  // Operations per second, smoothed. A split's parts get half each until they have been measured.
  double rate(RangeId range) const { return ranges_.at(range).rate; }
  // The same, averaged over several seconds.
  double lasting_rate(RangeId range) const { return ranges_.at(range).lasting_rate; }
  double total_rate() const { return total_rate_; }
  bool idle() const { return total_rate_ < kRateMin; }
  // Whether any range had a request between the last two observations.
  bool active() const { return active_; }

  // False until a range's present bounds have been measured, and for ever longer after each split
  // that left nearly all its load on one side, as one hot key or ascending keys do.
  bool WorthSplitting(Instant now, RangeId range) const;
  // Whether the median of the keys in use has only risen lately, as with time-ordered keys.
  bool Ascends(RangeId range) const;

 private:
  struct History {
    Route route;
    std::optional<uint64_t> operations;  // As last reported for this route.
    Instant reported_at;
    double rate = 0;
    double lasting_rate = 0;
    Duration measured_for{};
    bool is_new = true;
    bool measured = false;
    bool on_trial = false;  // It was split, and it is not yet known whether that helped.
    bool below_on_trial = false;
    int futile_splits = 0;
    Instant cooldown_end;
    std::string busy_key;
    int rises = 0;  // Of that key, since it last fell.
  };

  void Sample(Instant now, const RangeView& view, History& history);
  static void FollowBusyKey(const RangeView& view, History& history);
  static void Judge(Instant now, History& lower, History& upper);

  ByRange<History> ranges_;
  double total_rate_ = 0;
  bool active_ = false;
};

}  // namespace weir::control
