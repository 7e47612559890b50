#pragma once

#include <algorithm>
#include <vector>

#include "protocol/wire/owner_calls.h"

namespace weir::control {

// How many of one compute node's ranges each memory node holds, by a number that the user gives the
// node. It sends one packet a turn to each node that holds any, so the fewer those are, the larger
// its packets.
class Links {
 public:
  // No owner or copy moves for the sake of fewer.
  static constexpr int kWanted = 2 * wire::kReplicaCount;

  void Add(size_t node, int count = 1) {
    if (node >= counts_.size()) counts_.resize(node + 1);
    count_ -= counts_[node] != 0;
    counts_[node] += count;
    count_ += counts_[node] != 0;
  }

  int count() const { return count_; }
  int To(size_t node) const { return node < counts_.size() ? counts_[node] : 0; }
  // How many links are unwanted, with so many more.
  int Excess(int more = 0) const { return std::max(count_ + more - kWanted, 0); }

 private:
  std::vector<int> counts_;
  int count_ = 0;
};

}  // namespace weir::control
