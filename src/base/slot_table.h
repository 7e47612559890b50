#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

namespace weir {

// Holds values under ids that stop working once the value is removed, so that a late reply or
// timer can name something that may be gone. Values never move. No id is 0.
template <class T>
class SlotTable {
 public:
  using Id = uint64_t;

  template <class... Args>
  Id Add(Args&&... args) {
    if (free_.empty()) {
      free_.push_back(slots_.size());
      slots_.emplace_back().id = free_.back();
    }
    Slot& slot = slots_[free_.back()];
    free_.pop_back();
    slot.id += kSlotCountMax;
    slot.value.emplace(std::forward<Args>(args)...);
    return slot.id;
  }

  T* Find(Id id) {
    const size_t index = id % kSlotCountMax;
    if (index >= slots_.size()) return nullptr;
    Slot& slot = slots_[index];
    return slot.id == id && slot.value ? &*slot.value : nullptr;
  }

  // Requires a live id.
  void Remove(Id id) {
    slots_[id % kSlotCountMax].value.reset();
    free_.push_back(id % kSlotCountMax);
  }

  // Requires a live id.
  T Take(Id id) {
    T value = std::move(*Find(id));
    Remove(id);
    return value;
  }

  std::vector<Id> Ids() const {
    std::vector<Id> ids;
    for (const Slot& slot : slots_) {
      if (slot.value) ids.push_back(slot.id);
    }
    return ids;
  }

  size_t size() const { return slots_.size() - free_.size(); }

 private:
  static constexpr Id kSlotCountMax = Id{1} << 24;

  struct Slot {
    Id id = 0;
    std::optional<T> value;
  };

  std::deque<Slot> slots_;
  std::vector<uint32_t> free_;
};

}  // namespace weir
