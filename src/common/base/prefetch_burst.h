#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include "common/base/prefetch.h"

namespace weir {

// Gathers prefetches of scattered places, and issues them back to back. A prefetch holds up the
// instructions behind it until its page has been looked up. Amid other work each takes 100 to
// 300 ns for that, and in a burst 15 to 40. See journal/bursts-of-prefetches.md.
class PrefetchBurst {
 public:
  static constexpr size_t kSize = 16;

  // NOLINTNEXTLINE(modernize-use-equals-default): that would let `{}` clear the places.
  PrefetchBurst() {}
  PrefetchBurst(const PrefetchBurst&) = delete;
  ~PrefetchBurst() { Issue(); }

  // Of what is long, only the first few lines. The address need not be valid.
  void Add(const void* start, size_t size = 1) {
    places_[count_++] = {static_cast<const char*>(start), size};
    if (count_ == kSize) Issue();
  }
  void Add(std::string_view bytes) { Add(bytes.data(), bytes.size()); }
  template <class T>
  void Add(std::span<T> objects) {
    Add(objects.data(), objects.size_bytes());
  }

  void Issue() {
    const std::span<const Place> places(places_.data(), count_);
    count_ = 0;
    for (const Place& place : places) PrefetchLine(place.start);
    for (const Place& place : places) {
      if (place.size > 1) Prefetch(place.start, std::min(place.size, kFetchedSizeMax));
    }
  }

 private:
  static constexpr size_t kFetchedSizeMax = 8 * kCacheLineSize;

  struct Place {
    const char* start;
    size_t size;
  };

  size_t count_ = 0;
  std::array<Place, kSize> places_;
};

}  // namespace weir
