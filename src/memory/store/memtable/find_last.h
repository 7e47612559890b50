#pragma once

#include <cstddef>
#include <limits>
#include <optional>
#include <vector>

namespace weir::store {

// The place of the last of the first `end` tags that equals this one.
template <class Tag>
std::optional<size_t> FindLast(const std::vector<Tag>& tags, size_t end, Tag tag) {
  constexpr size_t kStride = 32;  // The compiler compares several of these at once.
  for (; end >= kStride; end -= kStride) {
    const Tag* stride = &tags[end - kStride];
    Tag any = 0;
    for (size_t i = 0; i < kStride; ++i)
      any |= stride[i] == tag ? std::numeric_limits<Tag>::max() : 0;
    if (any != 0) break;
  }
  while (end-- > 0) {
    if (tags[end] == tag) return end;
  }
  return std::nullopt;
}

}  // namespace weir::store
