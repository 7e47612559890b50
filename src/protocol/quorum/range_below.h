#pragma once

#include <map>

#include "common/base/lists.h"
#include "protocol/wire/inventory_calls.h"

namespace weir::quorum {

// Finds the nearest range below some key that is known not to have joined it, even if many nodes
// are silent. Most members of that range agree on its bounds and its members. A join, a seal or a
// change of replicas that had committed would be on one of them.
class RangeBelow {
 public:
  explicit RangeBelow(std::string key) : key_(std::move(key)) {}

  // Once for each copy.
  void Hear(const std::string& node, const wire::ReplicaSummary& copy) {
    const Descriptor& range = copy.logged();
    const std::string& end = range.bounds.end;
    if (end <= end_ || end > key_ || copy.sealed != 0 || !Has(range.replicas, node)) return;
    if (++counts_[Encoded(range)] > range.replicas.size() / 2) end_ = end;
  }

  // Where it ends; empty if there is none.
  const std::string& end() const { return end_; }

 private:
  const std::string key_;
  std::string end_;
  std::map<std::string, size_t> counts_;
};

}  // namespace weir::quorum
