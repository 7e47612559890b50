#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "base/codec.h"
#include "base/types.h"
#include "store/prefetch.h"

namespace weir::store {

// One version of a key. Records are ordered by key, and then from the newest to the oldest.
struct Record {
  std::string_view key;
  std::optional<std::string_view> value;  // Nothing for a tombstone.
  Position version = 0;

  size_t size() const { return key.size() + (value ? value->size() : 0); }
};

inline char* CopyBytes(std::string_view bytes, char* out) {
  if (!bytes.empty()) std::memcpy(out, bytes.data(), bytes.size());
  return out + bytes.size();
}

inline size_t SharedPrefixSize(std::string_view a, std::string_view b) {
  return std::ranges::mismatch(a, b).in1 - a.begin();
}

// The first 8 bytes, padded with zeros, as a number that sorts like them.
inline uint64_t LeadingWord(std::string_view bytes) {
  if (bytes.size() >= 8) return __builtin_bswap64(Load<uint64_t>(&bytes.front()));
  uint64_t word = 0;
  for (size_t i = 0; i < bytes.size(); ++i) {
    word |= uint64_t{static_cast<uint8_t>(bytes[i])} << (56 - 8 * i);
  }
  return word;
}

// An abbreviation is the first 7 bytes and a length capped at 8. Abbreviations sort like the
// strings, and two equal ones stand for equal strings unless they are partial.
inline constexpr size_t kAbbreviatedSize = 7;

inline uint64_t Abbreviate(std::string_view bytes) {
  return (LeadingWord(bytes) & ~uint64_t{0xff}) | std::min(bytes.size(), kAbbreviatedSize + 1);
}

inline bool IsPartial(uint64_t abbreviation) { return (abbreviation & 0xff) > kAbbreviatedSize; }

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
