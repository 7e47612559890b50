#include "compute/owner/reads/read_share.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace weir::owner {
namespace {

constexpr Duration kProbePeriod = 250ms;
constexpr Duration kDelayLifetime = 1s;
// For each review. A node that is far behind is out in 1.6 s, and takes 13 s to return.
constexpr int kSteepFall = 8;
constexpr int kFall = 3;
constexpr int kRise = 1;

}  // namespace

bool ReadShare::TakeProbe(Instant now) {
  if (now < std::max(measured_at_, probed_at_) + kProbePeriod) return false;
  probed_at_ = now;
  return true;
}

void ReadShare::Review(Instant now, std::span<ReadShare* const> shares) {
  std::vector<Duration> delays;
  for (ReadShare* share : shares) {
    if (share->lookup_count_ > 0) {
      share->delay_ = std::exchange(share->delay_sum_, {}) / std::exchange(share->lookup_count_, 0);
      share->measured_at_ = now;
    }
    if (now - share->measured_at_ < kDelayLifetime) delays.push_back(share->delay_);
  }
  if (delays.empty()) return;
  std::ranges::sort(delays);
  const Duration usual = delays[(delays.size() - 1) / 4];
  for (ReadShare* share : shares) {
    if (share->delay_ <= usual * 3 / 2 + kMargin) {
      share->size_ = std::min(share->size_ + kRise, kWhole);
    } else if (share->measured_at_ == now) {
      const bool is_far_behind = share->delay_ > 2 * usual + 2 * kMargin;
      share->size_ = std::max(share->size_ - (is_far_behind ? kSteepFall : kFall), 0);
    }
  }
}

}  // namespace weir::owner
