#include "compute/planner/traffic.h"

#include <cmath>
#include <numeric>

namespace weir::control {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kMeasurementMin = 25ms;
constexpr double kPresentSeconds = 1;
constexpr double kUsualRateSeconds = 4;
constexpr double kEvidenceMax = 30;
// With less evidence than this, a share is the plain mean of all measurements.
constexpr double kYoungEvidence = 2;
// What a sample's word on the parts of a split is worth, or a shift's on itself.
constexpr double kGuessEvidence = 1;
// A swamped lane serves less than it is offered.
constexpr double kSurgeEvidence = 0.1;

// A load has shifted beyond this factor, and this part of a lane's fair share.
constexpr double kShiftFactor = 1.6;
constexpr double kShiftMargin = 0.03;
constexpr Duration kShiftTime = 3s;
// Below this sum of all shares, the rest of the load is taken to have shifted.
constexpr double kExplainedShareMin = 0.7;
// A shift swamps a lane that is this busy, if it adds that part of a fair share. The lane's other
// ranges must have risen that many times less, or it is just the burst after a stall.
constexpr uint32_t kSwampedBusyPercent = 50;
constexpr double kSurgeShareMin = 0.5;
constexpr double kSurgeFactor = 2.5;
constexpr double kComparableShareMin = 0.05;
// For so long after a move, a range's burst is of the requests that have waited for that.
constexpr Duration kCatchUpTime = 1s;

// Two rises that pass within the first time, and lie within the second, make the planner wary for
// the third. It then believes a rise after the fourth.
constexpr Duration kPassingTime = 10s;
constexpr Duration kPassingMemory = 1min;
constexpr Duration kWaryTime = 5min;
constexpr Duration kWaryShiftTime = 15s;
constexpr double kPassedFactor = 0.25;
// Rises that begin within this time count as one.
constexpr Duration kRiseTime = 1s;

// The shares outlast a pause this long, or a change of the ranges that long after the load.
constexpr Duration kPauseMax = 1min;
constexpr Duration kLateSplitTime = 5s;

// Long enough to see whether a new load ascends.
constexpr Duration kFirstCutDelay = 2s;
constexpr Duration kIndivisibleTime = 5s;
constexpr Duration kRetryTime = 100ms;
constexpr Duration kSampleLifetime = 2s;
// A part of a split needs a new sample below the first. A range needs the second of any sample.
constexpr size_t kInheritedSliceCountMin = 24;
constexpr size_t kSliceCountMin = 4;
// Between the lower and the upper half of a sample. Ascending keys give 50.
constexpr double kLatenessGapMax = 25;
// Random keys rise this often in a row once in 40,000 tries.
constexpr int kRisesMin = 7;

using Slice = wire::SampleLoad::Slice;

// Even within the sample, the load was on its way to other keys.
bool Drifts(std::span<const Slice> slices) {
  const auto mean = [](std::span<const Slice> half) {
    return std::transform_reduce(half.begin(), half.end(), 0.0, std::plus(),
                                 std::mem_fn(&Slice::lateness)) /
           static_cast<double>(half.size());
  };
  const size_t half = slices.size() / 2;
  return std::abs(mean(slices.first(half)) - mean(slices.last(half))) > kLatenessGapMax;
}

// Of values with their weights; 1 if those are all 0.
double WeightedMedian(std::vector<std::pair<double, double>> values) {
  std::ranges::sort(values);
  double rest = 0;
  for (const auto& [value, weight] : values) rest += weight / 2;
  for (const auto& [value, weight] : values) {
    rest -= weight;
    if (rest < 0) return value;
  }
  return 1;
}

}  // namespace

void Traffic::Observe(Instant now, const ClusterView& cluster_view, size_t lane_count,
                      std::span<const LoadSample> samples) {
  now_ = now;
  fair_share_ = 1.0 / static_cast<double>(lane_count);
  surged_ = false;
  ranges_.Follow(cluster_view);
  FollowSplits(cluster_view);
  if (now >= measured_at_ + kMeasurementMin) Measure(cluster_view);
  for (const LoadSample& sample : samples) Absorb(cluster_view, sample);
  Normalize(cluster_view);
  if (idle()) return;
  loaded_at_ = now;
  informed_until_ = now + kPauseMax;
}

void Traffic::FollowSplits(const ClusterView& cluster_view) {
  const std::vector<RangeView>& views = cluster_view.ranges;
  History* lower = nullptr;
  for (auto view = views.begin(); view != views.end(); ++view) {
    History& history = ranges_.at(view->id());
    const Bounds& before = history.route.range.bounds;
    const bool is_new = std::exchange(history.is_new, false);
    const bool reshaped = is_new || before != view->bounds();
    if (is_new && lower != nullptr && lower->whole &&
        lower->whole->bounds.Contains(view->bounds().start)) {
      history.whole = lower->whole;
    } else if (!is_new && reshaped) {
      history.whole = !view->bounds().EndsBefore(before.end)
                          ? nullptr
                          : std::make_shared<Whole>(
                                Whole{before, history, Ascends(view->id()), history.busy_key});
    }
    if (reshaped && history.whole) {
      const Whole& whole = *history.whole;
      const auto is_part = [&](const RangeView& one) {
        return whole.bounds.Contains(one.bounds().start);
      };
      const auto first = std::find_if_not(std::make_reverse_iterator(view), views.rend(), is_part);
      const size_t count = std::find_if_not(view, views.end(), is_part) - first.base();
      static_cast<Load&>(history) = PartOf(whole, view->bounds(), std::max<size_t>(count, 2));
      if (whole.ascends) history.rises = view->bounds().Contains(whole.busy_key) ? kRisesMin : 0;
    }
    if (reshaped && now_ > loaded_at_ + kLateSplitTime) informed_until_ = Instant::min();
    FollowBusyKey(*view, history);
    if (view->served == nullptr || history.route != view->route) {
      if (!is_new && history.route.owner != view->route.owner) history.moved_at = now_;
      history.operations.reset();
      history.route = view->route;
    }
    lower = &history;
  }
}

Traffic::Load Traffic::PartOf(const Whole& whole, const Bounds& bounds, size_t part_count) {
  Load part = whole.load;
  std::erase_if(part.slices, [&](const std::string& group) { return !bounds.Contains(group); });
  double fraction = 1.0 / static_cast<double>(part_count);
  if (!whole.load.slices.empty()) {
    fraction = static_cast<double>(part.slices.size()) / whole.load.slices.size();
  } else if (whole.ascends) {
    fraction = bounds.Contains(whole.busy_key) ? 1 : 0;
  }
  part.evidence = whole.load.slices.empty() ? 0 : std::min(part.evidence, kGuessEvidence);
  for (double* figure : {&part.rate, &part.share, &part.present_share, &part.risen_share}) {
    *figure *= fraction;
  }
  if (part.slices.size() < kInheritedSliceCountMin) part.slices.clear();
  return part;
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

void Traffic::Measure(const ClusterView& cluster_view) {
  const double seconds = Seconds(now_ - std::exchange(measured_at_, now_)).count();
  double measured_rate = 0;
  double missed_share = 0;  // Of the ranges that have just changed.
  for (const RangeView& view : cluster_view.ranges) {
    History& history = ranges_.at(view.id());
    history.latest_rate.reset();
    if (now_ >= history.sampled_at + kSampleLifetime) history.slices.clear();
    if (view.served != nullptr) {
      const uint64_t operations = view.served->writes + view.served->reads;
      const std::optional<uint64_t> before = std::exchange(history.operations, operations);
      if (before && operations >= *before)
        history.latest_rate = static_cast<double>(operations - *before) / seconds;
    }
    if (!history.latest_rate) {
      if (view.served != nullptr || !view.takers.empty()) missed_share += history.share;
      continue;
    }
    measured_rate += *history.latest_rate;
    const double kept = history.evidence > 0 ? std::exp(-seconds / kPresentSeconds) : 0;
    history.rate = std::lerp(*history.latest_rate, history.rate, kept);
  }
  active_ = measured_rate > 0;
  const bool tells_shares = missed_share <= 0.5 && measured_rate >= kRateMin * (1 - missed_share);
  share_per_rate_ = tells_shares ? (1 - missed_share) / measured_rate : 0;
  if (!tells_shares) return;
  // A load that starts or ends has been there for only a part of the time, and comes in lumps.
  const double rate = 1 / share_per_rate_;
  usual_rate_ = std::max(rate, usual_rate_ * std::exp(-seconds / kUsualRateSeconds));
  Average(cluster_view, seconds * rate / usual_rate_);
}

void Traffic::Average(const ClusterView& cluster_view, double seconds) {
  std::vector<std::pair<double, double>> ratios;
  for (const RangeView& view : cluster_view.ranges) {
    History& history = ranges_.at(view.id());
    if (!history.latest_rate) continue;
    const double kept = history.evidence > 0 ? std::exp(-seconds / kPresentSeconds) : 0;
    history.present_share =
        std::lerp(*history.latest_rate * share_per_rate_, history.present_share, kept);
    if (history.share > 0)
      ratios.emplace_back(history.present_share / history.share, history.share);
  }
  // So the ranges that a surge leaves alone do not seem to have shifted.
  const double scale = std::clamp(WeightedMedian(std::move(ratios)), 0.25, 4.0);
  for (const RangeView& view : cluster_view.ranges) {
    History& history = ranges_.at(view.id());
    if (!history.latest_rate) continue;
    AverageOne(history, *history.latest_rate * share_per_rate_, scale, seconds);
    const bool has_passed = now_ < history.risen_at + kPassingTime &&
                            history.present_share < kPassedFactor * history.risen_share;
    if (has_passed && history.risen_at > passed_rise_at_ + kRiseTime && !Ascends(view.id())) {
      if (now_ < std::exchange(passed_rise_at_, history.risen_at) + kPassingMemory)
        wary_until_ = now_ + kWaryTime;
    }
  }
}

void Traffic::AverageOne(History& history, double measured, double scale, double seconds) {
  const bool is_young = history.evidence < kYoungEvidence && (!wary() || history.evidence == 0);
  const double weight = seconds / (history.evidence + seconds);
  history.evidence = std::min(history.evidence + seconds, kEvidenceMax);
  if (history.cut_from == Instant::max()) history.cut_from = now_ + kFirstCutDelay;
  if (is_young) {
    history.share = std::lerp(history.share, measured, weight);
    return;
  }
  const double present = history.present_share / scale;
  const double margin = kShiftMargin * fair_share_;
  const double usual = std::clamp(present, history.share / kShiftFactor - margin,
                                  history.share * kShiftFactor + margin);
  if (usual == present) {
    history.shifted_since.reset();
    history.share = std::lerp(history.share, present, weight);
    return;
  }
  history.shifted_since = history.shifted_since.value_or(now_);
  const Duration patience = present > usual && wary() ? kWaryShiftTime : kShiftTime;
  if (now_ >= *history.shifted_since + patience) Believe(history, present);
}

void Traffic::Believe(History& history, double share) {
  if (share > history.share + kSurgeShareMin * fair_share_) {
    history.risen_at = now_;
    history.risen_share = history.present_share;
  }
  history.share = share;
  history.evidence = std::min(history.evidence, kGuessEvidence);
  history.shifted_since.reset();
}

void Traffic::Absorb(const ClusterView& cluster_view, const LoadSample& sample) {
  const std::vector<Slice>& all = sample.reply.slices;
  std::vector<History*> lane;
  for (const RangeView& view : cluster_view.ranges) {
    if (view.served == nullptr || view.route.owner != sample.lane_id) continue;
    History& history = ranges_.at(view.id());
    const auto is_inside = [&](const Slice& one) {
      return view.bounds().Contains(one.first_group);
    };
    const auto first = std::ranges::find_if(all, is_inside);
    const std::span slices(first, std::find_if_not(first, all.end(), is_inside));
    if (slices.size() < kSliceCountMin) {
      // It may have come just now, or its lane may give no samples.
      if (history.slices.empty()) history.cut_from = std::max(history.cut_from, now_ + kRetryTime);
    } else if (Drifts(slices) || Ascends(view.id())) {
      NoteIndivisible(view.id());
    } else {
      history.sampled_at = now_;
      history.slices.clear();
      for (const Slice& slice : slices) history.slices.push_back(slice.first_group);
    }
    if (history.latest_rate) lane.push_back(&history);
  }
  if (sample.reply.busy_percent >= kSwampedBusyPercent && share_per_rate_ > 0 && !wary())
    BelieveSurges(lane);
}

void Traffic::BelieveSurges(const std::vector<History*>& lane) {
  const auto latest = [this](const History* one) { return *one->latest_rate * share_per_rate_; };
  std::vector<double> rises;
  for (const History* one : lane) {
    if (one->share >= kComparableShareMin * fair_share_) rises.push_back(latest(one) / one->share);
  }
  const double least_rise = rises.size() > 1 ? std::max(std::ranges::min(rises), 1.0) : 1;
  for (History* one : lane) {
    const bool catches_up = one->evidence >= kYoungEvidence && now_ < one->moved_at + kCatchUpTime;
    if (one->slices.empty() || catches_up) continue;
    const double usual = one->share * least_rise;
    const bool surges =
        latest(one) >= kSurgeFactor * usual && latest(one) >= usual + kSurgeShareMin * fair_share_;
    if (surges) {
      one->present_share = latest(one);
      // The others are to keep their proportions, in what is left.
      Believe(*one, latest(one) * (1 - one->share) / std::max(1 - latest(one), 0.01));
      one->evidence = kSurgeEvidence;
    } else if (one->evidence >= kYoungEvidence || latest(one) < kSurgeShareMin * fair_share_) {
      continue;  // Otherwise it is a new load, which has no share to shift from.
    }
    one->rate = std::max(one->rate, *one->latest_rate);
    one->cut_from = now_;
    surged_ = true;
  }
}

void Traffic::Normalize(const ClusterView& cluster_view) {
  total_rate_ = total_share_ = evidence_ = 0;
  for (const RangeView& view : cluster_view.ranges) {
    const History& history = ranges_.at(view.id());
    total_rate_ += history.rate;
    total_share_ += history.share;
    evidence_ += history.share * history.evidence;
  }
  if (total_share_ > 0) evidence_ /= total_share_;
  // What is missing may belong to the upper part of a split, which no range has just now.
  if (total_share_ < (cluster_view.gaps.empty() ? kExplainedShareMin : 1)) return;
  for (const RangeView& view : cluster_view.ranges) ranges_.at(view.id()).share /= total_share_;
  total_share_ = 1;
}

bool Traffic::HasJustRisen(RangeId range) const {
  return now_ < ranges_.at(range).risen_at + kPassingTime;
}

bool Traffic::Ascends(RangeId range) const { return ranges_.at(range).rises >= kRisesMin; }

bool Traffic::MayCut(RangeId range) const {
  const History& history = ranges_.at(range);
  return now_ >= history.cut_from && history.rate > kRateMin && !Ascends(range) &&
         history.present_share * kShiftFactor >= history.share;
}

std::span<const std::string> Traffic::Slices(RangeId range) const {
  return ranges_.at(range).slices;
}

void Traffic::NoteIndivisible(RangeId range) {
  History& history = ranges_.at(range);
  history.cut_from = now_ + kIndivisibleTime;
  history.slices.clear();
}

}  // namespace weir::control
