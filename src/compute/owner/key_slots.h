#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/base/huge_pages.h"
#include "common/base/prefetch.h"
#include "compute/owner/uses/use.h"

namespace weir::owner {

// A request's first key, which is hashed once.
struct HashedKey {
  static HashedKey Of(std::string_view key) { return {key, Hash(key)}; }

  uint64_t HashOf(std::string_view other) const {
    return other.data() == key.data() && other.size() == key.size() ? hash : Hash(other);
  }

  std::string_view key;
  uint64_t hash = 0;
};

// Counts the keys that a lane logs, in all its ranges.
using Tick = uint64_t;

// What a lane looks up for a key in the usual case, in one cache line: whether a write to it is
// pending (see KeyUses), and when it was last written (see RecentKeys).
//
// Keys share a slot by their hashes. A slot tells its latest key apart from the rest, so it takes
// two other keys to be mistaken for one. An answer may name too late a time, but never too early.
class KeySlots {
 public:
  // The lower half of a key's hash. Its own lower half names the slot.
  using Key = uint32_t;
  static Key KeyOf(uint64_t hash) { return static_cast<Key>(hash); }

  KeySlots() {
    WEIR_CHECK(slots_ != nullptr);
    std::uninitialized_value_construct_n(slots_, kCount);
  }

  void Prefetch(Key key) const { PrefetchLine(&SlotOf(key)); }

  void AddPending(Key key, Sender sender) {
    Slot& slot = SlotOf(key);
    const bool is_first = slot.pending_count++ == 0;
    const auto half = static_cast<uint32_t>(sender);
    slot.pending_sender = is_first || slot.pending_sender == half ? half : kNobody;
    slot.several_pending = !is_first && (slot.several_pending || slot.pending != TagOf(key));
    slot.pending = TagOf(key);
  }
  void RemovePending(Key key) { WEIR_CHECK(SlotOf(key).pending_count-- > 0); }
  bool HasPendingNotBy(Key key, Sender sender) const {
    const Slot& slot = SlotOf(key);
    return slot.pending_count > 0 && (slot.several_pending || slot.pending == TagOf(key)) &&
           (sender == kNobody || slot.pending_sender != static_cast<uint32_t>(sender));
  }

  Tick tick() const { return tick_; }
  void NoteWrite(Key key) {
    Slot& slot = SlotOf(key);
    if (std::exchange(slot.written, TagOf(key)) != TagOf(key)) slot.write_of_rest = slot.write;
    slot.write = ++tick_;
  }
  Tick LastWriteOf(Key key) const {
    const Slot& slot = SlotOf(key);
    return slot.written == TagOf(key) ? slot.write : slot.write_of_rest;
  }

 private:
  static constexpr size_t kCount = size_t{UINT16_MAX} + 1;

  using Tag = uint16_t;

  struct alignas(kCacheLineSize / 2) Slot {
    Tick write = 0;
    Tick write_of_rest = 0;
    uint32_t pending_count = 0;
    uint32_t pending_sender = 0;  // Its lower half, or kNobody if there are several.
    // The latest key of each kind.
    Tag written = 0;
    Tag pending = 0;
    bool several_pending = false;  // Keys, since none was.
  };
  static_assert(sizeof(Slot) == kCacheLineSize / 2);

  static Tag TagOf(Key key) { return static_cast<Tag>(key >> 16); }
  Slot& SlotOf(Key key) const { return slots_[key % kCount]; }

  Mapping memory_{kCount * sizeof(Slot), kHugePageSize};
  Slot* slots_ = reinterpret_cast<Slot*>(memory_.bytes().data());
  Tick tick_ = 0;
};

}  // namespace weir::owner
