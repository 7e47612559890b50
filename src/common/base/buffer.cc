#include "common/base/buffer.h"

#include <algorithm>

namespace weir {

void Buffer::Grow(size_t count) {
  const size_t held = size();
  // Sliding is worth it only if it frees as much as it moves; otherwise it would be quadratic.
  if (begin_ >= held && capacity_ - held >= count) {
    CopyBytes(view(), storage_.get());
  } else {
    capacity_ = std::max({held + count, 2 * held, size_t{64}});
    auto larger = std::make_unique_for_overwrite<char[]>(capacity_);
    CopyBytes(view(), larger.get());
    storage_ = std::move(larger);
  }
  begin_ = 0;
  end_ = held;
}

}  // namespace weir
