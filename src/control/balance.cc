#include "control/balance.h"

#include <algorithm>
#include <numeric>

namespace weir::control {

void Scales::AddLane(const std::string& node) {
  const size_t index = std::ranges::find(nodes_, node, &Node::name) - nodes_.begin();
  if (index == nodes_.size()) nodes_.push_back({node});
  lanes_.push_back({index});
}

void Scales::AddLoad(size_t lane, double load) {
  lanes_[lane].load += load;
  nodes_[lanes_[lane].node].load += load;
}

void Scales::AddItem(size_t lane, double load, size_t item) {
  AddLoad(lane, load);
  lanes_[lane].items.push_back({item, load});
}

std::pair<double, double> Scales::Weight(size_t lane) const {
  return {lanes_[lane].load, nodes_[lanes_[lane].node].load};
}

size_t Scales::Lightest() const {
  size_t lightest = 0;
  for (size_t lane = 1; lane < lanes_.size(); ++lane) {
    if (Weight(lane) < Weight(lightest)) lightest = lane;
  }
  return lightest;
}

std::vector<Scales::Move> Scales::Even(double gain_min, size_t move_count_max) && {
  std::vector<Move> moves;
  std::vector<size_t> sources(lanes_.size());
  std::iota(sources.begin(), sources.end(), 0);
  while (moves.size() < move_count_max && !sources.empty()) {
    const auto from = std::ranges::max_element(sources, {}, [&](size_t i) { return Weight(i); });
    const size_t to = Lightest();
    const double gap = lanes_[*from].load - lanes_[to].load;
    const auto gain = [gap](const Item& item) { return std::min(item.load, gap - item.load); };
    std::vector<Item>& items = lanes_[*from].items;
    const auto best = std::ranges::max_element(items, {}, gain);
    if (best == items.end() || gain(*best) <= gain_min) {
      sources.erase(from);
      continue;
    }
    moves.push_back({best->id, to});
    AddLoad(*from, -best->load);
    AddLoad(to, best->load);
    items.erase(best);
  }
  return moves;
}

}  // namespace weir::control
