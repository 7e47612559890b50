#pragma once

#include "common/base/types.h"

namespace weir::resp {

// The commands that a client has sent since it last had all its replies. Stock tools do not say
// that they are loading, so this has to tell. It decides only whether a client that sends too much
// is slowed or refused, and never how old a write is.
class Burst {
 public:
  void Add(bool writes) {
    read_count_ += writes ? 0 : 1;
    if (++count_ < kCountMax) return;
    count_ /= 2;
    read_count_ /= 2;
  }
  // So many commands await their replies now, each of about that size. Returns is_long().
  bool Measure(size_t count, size_t size, size_t unparsed_size) {
    const bool has_several = count + (unparsed_size > 0 ? 1 : 0) > 1;
    is_long_ |= count >= kLongCount || (has_several && count * size + unparsed_size >= kLongSize);
    return is_long_;
  }

  // A loader may look at its work now and then.
  bool hardly_reads() const { return read_count_ * kCommandsPerRead <= count_; }
  // Rather than some requests of a program, which can handle a refusal.
  bool is_long() const { return is_long_; }

 private:
  static constexpr size_t kCountMax = 1024;
  static constexpr size_t kCommandsPerRead = 64;
  static constexpr size_t kLongCount = 128;
  static constexpr size_t kLongSize = 16 * kKiB;

  // Older commands count less and less.
  size_t count_ = 0;
  size_t read_count_ = 0;
  bool is_long_ = false;
};

}  // namespace weir::resp
