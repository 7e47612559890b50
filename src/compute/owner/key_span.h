#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <tuple>

#include "common/base/keys.h"

namespace weir::owner {

// A stretch of keys, which points into them. It tells keys apart by their first bytes only, so two
// spans may seem to overlap that do not, but never the reverse.
class KeySpan {
 public:
  // An empty `end` is unbounded.
  static KeySpan UpTo(std::string_view start, std::string_view end) {
    return {start, end, /*has_end=*/end.size() >= kEdgeSizeMax};
  }
  static KeySpan Through(std::string_view first, std::string_view last) {
    return {first, last, /*has_end=*/true};
  }

  // Of both, and all between them.
  static KeySpan Around(const KeySpan& one, const KeySpan& other) {
    const auto reach = [](const KeySpan& span) {
      return std::tuple(!span.has_end_ && span.end_.empty(), span.end_, span.has_end_);
    };
    const KeySpan& higher = reach(one) < reach(other) ? other : one;
    return {std::min(one.start_, other.start_), higher.end_, higher.has_end_};
  }

  std::string_view start() const { return start_; }
  // How many bytes its two ends begin with alike.
  size_t shared_size() const { return std::ranges::mismatch(start_, end_).in1 - start_.begin(); }
  // For UpTo().
  Bounds ToBounds() const {
    return {std::string(start_), std::string(end_) + std::string(has_end_ ? 1 : 0, '\0')};
  }
  bool Overlaps(const KeySpan& other) const { return Reaches(other) && other.Reaches(*this); }
  bool operator==(const KeySpan& other) const = default;

 private:
  friend class KeptKeySpan;

  static constexpr size_t kEdgeSizeMax = 79;

  KeySpan(std::string_view start, std::string_view end, bool has_end)
      : start_(start.substr(0, kEdgeSizeMax)),
        end_(end.substr(0, kEdgeSizeMax)),
        has_end_(has_end) {}

  bool Reaches(const KeySpan& other) const {
    return has_end_ ? other.start_ <= end_ : end_.empty() || other.start_ < end_;
  }

  std::string_view start_;
  std::string_view end_;
  bool has_end_;  // The end is one of its keys.
};

// A copy of one, which needs no allocation. A single key is copied once.
class KeptKeySpan {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
  explicit KeptKeySpan(const KeySpan& span)
      : start_size_(static_cast<uint8_t>(span.start_.size())),
        end_size_(static_cast<uint8_t>(span.end_.size())),
        end_offset_(
            span.end_.data() == span.start_.data() && end_size_ <= start_size_ ? 0 : start_size_),
        has_end_(span.has_end_) {
    std::ranges::copy(span.start_, bytes_.data());
    if (end_offset_ + end_size_ > start_size_)
      std::ranges::copy(span.end_, bytes_.data() + end_offset_);
  }

  KeySpan view() const {
    return {{bytes_.data(), start_size_}, {bytes_.data() + end_offset_, end_size_}, has_end_};
  }

 private:
  uint8_t start_size_;
  uint8_t end_size_;
  uint8_t end_offset_;
  bool has_end_;
  std::array<char, 2 * KeySpan::kEdgeSizeMax> bytes_;
};

}  // namespace weir::owner
