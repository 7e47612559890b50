#include "memory/store/memtable/slot_directory.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace weir::store {

const uint32_t* SlotDirectory::Find(uint32_t tag) const {
  if (segments_.empty()) return nullptr;
  const Slot slot = Probe(SlotsOf(tag), tag);
  return slot.tag == tag ? &slot.number : nullptr;
}

uint32_t SlotDirectory::Exchange(uint32_t tag, uint32_t number, Window window) {
  if (segments_.empty()) routes_.push_back(AddSegment(0));
  while (SegmentOf(tag).used >= kSlotCount * 3 / 4) MakeRoom(tag, window);
  const Slot slot = Probe(SlotsOf(tag), tag);
  const bool is_new = std::exchange(slot.tag, tag) == 0;
  SegmentOf(tag).used += is_new ? 1 : 0;
  const uint32_t replaced = std::exchange(slot.number, number);
  return replaced + (is_new ? number : 0);  // An empty slot has the number 0.
}

// The tag's slot, or the empty one where it belongs. It compares a line's tags all at once, as a
// branch for each would often be mispredicted.
SlotDirectory::Slot SlotDirectory::Probe(Slots& slots, uint32_t tag) {
  for (uint32_t i = tag;; ++i) {
    Line& line = slots[i % slots.size()];
    uint32_t candidates = 0;
    for (uint32_t slot = 0; slot < kLineSlotCount; ++slot) {
      const uint32_t difference = std::min(line.tags[slot] ^ tag, line.tags[slot]);
      candidates |= static_cast<uint32_t>(difference == 0) << slot;
    }
    if (candidates == 0) continue;
    const int slot = std::countr_zero(candidates);
    return {line.tags[slot], line.numbers[slot]};
  }
}

SlotDirectory::Route SlotDirectory::AddSegment(uint32_t depth) {
  Slots* const slots = std::pmr::polymorphic_allocator<>(memory_).new_object<Slots>();
  segments_.push_back({.slots = {slots, Free{memory_}}, .depth = depth});
  return {slots, segments_.size() - 1};
}

void SlotDirectory::MakeRoom(uint32_t tag, Window window) {
  Segment& full = SegmentOf(tag);
  std::array<uint32_t, kSlotCount> tags;
  std::array<uint32_t, kSlotCount> numbers;
  size_t live_count = 0;
  for (const Line& line : *full.slots) {
    for (size_t slot = 0; slot < kLineSlotCount; ++slot) {
      tags[live_count] = line.tags[slot];
      numbers[live_count] = line.numbers[slot];
      live_count += static_cast<size_t>(line.tags[slot] != 0) & window.Contains(line.numbers[slot]);
    }
  }
  full.slots->fill({});
  full.used = 0;
  if (live_count > kSlotCount * 3 / 8) Split(tag);
  for (size_t i = 0; i < live_count; ++i) {
    Segment& segment = SegmentOf(tags[i]);
    const Slot slot = Probe(*segment.slots, tags[i]);
    slot.tag = tags[i];
    slot.number = numbers[i];
    ++segment.used;
  }
}

// Gives the upper half of the routes of the tag's segment to a new one.
void SlotDirectory::Split(uint32_t tag) {
  const uint32_t depth = ++SegmentOf(tag).depth;
  if (depth > depth_) {
    std::vector<Route> doubled(routes_.size() * 2);
    for (size_t i = 0; i < doubled.size(); ++i) doubled[i] = routes_[i / 2];
    routes_ = std::move(doubled);
    ++depth_;
  }
  const size_t half = size_t{1} << (depth_ - depth);
  std::fill_n(routes_.begin() + (RouteOf(tag) / (2 * half) * 2 + 1) * half, half,
              AddSegment(depth));
}

}  // namespace weir::store
