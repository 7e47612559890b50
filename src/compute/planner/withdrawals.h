#pragma once

#include <map>

#include "control/etcd/records.h"

namespace weir::control {

// Tells a recovery's withdrawal of a node's address from an old one that a restored etcd has
// brought back. Each recovery is added to the lineage before it withdraws any.
class Withdrawals {
 public:
  void Learn(const ClusterState& news) {
    if (news.record) lineage_.merge(std::set(news.record->lineage.recoveries));
    for (const auto& [name, member] : news.members) {
      Start& latest = starts_[name];
      if (member.start > latest.number) latest = {member.start, lineage_.size()};
    }
  }

  // Whether the node has started again since, and no recovery has followed that.
  bool IsOutdated(const Member& member) const {
    const auto latest = starts_.find(member.name);
    return member.address.empty() && latest != starts_.end() &&
           member.start < latest->second.number && latest->second.recovery_count == lineage_.size();
  }

 private:
  struct Start {
    uint64_t number = 0;
    size_t recovery_count = 0;  // When it was first seen.
  };

  std::set<RecoveryId> lineage_;  // All that etcd ever had.
  std::map<std::string, Start> starts_;
};

}  // namespace weir::control
