#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string_view>

#include "common/base/codec.h"

// Lets searches and sorts compare keys as numbers, once the bytes that they share are skipped.
namespace weir {

inline size_t SharedPrefixSize(std::string_view a, std::string_view b) {
  const size_t size = std::min(a.size(), b.size());
  if (size < 8) return std::ranges::mismatch(a, b).in1 - a.begin();
  // The last word overlaps the one before.
  for (size_t at = 0;; at = std::min(at + 8, size - 8)) {
    const uint64_t difference = Load<uint64_t>(&a[at]) ^ Load<uint64_t>(&b[at]);
    if (difference != 0) return at + std::countr_zero(difference) / 8;
    if (at == size - 8) return size;
  }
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

}  // namespace weir
