#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "common/base/codec.h"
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

inline char* CopyBytes(std::string_view bytes, char* out) {
  if (!bytes.empty()) std::memcpy(out, bytes.data(), bytes.size());
  return out + bytes.size();
}

// The same, for bytes that are mostly too few to be worth a call.
[[gnu::always_inline]] inline char* CopyShort(std::string_view bytes, char* out) {
  const size_t size = bytes.size();
  const auto copy_ends = [&](size_t part) {
    std::memcpy(out, &bytes.front(), part);
    std::memcpy(out + size - part, &bytes[size - part], part);
  };
  if (size > 64) return CopyBytes(bytes, out);
  if (size > 16) {
    size > 32 ? copy_ends(32) : copy_ends(16);
  } else if (size >= 4) {
    size > 8 ? copy_ends(8) : copy_ends(4);
  } else if (size > 0) {
    copy_ends(1);
    out[size / 2] = bytes[size / 2];
  }
  return out + size;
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
