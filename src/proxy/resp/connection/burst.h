#pragma once

#include "common/base/types.h"

namespace weir::resp {

// The commands that a client has sent since it last had all its replies. Stock tools do not say
// that they are loading, so this has to tell.
class Burst {
 public:
  static constexpr size_t kLongCount = 128;

  void Add(bool writes, size_t size) {
    size_ += size;
    read_count_ += writes ? 0 : 1;
    if (++count_ < kCountMax) return;
    count_ /= 2;
    read_count_ /= 2;
  }

  // A loader may look at its work now and then.
  bool hardly_reads() const { return read_count_ * kCommandsPerRead <= count_; }
  // Rather than one request of a program, which can handle a refusal.
  bool is_long(size_t unparsed_size) const {
    return count_ >= kLongCount ||
           ((count_ > 1 || unparsed_size > 0) && size_ + unparsed_size >= kLongSize);
  }

 private:
  static constexpr size_t kCountMax = 1024;
  static constexpr size_t kCommandsPerRead = 64;
  static constexpr size_t kLongSize = 16 * kKiB;

  // Older commands count less and less.
  size_t count_ = 0;
  size_t read_count_ = 0;
  size_t size_ = 0;
};

}  // namespace weir::resp
