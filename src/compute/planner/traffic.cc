#include "compute/planner/traffic.h"

#include <cmath>

namespace weir::control {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kSmoothingTime = 1s;
constexpr Duration kLastingTime = 8s;
// Over less than this, one batch more or less would distort a rate.
constexpr Duration kSampleTimeMin = 100ms;
// A split is futile if it leaves less than this share of the load to one part.
constexpr double kUsefulShareMin = 0.1;
// The cooldown after the first futile split. Each further one makes it four times as long.
constexpr Duration kFirstCooldown = 1s;
constexpr int kFutileSplitsMax = 6;
// Random keys rise this often in a row once in 40,000 tries.
constexpr int kRisesMin = 7;

}  // namespace

void Traffic::Observe(Instant now, const ClusterView& cluster_view) {
  ranges_.Follow(cluster_view);
  total_rate_ = 0;
  active_ = false;
  History* lower = nullptr;
  std::string lower_key;  // Its busy key as of the last look.
  for (const RangeView& view : cluster_view.ranges) {
    History& history = ranges_.at(view.id());
    if (!std::exchange(history.is_new, false)) {
      const Bounds& before = history.route.range.bounds;
      if (before != view.bounds()) {
        const bool split = before.Intersect(view.bounds()) == view.bounds();
        if (split) history.rate /= 2;
        history.on_trial = std::exchange(history.measured, false) && split;
      }
    } else if (lower != nullptr) {
      if (lower->on_trial) history.rate = lower->rate;
      if (lower_key >= view.bounds().start) history.rises = std::exchange(lower->rises, 0);
    }
    lower_key = history.busy_key;
    FollowBusyKey(view, history);
    Sample(now, view, history);
    if (lower != nullptr && lower->on_trial && lower->measured && history.measured) {
      Judge(now, *lower, history);
    }
    history.below_on_trial = lower != nullptr && lower->on_trial;
    lower = &history;
    total_rate_ += history.rate;
  }
}

void Traffic::Sample(Instant now, const RangeView& view, History& history) {
  if (view.served == nullptr || history.route != view.route) {
    history.operations.reset();
    history.route = view.route;
  }
  if (view.served == nullptr) return;
  const uint64_t operations = view.served->writes + view.served->reads;
  if (history.operations && operations >= *history.operations) {
    active_ |= operations > *history.operations;
    const Seconds elapsed = now - history.reported_at;
    if (elapsed < kSampleTimeMin) return;
    const double rate = static_cast<double>(operations - *history.operations) / elapsed.count();
    const double kept = history.measured ? std::exp(-(elapsed / kSmoothingTime)) : 0;
    history.rate = kept * history.rate + (1 - kept) * rate;
    const Duration before = history.measured ? std::min(history.measured_for, kLastingTime) : 0s;
    history.measured_for = before + (now - history.reported_at);
    history.lasting_rate += (rate - history.lasting_rate) * (elapsed / history.measured_for);
    history.measured = true;
  }
  history.operations = operations;
  history.reported_at = now;
}

void Traffic::FollowBusyKey(const RangeView& view, History& history) {
  if (view.served == nullptr || view.served->busy_key.empty()) return;
  const std::string& key = view.served->busy_key;
  const std::string before = std::exchange(history.busy_key, key);
  // A split lowers the median, and that is no fall.
  if (before.empty() || key == before || history.route.range.bounds != view.bounds()) return;
  // A long ascent outlasts a fall or two.
  const int after_fall = history.rises >= kRisesMin ? history.rises - kRisesMin / 2 : 0;
  history.rises = key > before ? std::min(history.rises + 1, 2 * kRisesMin) : after_fall;
}

bool Traffic::Ascends(RangeId range) const { return ranges_.at(range).rises >= kRisesMin; }

void Traffic::Judge(Instant now, History& lower, History& upper) {
  lower.on_trial = false;
  const int futile_before = std::exchange(lower.futile_splits, 0);
  // An ascending load is divided only until it has left the lower part.
  const bool ascends = upper.rises >= kRisesMin;
  if (ascends) {
    lower.cooldown_end = now + 2 * kFirstCooldown;
  } else if (std::min(lower.rate, upper.rate) >= kUsefulShareMin * (lower.rate + upper.rate)) {
    return;
  }
  History& hot = lower.rate > upper.rate && !ascends ? lower : upper;
  hot.futile_splits = std::min(futile_before + 1, kFutileSplitsMax);
  hot.cooldown_end = now + kFirstCooldown * (1 << (2 * (hot.futile_splits - 1)));
}

bool Traffic::WorthSplitting(Instant now, RangeId range) const {
  const History& history = ranges_.at(range);
  return history.measured && !history.on_trial && !history.below_on_trial &&
         now >= history.cooldown_end;
}

}  // namespace weir::control
