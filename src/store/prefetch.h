#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

namespace weir::store {

inline constexpr size_t kCacheLineSize = 64;

inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  // GCC drops a loop or a function that does nothing but prefetch.
  asm volatile("");
}

// The first few cache lines of the bytes, or of those `distance` further on.
inline void Prefetch(std::string_view bytes, size_t distance = 0) {
  constexpr size_t kSizeMax = 8 * kCacheLineSize;
  const uintptr_t begin = reinterpret_cast<uintptr_t>(bytes.data()) + distance;
  const uintptr_t end = begin + std::min(bytes.size(), kSizeMax);
  for (uintptr_t line = begin & -kCacheLineSize; line < end; line += kCacheLineSize) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address may lie past any object.
    PrefetchLine(reinterpret_cast<const void*>(line));
  }
}

template <class T>
void PrefetchAll(std::span<T> objects) {
  Prefetch({reinterpret_cast<const char*>(objects.data()), objects.size_bytes()});
}

template <class T>
void PrefetchObject(const T& object) {
  PrefetchAll(std::span(&object, 1));
}

}  // namespace weir::store
