#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace weir::resp {

// A queue whose items are numbered in the order in which they came. Pushing may move them.
template <class T>
class Ring {
 public:
  // The item is as the last one in its place was left.
  T& Push() {
    if (size() == capacity_) Grow();
    return (*this)[end_++];
  }
  void Pop() { ++front_; }
  // These two require that it is empty.
  void SkipTo(uint64_t number) { front_ = end_ = number; }
  void Trim() {
    if (capacity_ * sizeof(T) <= kKeptSize) return;
    items_ = std::vector<T>();
    capacity_ = 0;
  }

  T& operator[](uint64_t number) { return items_[number & (capacity_ - 1)]; }
  const T& operator[](uint64_t number) const { return items_[number & (capacity_ - 1)]; }
  // All items in order.
  std::array<std::span<const T>, 2> runs() const {
    if (empty()) return {};
    const size_t first = front_ & (capacity_ - 1);
    const size_t count = std::min(size(), capacity_ - first);
    return {std::span(items_).subspan(first, count), std::span(items_).first(size() - count)};
  }

  uint64_t front_number() const { return front_; }
  uint64_t end_number() const { return end_; }
  size_t size() const { return end_ - front_; }
  bool empty() const { return front_ == end_; }

 private:
  static constexpr size_t kKeptSize = 256;

  void Grow() {
    std::vector<T> items(std::max<size_t>(2 * capacity_, 4));
    for (uint64_t number = front_; number < end_; ++number)
      items[number & (items.size() - 1)] = std::move((*this)[number]);
    items_ = std::move(items);
    capacity_ = items_.size();
  }

  std::vector<T> items_;
  size_t capacity_ = 0;
  uint64_t front_ = 0;
  uint64_t end_ = 0;
};

}  // namespace weir::resp
