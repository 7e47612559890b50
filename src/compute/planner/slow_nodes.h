#pragma once

#include "control/etcd/records.h"
#include "control/view/survey.h"

namespace weir::control {

// Finds the compute nodes whose round trips to memory nodes take far longer than the others', as on
// a crowded host. A few such nodes have nearly all of a cluster's late writes, so they are shunned:
// they get no ranges while the rest can carry the load.
//
// Each change scatters ranges, and a node without ranges looks quicker than it is. So one returns
// only after minutes, or sooner if it is needed or a slower one needs its place.
class SlowNodes {
 public:
  // `has_headroom` says that most lanes keep up with their input.
  void Observe(Instant now, const ClusterState& state, const Survey& survey, bool has_headroom);
  bool shunned(const std::string& node) const;

 private:
  // The figures are smoothed.
  struct Node {
    double round_trip_ms = 0;  // As of when it last had requests.
    double survey_ms = 0;
    double busy_share = 0;  // Of its busiest lane.
    bool in_use = false;
    std::optional<Instant> shunned_at;
  };

  void Measure(Instant now, const ClusterState& state, const Survey& survey);
  // Over the nodes that are in use and not shunned; 0 if there is none.
  double Median(double Node::* figure) const;

  std::map<std::string, Node> nodes_;
  Instant observed_at_;
  Instant rests_until_;
};

}  // namespace weir::control
