#pragma once

#include <cstring>
#include <memory>
#include <string_view>
#include <utility>

#include "common/base/copy.h"
#include "common/base/prefetch.h"

namespace weir {

// A growable queue of bytes that, unlike std::string, does not clear the space it hands out.
// Growing moves the bytes, so keep offsets rather than pointers across a call that adds some.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    storage_ = std::move(other.storage_);
    begin_ = std::exchange(other.begin_, 0);
    end_ = std::exchange(other.end_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  char* data() { return storage_.get() + begin_; }
  std::string_view view() const { return {storage_.get() + begin_, size()}; }
  size_t size() const { return end_ - begin_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return begin_ == end_; }

  // Returns room for `count` bytes at the end. Commit() adds those that were filled.
  char* Reserve(size_t count) {
    if (capacity_ - end_ < count) Grow(count);
    return storage_.get() + end_;
  }
  void Commit(size_t count) { end_ += count; }

  char* Extend(size_t count) {
    char* room = Reserve(count);
    Commit(count);
    return room;
  }
  void Append(std::string_view bytes) { CopyBytes(bytes, Extend(bytes.size())); }

  // After `count` bytes were added, gets as many ready that lie a little further on.
  void PrefetchRoom(size_t count) const {
    constexpr size_t kDistance = 8 * kCacheLineSize;
    if (count > kDistance || capacity_ - end_ < kDistance) return;
    PrefetchForWrite(storage_.get() + end_ + kDistance - count, count);
  }

  // Drops bytes from the front.
  void Consume(size_t count) {
    begin_ += count;
    if (empty()) Clear();
  }
  void Truncate(size_t size) { end_ = begin_ + size; }
  void Clear() { begin_ = end_ = 0; }

 private:
  void Grow(size_t count);

  std::unique_ptr<char[]> storage_;
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t capacity_ = 0;
};

}  // namespace weir
