#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/base/slab.h"

namespace weir {

// Holds values under ids that stop working once the value is removed, so that a late reply or
// timer can name something that may be gone. Values never move. No id is 0.
template <class T>
class SlotTable {
 public:
  using Id = uint64_t;

  template <class... Args>
  Id Add(Args&&... args) {
    const Id index = slots_.Add(std::in_place, std::forward<Args>(args)...);
    serial_ = std::max(serial_ + kSlotCountMax, kSlotCountMax);
    return slots_[index].id = serial_ + index;
  }

  T* Find(Id id) {
    if (id == 0 || !slots_.Has(id % kSlotCountMax)) return nullptr;
    Slot& slot = slots_[id % kSlotCountMax];
    return slot.id == id ? &slot.value : nullptr;
  }

  void Prefetch(Id id) const {
    if (id % kSlotCountMax < slots_.end()) PrefetchObject(slots_[id % kSlotCountMax]);
  }

  // These require a live id. The first does not touch the value's memory.
  T& operator[](Id id) { return slots_[id % kSlotCountMax].value; }
  void Remove(Id id) {
    slots_[id % kSlotCountMax].id = 0;
    slots_.Remove(id % kSlotCountMax);
  }
  T Take(Id id) {
    T value = std::move((*this)[id]);
    Remove(id);
    return value;
  }

  std::vector<Id> Ids() const {
    std::vector<Id> ids;
    for (Id index = 0; index < slots_.end(); ++index) {
      if (slots_.Has(index) && slots_[index].id != 0) ids.push_back(slots_[index].id);
    }
    return ids;
  }

  size_t size() const { return slots_.size(); }

 private:
  static constexpr Id kSlotCountMax = Id{1} << 24;

  struct Slot {
    template <class... Args>
    explicit Slot(std::in_place_t /*tag*/, Args&&... args) : value(std::forward<Args>(args)...) {}

    Id id = 0;  // Also while the value is being made or destroyed.
    T value;
  };

  Slab<Slot> slots_;
  Id serial_ = 0;
};

}  // namespace weir
