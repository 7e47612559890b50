#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <span>

namespace weir::pool {

// A buddy system's free blocks: each is a power of two in size and aligned to that size. It never
// touches them, so they need not be resident. Not thread-safe.
class FreeList {
 public:
  // Adds the bytes as few blocks, and joins those with their free neighbours.
  void Put(std::span<char> bytes);
  // Cuts that much from the start of the smallest block that has it. Empty if there is none.
  std::span<char> Take(size_t size);
  // Removes the largest block that is smaller than `size`. Empty if there is none.
  std::span<char> TakeSmallerThan(size_t size);

  size_t bytes() const { return bytes_; }
  // The part of that which lies in blocks of `size` or more.
  size_t BytesInBlocksFrom(size_t size) const;

 private:
  static constexpr size_t kOrderCount = 48;

  void PutBlock(std::span<char> block);
  std::span<char> Pop(size_t order);

  // By the logarithm of their size. Taking the lowest address first keeps live blocks together.
  std::array<absl::btree_set<char*>, kOrderCount> blocks_;
  size_t bytes_ = 0;
};

}  // namespace weir::pool
