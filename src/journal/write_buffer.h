#pragma once

#include <sys/mman.h>

#include <bit>
#include <memory>
#include <span>

#include "base/check.h"
#include "io/disk.h"

namespace weir::journal {

// Memory that suits File::Write(). Unless it is small it lies in huge pages, as a direct write pins
// each page and gives the device a list of them.
class WriteBuffer {
 public:
  WriteBuffer() = default;
  WriteBuffer(const WriteBuffer&) = delete;
  ~WriteBuffer() { Free(); }

  char* data() const { return usable_.data(); }
  size_t size() const { return usable_.size(); }

  // If it has to grow, the contents are lost.
  void Reserve(size_t size) {
    if (size <= usable_.size()) return;
    Free();
    const bool huge = size > kSmallSize;
    const size_t alignment = huge ? kHugePageSize : io::kSectorSize;
    size = std::max(std::bit_ceil(size), huge ? kHugePageSize : kSmallSize);
    size_t mapped = size + alignment;
    void* start = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    WEIR_CHECK(start != MAP_FAILED);
    mapping_ = {static_cast<char*>(start), mapped};
    usable_ = {static_cast<char*>(std::align(alignment, size, start, mapped)), size};
    if (huge) madvise(usable_.data(), size, MADV_HUGEPAGE);
  }

 private:
  static constexpr size_t kSmallSize = 64 * kKiB;
  static constexpr size_t kHugePageSize = 2 * kMiB;

  void Free() {
    if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
  }

  std::span<char> mapping_;
  std::span<char> usable_;
};

}  // namespace weir::journal
