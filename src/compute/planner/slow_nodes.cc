#include "compute/planner/slow_nodes.h"

#include <cmath>

namespace weir::control {
namespace {

using Seconds = std::chrono::duration<double>;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr Seconds kRoundTripMemory = 1s;
constexpr Seconds kLongMemory = 10s;
// So that one stall does not make a node slow.
constexpr Milliseconds kRiseMax = 20ms;
// A node is slow beyond so many times the median round trip, if that makes many of its writes
// late. One that is so many times quicker may take its place.
constexpr double kSlowFactor = 2;
constexpr double kSlowMsMin = 15;
constexpr double kWellMsMin = 4;
// At most one node in so many, which adds a quarter to the others' load.
constexpr size_t kNodesPerShunned = 5;
// With fewer nodes, one's load is too much for its neighbours.
constexpr size_t kNodeCountMin = 10;
// No node is added once the median one is this busy, and all return if it is that busy.
constexpr double kBusyShareToShunMax = 0.5;
constexpr double kBusyShareMax = 0.6;
// Until a node that seems well returns although no other needs its place.
constexpr Duration kShunTime = 5min;
constexpr Duration kRestTime = 20s;

}  // namespace

bool SlowNodes::shunned(const std::string& node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.shunned_at;
}

void SlowNodes::Measure(Instant now, const ClusterState& state, const Survey& survey) {
  struct Sample {
    Milliseconds round_trip{};
    Milliseconds survey{};
    double busy_share = 0;
  };
  std::map<std::string, Sample> samples;
  for (const LaneAnswer& lane : survey.lanes) {
    const std::string& name = lane.lane_id.node;
    if (lane.refused || !state.leases.contains(name) || state.IsDraining(name)) continue;
    auto& [round_trip, delay, busy_share] = samples[name];
    if (lane.reply) busy_share = std::max(busy_share, lane.reply->busy_percent / 100.0);
    delay = std::max<Milliseconds>(delay, lane.reply ? lane.delay : Duration::max());
    if (lane.reply)
      round_trip = std::max<Milliseconds>(round_trip, lane.reply->round_trip_us * 1us);
  }
  std::erase_if(nodes_, [&](const auto& entry) { return !samples.contains(entry.first); });
  const Seconds elapsed = std::min<Duration>(now - std::exchange(observed_at_, now), 1s);
  const auto weight = [&](Seconds memory) { return 1 - std::exp(-elapsed / memory); };
  for (const auto& [name, sample] : samples) {
    Node& node = nodes_[name];
    const auto follow = [&](Milliseconds time, Seconds memory) {
      const double rise = std::min(time.count() - node.round_trip_ms, kRiseMax.count());
      node.round_trip_ms += weight(memory) * rise;
    };
    node.in_use = sample.round_trip > 0ms && !node.shunned_at;
    node.shun_count *= 1 - weight(kShunTime);
    node.in_use ? follow(sample.round_trip, kRoundTripMemory)
                : follow(sample.survey, kLongMemory * std::pow(std::max(node.shun_count, 1.0), 2));
    node.busy_share = std::lerp(node.busy_share, sample.busy_share, weight(kLongMemory));
  }
}

double SlowNodes::Median(double Node::* figure) const {
  std::vector<double> figures;
  for (const auto& [name, node] : nodes_) {
    if (node.in_use) figures.push_back(node.*figure);
  }
  std::ranges::sort(figures);
  return figures.empty() ? 0 : figures[figures.size() / 2];
}

void SlowNodes::Observe(Instant now, const ClusterState& state, const Survey& survey,
                        bool has_headroom) {
  Measure(now, state, survey);
  const double usual_ms = Median(&Node::round_trip_ms);
  const double busy_share = Median(&Node::busy_share);
  has_headroom &= busy_share <= kBusyShareMax;
  // If the rest could not carry the load, shunning again at once would only overload them again.
  if (!has_headroom) rests_until_ = now + kRestTime;
  have_room_ = has_headroom && busy_share <= kBusyShareToShunMax;
  const size_t count_max =
      has_headroom && nodes_.size() >= kNodeCountMin ? nodes_.size() / kNodesPerShunned : 0;
  size_t count = 0;
  Node* slowest = nullptr;
  Node* spare = nullptr;
  for (auto& [name, node] : nodes_) {
    if (!node.shunned_at) {
      const double bar_ms = slowest != nullptr ? slowest->round_trip_ms
                                               : std::max(kSlowMsMin, kSlowFactor * usual_ms);
      if (node.in_use && node.round_trip_ms > bar_ms) slowest = &node;
    } else if (now >= *node.shunned_at + kShunTime &&
               node.round_trip_ms <= std::max(kWellMsMin, usual_ms)) {
      node.shunned_at.reset();
    } else {
      ++count;
      if (spare == nullptr || node.round_trip_ms < spare->round_trip_ms) spare = &node;
    }
  }
  if (count > count_max) return spare->shunned_at.reset();
  if (slowest == nullptr || now < rests_until_) return;
  if (spare != nullptr && kSlowFactor * spare->round_trip_ms <= slowest->round_trip_ms) {
    spare->shunned_at.reset();
  } else if (count == count_max || !have_room_) {
    return;
  }
  slowest->shunned_at = now;
  slowest->round_trip_ms = std::min(slowest->round_trip_ms, kSlowFactor * kSlowMsMin);
  ++slowest->shun_count;
}

}  // namespace weir::control
