#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

namespace weir::control {

// How many of one lane's ranges each memory node holds. A lane sends one batch a turn to each node
// that holds any, so the fewer those are, the larger its batches. The names outlive it.
class Links {
 public:
  void Add(std::string_view node, int count = 1) {
    counts_[node] += count;
    if (To(node) == 0) counts_.erase(node);
  }

  size_t count() const { return counts_.size(); }
  int To(std::string_view node) const {
    const auto it = counts_.find(node);
    return it == counts_.end() ? 0 : it->second;
  }

 private:
  absl::flat_hash_map<std::string_view, int> counts_;
};

}  // namespace weir::control
