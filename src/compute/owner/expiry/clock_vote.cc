#include "compute/owner/expiry/clock_vote.h"

#include <algorithm>

namespace weir::owner {

void ClockVote::Add(ClockReading reading, size_t votes) {
  const auto [earlier, later] = std::minmax(reading.wall, reading.steady);
  earlier_.insert(std::ranges::upper_bound(earlier_, earlier), votes, earlier);
  later_.insert(std::ranges::upper_bound(later_, later), votes, later);
  if (reading.is_kept) kept_ = std::max(kept_.value_or(reading.steady), reading.steady);
}

std::optional<TimeSpan> ClockVote::Result() const {
  if (earlier_.size() < votes_needed_) return std::nullopt;
  const Duration reached = earlier_[earlier_.size() - votes_needed_];
  const auto earliest = static_cast<UnixMs>(std::min(reached, kept_.value_or(reached)) / 1ms);
  const auto latest = static_cast<UnixMs>(later_[votes_needed_ - 1] / 1ms);
  return TimeSpan{.earliest = earliest, .latest = latest + 1, .disputed = latest - earliest};
}

}  // namespace weir::owner
