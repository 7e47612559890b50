#pragma once

#include <array>

#include "common/base/check.h"
#include "common/base/rows.h"
#include "memory/store/record.h"

namespace weir::store {

// Holds one key after another, without allocating.
class KeyBuffer {
 public:
  static constexpr size_t kSizeMax = kDeadlineMark - 1;  // All that a log can hold.

  // NOLINTNEXTLINE(modernize-use-equals-default): that would let `{}` clear the bytes.
  KeyBuffer() {}

  std::string_view view() const { return {bytes_.data(), size_}; }

  void Set(std::string_view key) { SetFrom(0, key); }
  // Keeps the first `kept_size` bytes.
  void SetFrom(size_t kept_size, std::string_view rest) {
    size_ = kept_size + rest.size();
    WEIR_CHECK(size_ <= kSizeMax);
    CopyShort(rest, bytes_.data() + kept_size);
  }

 private:
  size_t size_ = 0;
  std::array<char, kSizeMax> bytes_;
};

}  // namespace weir::store
