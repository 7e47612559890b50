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

// A Redis connection.
using Sender = uint64_t;
// Anyone else. No two of its requests count as one sender's.
inline constexpr Sender kNobody = 0;

// The latest use of some keys, and the latest by any other sender than that one's. The second may
// be rounded up. Senders are random, and are told apart by 40 bits.
class Use {
 public:
  void Note(Instant time, Sender sender) {
    Set(std::max(last_, time), sender, IsLastBy(sender) ? other() : last_);
  }
  // Takes in the uses of other keys.
  void Merge(const Use& more) {
    Set(std::max(last_, more.last_), more.sender_, std::max(LastNotBy(more.sender_), more.other()));
  }
  Instant LastNotBy(Sender sender) const { return IsLastBy(sender) ? other() : last_; }

 private:
  static constexpr uint64_t kSenderMask = (uint64_t{1} << 40) - 1;
  static constexpr int64_t kNever = (1 << 24) - 1;
  static constexpr int kStepShift = 14;  // A step is 16 microseconds.

  static int64_t StepOf(Instant time) {
    return (time.time_since_epoch().count() + (1 << kStepShift) - 1) >> kStepShift;
  }
  bool IsLastBy(Sender sender) const {
    return sender != kNobody && (sender & kSenderMask) == sender_;
  }
  Instant other() const {
    if (other_steps_ == kNever) return Instant::min();
    return Instant(Duration((StepOf(last_) - static_cast<int64_t>(other_steps_)) << kStepShift));
  }
  void Set(Instant last, Sender sender, Instant other) {
    last_ = last;
    sender_ = sender & kSenderMask;
    other_steps_ =
        other == Instant::min() ? kNever : std::min(StepOf(last) - StepOf(other), kNever - 1);
  }

  Instant last_ = Instant::min();
  uint64_t sender_ : 40 = kNobody;
  uint64_t other_steps_ : 24 = kNever;  // Before the last use.
};

// Counts the keys that a lane logs, in all its ranges.
using Tick = uint64_t;

// All that a lane looks up for a key in the usual case, in one cache line: who has used it, whether
// a write to it is pending (see KeyUses), and when it was last written (see RecentKeys).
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

  void NoteUse(Key key, Instant time, Sender sender) {
    Slot& slot = SlotOf(key);
    if (std::exchange(slot.used, TagOf(key)) != TagOf(key))
      slot.use_of_rest.Merge(std::exchange(slot.use, slot.use_of_rest));
    slot.use.Note(time, sender);
  }
  const Use& UseOf(Key key) const {
    const Slot& slot = SlotOf(key);
    return slot.used == TagOf(key) ? slot.use : slot.use_of_rest;
  }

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

  struct alignas(kCacheLineSize) Slot {
    Use use;
    Use use_of_rest;
    Tick write = 0;
    Tick write_of_rest = 0;
    uint32_t pending_count = 0;
    uint32_t pending_sender = 0;  // Its lower half, or kNobody if there are several.
    // The latest key of each kind.
    Tag used = 0;
    Tag written = 0;
    Tag pending = 0;
    bool several_pending = false;  // Keys, since none was.
  };
  static_assert(sizeof(Slot) == kCacheLineSize);

  static Tag TagOf(Key key) { return static_cast<Tag>(key >> 16); }
  Slot& SlotOf(Key key) const { return slots_[key % kCount]; }

  Mapping memory_{kCount * sizeof(Slot), kHugePageSize};
  Slot* slots_ = reinterpret_cast<Slot*>(memory_.bytes().data());
  Tick tick_ = 0;
};

}  // namespace weir::owner
