#pragma once

#include <memory>

#include "proxy/resp/connection/ring.h"
#include "proxy/resp/connection/slot.h"

namespace weir::resp {

// A queue of slots, by their numbers. They lie in pages, so none is ever moved, and the page that
// has just been emptied is filled next, while it is still in the cache.
class Slots {
 public:
  Slots() = default;
  Slots(const Slots&) = delete;
  Slots& operator=(const Slots&) = delete;
  ~Slots() {
    while (!empty()) Pop();
  }

  Slot& Push() {
    if (empty()) pages_.SkipTo(end_ / kPageCount);
    if (empty() || end_ % kPageCount == 0) pages_.Push() = Allocator().allocate(kPageCount);
    return *std::construct_at(&(*this)[end_++]);
  }
  void Pop() {
    std::destroy_at(&(*this)[front_++]);
    if (!empty() && front_ % kPageCount != 0) return;
    Allocator().deallocate(pages_[pages_.front_number()], kPageCount);
    pages_.Pop();
    if (empty()) pages_.Trim();
  }

  Slot& operator[](Slot::Number number) const {
    return pages_[number / kPageCount][number % kPageCount];
  }
  Slot::Number front_number() const { return front_; }
  Slot::Number end_number() const { return end_; }
  size_t size() const { return end_ - front_; }
  bool empty() const { return front_ == end_; }

 private:
  using Allocator = std::allocator<Slot>;

  static constexpr size_t kPageCount = 32;  // Slots in a page.

  Ring<Slot*> pages_;
  Slot::Number front_ = 0;
  Slot::Number end_ = 0;
};

}  // namespace weir::resp
