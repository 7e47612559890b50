#include "replica/spare_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace weir::replica {
namespace {

constexpr Duration kPeakWindow = 10s;

}  // namespace

uint64_t RecentPeak::With(uint64_t value, Instant now) {
  if (now >= window_end_) {
    peaks_ = {0, now < window_end_ + kPeakWindow ? peaks_[0] : 0};
    window_end_ = now + kPeakWindow;
  }
  peaks_[0] = std::max(peaks_[0], value);
  return std::ranges::max(peaks_);
}

void SpareKeeper::Look(uint64_t used_bytes, uint64_t spare_bytes_max) {
  allowance_ = std::min(peak_.With(used_bytes, loop_.now()) - used_bytes, spare_bytes_max);
  keeping_ = spare_bytes_max > 0;
  disk_.SetKeeping(keeping_);
  DropExcess();
}

// One at a time, which leaves the device to the journal in between.
void SpareKeeper::DropExcess() {
  if (offloader_.size() > 0 || disk_.spare_bytes() <= allowance_) return;
  offloader_.Run(
      executor_, [this] { return disk_.DropSpare(); },
      [this](const absl::Status& status) {
        if (!status.ok()) spdlog::warn("a spare file stays: {}", std::string(status.message()));
        DropExcess();
      });
}

}  // namespace weir::replica
