#pragma once

#include <memory>
#include <span>

#include "compute/planner/by_range.h"
#include "protocol/wire/load_calls.h"

namespace weir::control {

struct LoadSample {
  LaneId lane_id;
  wire::SampleLoad::Reply reply;
};

// Follows the load of each range through splits and moves.
//
// All that the planner does for load goes by a range's **share** of it. That is a mean over half a
// minute, so stalls, bursts and pauses hardly change it. A range whose load is far from its share
// has **shifted**, and that is believed only once it has lasted, or at once if it swamps a lane.
// While shifts keep passing within seconds, the planner is **wary**, and believes none so soon.
class Traffic {
 public:
  // Below this many operations a second, a range is not split for load and a cluster is idle.
  static constexpr double kRateMin = 2000;

  void Observe(Instant now, const ClusterView& cluster_view, size_t lane_count,
               std::span<const LoadSample> samples);

  // Operations per second, over about the last one.
  double rate(RangeId range) const { return ranges_.at(range).rate; }
  double total_rate() const { return total_rate_; }
  bool idle() const { return total_rate_ < kRateMin; }
  // Whether any range had a request between the last two observations.
  bool active() const { return active_; }

  double share(RangeId range) const { return ranges_.at(range).share; }
  // It is below 1 if most of the load stays nowhere long enough.
  double total_share() const { return total_share_; }
  // Whether the shares are of a load that still lasts, or may well return.
  bool informed() const { return now_ < informed_until_; }
  // For how many seconds they have been measured, on average.
  double evidence() const { return evidence_; }
  // Whether this observation found a lane swamped by a shift.
  bool surged() const { return surged_; }
  bool wary() const { return now_ < wary_until_; }

  // Whether its share has risen so lately that this may yet pass.
  bool HasJustRisen(RangeId range) const;
  // Whether the median of the keys in use has only risen lately, as with time-ordered keys.
  bool Ascends(RangeId range) const;
  // False while its load is new or ascends, and for a while after a sample did not divide it.
  bool MayCut(RangeId range) const;
  // The first groups of equal slices of its load. Empty if it needs a new sample.
  std::span<const std::string> Slices(RangeId range) const;
  void NoteIndivisible(RangeId range);

 private:
  struct Load {
    double rate = 0;
    double share = 0;
    double present_share = 0;  // Over about a second.
    double evidence = 0;       // In seconds.
    std::optional<Instant> shifted_since;
    // When it was last believed to have risen, and to what.
    Instant risen_at = Instant::min();
    double risen_share = 0;
    Instant cut_from = Instant::max();
    std::vector<std::string> slices;
    Instant sampled_at = Instant::min();
  };
  // A range as it was before a split.
  struct Whole {
    Bounds bounds;
    Load load;
    bool ascends = false;
    std::string busy_key;
  };
  struct History : Load {
    Route route;
    std::optional<uint64_t> operations;  // As last counted for this route.
    std::optional<double> latest_rate;   // If the last measurement covered it.
    Instant moved_at = Instant::min();
    bool is_new = true;
    std::shared_ptr<const Whole> whole;
    std::string busy_key;
    int rises = 0;  // Of that key, since it last fell.
  };

  void FollowSplits(const ClusterView& cluster_view);
  static Load PartOf(const Whole& whole, const Bounds& bounds, size_t part_count);
  static void FollowBusyKey(const RangeView& view, History& history);
  void Measure(const ClusterView& cluster_view);
  void Average(const ClusterView& cluster_view, double seconds);
  void AverageOne(History& history, double measured, double scale, double seconds);
  void Absorb(const ClusterView& cluster_view, const LoadSample& sample);
  void BelieveSurges(const std::vector<History*>& lane);
  void Believe(History& history, double share);
  void Normalize(const ClusterView& cluster_view);

  ByRange<History> ranges_;
  Instant now_;
  double fair_share_ = 1;  // Of a lane.
  Instant measured_at_;
  double share_per_rate_ = 0;  // In the last measurement.
  double usual_rate_ = 0;      // The highest of the last seconds that had a load.
  double total_rate_ = 0;
  double total_share_ = 0;
  double evidence_ = 0;
  bool active_ = false;
  bool surged_ = false;
  Instant loaded_at_ = Instant::min();
  Instant informed_until_ = Instant::min();
  Instant passed_rise_at_ = Instant::min();
  Instant wary_until_ = Instant::min();
};

}  // namespace weir::control
