#include "compute/planner/strain.h"

#include <cmath>

namespace weir::control {
namespace {

using Seconds = std::chrono::duration<double>;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr Seconds kSmoothingTime = 2s;
// So that one stall does not look like a queue.
constexpr Duration kExcessMax = 40ms;
// Against the median lane's excess.
constexpr double kToleratedFactor = 1.5;
constexpr double kToleratedMs = 3;
// A lane that keeps up runs out of input more often than this.
constexpr double kQueueMsMax = 10;

constexpr double kHandicapPerSecond = 0.05;
constexpr double kHandicapMax = 0.6;
constexpr Seconds kFadingTime = 3min;

}  // namespace

void Strain::Observe(Instant now, const Survey& survey,
                     absl::FunctionRef<bool(const LaneId&)> is_busy) {
  const Seconds elapsed = std::min<Duration>(now - std::exchange(observed_at_, now), 500ms);
  auto earlier = std::exchange(lanes_, {});
  std::vector<double> excesses;
  for (const LaneAnswer& answer : survey.lanes) {
    if (!answer.reply) continue;
    const std::pair key(answer.lane_id.node, answer.lane_id.lane);
    Lane& lane = lanes_[key] = earlier[key];
    lane.least = std::min(lane.least, answer.delay);
    const Milliseconds excess = std::min(answer.delay - lane.least, kExcessMax);
    const double kept = std::exp(-elapsed / kSmoothingTime);
    lane.excess_ms = std::lerp(excess.count(), lane.excess_ms, kept);
    const Milliseconds queue =
        std::min<Milliseconds>(answer.reply->behind_for_us * 1us, kExcessMax);
    lane.queue_ms = std::lerp(queue.count(), lane.queue_ms, kept);
    excesses.push_back(lane.excess_ms);
  }
  if (excesses.empty()) return;
  const auto median = excesses.begin() + (std::ssize(excesses) - 1) / 2;
  std::ranges::nth_element(excesses, median);
  size_t busy_count = 0;
  size_t behind_count = 0;
  for (const LaneAnswer& answer : survey.lanes) {
    if (!answer.reply) continue;
    Lane& lane = lanes_.at({answer.lane_id.node, answer.lane_id.lane});
    lane.strained =
        lane.excess_ms > kToleratedFactor * *median + kToleratedMs && is_busy(answer.lane_id);
    busy_count += is_busy(answer.lane_id);
    behind_count += is_busy(answer.lane_id) && lane.queue_ms > kQueueMsMax;
    const bool overloaded = lane.strained && lane.queue_ms > kQueueMsMax;
    lane.handicap =
        overloaded ? std::min(lane.handicap + kHandicapPerSecond * elapsed.count(), kHandicapMax)
                   : lane.handicap * std::exp(-elapsed / kFadingTime);
  }
  has_headroom_ = 3 * behind_count <= busy_count;
}

}  // namespace weir::control
