#pragma once

#include "control/etcd/records.h"
#include "control/view/survey.h"

namespace weir::control {

// Finds the compute nodes whose round trips to memory nodes take far longer than the others', as on
// a crowded host. A few such nodes have nearly all of a cluster's late writes, so they are shunned:
// they get no ranges while the rest can carry the load.
//
// Such a spell lasts some seconds, so a node is shunned within one. It then stays empty for
// minutes, and takes the place of the next slow node if it is well again. That exchange keeps the
// ranges together, and adds to no other node's load. See journal/slow-spells.md.
class SlowNodes {
 public:
  // `has_headroom` says that most lanes keep up with their input.
  void Observe(Instant now, const ClusterState& state, const Survey& survey, bool has_headroom);
  bool shunned(const std::string& node) const;
  // Whether most nodes could take more load.
  bool have_room() const { return have_room_; }

 private:
  // The figures are smoothed.
  struct Node {
    // Without ranges it looks quicker than it is, so this then only drifts to its surveys' delay.
    double round_trip_ms = 0;
    double busy_share = 0;  // Of its busiest lane.
    bool in_use = false;
    std::optional<Instant> shunned_at;
    double shun_count = 0;  // It fades. Each one makes that drift slower.
  };

  void Measure(Instant now, const ClusterState& state, const Survey& survey);
  // Over the nodes that are in use and not shunned; 0 if there is none.
  double Median(double Node::* figure) const;

  std::map<std::string, Node> nodes_;
  Instant observed_at_;
  Instant rests_until_;
  bool have_room_ = true;
};

}  // namespace weir::control
