#include "protocol/pool/free_list.h"

#include <algorithm>
#include <bit>

namespace weir::pool {
namespace {

size_t OrderOf(size_t size) { return std::countr_zero(size); }

}  // namespace

void FreeList::Put(std::span<char> bytes) {
  while (!bytes.empty()) {
    const size_t alignment = size_t{1} << OrderOf(reinterpret_cast<uintptr_t>(bytes.data()));
    const size_t size = std::min(alignment, std::bit_floor(bytes.size()));
    PutBlock(bytes.first(size));
    bytes = bytes.subspan(size);
  }
}

void FreeList::PutBlock(std::span<char> block) {
  bytes_ += block.size();
  char* start = block.data();
  for (size_t size = block.size();; size *= 2) {
    const bool upper_half = (reinterpret_cast<uintptr_t>(start) & size) != 0;
    char* buddy = upper_half ? start - size : start + size;
    if (blocks_[OrderOf(size)].erase(buddy) == 0) {
      blocks_[OrderOf(size)].insert(start);
      return;
    }
    start = std::min(start, buddy);
  }
}

std::span<char> FreeList::Take(size_t size) {
  for (size_t order = OrderOf(std::bit_ceil(size)); order < kOrderCount; ++order) {
    if (blocks_[order].empty()) continue;
    const std::span<char> found = Pop(order);
    Put(found.subspan(size));
    return found.first(size);
  }
  return {};
}

std::span<char> FreeList::TakeSmallerThan(size_t size) {
  for (size_t order = OrderOf(size); order-- > 0;) {
    if (!blocks_[order].empty()) return Pop(order);
  }
  return {};
}

size_t FreeList::BytesInBlocksFrom(size_t size) const {
  size_t total = 0;
  for (size_t order = OrderOf(size); order < kOrderCount; ++order) {
    total += blocks_[order].size() << order;
  }
  return total;
}

std::span<char> FreeList::Pop(size_t order) {
  const std::span<char> block(*blocks_[order].begin(), size_t{1} << order);
  blocks_[order].erase(blocks_[order].begin());
  bytes_ -= block.size();
  return block;
}

}  // namespace weir::pool
