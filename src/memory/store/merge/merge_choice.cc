#include "memory/store/merge/merge_choice.h"

#include <cmath>
#include <numeric>

namespace weir::store {
namespace {

// A file with a larger share of garbage is never moved.
constexpr double kMovedGarbageMax = 1.0 / 8;
// What reading a byte costs beside writing one, and what any job costs, as a share of the tree.
constexpr double kReadCost = 0.75;
constexpr double kJobCost = 1.0 / 64;
// The newest runs, up to this share of the tree, show how fast the others are dying.
constexpr double kRecentShare = 1.0 / 8;
// A newer run is read as a witness if it hides this share of its own size. Samples miss what small
// runs hide, so each is taken to hide that share of the merged runs more.
constexpr double kWitnessYieldMin = 1.0 / 12;
constexpr double kUnseenShare = 1.0 / 256;
// Much data dies before a large merge has paid off, so a smaller one is favoured.
constexpr double kSmallMergeBias = 0.2;
// Among many runs, wide sweeps are priced only every few runs: from this product of the two counts.
constexpr size_t kFineChoiceMax = 512;

double Sum(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

// Prices merges of adjacent runs, each in time linear in the number of all runs.
class Pricer {
 public:
  explicit Pricer(Tallies runs) : runs_(runs), sums_(1), garbage_((runs.size() + 1) * runs.size()) {
    for (const GarbageEstimator::RunTally& run : runs) total_ += run.inside;
    size_t recent_count = 0;
    while (recent_count < runs.size() && recent_ < kRecentShare * total_) {
      recent_ += runs[recent_count++].inside;
    }
    for (size_t i = 0; i < runs.size(); ++i) {
      const GarbageEstimator::RunTally& run = runs[i];
      sums_.push_back(
          {sums_[i].inside + run.inside, sums_[i].unclaimed + run.unclaimed,
           sums_[i].dying + Sum(std::span(run.garbage).first(std::min(recent_count, i)))});
      std::ranges::transform(GarbageBefore(i), run.garbage, &garbage_[(i + 1) * runs.size()],
                             std::plus());
    }
  }

  Layout::Merge Merge(size_t first, size_t end) const {
    Layout::Merge merge{.first_run = first, .end_run = end};
    merge.estimate = Estimate(first, end, &merge.witnesses);
    const double inside = sums_[end].inside - sums_[first].inside;
    merge.moved_garbage_max = std::min(
        kMovedGarbageMax, static_cast<double>(merge.estimate.freed_bytes) / (inside + 1) / 2);
    return merge;
  }

  MergeEstimate Estimate(size_t first, size_t end, std::vector<size_t>* witnesses = nullptr) const {
    const auto garbage = [low = GarbageBefore(first), high = GarbageBefore(end)](size_t by) {
      return high[by] - low[by];
    };
    const double inside = sums_[end].inside - sums_[first].inside;
    double hidden = 0;
    double dropped = 0;
    for (size_t by = 0; by < first; ++by) hidden += garbage(by);
    for (size_t by = first; by < end; ++by) dropped += garbage(by);
    double read = inside;
    for (size_t newer = 0; hidden > kWitnessYieldMin * inside / 2 && newer < first; ++newer) {
      const double size = runs_[newer].inside;
      if (garbage(newer) + kUnseenShare * inside < kWitnessYieldMin * size) continue;
      if (witnesses != nullptr) witnesses->push_back(newer);
      dropped += garbage(newer);
      read += size;
    }
    dropped = std::max(dropped, 0.0);
    const double written = std::max(inside - dropped, 0.0);
    const double freed = dropped + (sums_[end].unclaimed - sums_[first].unclaimed);
    // Runs that are dying fast will soon be cheaper to sweep, or need it again.
    const double dying = sums_[end].dying - sums_[first].dying;
    const double regrowth = std::max(dying, 0.0) / recent_ * total_ / (freed + 1);
    const double cost = (written + kReadCost * read + kJobCost * total_) * std::sqrt(1 + regrowth);
    return {static_cast<uint64_t>(read), static_cast<uint64_t>(written),
            static_cast<uint64_t>(freed), freed / cost};
  }

 private:
  struct Sums {
    double inside = 0;
    double unclaimed = 0;
    double dying = 0;  // What the recent runs hide in them.
  };

  std::span<const double> GarbageBefore(size_t run) const {
    return std::span(garbage_).subspan(run * runs_.size(), runs_.size());
  }

  const Tallies runs_;
  double total_ = 1;
  double recent_ = 1;
  // Both are summed over the runs before each one.
  std::vector<Sums> sums_;
  std::vector<double> garbage_;
};

}  // namespace

Layout::Merge MergeOfAll(Tallies runs) { return Pricer(runs).Merge(0, runs.size()); }

// Filters give false matches, which no rewriting frees. A sweep of several runs leaves fewer, and a
// run is swept alone only if it predates what may hide it, so sweeps always come to an end.
Layout::Merge BestSweep(const Layout::View& view, Tallies runs) {
  Position settled = 0;
  for (const FilePtr& file : view.files.runs.front()->files()) {
    settled = std::max(settled, std::min(file->stats().version_max, view.retention.floor));
  }
  const Pricer pricer(runs);
  std::pair<size_t, size_t> best(0, runs.size());
  double best_merit = pricer.Estimate(0, runs.size()).merit;
  const auto consider = [&](size_t first, size_t end) {
    const auto predates = [&](const FilePtr& file) { return file->stats().floor < settled; };
    if (end == first + 1 && !std::ranges::all_of(view.files.runs[first]->files(), predates)) return;
    const double merit = pricer.Estimate(first, end).merit;
    if (merit > best_merit) std::tie(best, best_merit) = std::pair(std::pair(first, end), merit);
  };
  for (size_t width = 1, step = 1; width < runs.size(); width += step) {
    step = 1 + width * runs.size() / kFineChoiceMax;
    for (size_t first = 0; first + width < runs.size(); first += step)
      consider(first, first + width);
    consider(runs.size() - width, runs.size());
  }
  return pricer.Merge(best.first, best.second);
}

Layout::Merge MostAlike(Tallies runs, size_t run_count, double size_max) {
  std::pair<size_t, size_t> best;
  double best_entropy = -HUGE_VAL;
  for (size_t first = 0; first < run_count; ++first) {
    double sum = 0;
    double weighted = 0;
    for (size_t last = first; last < run_count; ++last) {
      const double size = runs[last].inside + 1;
      sum += size;
      weighted += size * std::log(size);
      const double entropy = (1 - kSmallMergeBias) * std::log(sum) - weighted / sum -
                             std::max(0.0, std::log(sum / size_max));
      if (last > first && entropy > best_entropy) {
        best_entropy = entropy;
        best = {first, last + 1};
      }
    }
  }
  Layout::Merge merge = Pricer(runs).Merge(best.first, best.second);
  merge.moved_garbage_max = kMovedGarbageMax;
  return merge;
}

}  // namespace weir::store
