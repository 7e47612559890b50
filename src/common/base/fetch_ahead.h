#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/base/prefetch.h"

// Whatever a busy lane leaves for a later turn has left the cache by then. These fetch such memory
// a little ahead of a pass through it, which is too short or too uneven for the processor to see.
namespace weir {

inline constexpr size_t kWriteAheadSize = 4 * kCacheLineSize;

// For an array that is being filled: before its first item, and at each.
inline void PrefetchStart(const void* start) {
  if (start != nullptr)
    PrefetchForWrite(static_cast<const char*>(start), kWriteAheadSize + kCacheLineSize);
}
inline void PrefetchAhead(const void* end) {
  const uintptr_t ahead = reinterpret_cast<uintptr_t>(end) + kWriteAheadSize;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address may lie past any object.
  PrefetchForWrite(reinterpret_cast<const char*>(ahead), 1);
}

// Where the search for a key begins, in a hash table of Abseil's. At -O2, GCC drops a plain call of
// prefetch() as having no effect.
template <class Table, class Key>
[[gnu::flatten]] void PrefetchKey(const Table& table, const Key& key) {
  table.prefetch(key);
  asm volatile("");
}

// For bytes that are read from their start, in hops.
class ReadAhead {
 public:
  explicit ReadAhead(std::string_view bytes) : bytes_(bytes) { Leave(bytes); }

  // The reader has come so far.
  void Leave(std::string_view rest) {
    const size_t place = bytes_.size() - rest.size();
    const size_t end = std::min(place + kDistance, bytes_.size());
    for (fetched_ = std::max(fetched_, place); fetched_ < end; fetched_ += kCacheLineSize)
      PrefetchLine(bytes_.data() + fetched_);
  }

 private:
  static constexpr size_t kDistance = 24 * kCacheLineSize;

  std::string_view bytes_;
  size_t fetched_ = 0;
};

}  // namespace weir
