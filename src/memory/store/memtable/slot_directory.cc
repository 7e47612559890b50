#include "memory/store/memtable/slot_directory.h"

#include <algorithm>

namespace weir::store {

const uint32_t* SlotDirectory::Find(uint32_t tag) const {
  if (segments_.empty()) return nullptr;
  const Slot& slot = Probe(SlotsOf(tag), tag);
  return slot.tag == tag ? &slot.number : nullptr;
}

uint32_t SlotDirectory::Exchange(uint32_t tag, uint32_t number, Window window) {
  if (segments_.empty()) routes_.push_back(AddSegment(0));
  while (SegmentOf(tag).used >= kSlotCount * 3 / 4) MakeRoom(tag, window);
  Segment& segment = SegmentOf(tag);
  Slot& slot = Probe(*segment.slots, tag);
  if (slot.tag == 0) {
    slot = {tag, number};
    ++segment.used;
  }
  const uint32_t replaced = slot.number;
  slot.number = number;
  return replaced;
}

// The tag's slot, or the empty one where it belongs.
SlotDirectory::Slot& SlotDirectory::Probe(Slots& slots, uint32_t tag) {
  for (uint32_t i = tag;; ++i) {
    Slot& slot = slots[i % kSlotCount];
    if (slot.tag == tag || slot.tag == 0) return slot;
  }
}

SlotDirectory::Route SlotDirectory::AddSegment(uint32_t depth) {
  Slots* const slots = std::pmr::polymorphic_allocator<>(memory_).new_object<Slots>();
  segments_.push_back({.slots = {slots, Free{memory_}}, .depth = depth});
  return {slots, segments_.size() - 1};
}

void SlotDirectory::MakeRoom(uint32_t tag, Window window) {
  Segment& full = SegmentOf(tag);
  Slots live;
  size_t live_count = 0;
  for (const Slot slot : *full.slots) {
    live[live_count] = slot;
    live_count += static_cast<size_t>(slot.tag != 0) & window.Contains(slot.number);
  }
  full.slots->fill({});
  full.used = 0;
  if (live_count > kSlotCount * 3 / 8) Split(tag);
  for (size_t i = 0; i < live_count; ++i) {
    Segment& segment = SegmentOf(live[i].tag);
    Probe(*segment.slots, live[i].tag) = live[i];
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
