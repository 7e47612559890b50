#pragma once

// A planner at work on the pretend cluster.

#include <functional>
#include <numeric>

#include "compute/planner/test_cluster.h"

namespace weir::control {

inline constexpr Duration kLookPause = 200ms;
inline constexpr Duration kHurriedLookPause = 40ms;
inline constexpr uint64_t kRangeSize = 64 * kMiB;

struct Trial : TestCluster {
  using TestCluster::TestCluster;

  Plan Look(Duration pause = kLookPause) {
    now += pause;
    Plan plan = planner.Decide(now, state, TakeSurvey(), std::min(now, etcd_heard_until),
                               TakeSamples(pause));
    Obey(plan);
    take_count += plan.takes.size();
    is_hurried = plan.hurried;
    return plan;
  }

  // 500,000 operations a second, in few enough bunches for the rates to be noisy.
  void Run(Duration time, const std::function<std::string()>& next_key = nullptr) {
    for (const Instant end = now + time; now < end;) {
      const Duration pause = is_hurried ? kHurriedLookPause : kLookPause;
      for (int i = 0; next_key && i < pause / 200us; ++i) Use(next_key(), 100, bytes_per_operation);
      Look(pause);
    }
  }

  Trial& Form(int range_count = 1) {
    Run(2s);
    for (int i = 1; i < range_count; ++i) Split(Key(kKeyCount / range_count * i));
    take_count = 0;
    return *this;
  }

  std::string Uniform() { return Key(random() % kKeyCount); }

  std::map<std::string, int> CountByNode() const {
    std::map<std::string, int> counts;
    for (const auto& [start, range] : ranges) counts[range.route.owner.node] += range.served;
    return counts;
  }

  // Of the ranges that have keys from there on.
  std::set<std::pair<std::string, uint32_t>> OwnersFrom(const std::string& key) const {
    std::set<std::pair<std::string, uint32_t>> lanes;
    for (auto it = std::prev(ranges.upper_bound(key)); it != ranges.end(); ++it)
      lanes.emplace(it->second.route.owner.node, it->second.route.owner.lane);
    return lanes;
  }

  // Of a uniform load.
  double HeaviestLaneShare() const {
    std::map<std::pair<std::string, uint32_t>, double> shares;
    double heaviest = 0;
    for (const auto& [start, range] : ranges) {
      const double middle = std::stod(Middle(range.route.range.bounds));
      double& share = shares[{range.route.owner.node, range.route.owner.lane}];
      share += 2 * (middle - std::stod("0" + start)) / kKeyCount;
      heaviest = std::max(heaviest, share);
    }
    return heaviest;
  }

  // By memory node, against the mean.
  std::map<std::string, double> Shares(const std::function<double(const Range&)>& measure) const {
    std::map<std::string, double> shares;
    for (const auto& [name, member] : state.members) {
      if (member.role == Role::kMemory) shares[name] = 0;
    }
    double total = 0;
    for (const auto& [start, range] : ranges) total += measure(range) * kReplicaCount;
    for (const auto& [start, range] : ranges) {
      for (const std::string& node : range.route.range.replicas) {
        shares[node] += measure(range) * shares.size() / total;
      }
    }
    return shares;
  }
  std::map<std::string, double> ByteShares() const { return Shares(&Range::bytes); }
  // Of a uniform load on the keys below `end`.
  std::map<std::string, double> LoadShares(uint64_t end = kKeyCount) const {
    return Shares([&](const Range& range) {
      const Bounds bounds = range.route.range.bounds.Intersect({"", Key(end - 1)});
      return bounds.empty() ? 0 : std::stod(bounds.end) - std::stod("0" + bounds.start);
    });
  }

  // Of each compute node, or lane, that has a range.
  std::vector<double> LinkCounts(bool by_lane = false) const {
    std::map<std::pair<std::string, uint32_t>, std::set<std::string>> links;
    for (const auto& [start, range] : ranges) {
      const auto& [descriptor, epoch, owner] = range.route;
      links[{owner.node, by_lane ? owner.lane : 0}].insert(descriptor.replicas.begin(),
                                                           descriptor.replicas.end());
    }
    std::vector<double> counts;
    counts.reserve(links.size());
    for (const auto& [owner, nodes] : links) counts.push_back(nodes.size());
    return counts;
  }
  double WorstLinks() const { return std::ranges::max(LinkCounts()); }
  double MeanLinks(bool by_lane = false) const {
    const std::vector<double> counts = LinkCounts(by_lane);
    return std::reduce(counts.begin(), counts.end()) / counts.size();
  }

  Planner planner{{.range_size = kRangeSize, .seed = 1}};
  Instant now = Instant() + 1h;
  Instant etcd_heard_until = Instant::max();
  bool is_hurried = false;
  size_t take_count = 0;
  uint64_t bytes_per_operation = 0;
  std::mt19937_64 random{1};
};

}  // namespace weir::control
