#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "common/base/codec.h"

namespace weir {

// The keys from `start` up to but excluding `end`, in byte order. An empty `end` is unbounded.
struct Bounds {
  std::string start;
  std::string end;
  WEIR_FIELDS(start, end)

  bool Contains(std::string_view key) const { return key >= start && (end.empty() || key < end); }
  bool empty() const { return !end.empty() && start >= end; }
  bool EndsBefore(std::string_view other_end) const {
    return !end.empty() && (other_end.empty() || end < other_end);
  }
  Bounds Intersect(const Bounds& other) const {
    return {std::max(start, other.start), EndsBefore(other.end) ? end : other.end};
  }
  bool operator==(const Bounds&) const = default;
};

// Byte order, for containers that are searched with a string_view.
struct KeyLess {
  using is_transparent = void;
  bool operator()(std::string_view a, std::string_view b) const { return a < b; }
};

// The key up to the end of its first "{...}", or the whole key if it has none. Keys of one group
// are adjacent in byte order and the group's name sorts first, so it is a safe place to split.
inline std::string_view GroupOf(std::string_view key) {
  const size_t close = key.find('}', key.find('{'));
  return close == std::string_view::npos ? key : key.substr(0, close + 1);
}

// The least key above all those with the prefix; empty if there is none.
std::string PrefixEnd(std::string prefix);

// A user's bytes, quoted, escaped and shortened for a log line or an error message.
std::string Printable(std::string_view bytes);
// A path, quoted if need be, for a command that a message suggests.
std::string ShellWord(const std::string& text);

}  // namespace weir
