#include "compute/planner/balance.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace weir::control {
namespace {

constexpr double kRounding = 1e-6;
// As a share of the way from the lightest lane's load to the source's.
constexpr double kNearlyLightest = 0.3;
constexpr double kCrowdedFactor = 1.4;
// A move needs this share more slack for each unwanted link that it makes.
constexpr double kSlackPerLink = 1.0 / 3;
// A piece is never quite of the size that was wanted.
constexpr double kPieceMargin = 1.3;
// A move for the sake of links must lower their price by more than this.
constexpr double kSavingMin = 0.9;
// A slow node gives an item away if its pressure is so many times what the taker's will be.
constexpr double kReliefMargin = 1.2;
// In choosing the taker, each unwanted link counts as this share more pressure.
constexpr double kPressurePerLink = 0.1;

}  // namespace

void LaneBalancer::AddLane(const std::string& node, bool closed, Fitness fitness) {
  const size_t index = std::ranges::find(nodes_, node, &Node::name) - nodes_.begin();
  if (index == nodes_.size())
    nodes_.push_back({.name = node, .weight = fitness.weight, .slow = fitness.slow});
  ++nodes_[index].lane_count;
  nodes_[index].load += fitness.handicap;
  lanes_.push_back({index, closed, fitness.strained, fitness.handicap});
}

void LaneBalancer::Add(size_t lane, Item item, std::span<const std::string> replicas,
                       bool movable) {
  for (const std::string& name : replicas) {
    item.replicas.push_back(
        replica_numbers_.try_emplace(name, replica_numbers_.size()).first->second);
  }
  Count(lane, item, 1);
  ++item_count_;
  total_load_ += item.load;
  if (movable) lanes_[lane].items.push_back(std::move(item));
}

void LaneBalancer::Count(size_t lane, const Item& item, int sign) {
  lanes_[lane].load += sign * item.load;
  lanes_[lane].count += sign;
  nodes_[lanes_[lane].node].load += sign * item.load;
  nodes_[lanes_[lane].node].item_load += sign * item.load;
  for (const uint32_t node : item.replicas) {
    lanes_[lane].links.Add(node, sign);
    nodes_[lanes_[lane].node].links.Add(node, sign);
  }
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
      fewest = std::min(fewest, std::ranges::count_if(item.replicas, [&](uint32_t node) {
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
std::optional<LaneBalancer::Choice> LaneBalancer::BestItem(size_t from, size_t to,
                                                           Gain gain) const {
  const std::vector<Item>& items = lanes_[from].items;
  double gain_max = 0;
  for (const Item& item : items) gain_max = std::max(gain_max, gain(from, item, to));
  if (gain_max <= 0) return std::nullopt;
  const auto best = std::ranges::max_element(items, {}, [&](const Item& item) {
    int affinity = 0;
    for (const uint32_t node : item.replicas) {
      affinity += lanes_[to].links.To(node) - lanes_[from].links.To(node);
    }
    return std::tuple(gain(from, item, to) >= gain_max / 2, affinity, gain(from, item, to));
  });
  return Choice{from, static_cast<size_t>(best - items.begin()), to};
}

int LaneBalancer::AddedExcess(const Choice& choice) const {
  const Links& source = LinksOf(choice.from);
  const Links& target = LinksOf(choice.to);
  if (&source == &target) return 0;
  int freed = 0;
  int made = 0;
  for (const uint32_t node : ItemOf(choice).replicas) {
    freed += source.To(node) == 1;
    made += target.To(node) == 0;
  }
  return source.Excess(-freed) - source.Excess() + target.Excess(made) - target.Excess();
}

template <class Gain>
LaneBalancer::Choice LaneBalancer::SpareLinks(Choice choice, Gain gain) const {
  const size_t source = choice.from;
  std::pair best(AddedExcess(choice), -HUGE_VAL);
  const auto consider = [&](size_t from, size_t to) {
    if (lanes_[to].closed || IsUnfit(lanes_[to]) || lanes_[to].load >= lanes_[from].load) return;
    for (size_t index = 0; index < lanes_[from].items.size(); ++index) {
      const Choice other{from, index, to};
      if (gain(from, ItemOf(other), to) <= kRounding) continue;
      const std::pair rank(AddedExcess(other), lanes_[to].load - lanes_[from].load);
      if (rank < best) std::tie(best, choice) = std::pair(rank, other);
    }
  };
  const size_t lightest = Lightest();
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    consider(source, lane);
    consider(lane, lightest);
  }
  return choice;
}

void LaneBalancer::Make(const Choice& choice) {
  const Item& item = ItemOf(choice);
  moves_.push_back({item.id, choice.to});
  Count(choice.from, item, -1);
  Count(choice.to, item, 1);
  std::vector<Item>& items = lanes_[choice.from].items;
  items.erase(items.begin() + static_cast<ptrdiff_t>(choice.index));
}

double LaneBalancer::MeanLoad() const {
  double total = 0;
  for (const Lane& lane : lanes_) total += lane.load;
  return total / static_cast<double>(std::ranges::count(lanes_, false, &Lane::closed));
}

bool LaneBalancer::IsUneven(double tolerance) const {
  return std::ranges::any_of(lanes_, [&, mean = MeanLoad()](const Lane& lane) {
    return !lane.closed && (lane.load > mean + tolerance || lane.load < mean - 2 * tolerance);
  });
}

std::vector<LaneBalancer::Piece> LaneBalancer::FindPieces(double tolerance, double slack) const {
  std::vector<const Lane*> open;
  for (const Lane& lane : lanes_) {
    if (!lane.closed) open.push_back(&lane);
  }
  std::ranges::sort(open, {}, &Lane::load);
  std::vector<Piece> pieces;
  const double load_max = MeanLoad() + tolerance;
  auto light = open.begin();
  for (auto heavy = open.rbegin(); heavy != open.rend() && (*heavy)->load > load_max; ++heavy) {
    light = std::find_if(light, open.end(), [this](const Lane* lane) { return !IsUnfit(*lane); });
    if (light == open.end()) break;
    const double load = ((*heavy)->load - (*light)->load) / 2;
    const auto largest = std::ranges::max_element((*heavy)->items, {}, &Item::load);
    if (load < kPieceMargin * slack || largest == (*heavy)->items.end()) continue;
    if (largest->load < load + slack) continue;
    pieces.push_back({largest->id, load / largest->load});
    ++light;
  }
  return pieces;
}

std::vector<LaneBalancer::Move> LaneBalancer::Even(double tolerance, double slack,
                                                   size_t move_count_max) && {
  const double load_max = MeanLoad() + tolerance;
  // Many light items can add up to a gap, but the lightest are not worth their moves.
  const double load_min = std::min(slack, MeanItemLoad() / 2);
  const auto gain = [&](size_t from, const Item& item, size_t to) {
    const double left = lanes_[from].load - lanes_[to].load - item.load;
    if (item.load <= load_min || left < -kRounding) return 0.0;
    if (left > slack) return std::min(item.load, left);
    const Node& source = nodes_[lanes_[from].node];
    const Node& target = nodes_[lanes_[to].node];
    const bool evens_nodes = (target.load + item.load) / target.lane_count <=
                             (source.load - item.load) / source.lane_count;
    return evens_nodes ? kRounding : 0;
  };
  const auto is_worth_its_links = [&](const Choice& choice) {
    const double left = lanes_[choice.from].load - lanes_[choice.to].load - ItemOf(choice).load;
    const int added = AddedExcess(choice);
    return added <= 0 || lanes_[choice.from].load > load_max ||
           left + kRounding >= slack * (1 + kSlackPerLink * added);
  };
  std::vector<size_t> sources(lanes_.size());
  std::iota(sources.begin(), sources.end(), 0);
  while (moves_.size() < move_count_max && !sources.empty()) {
    const auto from = std::ranges::max_element(sources, {}, [&](size_t i) { return Weight(i); });
    if (lanes_[*from].load - lanes_[Lightest()].load <= slack) break;
    auto choice = BestItem(*from, TargetFor(*from, std::max(slack, kRounding)), gain);
    if (choice && LinksMatter()) choice = SpareLinks(*choice, gain);
    if (choice && is_worth_its_links(*choice)) {
      Make(*choice);
    } else {
      sources.erase(from);
    }
  }
  return std::move(moves_);
}

double LaneBalancer::Pressure(const Node& node, double added) {
  return (node.item_load + added) / static_cast<double>(node.lane_count) / node.weight;
}

std::optional<double> LaneBalancer::ReliefPrice(const Choice& choice) const {
  const Node& target = nodes_[lanes_[choice.to].node];
  const double load = ItemOf(choice).load;
  const double pressure = Pressure(target, load);
  const double mean = total_load_ / static_cast<double>(lanes_.size());
  if (load < MeanItemLoad() / 4 || pressure * target.weight > kNodeLoadMax * mean ||
      pressure * kReliefMargin > Pressure(nodes_[lanes_[choice.from].node])) {
    return std::nullopt;
  }
  return pressure * (1 + kPressurePerLink * AddedExcess(choice));
}

// From the node's heaviest lane that has such an item, to another node's lightest.
std::optional<LaneBalancer::Choice> LaneBalancer::FindRelief(size_t node) const {
  std::optional<Choice> best;
  std::tuple<double, double, double> best_rank;
  for (size_t from = 0; from < lanes_.size(); ++from) {
    if (lanes_[from].node != node) continue;
    for (size_t to = 0; to < lanes_.size(); ++to) {
      if (lanes_[to].closed || lanes_[to].strained) continue;
      for (size_t index = 0; index < lanes_[from].items.size(); ++index) {
        const Choice choice{from, index, to};
        const std::optional<double> price = ReliefPrice(choice);
        if (!price) continue;
        const std::tuple rank(-lanes_[from].load, *price, lanes_[to].load);
        if (!best || rank < best_rank) std::tie(best, best_rank) = std::pair(choice, rank);
      }
    }
  }
  return best;
}

std::vector<LaneBalancer::Move> LaneBalancer::Relieve(size_t move_count_max) && {
  std::vector<size_t> sources;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].slow) sources.push_back(node);
  }
  while (moves_.size() < move_count_max && !sources.empty()) {
    const auto worst =
        std::ranges::max_element(sources, {}, [&](size_t node) { return Pressure(nodes_[node]); });
    if (const std::optional<Choice> choice = FindRelief(*worst)) {
      Make(*choice);
    } else {
      sources.erase(worst);
    }
  }
  return std::move(moves_);
}

std::vector<LaneBalancer::Move> LaneBalancer::EmptyClosedLanes(size_t move_count_max) && {
  const auto gain = [](size_t, const Item& item, size_t) { return item.load; };
  for (size_t from = 0; from < lanes_.size(); ++from) {
    while (lanes_[from].closed && moves_.size() < move_count_max) {
      const std::optional<Choice> choice = BestItem(from, Lightest(), gain);
      if (!choice) break;
      Make(*choice);
    }
  }
  return std::move(moves_);
}

double LaneBalancer::Price(size_t lane, const Item& item, int present) const {
  double price = 0;
  for (const uint32_t node : item.replicas) price += 1.0 / (LinksOf(lane).To(node) + 1 - present);
  return price;
}

double LaneBalancer::Saving(const Choice& choice) const {
  return Price(choice.from, ItemOf(choice), 1) - Price(choice.to, ItemOf(choice), 0);
}

template <class Suits>
std::vector<LaneBalancer::Choice> LaneBalancer::FindCut(size_t from, size_t index, Suits suits) {
  const Item& item = lanes_[from].items[index];
  if (Price(from, item, 1) <= kSavingMin) return {};
  std::vector<Choice> best;
  double best_saving = kSavingMin;
  for (size_t to = 0; to < lanes_.size(); ++to) {
    const Choice there{from, index, to};
    if (lanes_[to].node == lanes_[from].node || lanes_[to].closed || lanes_[to].strained) continue;
    const double saving = Saving(there);
    if (saving <= kSavingMin) continue;
    if (!IsUnfit(lanes_[to]) && suits(from, item.load, to)) {
      if (saving > best_saving) std::tie(best, best_saving) = std::pair(std::vector{there}, saving);
      continue;
    }
    if (lanes_[from].strained) continue;
    for (size_t other = 0; other < lanes_[to].items.size(); ++other) {
      const Choice back{to, other, from};
      if (!suits(from, item.load - ItemOf(back).load, to)) continue;
      // On a node that has both, the exchange changes nothing.
      double both = saving + Saving(back);
      for (const uint32_t node : item.replicas) {
        if (std::ranges::count(ItemOf(back).replicas, node) == 0) continue;
        for (const size_t lane : {from, to}) {
          const int count = LinksOf(lane).To(node);
          both -= 1.0 / count - 1.0 / (count + 1);
        }
      }
      if (both > best_saving)
        std::tie(best, best_saving) = std::pair(std::vector{there, back}, both);
    }
  }
  return best;
}

std::vector<LaneBalancer::Move> LaneBalancer::CutLinks(double tolerance, size_t move_count_max) && {
  const double mean = MeanLoad();
  // Whether the load can go from one lane to the other, or back if it is negative.
  const auto suits = [&](size_t from, double load, size_t to) {
    if (load < 0) std::swap(from, to);
    const double source = lanes_[from].load - std::abs(load);
    const double target = lanes_[to].load + std::abs(load);
    return target <= lanes_[from].load ||
           (source >= mean - tolerance && target <= mean + tolerance);
  };
  for (size_t from = 0; from < lanes_.size(); ++from) {
    const Lane& lane = lanes_[from];
    for (size_t index = lane.items.size(); index-- > 0;) {
      if (lane.closed || LinksOf(from).Excess() == 0 || moves_.size() >= move_count_max) break;
      for (const Choice& choice : FindCut(from, index, suits)) Make(choice);
    }
  }
  return std::move(moves_);
}

}  // namespace weir::control
