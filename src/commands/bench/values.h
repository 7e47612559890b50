#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "commands/bench/checker.h"

namespace weir::bench {

inline constexpr size_t kValueSizeMin = 10;

// Makes and recognizes incompressible values. A value's size and bytes follow from its key's salt
// and its version, and its first four bytes hold the version, masked by the salt.
class Values {
 public:
  // Requires kValueSizeMin <= size_min <= size_max.
  Values(size_t size_min, size_t size_max);

  // The view lasts until the next call.
  std::string_view Make(uint64_t salt, Version version);
  // Nothing unless every byte is what Make() gives for this salt and some version.
  std::optional<Version> Recognize(uint64_t salt, std::string_view value);

  double mean_size() const;

 private:
  size_t size_min_;
  size_t size_max_;
  double log_ratio_;
  std::string scratch_;
};

}  // namespace weir::bench
