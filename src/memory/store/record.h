#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "common/base/codec.h"
#include "common/base/copy.h"
#include "common/base/hash.h"
#include "common/base/key_words.h"
#include "common/base/keys.h"
#include "common/base/prefetch.h"
#include "common/base/types.h"

namespace weir::store {

// One version of a key. Records are ordered by key, and then from the newest to the oldest.
struct Record {
  std::string_view key;
  std::optional<std::string_view> value;  // Nothing for a tombstone.
  Position version = 0;
  UnixMs deadline = 0;

  size_t size() const { return key.size() + (value ? value->size() : 0); }
};

// `hash` is the key's.
inline uint64_t GroupHash(std::string_view key, uint64_t hash) {
  const std::string_view group = GroupOf(key);
  return group.size() < key.size() ? Hash(group) : hash;
}

// The first of the numbers from `low` up to `high` for which `below` is false, or else `high`.
template <class Predicate>
size_t PartitionPoint(size_t low, size_t high, Predicate below) {
  while (low < high) {
    const size_t middle = low + (high - low) / 2;
    if (below(middle)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

}  // namespace weir::store
