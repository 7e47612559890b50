#pragma once

#include <set>
#include <string>

#include "common/base/lifetime.h"
#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// A replica keeps each clear in memory until its merges have dropped all that it hides. This stops
// further clears while most replicas keep too many.
class ClearLimit {
 public:
  // Judges by the replicas' last answers, and asks them again.
  bool Admits(const Replicator& log) {
    size_t full_count = 0;
    for (const Follower& follower : log.followers()) {
      if (!follower.member() || !follower.streaming()) continue;
      const std::string& node = follower.peer().name();
      full_count += full_.count(node);
      if (!asked_.insert(node).second) continue;
      follower.peer().calls().Call(wire::CountClears{follower.ticket()},
                                   lifetime_.Guard([this, node](const auto& result) {
                                     asked_.erase(node);
                                     full_.erase(node);
                                     if (result.ok() && result.reply.count >= kCountMax)
                                       full_.insert(node);
                                   }));
    }
    return full_count < 2;
  }

 private:
  static constexpr uint64_t kCountMax = 2048;

  std::set<std::string> asked_;
  std::set<std::string> full_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
