#pragma once

#include <absl/container/inlined_vector.h>

#include "memory/store/memtable/memtable.h"

namespace weir::store {

// Finds a memtable's entries by the tags of their groups, for a scan inside one small group. It
// deals stretches of the sheets' tags into buckets, which touches neither entries nor keys, and
// reads through the last few.
class MemtableGroups {
 public:
  static constexpr size_t kCountMax = 256;
  using Entries = absl::InlinedVector<const Entry*, kCountMax>;

  explicit MemtableGroups(const Memtable& memtable) : memtable_(memtable) {}

  size_t count() const { return count_; }
  // Takes in the memtable's entries up to this count.
  void Extend(size_t count);

  // Appends the group's entries, newest first, and perhaps those of another with a similar hash.
  // False if there are more than kCountMax.
  bool Collect(uint64_t group_hash, Entries& entries) const;

 private:
  struct Item {
    uint16_t tag;  // Its low bits. The high ones choose the bucket.
    uint16_t offset;
  };
  struct Stretch {
    size_t BucketOf(uint32_t tag) const { return uint64_t{tag} * (starts.size() - 1) >> 32; }
    std::span<const Item> Bucket(uint32_t tag) const {
      return {items.data() + starts[BucketOf(tag)], items.data() + starts[BucketOf(tag) + 1]};
    }

    size_t first = 0;
    std::vector<uint32_t> starts;  // Of each bucket, and the end of the last.
    std::vector<Item> items;       // Newest first in each bucket.
  };

  Stretch Deal(size_t first, size_t size) const;

  const Memtable& memtable_;
  size_t count_ = 0;
  std::vector<const Sheet*> sheets_;
  std::vector<Stretch> stretches_;  // Oldest and longest first.
  std::vector<uint32_t> rest_;      // The tags after those.
};

}  // namespace weir::store
