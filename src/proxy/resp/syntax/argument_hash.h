#pragma once

#include <string>
#include <string_view>

#include "common/base/hash.h"

namespace weir::resp {

// The hash of a command's arguments. It is the same however their bytes are divided into pieces.
class ArgumentHash {
 public:
  void Add(std::string_view piece, bool ends_argument = true) {
    while (begun_.size() + piece.size() >= kBlockSize) {
      const std::string_view rest = piece.substr(0, kBlockSize - begun_.size());
      piece.remove_prefix(rest.size());
      EndBlock(rest);
    }
    ends_argument ? EndBlock(piece) : void(begun_ += piece);
  }

  uint64_t value() const { return value_; }

 private:
  // The last block of each argument is shorter, and may be empty.
  static constexpr size_t kBlockSize = 1024;

  void EndBlock(std::string_view rest) {
    value_ = Hash(begun_.empty() ? rest : std::string_view(begun_ += rest), value_);
    begun_.clear();
  }

  uint64_t value_ = 0;
  std::string begun_;
};

}  // namespace weir::resp
