#pragma once

#include <utility>

#include "common/base/quota.h"
#include "weir/types.h"

namespace weir::client {

// Bounds the operations that a router has in flight, and the bytes that they keep.
class Allowance {
 public:
  // One operation is allowed for this many bytes. It takes about half as many itself.
  static constexpr size_t kBytesPerOperation = 2 * kKiB;
  // Unless it is given another.
  static constexpr size_t kByteCountMax = 512 * kMiB;
  static constexpr size_t kOperationCountMax = kByteCountMax / kBytesPerOperation;
  static constexpr Status kExhausted{Status::Code::kBusy, "this client has too much in flight"};

  // One operation's part, given back on destruction.
  class Share {
   public:
    Share(Allowance& whole, size_t size) : whole_(&whole), size_(size) {
      ++whole.operation_count_;
      whole.byte_count_ += size;
    }
    Share(Share&& other) noexcept
        : whole_(std::exchange(other.whole_, nullptr)), size_(other.size_) {}
    ~Share() { Return(); }

    size_t size() const { return size_; }
    // For a further operation that this one needs.
    Share Another(size_t size) const { return {*whole_, size}; }
    // Large answers leave an eighth to the other operations.
    [[nodiscard]] bool Grow(size_t size) {
      size_ += size;
      whole_->byte_count_ += size;
      const size_t most = whole_->byte_count_max_;
      return whole_->byte_count_ <= (size_ <= Quota::kSmallSize ? most : most - most / 8);
    }
    void Shrink(size_t size) {
      size_ -= size;
      whole_->byte_count_ -= size;
    }
    // Called before the operation's callback, so that the callback has room for another.
    void Return() {
      if (whole_ == nullptr) return;
      --whole_->operation_count_;
      std::exchange(whole_, nullptr)->byte_count_ -= size_;
    }

   private:
    Allowance* whole_;
    size_t size_;
  };

  explicit Allowance(size_t byte_count_max = kByteCountMax) : byte_count_max_(byte_count_max) {}

  bool HasRoom(size_t size) const {
    return operation_count_ < byte_count_max_ / kBytesPerOperation &&
           byte_count_ + size <= byte_count_max_;
  }
  // Likewise, if an eighth is left to other operations.
  bool HasSpareRoom(size_t size) const {
    const size_t most = byte_count_max_ - byte_count_max_ / 8;
    return operation_count_ < most / kBytesPerOperation && byte_count_ + size <= most;
  }
  bool unused() const { return operation_count_ == 0; }

 private:
  const size_t byte_count_max_;
  size_t operation_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace weir::client
