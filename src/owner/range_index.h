#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"

namespace weir::owner {

// Values in the order of their keys, which may repeat. Every request searches it, so the keys'
// first bytes lie in one array and are compared as numbers.
template <class T>
class RangeIndex {
 public:
  // Behind any with the same key.
  void Add(std::string_view key, T value) {
    const size_t index = CountUpTo(key);
    heads_.insert(heads_.begin() + index, HeadOf(key));
    keys_.emplace(keys_.begin() + index, key);
    values_.insert(values_.begin() + index, value);
  }

  // Requires that it is there.
  void Remove(T value) {
    const size_t index = std::ranges::find(values_, value) - values_.begin();
    heads_.erase(heads_.begin() + index);
    keys_.erase(keys_.begin() + index);
    values_.erase(values_.begin() + index);
  }

  size_t CountBelow(std::string_view key) const { return Count(key, std::less()); }
  size_t CountUpTo(std::string_view key) const { return Count(key, std::less_equal()); }
  std::span<const T> values() const { return values_; }

 private:
  // Big-endian, and padded with zeros.
  using Head = std::array<uint64_t, 4>;

  static Head HeadOf(std::string_view key) {
    Head head{};
    key.copy(reinterpret_cast<char*>(head.data()), sizeof head);
    for (uint64_t& word : head) word = __builtin_bswap64(word);
    return head;
  }

  template <class Before>
  size_t Count(std::string_view key, Before before) const {
    const Head sought = HeadOf(key);
    const auto is_before = [&](const Head& head) {
      for (size_t i = 0; i < head.size(); ++i) {
        if (head[i] != sought[i]) return head[i] < sought[i];
      }
      return before(keys_[&head - heads_.data()], key);
    };
    return std::ranges::partition_point(heads_, is_before) - heads_.begin();
  }

  std::vector<Head> heads_;
  std::vector<std::string> keys_;
  std::vector<T> values_;
};

}  // namespace weir::owner
