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

// Also takes the lines from other cores' caches. A store that misses holds up any later load that
// cannot be served from the store buffer, such as that of a struct which was filled field by field.
inline void PrefetchForWrite(const char* start, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
#ifdef __x86_64__
    asm volatile("prefetchw (%0)" : : "r"(start + offset));  // The built-in needs a flag for it.
#else
    __builtin_prefetch(start + offset, 1);
#endif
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
