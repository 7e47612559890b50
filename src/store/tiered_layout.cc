// Merges as late as two bounds allow. With too many runs, it merges the adjacent ones that are most
// alike in size. With too much garbage, it merges them all.

#include <cmath>
#include <ranges>

#include "base/hash.h"
#include "store/layout.h"

namespace weir::store {
namespace {

// The garbage for each live byte at which a tree merges everything is drawn from this interval.
// Its node usually sweeps it sooner, to bound the garbage of all trees together.
constexpr double kGarbageRatioMin = 0.6;
constexpr double kGarbageRatioMax = 1.0;
// A shared file's part outside the bounds is probably alive in a neighbour, so it counts for less.
constexpr double kMostlyOutside = 0.45;
constexpr double kOutsideWeight = 0.5;
// A file is moved only if it has at least this share of the full size, and at most that of garbage.
constexpr double kMovedSizeMin = 1.0 / 8;
constexpr double kMovedGarbageMax = 1.0 / 8;
// Everything is merged once scans have passed this many dead keys for each record in the files.
constexpr double kScannedDeadShare = 0.25;

// In bytes, for one file and its run's bounds.
struct Weight {
  double inside = 0;
  double stored = 0;    // The same, with index and padding.
  double outside = 0;   // 0 unless that is most of the file.
  double stale = 0;     // What rewriting it would drop.
  double buried = 0;    // Its tombstones, which go when they reach the oldest run.
  double shadowed = 0;  // What it makes garbage of in older runs.
  double records = 0;
};

Weight Weigh(const SortedFile& file, const Bounds& bounds, const Layout::View& view) {
  const FileStats& stats = file.stats();
  const double share = ShareInside(file, bounds);
  const auto part = [share](uint64_t whole) { return share * static_cast<double>(whole); };
  Weight weight{.inside = part(stats.record_bytes),
                .stored = part(file.ref().size()),
                .records = part(stats.record_count)};
  if (share < kMostlyOutside) weight.outside = weight.inside / share - weight.inside;
  // Garbage counts once a merge could drop it, and only if the last one could not have.
  if (view.retention.floor < stats.version_max) return weight;
  if (stats.floor < stats.version_max ||
      CountPinsBelow(view.retention, stats.version_max) < stats.pin_count) {
    weight.stale = part(stats.stale_bytes);
  }
  weight.buried = part(stats.tombstone_bytes);
  weight.shadowed = part(stats.shadowed_bytes);
  return weight;
}

// The adjacent runs whose sizes have the highest entropy: merging them multiplies the size of the
// run that the average byte is in by the most, so each byte is rewritten the fewest times.
std::pair<size_t, size_t> MostAlike(std::span<const double> sizes) {
  std::pair<size_t, size_t> best;
  double best_entropy = -1;
  for (size_t first = 0; first < sizes.size(); ++first) {
    double sum = 0;
    double weighted = 0;
    for (size_t last = first; last < sizes.size(); ++last) {
      const double size = sizes[last] + 1;
      sum += size;
      weighted += size * std::log(size);
      const double entropy = std::log(sum) - weighted / sum;
      if (last > first && entropy > best_entropy) {
        best_entropy = entropy;
        best = {first, last + 1};
      }
    }
  }
  return best;
}

class TieredLayout final : public Layout {
 public:
  TieredLayout(Folder& folder, uint64_t seed) : folder_(folder), seed_(seed) {
    const uint64_t draw = Hash("layout", seed);
    garbage_ratio_ =
        std::lerp(kGarbageRatioMin, kGarbageRatioMax, static_cast<double>(draw % 1024) / 1024);
    const size_t bound = folder.options.run_count_max;
    run_count_due_ = std::max<size_t>(2, bound * 2 / 3 - (draw >> 32) % (bound / 8 + 1));
  }

  Due Assess(const View& view) const override {
    const std::vector<RunPtr>& runs = view.files.runs;
    Due due;
    std::vector<double> sizes(runs.size());
    double total = 0;
    double stored = 0;
    double garbage = 0;
    double outside = 0;
    double records = 0;
    for (size_t i = 0; i < runs.size(); ++i) {
      const Bounds bounds = view.files.BoundsOf(*runs[i]);
      for (const FilePtr& file : runs[i]->files()) {
        const Weight weight = Weigh(*file, bounds, view);
        sizes[i] += weight.inside;
        garbage += weight.stale + weight.buried + (i + 1 < runs.size() ? weight.shadowed : 0);
        outside += weight.outside;
        records += weight.records;
        stored += weight.stored;
        if (const Position newest = file->stats().version_max; newest > view.retention.floor) {
          due.floor_limit = std::min(due.floor_limit, newest);
        }
      }
      total += sizes[i];
    }

    // Garbage goes only in a merge that reaches the oldest run.
    if (view.held_count > 0) garbage = outside = 0;
    sizes.resize(runs.size() - view.held_count);

    // The estimate of garbage may exceed the total.
    const double live = std::max(total - garbage, total / 4) + 1;
    const double by_garbage = (garbage + outside * kOutsideWeight) / (live * garbage_ratio_);
    const double by_runs = RunUrgency(sizes.size());
    due.thorough =
        garbage > 0 && static_cast<double>(view.scanned_dead_count) >= records * kScannedDeadShare;
    if (by_garbage >= 1 || due.thorough) {
      due.end_run = runs.size();
      due.urgency = std::max({1.0, by_garbage, by_runs});
    } else if (by_runs >= 1) {
      std::tie(due.first_run, due.end_run) = MostAlike(sizes);
      due.urgency = by_runs;
    }
    for (size_t i = due.first_run; i < due.end_run; ++i) due.bytes += std::llround(sizes[i]);
    due.garbage_bytes = total > 0 ? std::llround(std::min(garbage, total) / total * stored) : 0;
    due.output_bytes = due.bytes;
    if (due.end_run == runs.size()) due.output_bytes -= std::min(due.bytes, due.garbage_bytes);
    return due;
  }

  double RunPressure(size_t run_count) const override {
    return std::clamp((RunUrgency(run_count) - 2) / 2, 0.0, 1.0);
  }

  std::unique_ptr<RunJob> PlanMerge(const View& view, const Due& due) const override {
    const std::vector<RunPtr>& runs = view.files.runs;
    auto job = NewJob(
        view, due.end_run,
        {.rank_min = runs[due.end_run - 1]->rank(), .rank_max = runs[due.first_run]->rank()});
    const std::vector<Input> inputs = InKeyOrder(runs, due);
    std::vector<std::vector<FilePtr>> rewritten(runs.size());
    const auto end_stretch = [&](FilePtr moved) {
      Stretch stretch{.moved = std::move(moved)};
      for (size_t run = 0; run < runs.size(); ++run) {
        if (rewritten[run].empty()) continue;
        stretch.sources.push_back(
            ReadFiles(std::exchange(rewritten[run], {}), view.files.BoundsOf(*runs[run])));
      }
      job->Add(std::move(stretch));
    };

    std::string_view reached;  // The highest key of the inputs so far.
    for (size_t i = 0; i < inputs.size(); ++i) {
      const SortedFile& file = *inputs[i].file;
      const bool alone =
          (i == 0 || reached < file.first_key()) &&
          (i + 1 == inputs.size() || file.last_key() < inputs[i + 1].file->first_key());
      reached = std::max<std::string_view>(reached, file.last_key());
      // The output has no cut, so it must take no dead keys along.
      const bool whole = runs[inputs[i].run]->cut().Spares(file.last_key());
      if (alone && whole && WorthMoving(file, view, due)) {
        end_stretch(inputs[i].file);
      } else {
        rewritten[inputs[i].run].push_back(inputs[i].file);
      }
    }
    end_stretch(nullptr);
    return job;
  }

  std::unique_ptr<RunJob> PlanFlush(const View& view,
                                    std::span<const SealedMemtable> memtables) const override {
    auto job = NewJob(view, 0, {.flushed_count = memtables.size()});
    Stretch stretch;
    for (const SealedMemtable& sealed : std::views::reverse(memtables)) {
      const Bounds alive = sealed.cut.Clip(view.files.bounds);
      if (!alive.empty()) stretch.sources.push_back(ReadMemtable(sealed.memtable, alive));
    }
    job->Add(std::move(stretch));
    return job;
  }

 private:
  struct Input {
    FilePtr file;
    size_t run;
  };

  static std::vector<Input> InKeyOrder(const std::vector<RunPtr>& runs, const Due& due) {
    std::vector<Input> inputs;
    for (size_t run = due.first_run; run < due.end_run; ++run) {
      for (const FilePtr& file : runs[run]->files()) inputs.push_back({file, run});
    }
    std::ranges::sort(inputs, {},
                      [](const Input& input) -> auto& { return input.file->first_key(); });
    return inputs;
  }

  // From 1 when a merge is due to 4 at the bound.
  double RunUrgency(size_t run_count) const {
    if (run_count < run_count_due_) return 0;
    const size_t slack = std::max<size_t>(folder_.options.run_count_max - run_count_due_, 1);
    return 1 + 3 * static_cast<double>(run_count - run_count_due_) / static_cast<double>(slack);
  }

  bool WorthMoving(const SortedFile& file, const View& view, const Due& due) const {
    const Weight weight = Weigh(file, view.files.bounds, view);
    const bool to_oldest = due.end_run == view.files.runs.size();
    const double garbage = weight.stale + (to_oldest ? weight.buried : 0);
    const bool shared = weight.stored < static_cast<double>(file.ref().size());
    return weight.outside == 0 && !(due.thorough && shared) &&
           weight.inside >= kMovedSizeMin * static_cast<double>(folder_.options.file_size) &&
           garbage <= (due.thorough ? 0 : kMovedGarbageMax * weight.inside);
  }

  std::unique_ptr<RunJob> NewJob(const View& view, size_t first_older, Change change) const {
    const std::vector<RunPtr>& runs = view.files.runs;
    RunWriter::Setting setting{
        view.retention, {runs.begin() + first_older, runs.end()}, seed_, view.demand};
    return std::make_unique<RunJob>(folder_, std::move(setting), std::move(change));
  }

  Folder& folder_;
  const uint64_t seed_;
  double garbage_ratio_;
  size_t run_count_due_;
};

}  // namespace

std::unique_ptr<Layout> NewTieredLayout(Folder& folder, uint64_t seed) {
  return std::make_unique<TieredLayout>(folder, seed);
}

}  // namespace weir::store
