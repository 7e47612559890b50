// A tree is a list of sorted runs, newest first. A flush adds one at the front, and a merge
// replaces adjacent ones by one, so a key's versions never rise along the list.
//
// It merges as late as two bounds allow. With too many runs, it merges those that are most alike in
// size. With too much garbage, it sweeps: it rewrites those that free the most for the work. A file
// that overlaps no other input, and has little garbage, moves to the output without being read.
//
// How many runs are too many depends on what the tree's reads pay for each, and on whether its data
// dies, in which case many runs go without ever being rewritten.

#include <cmath>
#include <ranges>

#include "common/base/hash.h"
#include "memory/store/merge/layout.h"
#include "memory/store/merge/merge_choice.h"

namespace weir::store {
namespace {

// The garbage for each live byte at which a tree asks for a sweep is drawn from this interval.
// Its node usually sweeps it sooner, to bound the garbage of all trees together.
constexpr double kGarbageRatioMin = 0.6;
constexpr double kGarbageRatioMax = 1.0;
// A shared file's part outside the bounds is probably alive in a neighbour, so it counts for less.
constexpr double kOutsideWeight = 0.5;
// A file is moved only if it has at least this share of the full size, or this many bytes: one
// of tiny records ends early, by their number.
constexpr double kMovedSizeMin = 1.0 / 8;
constexpr double kMovedBytesEnough = 8 * kMiB;
// Everything is merged once scans have passed this many dead keys for each record in the files.
constexpr double kScannedDeadShare = 0.25;

// Data of one age dies together. So in a tree with this much garbage, merges for the bound on runs
// avoid making a run of more than that share, which would be swept again and again as it died.
constexpr double kMortalGarbageShare = 1.0 / 32;
constexpr double kMortalRunShare = 0.3;

// A tree may keep as many runs as cost it, lately, what merging this share of its bytes would.
// Where nothing dies, a merge goes on paying for longer.
constexpr double kMortalBudgetShare = 1.0 / 2;
constexpr double kLastingBudgetShare = 1.0 / 8;
// However dear its runs are, a tree keeps as many as it would under this bound.
constexpr size_t kTightRunCountMax = 24;
// A scan or a merge holds a block of each run. So runs with large blocks count for more.
constexpr double kBlockMemoryMax = kTightRunCountMax * kMiB;
// What a merge's sources read ahead, together.
constexpr size_t kMergeBufferSize = 16 * kMiB;

class TieredLayout final : public Layout {
 public:
  TieredLayout(Folder& folder, uint64_t seed, GarbageEstimator garbage_estimator = {})
      : folder_(folder), seed_(seed), garbage_estimator_(std::move(garbage_estimator)) {
    const uint64_t draw = Hash("layout", seed);
    garbage_ratio_ =
        std::lerp(kGarbageRatioMin, kGarbageRatioMax, static_cast<double>(draw % 1024) / 1024);
    const auto due_under = [draw](size_t bound) {
      return static_cast<double>(
          std::max<size_t>(2, bound * 2 / 3 - (draw >> 32) % (bound / 8 + 1)));
    };
    run_count_due_ = due_under(folder.options.run_count_max);
    dear_run_count_due_ = due_under(std::min(folder.options.run_count_max, kTightRunCountMax));
  }

  std::unique_ptr<Layout> Fork(uint64_t seed) const override {
    return std::make_unique<TieredLayout>(folder_, seed, garbage_estimator_);
  }

  Due Assess(const View& view) override {
    const std::vector<RunPtr>& runs = view.files.runs;
    tallies_ = garbage_estimator_.Take(view.files, view.retention, view.claims);
    Due due;
    double total = 0;
    double garbage = 0;
    double outside = 0;
    double records = 0;
    double unpacked = 0;  // The work of a merge follows these bytes.
    for (size_t i = 0; i < runs.size(); ++i) {
      total += tallies_[i].inside;
      garbage += tallies_[i].all_garbage();
      for (size_t file = 0; file < runs[i]->files().size(); ++file) {
        const FileStats& stats = runs[i]->files()[file]->stats();
        const GarbageEstimator::FileTally& tally = tallies_[i].files[file];
        outside += kOutsideWeight * tally.outside;
        const double inside = tally.inside / runs[i]->files()[file]->stored_share();
        unpacked += inside;
        records += inside / static_cast<double>(stats.record_bytes + 1) *
                   static_cast<double>(stats.record_count);
        if (stats.version_max > view.retention.floor) {
          due.floor_limit = std::min(due.floor_limit, stats.version_max);
        }
      }
    }

    garbage = std::max(garbage, 0.0);
    // Nothing is swept while damage holds runs back.
    if (view.blocked_run_count > 0) garbage = outside = 0;
    if (view.blocked_run_count == 0 && !runs.empty()) due.sweep = BestSweep(view, tallies_);
    due.garbage_bytes = std::llround(std::min(garbage / std::max(total, 1.0), 1.0) *
                                     static_cast<double>(view.claims.inside_bytes()));

    const double live = std::max(total - garbage, total / 4) + 1;
    const double by_garbage = (garbage + outside) / (live * garbage_ratio_);
    const bool mortal = garbage > kMortalGarbageShare * total;
    const double by_runs =
        AssessRuns(view, unpacked * (mortal ? kMortalBudgetShare : kLastingBudgetShare), due);
    const bool scanned =
        garbage > 0 && static_cast<double>(view.scanned_dead_count) >= records * kScannedDeadShare;
    if (view.blocked_run_count == 0 && !runs.empty() &&
        view.files.timeline->CountClears(Lowest(view.retention)) >= Timeline::kClearCountDue) {
      due.merge = MergeOfAll(tallies_);
      due.merge.moved_garbage_max = -1;  // Samples miss what small clears hide.
    } else if (scanned || (by_garbage >= 1 && outside > garbage)) {
      due.merge = MergeOfAll(tallies_);
      if (scanned) due.merge.moved_garbage_max = 0;
    } else if (by_garbage >= std::max(by_runs, 1.0)) {
      due.merge = due.sweep;
    } else if (by_runs >= 1) {
      const double share = mortal ? kMortalRunShare : 1;
      due.merge = MostAlike(tallies_, runs.size() - view.blocked_run_count, share * total + 1);
    } else {
      return due;
    }
    due.urgency = std::max({1.0, by_garbage, by_runs});
    return due;
  }

  std::unique_ptr<RunJob> PlanMerge(const View& view, const Merge& merge) const override {
    const std::vector<RunPtr>& runs = view.files.runs;
    auto job = NewJob(
        view, merge.end_run,
        {.rank_min = runs[merge.end_run - 1]->rank(), .rank_max = runs[merge.first_run]->rank()},
        view.files.timeline);
    const std::vector<Input> inputs = InKeyOrder(view, merge);
    size_t first = 0;          // Of the inputs that no stretch has yet.
    std::string_view reached;  // The highest key of the inputs so far.
    for (size_t i = 0; i < inputs.size(); ++i) {
      const SortedFile& file = *inputs[i].file;
      const bool alone =
          (i == 0 || reached < file.first_key()) &&
          (i + 1 == inputs.size() || file.last_key() < inputs[i + 1].file->first_key());
      reached = std::max<std::string_view>(reached, file.last_key());
      // The output has no cut, so it must take no dead keys along.
      const bool whole = runs[inputs[i].run]->cut().Spares(file.last_key());
      if (!alone || !whole || !WorthMoving(inputs[i], merge)) continue;
      Stretch stretch = Rewrite(view, merge, std::span(inputs).subspan(first, i - first));
      stretch.moved = inputs[i].file;
      job->Add(std::move(stretch));
      first = i + 1;
    }
    job->Add(Rewrite(view, merge, std::span(inputs).subspan(first)));
    return job;
  }

  std::unique_ptr<RunJob> PlanFlush(const View& view, std::span<const ImmutableMemtable> memtables,
                                    TimelinePtr timeline) const override {
    auto job = NewJob(view, 0, {.flushed_count = memtables.size()}, std::move(timeline));
    Stretch stretch;
    std::string_view prefix = memtables.empty() ? "" : memtables.front().memtable->prefix();
    for (const ImmutableMemtable& immutable : std::views::reverse(memtables)) {
      prefix = prefix.substr(0, SharedPrefixSize(prefix, immutable.memtable->prefix()));
      const Bounds alive = immutable.cut.Clip(view.files.bounds);
      if (!alive.empty()) stretch.sources.push_back(ReadMemtable(immutable.memtable, alive));
    }
    stretch.prefix_size = prefix.size();
    job->Add(std::move(stretch));
    return job;
  }

 private:
  struct Input {
    FilePtr file;
    const GarbageEstimator::FileTally* tally;
    size_t run;
  };

  std::vector<Input> InKeyOrder(const View& view, const Merge& merge) const {
    std::vector<Input> inputs;
    for (size_t run = merge.first_run; run < merge.end_run; ++run) {
      const std::vector<FilePtr>& files = view.files.runs[run]->files();
      for (size_t i = 0; i < files.size(); ++i) {
        inputs.push_back({files[i], &tallies_[run].files[i], run});
      }
    }
    std::ranges::sort(inputs, {},
                      [](const Input& input) -> auto& { return input.file->first_key(); });
    return inputs;
  }

  static Stretch Rewrite(const View& view, const Merge& merge, std::span<const Input> inputs) {
    if (inputs.empty()) return {};
    const std::vector<RunPtr>& runs = view.files.runs;
    std::vector<std::vector<FilePtr>> files(runs.size());
    const std::string& low = inputs.front().file->first_key();
    std::string_view high;
    for (const Input& input : inputs) {
      files[input.run].push_back(input.file);
      high = std::max<std::string_view>(high, input.file->last_key());
    }
    const Bounds span{low, std::string(high) + '\0'};
    Stretch stretch{.prefix_size = SharedPrefixSize(low, high)};
    const size_t source_count = merge.witnesses.size() + merge.end_run - merge.first_run;
    const size_t read_size = kMergeBufferSize / source_count;
    const auto add = [&](size_t run, std::vector<FilePtr> of_run) {
      Bounds bounds = runs[run]->bounds().Intersect(span);
      std::erase_if(of_run, [&](const FilePtr& file) { return !file->Overlaps(bounds); });
      if (of_run.empty() || bounds.empty()) return;
      if (run < merge.first_run) {
        return stretch.witnesses.Add(std::move(of_run), runs[run]->bounds(), read_size);
      }
      stretch.sources.push_back(ReadFiles(std::move(of_run), std::move(bounds), read_size));
    };
    for (const size_t run : merge.witnesses) add(run, runs[run]->files());
    for (size_t run = merge.first_run; run < merge.end_run; ++run) add(run, std::move(files[run]));
    return stretch;
  }

  // Fills in what `due` says of the number of runs. Returns 0 if that calls for no merge, and
  // otherwise from 1 to 4 at the bound. The runs may cost what merging `budget_bytes` would.
  double AssessRuns(const View& view, double budget_bytes, Due& due) const {
    const auto runs =
        std::span(view.files.runs).first(view.files.runs.size() - view.blocked_run_count);
    const auto bound = static_cast<double>(folder_.options.run_count_max);
    double weight = 0;
    for (const RunPtr& run : runs) {
      size_t block_size = 0;
      for (const FilePtr& file : run->files()) {
        block_size = std::max(block_size, std::min(file->BlockSizeMaxIn({}), kMiB));
      }
      weight += std::max(1.0, bound * static_cast<double>(block_size) / kBlockMemoryMax);
    }
    due.runs_full = weight >= bound;
    if (weight >= run_count_due_) {
      const double urgency =
          1 + 3 * (weight - run_count_due_) / std::max(bound - run_count_due_, 1.0);
      due.run_pressure = std::clamp((urgency - 2) / 2, 0.0, 1.0);
      return urgency;
    }
    const auto count = static_cast<double>(runs.size());
    if (count < dear_run_count_due_) return 0;
    const double cost_limit = RunCost::kMergedByte * budget_bytes / count;
    if (view.run_cost >= cost_limit || folder_.short_of_descriptors()) return 1;
    due.run_cost_limit = cost_limit;
    return 0;
  }

  bool WorthMoving(const Input& input, const Merge& merge) const {
    const GarbageEstimator::FileTally& file = *input.tally;
    const double garbage = file.dead + (merge.end_run == tallies_.size() ? file.buried : 0);
    const double size_min = kMovedSizeMin * static_cast<double>(folder_.options.file_size);
    return file.outside == 0 && garbage <= merge.moved_garbage_max * file.inside &&
           file.inside / input.file->stored_share() >= std::min(size_min, kMovedBytesEnough);
  }

  std::unique_ptr<RunJob> NewJob(const View& view, size_t first_older, Change change,
                                 TimelinePtr timeline) const {
    const std::vector<RunPtr>& runs = view.files.runs;
    RunWriter::Setting setting{view.retention,
                               {runs.begin() + first_older, runs.end()},
                               seed_,
                               view.demand,
                               std::move(timeline),
                               /*trusts_tombstones=*/change.is_flush()};
    return std::make_unique<RunJob>(folder_, std::move(setting), std::move(change));
  }

  Folder& folder_;
  const uint64_t seed_;
  double garbage_ratio_;
  double run_count_due_;
  double dear_run_count_due_;
  GarbageEstimator garbage_estimator_;
  std::vector<GarbageEstimator::RunTally> tallies_;  // At the last assessment.
};

}  // namespace

std::unique_ptr<Layout> NewTieredLayout(Folder& folder, uint64_t seed) {
  return std::make_unique<TieredLayout>(folder, seed);
}

}  // namespace weir::store
