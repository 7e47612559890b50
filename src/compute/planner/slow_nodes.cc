#include "compute/planner/slow_nodes.h"

#include <cmath>

#include "compute/planner/balance.h"

namespace weir::control {
namespace {

using Seconds = std::chrono::duration<double>;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr double kRoundTripSeconds = 0.5;
constexpr double kBusySeconds = 10;
// So that one stall does not make a node slow.
constexpr double kRiseMsMax = 35;
// A node is slow beyond so many times the usual round trip, if that makes some of its writes late.
constexpr double kSlowFactor = 1.5;
constexpr double kSlowMsMin = 11;
// Its weight falls by the cube of its round trip, as its late writes rise: by a tenth in 2 s at 1.5
// times that round trip, and in 0.2 s at three times.
constexpr double kFallSeconds = 40;
constexpr double kRiseSeconds = 90;  // From 0 to 1.
constexpr double kShunnedWeight = 0.4;
// The weights stay so high that the nodes that are well would be no busier than this. Much of a
// lane's time goes into its turns, whatever their load, so they will be less.
constexpr double kBusyShareMax = 0.85;
constexpr double kRoomyBusyShare = 0.7;
// The weights are raised to that in such steps.
constexpr double kStep = 1.02;
constexpr double kWeightMin = 0.01;
// With fewer nodes, those that took one's load would stall in their turn.
constexpr size_t kNodeCountMin = 10;

}  // namespace

double SlowNodes::weight(const std::string& node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? 1 : found->second.weight;
}

bool SlowNodes::slow(const std::string& node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.slow;
}

bool SlowNodes::shunned(const std::string& node) const {
  return slow(node) || weight(node) < kShunnedWeight;
}

bool SlowNodes::any_slow() const {
  return std::ranges::any_of(nodes_, [](const auto& entry) { return entry.second.slow; });
}

void SlowNodes::Measure(const ClusterState& state, const Survey& survey, double seconds) {
  struct Sample {
    Milliseconds round_trip{};
    Milliseconds survey{};
    double busy_share = 0;
  };
  std::map<std::string, Sample> samples;
  for (const LaneAnswer& lane : survey.lanes) {
    const std::string& name = lane.lane_id.node;
    if (!lane.reply || !state.leases.contains(name) || state.IsDraining(name)) continue;
    auto& [round_trip, delay, busy_share] = samples[name];
    round_trip = std::max<Milliseconds>(round_trip, lane.reply->round_trip_us * 1us);
    delay = std::max<Milliseconds>(delay, lane.delay);
    busy_share = std::max(busy_share, lane.reply->busy_percent / 100.0);
  }
  std::erase_if(nodes_, [&](const auto& entry) {
    return !state.leases.contains(entry.first) || state.IsDraining(entry.first);
  });
  for (const auto& [name, sample] : samples) {
    Node& node = nodes_[name];
    node.in_use = sample.round_trip > 0ms;
    node.latest_ms = (node.in_use ? sample.round_trip : sample.survey).count();
    const double rise = node.latest_ms - node.round_trip_ms;
    node.round_trip_ms += (1 - std::exp(-seconds / kRoundTripSeconds)) * std::min(rise, kRiseMsMax);
    node.busy_share =
        std::lerp(sample.busy_share, node.busy_share, std::exp(-seconds / kBusySeconds));
  }
}

// Over half of the nodes may be slow at once.
double SlowNodes::UsualRoundTripMs() const {
  std::vector<double> times;
  for (const auto& [name, node] : nodes_) {
    if (node.in_use) times.push_back(node.round_trip_ms);
  }
  std::ranges::sort(times);
  return times.empty() ? 0 : times[times.size() / 3];
}

double SlowNodes::Mean(double Node::* figure) const {
  double sum = 0;
  for (const auto& [name, node] : nodes_) sum += node.*figure;
  return sum / static_cast<double>(std::max<size_t>(nodes_.size(), 1));
}

void SlowNodes::Observe(Instant now, const ClusterState& state, const Survey& survey,
                        bool has_headroom) {
  const double seconds = std::min<Seconds>(now - std::exchange(observed_at_, now), 1s).count();
  Measure(state, survey, seconds);
  const double busy_share = Mean(&Node::busy_share);
  have_room_ = has_headroom && busy_share <= kRoomyBusyShare;
  const double slow_ms = std::max(kSlowMsMin, kSlowFactor * UsualRoundTripMs());
  for (auto& [name, node] : nodes_) {
    // A spell must have lasted to count, and counts no longer once it has ended.
    const double excess = std::pow(std::min(node.round_trip_ms, node.latest_ms) / slow_ms, 3) - 1;
    node.slow = excess > 0 && has_headroom && (node.in_use || node.weight < 1) &&
                nodes_.size() >= kNodeCountMin;
    if (node.slow) {
      node.weight = std::max(node.weight * std::exp(-excess * seconds / kFallSeconds), kWeightMin);
    } else if (excess <= 0 || !has_headroom) {
      node.weight =
          std::min(node.weight + seconds / (has_headroom ? kRiseSeconds : kBusySeconds), 1.0);
    }
  }
  // By a factor, so that the slowest gain the least.
  const double mean_min =
      std::clamp(busy_share / kBusyShareMax, 1 / LaneBalancer::kNodeLoadMax, 1.0);
  while (!nodes_.empty() && Mean(&Node::weight) < mean_min) {
    for (auto& [name, node] : nodes_)
      node.weight = std::clamp(kStep * node.weight, kWeightMin, 1.0);
  }
}

}  // namespace weir::control
