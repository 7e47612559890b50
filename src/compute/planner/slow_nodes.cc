#include "compute/planner/slow_nodes.h"

#include <cmath>

namespace weir::control {
namespace {

using Seconds = std::chrono::duration<double>;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr Seconds kSmoothingTime = 10s;
// So that one stall does not make a node slow.
constexpr Milliseconds kRiseMax = 30ms;
// A node is slow beyond so many times the median round trip, if that makes most of its writes
// late. Short of that, its load costs the others more than it costs this one.
constexpr double kMedianFactor = 2;
constexpr double kSlowMsMin = 20;
constexpr double kWellMsMin = 4;
// At most one node in so many, which adds a ninth to the others' load.
constexpr size_t kNodesPerShunned = 10;
// No node is added once the median one is this busy, and all return if it is that busy.
constexpr double kBusyShareToShunMax = 0.5;
constexpr double kBusyShareMax = 0.6;
// Until a node may give its place to another, and until it returns anyway if it seems well.
constexpr Duration kShunTimeMin = 2min;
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
  const double weight = 1 - std::exp(-elapsed / kSmoothingTime);
  const auto smooth = [&](double& mean_ms, Milliseconds sample) {
    mean_ms += weight * std::min(sample.count() - mean_ms, kRiseMax.count());
  };
  for (const auto& [name, sample] : samples) {
    Node& node = nodes_[name];
    node.in_use = sample.round_trip > 0ms && !node.shunned_at;
    if (node.in_use) smooth(node.round_trip_ms, sample.round_trip);
    node.busy_share = std::lerp(node.busy_share, sample.busy_share, weight);
    smooth(node.survey_ms, sample.survey);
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
  const double slow_ms = std::max(kSlowMsMin, kMedianFactor * Median(&Node::round_trip_ms));
  const double well_ms = std::max(kWellMsMin, Median(&Node::survey_ms));
  const double busy_share = Median(&Node::busy_share);
  has_headroom &= busy_share <= kBusyShareMax;
  const size_t count_max = has_headroom ? nodes_.size() / kNodesPerShunned : 0;
  size_t count = 0;
  Node* slowest = nullptr;
  Node* best_shunned = nullptr;
  for (auto& [name, node] : nodes_) {
    if (!node.shunned_at) {
      const double bar_ms = slowest != nullptr ? slowest->round_trip_ms : slow_ms;
      if (node.in_use && node.round_trip_ms > bar_ms) slowest = &node;
    } else if (now >= *node.shunned_at + kShunTime && node.survey_ms <= well_ms) {
      node = {.survey_ms = node.survey_ms};
    } else {
      ++count;
      if (now < *node.shunned_at + kShunTimeMin && has_headroom) continue;
      if (best_shunned == nullptr || node.survey_ms < best_shunned->survey_ms) best_shunned = &node;
    }
  }
  if (best_shunned != nullptr) {
    const bool yields = count == count_max && slowest != nullptr &&
                        (best_shunned->survey_ms <= well_ms ||
                         slowest->round_trip_ms > kMedianFactor * best_shunned->round_trip_ms);
    if (yields || count > count_max) {
      *best_shunned = {.survey_ms = best_shunned->survey_ms};
      --count;
    }
  }
  // If the rest could not carry the load, shunning again at once would only overload them again.
  if (!has_headroom) rests_until_ = now + kRestTime;
  if (slowest != nullptr && count < count_max && now >= rests_until_ &&
      busy_share <= kBusyShareToShunMax) {
    slowest->shunned_at = now;
  }
}

}  // namespace weir::control
