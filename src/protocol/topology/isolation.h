#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "common/base/types.h"

namespace weir {

// A compute node is isolated once it has heard for some time neither from etcd nor from most memory
// nodes. A recovery may then have given up the copies that it still reaches, so it serves nothing.
// Each time is that of the question, so an answer that was held up proves no more. Thread-safe.
class Isolation {
 public:
  // A recovery waits for longer.
  static constexpr Duration kPatience = 4500ms;

  // The node has learnt all that etcd held then. One that is never told this is never isolated.
  void HearEtcd(Instant at) { etcd_until_ = at + kPatience; }
  // The clock's start if it never has.
  Instant etcd_heard_at() const {
    const Instant until = etcd_until_;
    return until == Instant::max() ? Instant() : until - kPatience;
  }

  // The nodes that etcd lists. Until this is first told, it has forgotten none.
  void SetListed(std::set<std::string> nodes) {
    const std::lock_guard lock(mutex_);
    listed_ = std::move(nodes);
  }
  bool IsForgotten(const std::string& node) const {
    const std::lock_guard lock(mutex_);
    return listed_ && !listed_->contains(node);
  }

  // From then on, no memory node's answer makes up for etcd's. See --require-etcd.
  void RequireEtcd() { requires_etcd_ = true; }

  // One for each memory node that counts.
  void HearMemoryNodes(std::vector<Instant> times) {
    if (requires_etcd_) return;
    std::ranges::sort(times, std::greater());
    nodes_until_ = times.empty() ? Instant::min() : times[times.size() / 2] + kPatience;
  }

  // It is also isolated while it has cause to distrust etcd: see control::Hearing.
  void SetBarred(bool barred) { barred_ = barred; }
  bool barred() const { return barred_; }

  bool HoldsAt(Instant now) const {
    return barred_ || (now > nodes_until_.load() && now > etcd_until_.load());
  }

 private:
  std::atomic<Instant> etcd_until_ = Instant::max();
  std::atomic<Instant> nodes_until_ = Instant::min();
  std::atomic<bool> requires_etcd_ = false;
  std::atomic<bool> barred_ = false;
  mutable std::mutex mutex_;
  std::optional<std::set<std::string>> listed_;
};

}  // namespace weir
