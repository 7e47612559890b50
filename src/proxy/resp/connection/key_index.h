#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "common/base/check.h"
#include "common/base/prefetch.h"

namespace weir::resp {

// The latest of a connection's commands that names each key, by the key's hash. Nothing is ever
// unlinked. When it is full it is made anew from the commands that have not settled, so it stays
// small however many replies wait behind a slow one.
class KeyIndex {
 public:
  // Commands are known by the lower half of their numbers. Returns the last one with that hash,
  // which may have settled, or this one if there is none.
  template <class IsSettled>
  uint32_t Add(uint32_t hash, uint32_t command, IsSettled is_settled) {
    if (uses_.size() == heads_.size()) {
      std::erase_if(uses_, [&](const Use& use) { return is_settled(use.command); });
      Rebuild();
    }
    const uint32_t head = Link(uses_.emplace_back(hash, command));
    if ((head & BitOf(hash)) == 0) return command;
    for (uint32_t place = head >> kBitCount; place != 0; place = uses_[place - 1].before) {
      if (uses_[place - 1].hash == hash) return uses_[place - 1].command;
    }
    return command;
  }

  // Before so many are added. In order, all of it takes less time than a few dozen random misses.
  void Warm(size_t count) const {
    constexpr size_t kStep = kCacheLineSize / sizeof(uint32_t);
    if (count * kLinesPerMiss * kStep < heads_.size()) return;
    for (size_t offset = 0; offset < heads_.size(); offset += kStep)
      void(*static_cast<const volatile uint32_t*>(&heads_[offset]));
  }

  size_t capacity() const { return heads_.size(); }
  size_t held_size() const { return capacity() * (sizeof(Use) + sizeof(uint32_t)); }

 private:
  static constexpr size_t kCapacityMin = 16;
  static constexpr size_t kLinesPerMiss = 8;
  // A head is the place of its bucket's last use, from 1, and a bit for the hash of each of them.
  static constexpr int kBitCount = 8;

  struct Use {
    Use(uint32_t its_hash, uint32_t its_command) : hash(its_hash), command(its_command) {}

    uint32_t hash;
    uint32_t command;
    uint32_t before = 0;  // In its bucket.
  };

  static uint32_t BitOf(uint32_t hash) { return 1U << (hash >> 29); }

  // Returns the head as it was.
  uint32_t Link(Use& use) {
    uint32_t& head = heads_[use.hash & (heads_.size() - 1)];
    const uint32_t old = head;
    const auto place = static_cast<uint32_t>(&use - uses_.data() + 1);
    head = place << kBitCount | old % (1U << kBitCount) | BitOf(use.hash);
    use.before = old >> kBitCount;
    return old;
  }

  void Rebuild() {
    const size_t capacity = std::max(kCapacityMin, std::bit_ceil(2 * uses_.size()));
    WEIR_CHECK(capacity < size_t{1} << (32 - kBitCount));
    if (4 * capacity < heads_.capacity()) {
      heads_ = std::vector<uint32_t>();
      uses_.shrink_to_fit();
    }
    heads_.assign(capacity, 0);
    uses_.reserve(capacity);
    for (Use& use : uses_) Link(use);
  }

  std::vector<Use> uses_;
  std::vector<uint32_t> heads_;
};

}  // namespace weir::resp
