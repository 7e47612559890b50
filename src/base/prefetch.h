#pragma once

#include <cstddef>

namespace weir {

inline constexpr size_t kCacheLineSize = 64;

// Starts to load the bytes into the cache. They need not be valid.
inline void Prefetch(const void* start, size_t size = 1) {
  const char* bytes = static_cast<const char*>(start);
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + size - 1);
}

}  // namespace weir
