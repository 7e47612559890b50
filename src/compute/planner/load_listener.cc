#include "compute/planner/load_listener.h"

namespace weir::control {
namespace {

// Most rises are bursts, and each costs two looks.
constexpr Duration kRest = 500ms;

}  // namespace

void LoadListener::Follow(const Plan& plan) {
  for (const LaneId& lane_id : plan.samples) Sample(lane_id);
  for (const auto& [lane_id, rate] : plan.watches) {
    const Lane& lane = LaneOf(lane_id);
    const bool is_near = 4 * rate <= 5 * lane.awaited_rate && 4 * lane.awaited_rate <= 5 * rate;
    if (!is_near && loop_.now() >= lane.rests_until) Await(lane_id, rate);
  }
}

void LoadListener::Await(const LaneId& lane_id, uint64_t rate) {
  Lane& lane = LaneOf(lane_id);
  lane.awaited_rate = rate;
  const auto on_answer = [this, &lane, lane_id, call = ++lane.call_count](const auto& result) {
    if (call == lane.call_count) lane.awaited_rate = 0;
    if (result.code != rpc::Code::kRetry) lane.rests_until = loop_.now() + kRest;
    if (!result.ok()) return;
    Sample(lane_id);
    on_news_();
  };
  nodes_.Call(NodeClient::EndpointOf(lane_id), wire::AwaitLoad{rate}, on_answer,
              wire::AwaitLoad::kPatience + NodeClient::kCallTimeout);
}

void LoadListener::Sample(const LaneId& lane_id) {
  Lane& lane = LaneOf(lane_id);
  if (std::exchange(lane.sampling, true)) return;
  nodes_.Call(
      NodeClient::EndpointOf(lane_id), wire::SampleLoad{},
      [this, &lane, lane_id](const auto& result) {
        lane.sampling = false;
        // An empty one puts the lane's ranges off for a while.
        samples_.push_back({lane_id, result.ok() ? result.reply : wire::SampleLoad::Reply()});
        on_news_();
      });
}

}  // namespace weir::control
