#pragma once

#include "common/io/net/listener.h"

namespace weir::io {

// Spreads connections over lanes of which any can serve any caller.
class LaneBalancer {
 public:
  // A lane's number. The connection counts against that lane while a copy of this exists.
  using Choice = std::shared_ptr<const size_t>;

  explicit LaneBalancer(size_t lane_count) {
    while (lanes_.size() < lane_count) lanes_.push_back(std::make_shared<size_t>(lanes_.size()));
  }

  // Callers that name lane 0, such as planners and commands, bring no load and are not counted.
  Choice Choose(const Listener::Guest& guest) const {
    if (guest.lane == 0) return std::make_shared<size_t>(0);
    return *std::ranges::min_element(lanes_, {},
                                     [](const Choice& lane) { return lane.use_count(); });
  }

 private:
  std::vector<Choice> lanes_;
};

}  // namespace weir::io
