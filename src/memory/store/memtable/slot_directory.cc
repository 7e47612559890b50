#include "memory/store/memtable/slot_directory.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/base/check.h"
#include "common/base/codec.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace weir::store {
namespace {

// A bit for each of the tags that is this one, or 0.
uint32_t MatchOrEmpty(const std::array<uint32_t, 8>& tags, uint32_t tag) {
  using Four = uint32_t __attribute__((vector_size(16)));
  const auto half = [&](size_t first) -> uint32_t {
    const auto four = Load<Four>(reinterpret_cast<const char*>(&tags[first]));
    const auto hits = (four == tag) | (four == 0);
#ifdef __SSE2__
    return _mm_movemask_ps(std::bit_cast<__m128>(hits));
#else
    return (hits[0] & 1) | (hits[1] & 2) | (hits[2] & 4) | (hits[3] & 8);
#endif
  };
  return half(0) | half(4) << 4;
}

}  // namespace

const uint32_t* SlotDirectory::Find(uint32_t tag) const {
  if (segments_.empty()) return nullptr;
  const Slot slot = Probe(SlotsOf(tag), tag);
  return slot.tag == tag ? &slot.number : nullptr;
}

uint32_t SlotDirectory::Exchange(uint32_t tag, uint32_t number, Window window) {
  if (segments_.empty()) routes_.push_back({AddSegment(), 0, kUsedMax});
  while (routes_[RouteOf(tag)].room == 0) MakeRoom(tag, window);
  Route& route = routes_[RouteOf(tag)];
  const Slot slot = Probe(*route.slots, tag);
  const bool is_new = std::exchange(slot.tag, tag) == 0;
  route.room -= is_new ? 1 : 0;
  const uint32_t replaced = std::exchange(slot.number, number);
  return replaced + (is_new ? number : 0);  // An empty slot has the number 0.
}

// The tag's slot, or the empty one where it belongs. It compares a line's tags all at once, as a
// branch for each would often be mispredicted.
SlotDirectory::Slot SlotDirectory::Probe(Slots& slots, uint32_t tag) {
  for (uint32_t i = tag;; ++i) {
    Line& line = slots[i % slots.size()];
    const uint32_t candidates = MatchOrEmpty(line.tags, tag);
    if (candidates == 0) continue;
    const int slot = std::countr_zero(candidates);
    return {line.tags[slot], line.numbers[slot]};
  }
}

std::span<SlotDirectory::Route> SlotDirectory::RoutesOf(uint32_t tag) {
  const size_t count = size_t{1} << (depth_ - routes_[RouteOf(tag)].depth);
  return std::span(routes_).subspan(RouteOf(tag) / count * count, count);
}

SlotDirectory::Slots* SlotDirectory::AddSegment() {
  Slots* const slots = std::pmr::polymorphic_allocator<>(memory_).new_object<Slots>();
  segments_.emplace_back(slots, Free{memory_});
  return slots;
}

void SlotDirectory::MakeRoom(uint32_t tag, Window window) {
  Slots& full = SlotsOf(tag);
  std::array<uint32_t, kSlotCount> tags;
  std::array<uint32_t, kSlotCount> numbers;
  uint32_t live_count = 0;
  for (const Line& line : full) {
    for (size_t slot = 0; slot < kLineSlotCount; ++slot) {
      tags[live_count] = line.tags[slot];
      numbers[live_count] = line.numbers[slot];
      live_count +=
          static_cast<uint32_t>(line.tags[slot] != 0) & window.Contains(line.numbers[slot]);
    }
  }
  full.fill({});
  const bool splits = live_count > kUsedMax / 2;
  if (splits) Split(tag);
  Slots& own = SlotsOf(tag);
  uint32_t own_count = 0;
  for (size_t i = 0; i < live_count; ++i) {
    Slots& slots = SlotsOf(tags[i]);
    const Slot slot = Probe(slots, tags[i]);
    slot.tag = tags[i];
    slot.number = numbers[i];
    own_count += &slots == &own ? 1 : 0;
  }
  const auto share_out = [&](uint32_t any_tag, uint32_t used) {
    WEIR_CHECK(used <= kUsedMax);
    const std::span<Route> routes = RoutesOf(any_tag);
    for (Route& route : routes) route.room = (kUsedMax - used) / routes.size();
    routes_[RouteOf(any_tag)].room += (kUsedMax - used) % routes.size();
  };
  share_out(tag, own_count);
  if (splits) share_out(tag ^ 1U << (32 - routes_[RouteOf(tag)].depth), live_count - own_count);
}

// Gives the upper half of the routes of the tag's segment to a new one.
void SlotDirectory::Split(uint32_t tag) {
  if (routes_[RouteOf(tag)].depth == depth_) {
    std::vector<Route> doubled(routes_.size() * 2);
    for (size_t i = 0; i < doubled.size(); ++i) {
      doubled[i] = routes_[i / 2];
      doubled[i].room /= 2;
    }
    routes_ = std::move(doubled);
    ++depth_;
  }
  const std::span<Route> routes = RoutesOf(tag);
  Slots* const upper = AddSegment();
  for (Route& route : routes) ++route.depth;
  for (Route& route : routes.last(routes.size() / 2)) route.slots = upper;
}

}  // namespace weir::store
