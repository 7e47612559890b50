#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "commands/bench/checker.h"

namespace weir::bench {

inline constexpr size_t kValueSizeMin = 10;

// Makes and recognizes values. A value's size and bytes follow from its key's salt and its version,
// and it holds the version near its start, masked by the salt. Its bytes are incompressible, or
// with `json` are invented trip events: one for each 300 bytes of the size, and at least one.
class Values {
 public:
  // Requires kValueSizeMin <= size_min <= size_max.
  Values(size_t size_min, size_t size_max, bool json = false);

  // The view lasts until the next call.
  std::string_view Make(uint64_t salt, Version version);
  // Nothing unless every byte is what Make() gives for this salt and some version.
  std::optional<Version> Recognize(uint64_t salt, std::string_view value);

  double mean_size() const;

 private:
  std::optional<Version> MaskedVersionIn(std::string_view value) const;

  bool json_;
  size_t size_min_;
  size_t size_max_;
  double log_ratio_;
  std::string scratch_;
};

}  // namespace weir::bench
