#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "common/base/level.h"
#include "protocol/topology/cluster_role.h"
#include "protocol/topology/isolation.h"
#include "protocol/topology/past_commits.h"
#include "protocol/topology/recovery_orders.h"
#include "protocol/topology/route_map.h"
#include "protocol/topology/seen_marks.h"
#include "protocol/topology/witness_choice.h"

namespace weir {

// A compute node's copy of what it has heard about the cluster, so that no request waits for
// etcd. Shared by its lanes; thread-safe.
class Directory {
 public:
  void SetAddress(const std::string& node, const std::string& address) {
    const std::lock_guard lock(mutex_);
    addresses_[node] = address;
  }

  // Empty if unknown.
  std::string AddressOf(const std::string& node) const {
    const std::lock_guard lock(mutex_);
    const auto it = addresses_.find(node);
    return it == addresses_.end() ? "" : it->second;
  }

  void SetZone(const std::string& node, const std::string& zone) {
    const std::lock_guard lock(mutex_);
    zones_[node] = zone;
  }

  // Empty if unknown.
  std::string ZoneOf(const std::string& node) const {
    const std::lock_guard lock(mutex_);
    const auto it = zones_.find(node);
    return it == zones_.end() ? "" : it->second;
  }

  // The cluster's, to which owners raise their logs.
  void RaiseLevel(uint32_t level) {
    const std::lock_guard lock(mutex_);
    level_ = std::max(level_.load(), level);
  }

  // Every write asks for it, on every lane.
  uint32_t level() const { return level_; }

  // etcd's hint of the cluster's phase. An earlier term than the last is ignored.
  void LearnRole(uint64_t term, bool read_only) {
    const std::lock_guard lock(mutex_);
    if (term <= role_term_) return;
    role_term_ = term;
    read_only_term_ = read_only ? term : 0;
  }

  ClusterRole role() const {
    const std::lock_guard lock(mutex_);
    return {role_term_, read_only_term_ != 0};
  }

  // A range that is in an earlier term has missed a demotion. Every write asks for it.
  uint64_t read_only_term() const { return read_only_term_; }

  void SetRoster(std::vector<RunningNode> nodes) {
    const std::lock_guard lock(mutex_);
    roster_ = std::move(nodes);
  }

  std::vector<RunningNode> Roster() const {
    const std::lock_guard lock(mutex_);
    return roster_;
  }

  void Learn(const Route& route) {
    const std::lock_guard lock(mutex_);
    const RouteMap::Entry known = routes_.Find(route.range.bounds.start);
    bool has_moved = known == nullptr;
    routes_.Visit(route.range.bounds, [&](const auto& /*start*/, const Route& old) {
      has_moved |= old.epoch <= route.epoch && old.range.replicas != route.range.replicas;
    });
    if (has_moved) ++placement_version_;
    if (has_moved || known->epoch < route.epoch) ++route_version_;
    routes_.Learn(route);
    memory_nodes_.insert(route.range.replicas.begin(), route.range.replicas.end());
    if (!RecoveredBetween(0, route.range.joined) || (known && known->range == route.range)) return;
    for (const auto& [listener, on_recovery] : listeners_) on_recovery();
  }

  void Learn(const RecoveryOrders& news) {
    if (news.epochs().empty()) return;
    const std::lock_guard lock(mutex_);
    recovery_orders_.Learn(news);
    for (const auto& [listener, on_recovery] : listeners_) on_recovery();
  }

  bool RecoveryOrderGivesUp(const Descriptor& range, Epoch epoch) const {
    const std::lock_guard lock(mutex_);
    return recovery_orders_.GiveUp(range, epoch);
  }

  // `on_recovery` runs whenever there may be news of one. It runs on any thread, and must not use
  // the directory.
  void Listen(const void* listener, std::function<void()> on_recovery) {
    const std::lock_guard lock(mutex_);
    listeners_.emplace_back(listener, std::move(on_recovery));
  }

  void StopListening(const void* listener) {
    const std::lock_guard lock(mutex_);
    std::erase_if(listeners_, [listener](const auto& entry) { return entry.first == listener; });
  }

  // No route may name it, and yet it may hold the only copy of a range that was never served.
  void AddMemoryNode(const std::string& node) {
    const std::lock_guard lock(mutex_);
    memory_nodes_.insert(node);
  }

  // Those that were added, or that any route has named.
  std::set<std::string> MemoryNodes() const {
    const std::lock_guard lock(mutex_);
    return memory_nodes_;
  }

  // Those of all known ranges.
  std::set<std::vector<std::string>> ReplicaSets() const {
    const std::lock_guard lock(mutex_);
    std::set<std::vector<std::string>> sets;
    routes_.Visit({}, [&](const auto& /*start*/, const Route& route) {
      if (!route.range.replicas.empty()) sets.insert(route.range.replicas);
    });
    return sets;
  }
  // Rises whenever they may have changed.
  uint64_t placement_version() const { return placement_version_; }
  // Rises whenever a range may have new replicas or a new owner.
  uint64_t route_version() const { return route_version_; }

  // Whether an operator has declared it gone for good.
  void SetLost(const std::string& node, bool lost) {
    const std::lock_guard lock(mutex_);
    lost_.erase(node);
    if (lost) lost_.insert(node);
  }

  bool IsLost(const std::string& node) const {
    const std::lock_guard lock(mutex_);
    return lost_.contains(node);
  }

  void SetDraining(std::set<std::string> nodes) {
    const std::lock_guard lock(mutex_);
    draining_ = std::move(nodes);
  }

  // The memory nodes that are to stay.
  std::vector<WitnessCandidate> WitnessCandidates() const {
    const std::lock_guard lock(mutex_);
    std::vector<WitnessCandidate> nodes;
    nodes.reserve(memory_nodes_.size());
    for (const std::string& node : memory_nodes_) {
      if (lost_.contains(node) || draining_.contains(node)) continue;
      const auto zone = zones_.find(node);
      nodes.push_back({node, zone == zones_.end() ? "" : zone->second});
    }
    return nodes;
  }

  SeenMarks& seen_marks() { return seen_marks_; }
  PastCommits& past_commits() { return past_commits_; }
  Isolation& isolation() { return isolation_; }

  std::optional<Route> Find(std::string_view key) const {
    const std::lock_guard lock(mutex_);
    return Copy(routes_.Find(key));
  }

  std::optional<Route> FindBelow(std::string_view end) const {
    const std::lock_guard lock(mutex_);
    return Copy(routes_.FindBelow(end));
  }

 private:
  static std::optional<Route> Copy(const RouteMap::Entry& entry) {
    return entry ? std::optional(*entry) : std::nullopt;
  }

  Isolation isolation_;
  SeenMarks seen_marks_;
  PastCommits past_commits_;
  mutable std::mutex mutex_;
  std::map<std::string, std::string> addresses_;
  std::map<std::string, std::string> zones_;
  std::vector<RunningNode> roster_;
  RouteMap routes_;
  std::atomic<uint64_t> placement_version_ = 0;
  std::atomic<uint64_t> route_version_ = 0;
  RecoveryOrders recovery_orders_;
  std::set<std::string> memory_nodes_;
  std::set<std::string> lost_;
  std::set<std::string> draining_;
  uint64_t role_term_ = 0;
  std::atomic<uint32_t> level_ = kFirstLevel;
  std::atomic<uint64_t> read_only_term_ = 0;
  // Not ordered by address, or the simulator could not replay a seed.
  std::vector<std::pair<const void*, std::function<void()>>> listeners_;
};

}  // namespace weir
