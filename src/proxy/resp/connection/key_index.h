#pragma once

#include <vector>

#include "common/base/check.h"
#include "common/base/prefetch.h"
#include "proxy/resp/connection/ring.h"

namespace weir::resp {

// The latest of a connection's commands that names each key, by the key's hash. Commands leave in
// order, so a bucket's chain simply ends at the first that has left, and nothing is ever unlinked.
class KeyIndex {
 public:
  // Of keys, and of commands from the first to the last. So numbers can be kept as 16 bits.
  static constexpr size_t kCountMax = UINT16_MAX;

  // Returns how far before this command the last one with that hash is, or 0.
  uint16_t Add(uint32_t hash, uint64_t command) {
    WEIR_CHECK(size() < kCountMax);
    if (uses_.full()) Resize(uses_.grown_capacity());
    const uint64_t number = uses_.end_number();
    uses_.Push() = {hash, static_cast<uint16_t>(command)};
    Link(number);
    for (uint64_t each = number; IsKept(uses_[each].distance, each);) {
      each -= uses_[each].distance;
      if (uses_[each].hash == hash) return command - uses_[each].command;
    }
    return 0;
  }

  // For each command, in order.
  void Remove(uint64_t command) {
    while (!uses_.empty() && uses_[uses_.front_number()].command == static_cast<uint16_t>(command))
      uses_.Pop();
  }

  // Before so many are added. In order, all of it takes less time than a few dozen random misses.
  void Warm(size_t count) const {
    const size_t heads_size = heads_.size() * sizeof(uint16_t);
    if (count * kLinesPerMiss * kCacheLineSize < heads_size) return;
    for (size_t offset = 0; offset < heads_.size(); offset += kCacheLineSize / sizeof(uint16_t))
      void(*static_cast<const volatile uint16_t*>(&heads_[offset]));
  }

  void Resize(size_t capacity) {
    uses_.Resize(capacity);
    heads_ = std::vector<uint16_t>(kBucketsPerUse * capacity, uses_.front_number() - 1);
    for (uint64_t each = uses_.front_number(); each < uses_.end_number(); ++each) Link(each);
  }

  size_t size() const { return uses_.size(); }
  size_t capacity() const { return uses_.capacity(); }
  size_t held_size() const {
    return size() * 2 * (sizeof(Use) + kBucketsPerUse * sizeof(uint16_t));
  }

 private:
  static constexpr size_t kBucketsPerUse = 4;
  static constexpr size_t kLinesPerMiss = 8;

  struct Use {
    uint32_t hash = 0;
    uint16_t command = 0;
    uint16_t distance = 0;  // To the one before it in its bucket.
  };

  bool IsKept(uint16_t distance, uint64_t from) const {
    return uint64_t{distance} - 1 < from - uses_.front_number();
  }
  // A head that is 65,536 uses old may lead into another chain, which only costs time.
  void Link(uint64_t number) {
    Use& use = uses_[number];
    use.distance = number - std::exchange(heads_[use.hash & (heads_.size() - 1)], number);
  }

  Ring<Use> uses_;
  std::vector<uint16_t> heads_;
};

}  // namespace weir::resp
