#pragma once

#include <cstdint>

namespace weir {

// Makes numbers near 0 small, so that negative ones are short as varints too.
inline uint64_t ZigZag(int64_t number) {
  return (static_cast<uint64_t>(number) << 1) ^ (number < 0 ? UINT64_MAX : 0);
}

inline int64_t UnZigZag(uint64_t coded) {
  return static_cast<int64_t>((coded >> 1) ^ -(coded & 1));
}

}  // namespace weir
