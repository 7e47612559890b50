#pragma once

#include <absl/functional/function_ref.h>

#include "control/view/survey.h"

namespace weir::control {

// Finds the lanes that cannot keep up. Their rates do not show it: clients hold back from a lane
// that is late, so the worse it is overloaded, the lighter it looks.
//
// A lane is strained while it answers surveys much later than it can, and than most others do.
class Strain {
 public:
  // Only lanes for which `is_busy` holds can be strained.
  void Observe(Instant now, const Survey& survey, absl::FunctionRef<bool(const LaneId&)> is_busy);

  // These two require a lane that answered the last survey.
  bool strained(const LaneId& lane_id) const {
    return lanes_.at({lane_id.node, lane_id.lane}).strained;
  }
  // How much less than a fair load it should get, as a share of that. It grows while the lane is
  // strained by its own queue, and not by the network, and it fades over minutes.
  double handicap(const LaneId& lane_id) const {
    return lanes_.at({lane_id.node, lane_id.lane}).handicap;
  }
  // Whether most of the busy lanes keep up with their input.
  bool has_headroom() const { return has_headroom_; }

 private:
  struct Lane {
    Duration least = Duration::max();
    double excess_ms = 0;  // Over `least`, smoothed.
    double queue_ms = 0;   // How long it has been behind its input, smoothed.
    bool strained = false;
    double handicap = 0;
  };

  std::map<std::pair<std::string, uint32_t>, Lane> lanes_;
  Instant observed_at_;
  bool has_headroom_ = true;
};

}  // namespace weir::control
