#pragma once

#include <algorithm>
#include <array>

#include "common/base/buffer.h"

namespace weir {

// Bytes that a call keeps for a while. Up to kInlineSize bytes need no allocation.
template <size_t kInlineSize>
class KeptBytes {
 public:
  // Returns where the bytes now are.
  std::string_view Copy(std::string_view bytes) {
    if (bytes.size() > kInlineSize) {
      large_.Append(bytes);
      return large_.view();
    }
    // A memcpy of bounded size would be compiled to a slow string instruction.
    std::copy(bytes.begin(), bytes.end(), small_.data());
    return {small_.data(), bytes.size()};
  }
  // Room for the caller to fill.
  char* Make(size_t size) { return size > kInlineSize ? large_.Extend(size) : small_.data(); }
  void Drop() { large_ = {}; }

 private:
  Buffer large_;
  std::array<char, kInlineSize> small_;
};

}  // namespace weir
