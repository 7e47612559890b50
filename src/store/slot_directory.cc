#include "store/slot_directory.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace weir::store {

const uint32_t* SlotDirectory::Find(uint32_t tag) const {
  if (segments_.empty()) return nullptr;
  const Slot slot = Probe(BucketsOf(tag), tag);
  return slot.tag == tag ? &slot.number : nullptr;
}

uint32_t SlotDirectory::Exchange(uint32_t tag, uint32_t number, Window window) {
  if (segments_.empty()) {
    segments_.emplace_back();
    routes_.push_back(0);
  }
  while (segments_[routes_[RouteOf(tag)]].used >= kSlotCount * 3 / 4) MakeRoom(tag, window);
  Segment& segment = segments_[routes_[RouteOf(tag)]];
  const Slot slot = Probe(*segment.buckets, tag);
  const bool fresh = std::exchange(slot.tag, tag) == 0;
  const uint32_t replaced = std::exchange(slot.number, number);
  segment.used += fresh ? 1 : 0;
  return fresh ? number : replaced;
}

// The tag's slot, or the empty one where it belongs. Branches here would be mispredicted.
SlotDirectory::Slot SlotDirectory::Probe(Buckets& buckets, uint32_t tag) {
  for (uint32_t home = tag;; ++home) {
    Bucket& bucket = buckets[home % kBucketCount];
    uint32_t fitting = 0;
#pragma GCC unroll 8
    for (uint32_t i = 0; i < kBucketSize; ++i) {
      fitting |= (static_cast<uint32_t>(bucket.tags[i] == tag) | (bucket.tags[i] == 0 ? 1 : 0))
                 << i;
    }
    if (fitting == 0) continue;
    const int first = std::countr_zero(fitting);
    return {bucket.tags[first], bucket.numbers[first]};
  }
}

void SlotDirectory::MakeRoom(uint32_t tag, Window window) {
  Segment& full = segments_[routes_[RouteOf(tag)]];
  std::array<uint32_t, kSlotCount> tags;
  std::array<uint32_t, kSlotCount> numbers;
  size_t live_count = 0;
  for (const Bucket& bucket : *full.buckets) {
    for (size_t i = 0; i < kBucketSize; ++i) {
      tags[live_count] = bucket.tags[i];
      numbers[live_count] = bucket.numbers[i];
      live_count += static_cast<size_t>(bucket.tags[i] != 0) & window.Contains(bucket.numbers[i]);
    }
  }
  full.buckets->fill({});
  full.used = 0;
  if (live_count > kSlotCount * 3 / 8) Split(tag);
  for (size_t i = 0; i < live_count; ++i) {
    Segment& segment = segments_[routes_[RouteOf(tags[i])]];
    const Slot slot = Probe(*segment.buckets, tags[i]);
    slot.tag = tags[i];
    slot.number = numbers[i];
    ++segment.used;
  }
}

// Gives the upper half of the routes of the tag's segment to a new one.
void SlotDirectory::Split(uint32_t tag) {
  const uint32_t depth = ++segments_[routes_[RouteOf(tag)]].depth;
  if (depth > depth_) {
    std::vector<uint32_t> doubled(routes_.size() * 2);
    for (size_t i = 0; i < doubled.size(); ++i) doubled[i] = routes_[i / 2];
    routes_ = std::move(doubled);
    ++depth_;
  }
  const size_t half = size_t{1} << (depth_ - depth);
  std::fill_n(routes_.begin() + (RouteOf(tag) / (2 * half) * 2 + 1) * half, half, segments_.size());
  segments_.emplace_back().depth = depth;
}

}  // namespace weir::store
