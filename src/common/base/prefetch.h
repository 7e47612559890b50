#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

// Hints that start to load memory into the cache. The addresses need not be valid.
namespace weir {

inline constexpr size_t kCacheLineSize = 64;

inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  // GCC drops a loop or a function that does nothing but prefetch.
  asm volatile("");
}

// Every line of the `size` bytes that lie `distance` past `start`.
inline void Prefetch(const void* start, size_t size, size_t distance = 0) {
  const uintptr_t begin = reinterpret_cast<uintptr_t>(start) + distance;
  for (uintptr_t line = begin & -kCacheLineSize; line < begin + size; line += kCacheLineSize) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address may lie past any object.
    PrefetchLine(reinterpret_cast<const void*>(line));
  }
}

inline void PrefetchFromTo(const void* start, const void* end) {
  Prefetch(start, reinterpret_cast<uintptr_t>(end) - reinterpret_cast<uintptr_t>(start));
}

// The first few lines of what may be long. The processor sees the rest coming by itself.
inline void PrefetchHead(std::string_view bytes, size_t distance = 0) {
  constexpr size_t kSizeMax = 8 * kCacheLineSize;
  Prefetch(bytes.data(), std::min(bytes.size(), kSizeMax), distance);
}

template <class T>
void PrefetchObjects(std::span<T> objects) {
  PrefetchHead({reinterpret_cast<const char*>(objects.data()), objects.size_bytes()});
}

template <class T>
void PrefetchObject(const T& object) {
  PrefetchObjects(std::span(&object, 1));
}

}  // namespace weir
