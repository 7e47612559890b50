#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <span>
#include <vector>

#include "common/base/prefetch_burst.h"

namespace weir::store {

// Numbers that count up and wrap around. Only those from `first` up to `end` are in use.
struct Window {
  uint32_t first = 0;
  uint32_t end = 0;

  bool Contains(uint32_t number) const { return number - first < end - first; }
};

// Maps a 32-bit tag to a number, by extendible hashing: it grows by splitting one 4 KiB segment, so
// it never pauses. Numbers that have left the window are swept out only when a segment fills.
class SlotDirectory {
 public:
  explicit SlotDirectory(std::pmr::memory_resource* memory) : memory_(memory) {}

  // Tags are never 0. The number that was last stored, which may since have left the window.
  const uint32_t* Find(uint32_t tag) const;
  // Returns the number that it replaced, or else `number` itself.
  uint32_t Exchange(uint32_t tag, uint32_t number, Window window);

  void PrefetchRoute(uint32_t tag) const { PrefetchLine(routes_.data() + RouteOf(tag)); }
  // With the next line, as one search in ten goes on to that.
  void PrefetchSlot(uint32_t tag, PrefetchBurst& burst) const {
    if (segments_.empty()) return;
    burst.Add(&SlotsOf(tag)[tag % std::tuple_size_v<Slots>], kCacheLineSize + 1);
  }
  std::pmr::memory_resource* memory() const { return memory_; }
  size_t capacity() const { return segments_.size() * kSlotCount; }

 private:
  static constexpr uint32_t kSlotCount = 512;
  static constexpr uint32_t kUsedMax = kSlotCount * 3 / 4;
  static constexpr uint32_t kLineSlotCount = 8;

  // Its slots fill from the first on. A tag whose line is full goes to the next.
  struct alignas(kCacheLineSize) Line {
    std::array<uint32_t, kLineSlotCount> tags = {};
    std::array<uint32_t, kLineSlotCount> numbers = {};
  };
  using Slots = std::array<Line, kSlotCount / kLineSlotCount>;
  struct Slot {
    uint32_t& tag;
    uint32_t& number;
  };
  struct Free {
    void operator()(Slots* slots) const {
      std::pmr::polymorphic_allocator<>(memory).delete_object(slots);
    }

    std::pmr::memory_resource* memory;
  };
  // It has all that an insert needs beside the slot, so the routes of a segment share out its room.
  struct Route {
    Slots* slots;
    uint32_t depth;  // The segment's tags share this many leading bits.
    uint32_t room;   // For new tags.
  };

  static Slot Probe(Slots& slots, uint32_t tag);
  size_t RouteOf(uint32_t tag) const { return uint64_t{tag} >> (32 - depth_); }
  Slots& SlotsOf(uint32_t tag) const { return *routes_[RouteOf(tag)].slots; }
  // Those that lead to the tag's segment.
  std::span<Route> RoutesOf(uint32_t tag);
  Slots* AddSegment();
  void MakeRoom(uint32_t tag, Window window);
  void Split(uint32_t tag);

  std::pmr::memory_resource* memory_;
  std::vector<Route> routes_;  // A segment for each value of a tag's `depth_` leading bits.
  std::vector<std::unique_ptr<Slots, Free>> segments_;
  uint32_t depth_ = 0;
};

}  // namespace weir::store
