#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "common/base/prefetch.h"

namespace weir {

// Gathers prefetches of scattered places, and issues them back to back. A prefetch holds up the
// instructions behind it until its page has been looked up. Amid other work each takes 100 to
// 300 ns for that, and in a burst 15 to 40. But the processor drops those beyond about 50 lines on
// their way, so each burst waits for the one before. See journal/bursts-of-prefetches.md.
class PrefetchBurst {
 public:
  // NOLINTNEXTLINE(modernize-use-equals-default): that would let `{}` clear the places.
  PrefetchBurst() {}
  PrefetchBurst(const PrefetchBurst&) = delete;
  ~PrefetchBurst() { Issue(); }

  // Of what is long, only the first few lines. Unless it is null or empty, its first byte must be
  // readable for as long as this object lives.
  void Add(const void* start, size_t size = 1) {
    if (start == nullptr || size == 0) return;
    size = std::min(size, kFetchedSizeMax);
    places_[count_++] = {static_cast<const char*>(start), size};
    line_count_ += (size + 2 * kCacheLineSize - 2) / kCacheLineSize;
    if (line_count_ >= kLineCountMax) Issue();
  }
  void Add(std::string_view bytes) { Add(bytes.data(), bytes.size()); }
  template <class T>
  void Add(std::span<T> objects) {
    Add(objects.data(), objects.size_bytes());
  }

  void Issue() {
    if (count_ == 0) return;
    const std::span<const Place> places(places_.data(), std::exchange(count_, 0));
    line_count_ = 0;
    // It is 0, which the processor knows only once that byte has come.
    size_t wait = last_ != nullptr ? static_cast<uint8_t>(*last_) : 0;
    asm("" : "+r"(wait));
    wait >>= 8;
    for (const Place& place : places) PrefetchLine(place.start + wait);
    for (const Place& place : places) {
      if (place.size > 1) Prefetch(place.start, place.size, wait);
    }
    last_ = places.back().start;
  }

 private:
  static constexpr size_t kFetchedSizeMax = 8 * kCacheLineSize;
  static constexpr size_t kLineCountMax = 40;

  struct Place {
    const char* start;
    size_t size;
  };

  size_t count_ = 0;
  size_t line_count_ = 0;  // At most.
  const char* last_ = nullptr;
  std::array<Place, kLineCountMax> places_;
};

}  // namespace weir
