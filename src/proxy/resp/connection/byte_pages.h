#pragma once

#include <algorithm>
#include <string_view>

#include "common/base/buffer.h"
#include "common/base/types.h"
#include "proxy/resp/connection/ring.h"

namespace weir::resp {

// A queue of short strings. Unlike a Buffer it never moves them, however many there are.
class BytePages {
 public:
  // The lower half of a page's number, and an offset in it.
  using Place = uint32_t;

  static constexpr size_t kStringSizeMax = 16 * kKiB;

  // No later string comes before it.
  Place end() const {
    return pages_.empty() ? PlaceOf(pages_.end_number(), 0)
                          : PlaceOf(last_number(), pages_[last_number()].size());
  }
  // Where to append a string of about that size, which then begins at end().
  Buffer& RoomFor(size_t size) {
    if (pages_.empty() || pages_[last_number()].size() + size > last_size_) AddPage(size);
    return pages_[last_number()];
  }
  std::string_view At(Place place, size_t size) const {
    return {pages_[place >> kOffsetBitCount].view().data() + static_cast<uint16_t>(place), size};
  }

  void DropBefore(Place place) {
    while (static_cast<uint16_t>(pages_.front_number()) != place >> kOffsetBitCount) DropPage();
  }
  void Clear() {
    while (!pages_.empty()) DropPage();
    pages_.Trim();
  }

  size_t held_size() const { return closed_size_ + (pages_.empty() ? 0 : last_size_); }

 private:
  static constexpr int kOffsetBitCount = 16;
  static constexpr size_t kPageSizeMin = 256;

  static Place PlaceOf(uint64_t page, size_t offset) { return page << kOffsetBitCount | offset; }
  uint64_t last_number() const { return pages_.end_number() - 1; }

  void AddPage(size_t size) {
    if (!pages_.empty()) closed_size_ += pages_[last_number()].capacity();
    last_size_ = std::max(size, std::clamp(4 * closed_size_, kPageSizeMin, kStringSizeMax));
    pages_.Push().Reserve(last_size_);
  }
  void DropPage() {
    Buffer& page = pages_[pages_.front_number()];
    if (pages_.size() > 1) closed_size_ -= page.capacity();
    page = Buffer();
    pages_.Pop();
  }

  Ring<Buffer> pages_;
  size_t last_size_ = 0;
  size_t closed_size_ = 0;  // Of all pages but the last.
};

}  // namespace weir::resp
