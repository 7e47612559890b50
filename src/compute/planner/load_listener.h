#pragma once

#include <functional>
#include <map>

#include "compute/planner/planner.h"
#include "control/view/node_client.h"

namespace weir::control {

// Keeps a call waiting at each lane that a plan wants watched, and fetches the samples that it
// wants. A lane whose load rises is sampled at once.
class LoadListener {
 public:
  // `on_news` runs when a lane's load has risen, and with each sample.
  LoadListener(io::Loop& loop, std::function<void()> on_news)
      : loop_(loop), nodes_(loop), on_news_(std::move(on_news)) {}

  void Follow(const Plan& plan);
  // Those that have come since the last call.
  std::vector<LoadSample> TakeSamples() { return std::exchange(samples_, {}); }

 private:
  struct Lane {
    uint64_t awaited_rate = 0;  // 0 if no call waits.
    uint64_t call_count = 0;
    bool sampling = false;
    Instant rests_until;
  };

  Lane& LaneOf(const LaneId& lane_id) { return lanes_[{lane_id.node, lane_id.lane}]; }
  void Await(const LaneId& lane_id, uint64_t rate);
  void Sample(const LaneId& lane_id);

  io::Loop& loop_;
  NodeClient nodes_;  // Its own, as a survey's time-out would fail the calls.
  const std::function<void()> on_news_;
  std::map<std::pair<std::string, uint32_t>, Lane> lanes_;
  std::vector<LoadSample> samples_;
};

}  // namespace weir::control
