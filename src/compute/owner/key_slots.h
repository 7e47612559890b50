#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>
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

// The latest use of some keys, and the latest by any other sender than that one's.
class Use {
 public:
  void Note(Instant time, Sender sender) {
    if (std::exchange(sender_, sender) != sender) other_ = last_;
    last_ = std::max(last_, time);
  }
  Instant LastNotBy(Sender sender) const {
    return sender != kNobody && sender == sender_ ? other_ : last_;
  }

 private:
  Instant last_ = Instant::min();
  Instant other_ = Instant::min();
  Sender sender_ = kNobody;
};

// Counts the keys that a lane logs, in all its ranges.
using Tick = uint64_t;

// When the keys of one slot were last written. It tells the latest two apart from the rest.
class LastWrites {
 public:
  void Note(uint64_t hash, Tick tick) {
    if (const uint32_t tag = TagOf(hash); tag != tags_[0]) {
      if (tag != tags_[1]) of_rest_ = ticks_[1];
      tags_ = {tag, tags_[0]};
      ticks_[1] = ticks_[0];
    }
    ticks_[0] = tick;
  }
  // The key has had no later write.
  Tick Of(uint64_t hash) const {
    const uint32_t tag = TagOf(hash);
    return tag == tags_[0] ? ticks_[0] : tag == tags_[1] ? ticks_[1] : of_rest_;
  }

 private:
  static uint32_t TagOf(uint64_t hash) { return static_cast<uint32_t>(hash >> 32); }

  std::array<uint32_t, 2> tags_ = {};
  std::array<Tick, 2> ticks_ = {};
  Tick of_rest_ = 0;
};

// All that a lane looks up for a key in the usual case, in one cache line. Keys share a slot by
// their hashes. KeyUses reads the first half, and RecentKeys the second.
class KeySlots {
 public:
  using Index = uint16_t;

  struct alignas(kCacheLineSize) Slot {
    Use use;
    uint32_t pending_count = 0;
    uint32_t pending_sender = 0;  // Its lower half, or kNobody if there are several.
    LastWrites writes;
  };
  static_assert(sizeof(Slot) == kCacheLineSize);

  KeySlots() {
    WEIR_CHECK(slots_ != nullptr);
    std::uninitialized_value_construct_n(slots_, kCount);
  }

  static Index IndexOf(uint64_t hash) { return static_cast<Index>(hash); }
  Slot& operator[](Index index) const { return slots_[index]; }
  void Prefetch(uint64_t hash) const { PrefetchLine(slots_ + IndexOf(hash)); }

  Tick tick() const { return tick_; }
  void NoteWrite(uint64_t hash) { slots_[IndexOf(hash)].writes.Note(hash, ++tick_); }
  Tick LastWriteOf(uint64_t hash) const { return slots_[IndexOf(hash)].writes.Of(hash); }

 private:
  static constexpr size_t kCount = size_t{UINT16_MAX} + 1;

  Mapping memory_{kCount * sizeof(Slot), kHugePageSize};
  Slot* slots_ = reinterpret_cast<Slot*>(memory_.bytes().data());
  Tick tick_ = 0;
};

}  // namespace weir::owner
