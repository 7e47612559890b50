#pragma once

#include <array>
#include <string_view>

#include "common/base/keys.h"

namespace weir::owner {

// A stretch of keys, kept without an allocation. It tells keys apart by their first bytes only, so
// two spans may seem to overlap that do not, but never the reverse.
class KeySpan {
 public:
  // An empty `end` is unbounded.
  static KeySpan UpTo(std::string_view start, std::string_view end) {
    return {start, end, /*has_end=*/end.size() >= Edge::kSizeMax};
  }
  static KeySpan Through(std::string_view first, std::string_view last) {
    return {first, last, /*has_end=*/true};
  }

  bool Overlaps(const KeySpan& other) const { return Reaches(other) && other.Reaches(*this); }
  bool operator==(const KeySpan& other) const {
    return start_.view() == other.start_.view() && end_.view() == other.end_.view() &&
           has_end_ == other.has_end_;
  }

 private:
  class Edge {
   public:
    static constexpr size_t kSizeMax = 79;

    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
    explicit Edge(std::string_view key) {
      size_ = static_cast<uint8_t>(key.copy(bytes_.data(), kSizeMax));
    }
    std::string_view view() const { return {bytes_.data(), size_}; }

   private:
    uint8_t size_;
    std::array<char, kSizeMax> bytes_;
  };

  KeySpan(std::string_view start, std::string_view end, bool has_end)
      : has_end_(has_end), start_(start), end_(end) {}

  bool Reaches(const KeySpan& other) const {
    const std::string_view key = other.start_.view();
    return has_end_ ? key <= end_.view() : end_.view().empty() || key < end_.view();
  }

  bool has_end_;  // The end is one of its keys.
  Edge start_;
  Edge end_;
};

}  // namespace weir::owner
