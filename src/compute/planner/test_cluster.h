#pragma once

// A pretend cluster for this folder's tests: it answers surveys and obeys plans at once.

#include <fmt/core.h>

#include <deque>
#include <random>
#include <set>

#include "common/base/lists.h"
#include "compute/planner/planner.h"

namespace weir::control {

struct TestCluster {
  struct Range {
    Route route;
    bool served = true;
    uint64_t operations = 0;
    uint64_t bytes = 0;
    std::vector<std::string> recent_keys;
    std::string learner;
    std::optional<LaneId> home;
    uint64_t counted = 0;  // Of its operations, by TakeSamples().
  };

  TestCluster(int compute_count, uint32_t lanes, int memory_count = 3) {
    state.record.emplace().id = "test";
    for (int i = 0; i < compute_count; ++i) Add({fmt::format("c{}", i), Role::kCompute}, lanes);
    for (int i = 0; i < memory_count; ++i) Add({fmt::format("m{}", i), Role::kMemory});
  }

  void Add(Member member, uint32_t lanes = 1) {
    member.lanes = lanes;
    state.leases[member.name] = 1;
    state.members[member.name] = member;
  }

  Range& At(const std::string& key) { return std::prev(ranges.upper_bound(key))->second; }

  void Use(const std::string& key, uint64_t operations, uint64_t bytes_each = 0) {
    Range& range = At(key);
    range.operations += operations;
    range.bytes += operations * bytes_each;
    uses.push_back(key);
    if (uses.size() > kUseCountMax) uses.pop_front();
    range.recent_keys.push_back(key);
    if (range.recent_keys.size() > 128) range.recent_keys.erase(range.recent_keys.begin());
  }

  Range& Split(const std::string& key, bool near_end = false) {
    Range& lower = At(key);
    Range upper{.route = lower.route, .bytes = near_end ? 0 : lower.bytes / 2};
    lower.bytes -= upper.bytes;
    upper.route.range.id = 2 * ranges.size();
    upper.route.range.bounds.start = lower.route.range.bounds.end = key;
    ++upper.route.epoch;
    std::erase_if(lower.recent_keys, [&](const std::string& used) { return used >= key; });
    return ranges[key] = upper;
  }

  void Give(const std::string& key, const LaneId& lane_id) {
    Range& range = At(key);
    range = {{range.route.range, range.route.epoch + 1, lane_id}, true, 0, range.bytes};
  }

  // The node's lanes forget their ranges.
  void Restart(const std::string& node) {
    for (auto& [start, range] : ranges) range.served &= range.route.owner.node != node;
  }

  Survey TakeSurvey() const {
    Survey survey;
    for (const auto& [name, member] : state.members) {
      if (member.role == Role::kMemory) {
        auto& answer = survey.inventories[name];
        if (!silent.contains(name)) answer.reply = Inventory(name);
        continue;
      }
      for (uint32_t lane = 0; lane < member.lanes; ++lane) {
        LaneAnswer& answer = survey.lanes.emplace_back();
        answer.lane_id = {name, lane};
        if (delays.contains(name)) answer.delay = delays.at(name);
        if (distances.contains(name)) answer.delay += distances.at(name);
        answer.refused = refusing.contains(name);
        if (!answer.refused && !silent.contains(name)) answer.reply = Report(answer.lane_id);
      }
    }
    return survey;
  }

  wire::Inventory::Reply Inventory(const std::string& node) const {
    wire::Inventory::Reply reply{.pool_bytes_max = pool_size, .continuity = {1, {1}}};
    for (const auto& [start, range] : ranges) {
      if (!Has(range.route.range.replicas, node) || wiped.contains(node)) continue;
      reply.replicas.push_back({range.route, wire::Standing::kVoter, 0, range.bytes});
      reply.replicas.back().logged_epoch = range.route.epoch;
      for (const std::string& member : range.route.range.replicas) {
        reply.replicas.back().identities.latest.push_back({member, 1, 1});
      }
      reply.disk_bytes_used += range.bytes;
    }
    if (disk_limits.contains(node)) reply.disk_bytes_max = disk_limits.at(node);
    reply.disk_bytes_usable = devices.contains(node) ? devices.at(node) : reply.disk_bytes_max;
    const uint64_t capacity = reply.disk_bytes_usable / 5 * 4;
    reply.disk_bytes_for_puts = capacity - std::min(capacity, reply.disk_bytes_used);
    return reply;
  }

  wire::Report::Reply Report(const LaneId& lane_id) const {
    wire::Report::Reply reply{.busy_percent = busy_percent};
    for (const auto& [start, range] : ranges) {
      if (!range.served || range.route.owner != lane_id) continue;
      std::vector<std::string> keys = range.recent_keys;
      std::ranges::sort(keys);
      std::vector<std::string> caught_up = range.route.range.replicas;
      std::erase_if(caught_up, [&](const std::string& node) { return lagging.contains(node); });
      reply.ranges.push_back({range.route, true, caught_up, range.operations, 0,
                              keys.size() < 8 ? "" : keys[keys.size() / 2], range.learner});
      reply.ranges.back().home = range.home;
    }
    if (delays.contains(lane_id.node)) reply.behind_for_us = delays.at(lane_id.node) / 1us;
    if (distances.contains(lane_id.node) && !reply.ranges.empty()) {
      reply.round_trip_us = distances.at(lane_id.node) / 1us;
    }
    if (stall_ages_ms.contains(lane_id.node)) reply.stall_ages_ms = stall_ages_ms.at(lane_id.node);
    return reply;
  }

  // Of the lane's latest uses. With `is_uniform` it draws them from its keys, and must have some.
  LoadSample Sample(const LaneId& lane_id) {
    std::vector<std::string> groups;
    for (auto use = uses.rbegin(); use != uses.rend() && groups.size() < 1024; ++use) {
      if (At(*use).route.owner == lane_id) groups.emplace_back(GroupOf(*use));
    }
    std::ranges::reverse(groups);
    while (is_uniform && groups.size() < 1024) {
      if (std::string key = Key(dice() % kKeyCount); At(key).route.owner == lane_id)
        groups.push_back(std::move(key));
    }
    const double rate = lane_rates[{lane_id.node, lane_id.lane}];
    return {lane_id,
            {wire::SampleLoad::SlicesOf(groups), static_cast<uint32_t>(100 * rate / kLaneRateMax)}};
  }

  // What the last plan asked for, and the lanes whose load it had watched and that has risen.
  std::vector<LoadSample> TakeSamples(Duration since_last) {
    lane_rates.clear();
    for (auto& [start, range] : ranges) {
      lane_rates[{range.route.owner.node, range.route.owner.lane}] +=
          (range.operations - std::exchange(range.counted, range.operations)) / (since_last / 1.0s);
    }
    std::vector<LoadSample> samples;
    for (const auto& [lane, rate] : lane_rates) {
      const LaneId lane_id{lane.first, lane.second};
      const auto watch = std::ranges::find(watches, lane_id, &Plan::Watch::lane_id);
      if (Has(lanes_to_sample, lane_id) || (watch != watches.end() && rate > watch->rate))
        samples.push_back(Sample(lane_id));
    }
    return samples;
  }

  // One member a look.
  void Reconfigure(const wire::Reconfigure& call) {
    Range& range = std::ranges::find(ranges, call.range, [](const auto& at) {
                     return at.second.route.range.id;
                   })->second;
    std::vector<std::string>& members = range.route.range.replicas;
    const auto lacks = [](const std::vector<std::string>& nodes) {
      return [&nodes](const std::string& node) { return !Has(nodes, node); };
    };
    const auto newcomer = std::ranges::find_if(call.replicas, lacks(members));
    if (newcomer == call.replicas.end()) return;
    members.erase(std::ranges::find_if(members, lacks(call.replicas)));
    members.push_back(*newcomer);
    ++copy_count;
    copied_bytes += range.bytes;
  }

  void Obey(const Plan& plan) {
    watches = plan.watches;
    lanes_to_sample = plan.samples;
    if (plan.first_range) state.record->first_range = plan.first_range;
    state.record->formed |= plan.mark_formed;
    for (const Plan::Take& take : plan.takes) {
      if (take.call.found) ranges.try_emplace("", Range{{take.call.range}});
      if (!ranges.empty()) Give(take.call.range.bounds.start, take.lane_id);
    }
    for (const Plan::Split& split : plan.splits) {
      Split(split.key.empty() ? Middle(split.route.range.bounds) : std::string(GroupOf(split.key)),
            keys_ascend && !split.key.empty());
    }
    for (const Repairs::Reconfigure& reconfigure : plan.repairs.reconfigures)
      Reconfigure(reconfigure.call);
    for (const Route& route : plan.routes_to_write) state.routes[route.range.id] = route;
    for (const RangeId range : plan.routes_to_delete) state.routes.erase(range);
  }

  // Keys are numbers below kKeyCount.
  static constexpr uint64_t kKeyCount = 1'000'000'000;
  static std::string Key(uint64_t number) { return fmt::format("{:09}", number); }
  static std::string Middle(const Bounds& bounds) {
    const uint64_t end = bounds.end.empty() ? kKeyCount : std::stoull(bounds.end);
    return Key((std::stoull("0" + bounds.start) + end) / 2);
  }

  static constexpr size_t kUseCountMax = 10'000;
  static constexpr double kLaneRateMax = 130'000;

  std::deque<std::string> uses;
  bool is_uniform = false;
  std::mt19937_64 dice;
  std::vector<Plan::Watch> watches;
  std::vector<LaneId> lanes_to_sample;
  std::map<std::pair<std::string, uint32_t>, double> lane_rates;
  uint64_t pool_size = kGiB;
  std::map<std::string, uint64_t> disk_limits;
  std::map<std::string, uint64_t> devices;    // The sizes of those without a limit.
  std::map<std::string, Duration> delays;     // Of compute nodes' answers, in their lanes' queues.
  std::map<std::string, Duration> distances;  // And in the network.
  bool keys_ascend = false;                   // So a range's busy key is near the end of its bytes.
  std::map<std::string, std::vector<uint32_t>> stall_ages_ms;
  uint32_t busy_percent = 0;
  size_t copy_count = 0;
  uint64_t copied_bytes = 0;
  ClusterState state;
  std::map<std::string, Range> ranges;  // By first key.
  std::set<std::string> silent;
  std::set<std::string> refusing;
  std::set<std::string> wiped;
  std::set<std::string> lagging;
};

}  // namespace weir::control
