#pragma once

#include "control/etcd/records.h"
#include "control/view/survey.h"

namespace weir::control {

// Gives each compute node a weight: how much load it should get, against a node that is well.
//
// A node whose round trips to memory nodes take far longer than the others', as on a crowded host,
// has most of a cluster's late writes. It is **slow**. Its weight falls for as long as that lasts,
// the faster the slower it is, and otherwise rises slowly. So a weight sums up the harm that a node
// has lately done. The weights together stay high enough for the nodes that are well to carry the
// rest. See journal/resting.md.
class SlowNodes {
 public:
  // `has_headroom` says that most lanes keep up with their input.
  void Observe(Instant now, const ClusterState& state, const Survey& survey, bool has_headroom);

  // Above 0, and at most 1.
  double weight(const std::string& node) const;
  bool slow(const std::string& node) const;
  bool any_slow() const;
  // It is slow, or was lately, and is to be given nothing. Without ranges it would look well.
  bool shunned(const std::string& node) const;
  // Whether most nodes could take more load.
  bool have_room() const { return have_room_; }

 private:
  struct Node {
    // These two are smoothed.
    double round_trip_ms = 0;  // While it has no requests, that of its surveys.
    double busy_share = 0;     // Of its busiest lane.
    double latest_ms = 0;
    bool in_use = false;
    double weight = 1;
    bool slow = false;
  };

  void Measure(const ClusterState& state, const Survey& survey, double seconds);
  // Of a node that is well; 0 if none is in use.
  double UsualRoundTripMs() const;
  double Mean(double Node::* figure) const;

  std::map<std::string, Node> nodes_;
  Instant observed_at_;
  bool have_room_ = true;
};

}  // namespace weir::control
