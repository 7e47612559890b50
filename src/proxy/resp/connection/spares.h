#pragma once

#include <memory>
#include <vector>

#include "common/base/types.h"

namespace weir::resp {

inline constexpr size_t kSpareSizeMax = 8 * kKiB;

// Reuses objects with their buffers, so that a common command allocates nothing. An item's
// Recycle() clears it, and says whether it is small enough to keep.
template <class Item>
class Spares {
 public:
  std::unique_ptr<Item> Take() {
    if (items_.empty()) return std::make_unique<Item>();
    std::unique_ptr<Item> item = std::move(items_.back());
    items_.pop_back();
    return item;
  }

  void Return(std::unique_ptr<Item> item) {
    if (items_.size() < kCountMax && item->Recycle()) items_.push_back(std::move(item));
  }

 private:
  static constexpr size_t kCountMax = 8192;

  std::vector<std::unique_ptr<Item>> items_;
};

}  // namespace weir::resp
