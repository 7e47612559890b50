#include "control/balance.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace weir::control {
namespace {

constexpr double kRounding = 1e-6;
// As a share of the way from the lightest lane's load to the source's.
constexpr double kNearlyLightest = 0.3;
constexpr double kCrowdedFactor = 1.4;

}  // namespace

void LaneBalancer::AddLane(const std::string& node, bool closed, Fitness fitness) {
  const size_t index = std::ranges::find(nodes_, node, &Node::name) - nodes_.begin();
  if (index == nodes_.size()) nodes_.push_back({node});
  ++nodes_[index].lane_count;
  nodes_[index].load += fitness.handicap;
  lanes_.push_back({index, closed, fitness.strained, fitness.handicap});
}

void LaneBalancer::Add(size_t lane, const Item& item, bool movable) {
  Count(lane, item, 1);
  ++item_count_;
  total_load_ += item.load;
  if (movable) lanes_[lane].items.push_back(item);
}

void LaneBalancer::Count(size_t lane, const Item& item, int sign) {
  lanes_[lane].load += sign * item.load;
  lanes_[lane].count += sign;
  nodes_[lanes_[lane].node].load += sign * item.load;
  for (const std::string& node : item.replicas) lanes_[lane].links.Add(node, sign);
}

std::pair<double, double> LaneBalancer::Weight(size_t lane) const {
  return {lanes_[lane].load, nodes_[lanes_[lane].node].load};
}

bool LaneBalancer::IsUnfit(const Lane& lane) const {
  const double mean_count = static_cast<double>(item_count_) / static_cast<double>(lanes_.size());
  return lane.strained || lane.count > kCrowdedFactor * mean_count + 1;
}

size_t LaneBalancer::Lightest() const {
  const auto rank = [&](size_t lane) {
    return std::tuple(lanes_[lane].closed, IsUnfit(lanes_[lane]), Weight(lane));
  };
  size_t lightest = 0;
  for (size_t lane = 1; lane < lanes_.size(); ++lane) {
    if (rank(lane) < rank(lightest)) lightest = lane;
  }
  return lightest;
}

size_t LaneBalancer::TargetFor(size_t from, double slack) const {
  const size_t lightest = Lightest();
  const double source_load = lanes_[from].load;
  const double load_max = std::lerp(lanes_[lightest].load, source_load, kNearlyLightest);
  const auto new_links = [&](const Lane& lane) {
    ptrdiff_t fewest = PTRDIFF_MAX;
    for (const Item& item : lanes_[from].items) {
      if (source_load - lane.load - item.load <= slack) continue;
      fewest = std::min(fewest, std::ranges::count_if(item.replicas, [&](const std::string& node) {
                          return lane.links.To(node) == 0;
                        }));
    }
    return fewest;
  };
  std::pair best(new_links(lanes_[lightest]), lightest);
  for (size_t i = 0; i < lanes_.size() && best.first > 0; ++i) {
    if (lanes_[i].closed || IsUnfit(lanes_[i]) || lanes_[i].load > load_max) continue;
    if (const ptrdiff_t count = new_links(lanes_[i]); count < best.first) best = {count, i};
  }
  return best.second;
}

template <class Gain>
bool LaneBalancer::MoveBest(size_t from, size_t to, Gain gain) {
  std::vector<Item>& items = lanes_[from].items;
  if (items.empty()) return false;
  const double gain_max = gain(*std::ranges::max_element(items, {}, gain));
  if (gain_max <= 0) return false;
  const auto best = std::ranges::max_element(items, {}, [&](const Item& item) {
    int affinity = 0;
    for (const std::string& node : item.replicas) {
      affinity += lanes_[to].links.To(node) - lanes_[from].links.To(node);
    }
    return std::tuple(gain(item) >= gain_max / 2, affinity, gain(item));
  });
  moves_.push_back({best->id, to});
  Count(from, *best, -1);
  Count(to, *best, 1);
  items.erase(best);
  return true;
}

std::vector<LaneBalancer::Move> LaneBalancer::Even(double slack, size_t move_count_max) && {
  // Many light items can add up to a gap, but the lightest are not worth their moves.
  const double load_min = std::min(slack, total_load_ / std::max<size_t>(item_count_, 1) / 2);
  std::vector<size_t> sources(lanes_.size());
  std::iota(sources.begin(), sources.end(), 0);
  while (moves_.size() < move_count_max && !sources.empty()) {
    const auto from = std::ranges::max_element(sources, {}, [&](size_t i) { return Weight(i); });
    if (lanes_[*from].load - lanes_[Lightest()].load <= slack) break;
    const size_t to = TargetFor(*from, std::max(slack, kRounding));
    const double gap = lanes_[*from].load - lanes_[to].load;
    const Node& source = nodes_[lanes_[*from].node];
    const Node& target = nodes_[lanes_[to].node];
    const auto gain = [&](const Item& item) {
      const double left = gap - item.load;
      if (item.load <= load_min || left < -kRounding) return 0.0;
      if (left > slack) return std::min(item.load, left);
      const bool evens_nodes = (target.load + item.load) / target.lane_count <=
                               (source.load - item.load) / source.lane_count;
      return evens_nodes ? kRounding : 0;
    };
    if (!MoveBest(*from, to, gain)) sources.erase(from);
  }
  return std::move(moves_);
}

std::vector<LaneBalancer::Move> LaneBalancer::EmptyClosedLanes(size_t move_count_max) && {
  for (size_t from = 0; from < lanes_.size(); ++from) {
    while (lanes_[from].closed && moves_.size() < move_count_max &&
           MoveBest(from, Lightest(), [](const Item& item) { return item.load; })) {
    }
  }
  return std::move(moves_);
}

}  // namespace weir::control
