#pragma once

#include <cstddef>
#include <optional>
#include <vector>

namespace weir::store {

// Lowers `end` by whole strides that lack the tag. The compiler compares several tags at once.
template <size_t Stride, class Tag>
size_t SkipStrides(const Tag* tags, size_t end, Tag tag) {
  for (; end >= Stride; end -= Stride) {
    const Tag* stride = tags + end - Stride;
    Tag count = 0;
    for (size_t i = 0; i < Stride; ++i) count += static_cast<Tag>(stride[i] == tag);
    if (count != 0) break;
  }
  return end;
}

// The place of the last of the first `end` tags that equals this one.
template <class Tag>
[[gnu::always_inline]] inline std::optional<size_t> FindLast(const std::vector<Tag>& tags,
                                                             size_t end, Tag tag) {
  end = SkipStrides<16>(tags.data(), SkipStrides<128>(tags.data(), end, tag), tag);
  while (end-- > 0) {
    if (tags[end] == tag) return end;
  }
  return std::nullopt;
}

}  // namespace weir::store
