#include "commands/bench/values.h"

#include <algorithm>
#include <cmath>

#include "commands/bench/random.h"
#include "common/base/codec.h"

namespace weir::bench {

Values::Values(size_t size_min, size_t size_max)
    : size_min_(size_min),
      size_max_(size_max),
      log_ratio_(std::log((size_max + 1.0) / size_min)),
      scratch_(size_max + 2 * sizeof(uint64_t), '\0') {}

std::string_view Values::Make(uint64_t salt, Version version) {
  Random random(Scramble(salt + version));
  size_t size = size_min_;
  if (size_max_ != size_min_) {
    size = std::min<size_t>(size_min_ * std::exp(log_ratio_ * random.Fraction()), size_max_);
  }
  char* bytes = scratch_.data();
  for (size_t offset = 0; offset < size; offset += 2 * sizeof(uint64_t)) {
    Save(bytes + offset, random.Next());
    Save(bytes + offset + sizeof(uint64_t), random.Next());
  }
  Save(bytes, version ^ static_cast<Version>(salt));
  return {bytes, size};
}

std::optional<Version> Values::Recognize(uint64_t salt, std::string_view value) {
  if (value.size() < sizeof(Version)) return std::nullopt;
  const Version version = Load<Version>(&value.front()) ^ static_cast<Version>(salt);
  if (version == kAbsent || value != Make(salt, version)) return std::nullopt;
  return version;
}

double Values::mean_size() const { return (size_max_ + 1.0 - size_min_) / log_ratio_; }

}  // namespace weir::bench
