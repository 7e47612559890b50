#include "compute/owner/expiry/clock_vote.h"

#include <algorithm>

namespace weir::owner {

void ClockVote::Add(ClockReading reading, size_t votes) {
  walls_.insert(std::ranges::upper_bound(walls_, reading.wall), votes, reading.wall);
  reached_ = std::max(reached_, std::min(reading.wall, reading.steady));
  not_passed_ = std::min(not_passed_, std::max(reading.wall, reading.steady));
}

std::optional<TimeSpan> ClockVote::Result() const {
  if (walls_.size() < votes_needed_) return std::nullopt;
  const Duration earliest = std::min(walls_[walls_.size() - votes_needed_], reached_);
  const Duration latest = std::max({walls_[votes_needed_ - 1], not_passed_, earliest});
  return TimeSpan{static_cast<UnixMs>(earliest / 1ms), static_cast<UnixMs>(latest / 1ms) + 1};
}

Duration ClockVote::HeldBack() const {
  if (walls_.size() < votes_needed_) return {};
  return std::max(walls_[walls_.size() - votes_needed_] - reached_, Duration{});
}

}  // namespace weir::owner
