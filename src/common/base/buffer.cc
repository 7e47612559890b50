#include "common/base/buffer.h"

#include <algorithm>

namespace weir {
namespace {

// A large value has a few fields ahead of it, and a few behind, for which it should not be moved.
constexpr size_t kLargeSize = 4096;
constexpr size_t kTrailerSize = 256;

}  // namespace

void Buffer::Grow(size_t count) {
  const size_t held = size();
  // Sliding is worth it only if it frees as much as it moves; otherwise it would be quadratic.
  if (begin_ >= held && capacity_ - held >= count) {
    CopyBytes(view(), storage_.get());
  } else {
    const size_t spare = held > 0 && count >= kLargeSize ? kTrailerSize : 0;
    capacity_ = std::max({held + count + spare, 2 * held, size_t{64}});
    auto larger = std::make_unique_for_overwrite<char[]>(capacity_);
    CopyBytes(view(), larger.get());
    storage_ = std::move(larger);
  }
  begin_ = 0;
  end_ = held;
}

}  // namespace weir
