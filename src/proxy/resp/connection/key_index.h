#pragma once

#include <optional>
#include <vector>

#include "proxy/resp/connection/ring.h"

namespace weir::resp {

// The latest of a connection's commands that names each key, by the key's hash. Commands leave in
// order, so a bucket's chain simply ends at the first that has left, and nothing is ever unlinked.
class KeyIndex {
 public:
  // Returns how far before this command the last one with that hash is.
  std::optional<uint32_t> Add(uint32_t hash, uint64_t command) {
    const bool grows = uses_.full();
    const uint64_t number = uses_.end_number();
    uses_.Push() = {hash, static_cast<uint32_t>(command)};
    if (grows) {
      heads_.assign(2 * uses_.capacity(), static_cast<uint32_t>(uses_.front_number() - 1));
      for (uint64_t each = uses_.front_number(); each < number; ++each) Link(each);
    }
    Link(number);
    for (uint64_t each = number; IsKept(uses_[each].distance, each);) {
      each -= uses_[each].distance;
      if (uses_[each].hash == hash) return static_cast<uint32_t>(command) - uses_[each].command;
    }
    return std::nullopt;
  }

  // For each command, in order.
  void Remove(uint64_t command) {
    while (!uses_.empty() && uses_[uses_.front_number()].command == static_cast<uint32_t>(command))
      uses_.Pop();
  }

  // Requires that all commands have been removed.
  void Trim(size_t capacity_max) {
    uses_.Trim(capacity_max);
    if (uses_.capacity() == 0) heads_ = std::vector<uint32_t>();
  }

  // The tables are at least a quarter full when they have grown.
  size_t held_size() const { return uses_.size() * 2 * (sizeof(Use) + 2 * sizeof(uint32_t)); }

 private:
  struct Use {
    uint32_t hash = 0;
    uint32_t command = 0;
    uint32_t distance = 0;  // To the one before it in its bucket.
  };

  bool IsKept(uint32_t distance, uint64_t from) const {
    return uint32_t{distance - 1} < from - uses_.front_number();
  }
  // A head that is 2^32 uses old may lead into another chain, which only costs time.
  void Link(uint64_t number) {
    Use& use = uses_[number];
    const auto low = static_cast<uint32_t>(number);
    use.distance = low - std::exchange(heads_[use.hash & (heads_.size() - 1)], low);
  }

  Ring<Use> uses_;
  std::vector<uint32_t> heads_;
};

}  // namespace weir::resp
