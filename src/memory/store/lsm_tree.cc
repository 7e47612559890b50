#include "memory/store/lsm_tree.h"

#include <absl/container/flat_hash_set.h>

#include <array>
#include <ranges>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "memory/store/dead_files.h"
#include "memory/store/file/file_claims.h"
#include "memory/store/file/interest.h"
#include "memory/store/lookup_batch.h"
#include "memory/store/memtable/memtables.h"
#include "memory/store/merge/layout.h"
#include "memory/store/merge/samples.h"
#include "memory/store/middle_key.h"
#include "memory/store/repair/rebuild.h"
#include "memory/store/scan/page_reader.h"

namespace weir::store {
namespace {

class LsmTree final : public Tree {
 public:
  LsmTree(Folder& folder, std::shared_ptr<const FileSet> files, uint64_t seed,
          std::unique_ptr<Layout> layout)
      : folder_(folder),
        seed_(seed),
        layout_(std::move(layout)),
        memtables_(folder, seed),
        retention_(files->retention),
        timeline_(files->timeline),
        rotated_timeline_(timeline_) {
    SetFiles(std::move(files));
    if (!files_->runs.empty()) last_rank_ = files_->runs.front()->rank();
  }

  void Insert(std::string_view key, std::optional<std::string_view> value, Position version,
              const pool::Block& block, bool has_deadline) override {
    TakeReports();
    interest_.CountWrite();
    if (value) dead_spans_.OnValue(key);
    memtables_.Insert({key, value, version, has_deadline ? DeadlineBehind(*value) : 0}, block);
    last_version_ = version;
  }

  void SetTime(UnixMs time, Position version) override { Extend(Timeline::Tick{version, time}); }
  void Clear(const Bounds& keys, Position version) override {
    Extend(Timeline::Clear{version, keys});
  }

  bool Readable(Position at) const override { return Allows(retention_, at); }

  void Retain(const Retention& retention) override {
    Retention narrowed = Intersect(retention_, retention);
    if (due_ && (narrowed.floor >= due_->floor_limit || narrowed.pins != retention_.pins)) {
      due_.reset();
    }
    const Position last_end = files_->timeline->version();
    if (retention_.floor < last_end && last_end <= narrowed.floor) due_.reset();
    retention_ = std::move(narrowed);
  }

  Lookup Get(std::string_view key, Position at) override {
    interest_.CountRead();
    memtables_.BeginSearches(1);
    const LookupSources sources{files_, timeline_, reports_, at};
    const uint64_t hash = Hash(key);
    if (const Entry* entry = memtables_.Find(key, hash, at)) return sources.Shown(entry->record());
    RunSearch search(*files_, key, hash);
    return sources.Find(search, key, reader_);
  }

  void Get(LookupBatch& batch, Position at, LookupBatch::Answer answer) override {
    interest_.CountRead(batch.added_count());
    batch.Begin(memtables_, {files_, timeline_, reports_, at}, answer);
  }

  std::unique_ptr<PageReader> Scan(const PageQuery& query) override {
    if (!query.background) interest_.CountRead();
    PageQuery fixed{query.interval.Intersect(files_->bounds), query.reverse,
                    std::min(query.at, std::max(last_version_, timeline_->version())),
                    query.row_count_max, query.bytes_max};
    TakeReports();
    std::optional<Bounds> rest = query.may_leap ? dead_spans_.Skip(fixed) : fixed.interval;
    if (!rest)
      return NewPageReader({.files = std::make_shared<FileSet>(), .reports = reports_}, fixed);
    ScanInputs inputs{.files = files_, .reports = reports_, .leapt = *rest != fixed.interval};
    if (query.background) inputs.reports = std::make_shared<ScanReports>();
    fixed.interval = *std::move(rest);
    if (timeline_->version() > 0) inputs.timeline = timeline_;

    const std::vector<ImmutableMemtable>& immutable = memtables_.immutable();
    inputs.memtables.reserve(immutable.size() + 1);
    const auto add = [&](const MemtablePtr& memtable, const Cut& cut) {
      if (const size_t count = memtable->CountUpTo(fixed.at))
        inputs.memtables.push_back({memtable, count, cut});
    };
    if (memtables_.active()) add(memtables_.active(), {});
    for (const ImmutableMemtable& one : std::views::reverse(immutable)) add(one.memtable, one.cut);
    return NewPageReader(std::move(inputs), std::move(fixed));
  }

  void Rotate() override {
    memtables_.Rotate();
    rotated_timeline_ = timeline_;
  }

  std::unique_ptr<Job> PlanFlush() override {
    if (memtables_.immutable().empty() &&
        rotated_timeline_->version() == files_->timeline->version())
      return nullptr;
    interest_.OnFlush(folder_.cache);
    auto job = layout_->PlanFlush(View(), memtables_.immutable(), rotated_timeline_);
    flush_cut_ = {};
    flush_timeline_ = rotated_timeline_;
    return job;
  }

  std::unique_ptr<Job> PlanMerge() override {
    const Layout::Due& due = Due();
    return due.urgency > 0 ? Plan(due.merge) : nullptr;
  }

  std::unique_ptr<Job> PlanSweep() override {
    return GarbageBytes() > 0 ? Plan(Due().sweep) : nullptr;
  }

  std::unique_ptr<Job> PlanRewrite() override {
    if (BlockedRunCount() > 0) return nullptr;
    Due();  // The layout plans from its last assessment.
    return Plan({.end_run = files_->runs.size(), .moved_garbage_max = -1});
  }

  void Install(std::unique_ptr<Job> job) override {
    Change change = static_cast<RunJob&>(*job).TakeChange();
    change.cut = change.is_flush() ? flush_cut_ : merge_cut_;
    merging_ = merging_ && change.is_flush();
    Apply(std::move(change));
  }

  std::unique_ptr<Rebuild> PlanRebuild(Position position) override {
    WEIR_CHECK(!files_->runs.empty());
    rebuilt_rank_ = files_->runs.front()->rank();
    due_.reset();
    return std::make_unique<RunRebuild>(folder_, files_, position,
                                        RunWriter::Setting{retention_, {}, seed_, View().demand});
  }

  void Refresh(Rebuild& rebuild) const override {
    static_cast<RunRebuild&>(rebuild).Retain(retention_);
  }

  void Keep(Rebuild& rebuild) override {
    WEIR_CHECK(rebuilt_rank_ > 0);
    rebuilt_ = static_cast<RunRebuild&>(rebuild).Take();
    Retain(rebuilt_->allowed);
  }

  bool InstallRebuilt() override {
    if (Intersect(retention_, rebuilt_->change.retention).Fields() != retention_.Fields()) {
      return false;
    }
    rebuilt_rank_ = 0;
    Apply(std::exchange(rebuilt_, std::nullopt)->change);
    return true;
  }

  std::unique_ptr<Tree> Split(std::string_view key) override {
    const Bounds& bounds = files_->bounds;
    WEIR_CHECK(key > bounds.start && bounds.Contains(key));
    const uint64_t seed = Hash(key, seed_);
    auto upper = std::make_unique<LsmTree>(folder_, Within({std::string(key), bounds.end}), seed,
                                           layout_->Fork(seed));
    if (!rebuilt_) rebuilt_rank_ = 0;
    upper->rebuilt_ = rebuilt_;
    upper->rebuilt_rank_ = rebuilt_rank_;
    upper->dead_spans_ = dead_spans_;
    upper->last_rank_ = last_rank_;
    upper->retention_ = retention_;
    upper->timeline_ = timeline_;
    upper->last_version_ = last_version_;
    upper->interest_ = interest_;
    run_cost_.Halve();
    upper->run_cost_ = run_cost_;
    double inside = 0;
    double above = 0;
    memtables_.Sample([&](const Entry& entry, size_t count) {
      if (!bounds.Contains(entry.key())) return;
      inside += static_cast<double>(count);
      if (entry.key() >= key) above += static_cast<double>(count);
    });
    memtables_.Split(key, upper->memtables_, inside > 0 ? above / inside : 0.5);
    flush_cut_.Lower(key);
    merge_cut_.Lower(key);
    if (rebuilt_) rebuilt_->change.cut.Lower(key);
    SetFiles(Within({bounds.start, std::string(key)}));
    return upper;
  }

  void Widen(std::string_view end, Position version) override {
    const Bounds& bounds = files_->bounds;
    WEIR_CHECK(!bounds.end.empty());
    WEIR_CHECK(end.empty() || end > bounds.end);
    if (!rebuilt_) rebuilt_rank_ = 0;
    last_version_ = std::max(last_version_, version);
    SetFiles(Within({bounds.start, std::string(end)}));
  }

  std::shared_ptr<const FileSet> Files() const override { return files_; }

  TreeStats Stats() const override {
    const Layout::Due& due = Due();
    return {.active_bytes = memtables_.active() ? memtables_.active()->bytes() : 0,
            .immutable_bytes = memtables_.immutable_bytes(),
            .immutable_count = memtables_.immutable().size(),
            .file_bytes = claims_->OwnBytes(),
            .unpacked_bytes = claims_->OwnUnpackedBytes(),
            .stored_bytes = claims_->OwnBytes() + claims_->UnclaimedBytes(),
            .garbage_bytes = GarbageBytes(),
            .erased_bytes = ErasedBytes() + EndedBytes(),
            .whole_file_bytes = claims_->whole_bytes(),
            .last_version = last_version_,
            .lowest_readable = Lowest(retention_),
            .run_count = files_->runs.size(),
            .clear_count = timeline_->CountClears(),
            .clears_want_flush =
                timeline_->CountClears() >=
                timeline_->CountClears(rotated_timeline_->version()) + Timeline::kClearCountDue,
            .debt_bytes = due.merge.estimate.read_bytes,
            .merge_output_bytes = due.merge.estimate.written_bytes,
            .merge_freed_bytes = due.merge.estimate.freed_bytes,
            .sweep = due.sweep.estimate,
            .merge_urgency = due.urgency,
            .run_pressure = due.run_pressure,
            .runs_full = due.runs_full,
            .damaged = DamagedRank() > 0,
            .rebuilding = rebuilt_rank_ > 0 && !rebuilt_,
            .rebuilt_at = rebuilt_ ? std::optional(rebuilt_->position) : std::nullopt};
  }

  HiddenBytes SampleHidden() override {
    HiddenBytes hidden;
    for (const RunPtr& run : files_->runs) {
      const Bounds& bounds = run->bounds();
      for (const FilePtr& file : run->files()) {
        Reader reader(file->stats().samples);
        for (Sample sample; reader(sample);) {
          if (!bounds.Contains(sample.key)) continue;
          memtables_.BeginSearches(1);
          const Entry* entry = memtables_.Find(sample.key, Hash(sample.key), kNewest);
          if (entry == nullptr || entry->version <= sample.version) continue;
          (entry->value() ? hidden.by_values : hidden.by_tombstones) +=
              file->StoredBytes(sample.bytes);
        }
      }
    }
    return hidden;
  }

  std::string MiddleKey() override { return FindMiddleKey(*files_, memtables_); }

 private:
  // Damage that another thread has just found leaves a sweep with no runs.
  std::unique_ptr<Job> Plan(const Layout::Merge& merge) {
    if (merge.end_run == 0) return nullptr;
    merge_cut_ = {};
    merging_ = true;
    return layout_->PlanMerge(View(), merge);
  }

  void Apply(Change change) {
    auto files = std::make_shared<FileSet>(*files_);
    files->retention = Intersect(files->retention, change.retention);
    if (change.is_flush()) {
      memtables_.Drop(change.flushed_count);
      uint64_t bytes = 0;
      for (const FilePtr& file : change.files) bytes += file->ref().size();
      run_cost_.OnFlush(bytes, claims_->inside_bytes() + bytes);
      files->timeline = std::move(flush_timeline_);
      files->Add(++last_rank_, std::move(change.files), change.cut);
    } else {
      if (files->runs.empty() || files->runs.back()->rank() >= change.rank_min) {
        reports_->dead_count = 0;
      }
      files->Remove(change.rank_min, change.rank_max);
      files->Add(change.rank_max, std::move(change.files), change.cut);
    }
    SetFiles(std::move(files));
    DropDead();
  }

  // A rebuild may bring back records that a clear hides, and damage leaves a file's contents open.
  void DropDead() {
    if (files_->timeline->version() == 0 || rebuilt_rank_ > 0 || DamagedRank() > 0) return;
    auto files = std::make_shared<FileSet>(*files_);
    DropDeadFiles(*files, retention_, !memtables_.has_frozen_index() && !merging_);
    if (!timeline_->clears().empty()) {
      absl::flat_hash_set<Position> kept;
      for (const Timeline::Clear& clear : files->timeline->clears()) kept.insert(clear.version);
      auto timeline = std::make_shared<Timeline>(*timeline_);
      timeline->DropClears([&](const Timeline::Clear& clear) {
        return clear.version <= files->timeline->version() && !kept.contains(clear.version);
      });
      timeline_ = std::move(timeline);
    }
    SetFiles(std::move(files));
  }

  void Extend(auto event) {
    auto timeline = std::make_shared<Timeline>(*timeline_);
    timeline->Add(std::move(event));
    timeline->DropTicks(retention_);
    timeline_ = std::move(timeline);
  }

  uint64_t EndedBytes() const {
    const Position at = std::min(Lowest(retention_), timeline_->version());
    if (at <= files_->timeline->version()) return 0;
    if (std::exchange(ended_at_, at) != at) {
      ended_bytes_ = EstimateEndedBytes(*files_, memtables_, *timeline_, at);
    }
    return ended_bytes_;
  }

  void TakeReports() {
    if (reports_->empty()) return;
    for (DeadSpan& span : reports_->Take())
      dead_spans_.Add(std::move(span), memtables_, flushed_version_);
  }

  uint64_t GarbageBytes() const {
    return BlockedRunCount() > 0 ? 0 : Due().garbage_bytes + claims_->UnclaimedBytes();
  }

  // Each tombstone is taken to hide a value of the mean size.
  uint64_t ErasedBytes() const {
    const Memtable* active = memtables_.active().get();
    if (active == nullptr || active->tombstone_count() == 0) return 0;
    const uint64_t value_count = file_value_count_ + active->count() - active->tombstone_count();
    const uint64_t bytes = claims_->whole_bytes() + active->bytes();
    return active->tombstone_count() * (bytes / std::max<uint64_t>(value_count, 1) + 1);
  }

  Layout::View View() const {
    if (reports_->run_cost > 0) run_cost_.Add(reports_->run_cost.exchange(0));
    return {*files_,
            retention_,
            *claims_,
            reports_->dead_count,
            interest_.demand(),
            BlockedRunCount(),
            run_cost_.Each(files_->runs.size())};
  }

  // Of the newest run with a damaged file; 0 if there is none.
  uint64_t DamagedRank() const {
    if (const uint64_t count = folder_.damaged_count; count != seen_damaged_count_) {
      seen_damaged_count_ = count;
      const auto run = std::ranges::find_if(files_->runs, &Run::damaged);
      damaged_rank_ = run == files_->runs.end() ? 0 : (*run)->rank();
    }
    return damaged_rank_;
  }

  size_t BlockedRunCount() const {
    const uint64_t rank = std::max(DamagedRank(), rebuilt_rank_);
    if (rank == 0) return 0;
    return std::ranges::count_if(files_->runs,
                                 [rank](const RunPtr& run) { return run->rank() <= rank; });
  }

  // Other threads change its inputs, so each call may give another answer, in the same place.
  const Layout::Due& Due() const {
    const Layout::View view = View();
    const std::array<uint64_t, 3> inputs = {view.scanned_dead_count, claims_->UnclaimedBytes(),
                                            view.blocked_run_count};
    if (std::exchange(assessed_, inputs) != inputs || !due_ ||
        view.run_cost >= due_->run_cost_limit) {
      due_ = layout_->Assess(view);
    }
    return *due_;
  }

  std::shared_ptr<const FileSet> Within(Bounds bounds) const {
    auto files = std::make_shared<FileSet>(FileSet{std::move(bounds), files_->retention});
    files->timeline = files_->timeline;
    for (const RunPtr& run : files_->runs) files->Add(run->rank(), run->files(), run->cut());
    return files;
  }

  void SetFiles(std::shared_ptr<const FileSet> files) {
    WEIR_CHECK(files->sole_probes.size() == files->runs.size());
    reader_.Release();
    files_ = std::move(files);
    due_.reset();
    seen_damaged_count_.reset();
    ended_at_ = 0;
    claims_ = std::make_unique<FileClaims>(folder_, *files_);
    file_value_count_ = 0;
    for (const RunPtr& run : files_->runs) {
      for (const FilePtr& file : run->files()) {
        file_value_count_ += file->stats().value_count;
        flushed_version_ = std::max(flushed_version_, file->stats().version_max);
      }
    }
    last_version_ = std::max(last_version_, flushed_version_);
  }

  Folder& folder_;
  const uint64_t seed_;
  const std::unique_ptr<Layout> layout_;
  Memtables memtables_;
  std::shared_ptr<const FileSet> files_;
  BlockReader reader_{Access::kResident};  // Pins the last value found in `files_`.
  Retention retention_;
  TimelinePtr timeline_;
  TimelinePtr rotated_timeline_;   // As it was at the last rotation.
  TimelinePtr flush_timeline_;     // That of the flush under way.
  bool merging_ = false;           // A merge has been planned and not installed.
  mutable Position ended_at_ = 0;  // For which `ended_bytes_` was estimated.
  mutable uint64_t ended_bytes_ = 0;
  Position last_version_ = 0;
  uint64_t last_rank_ = 0;
  Position flushed_version_ = 0;
  std::unique_ptr<FileClaims> claims_;
  uint64_t file_value_count_ = 0;
  Interest interest_;
  mutable RunCost run_cost_;
  const std::shared_ptr<ScanReports> reports_ = std::make_shared<ScanReports>();
  DeadSpans dead_spans_;
  mutable std::optional<Layout::Due> due_;
  mutable std::array<uint64_t, 3> assessed_ = {};  // The inputs of that which can change unseen.
  mutable std::optional<uint64_t> seen_damaged_count_;
  mutable uint64_t damaged_rank_ = 0;
  uint64_t rebuilt_rank_ = 0;  // Of the newest run that a rebuild is replacing.
  std::optional<Rebuilt> rebuilt_;
  // For the outputs of the jobs under way.
  Cut flush_cut_;
  Cut merge_cut_;
};

}  // namespace

std::unique_ptr<Tree> NewLsmTree(Folder& folder, std::shared_ptr<const FileSet> files,
                                 uint64_t seed) {
  auto tree =
      std::make_unique<LsmTree>(folder, std::move(files), seed, NewTieredLayout(folder, seed));
  // The first assessment is the dearest. A node that starts must not leave them all to one turn.
  tree->Stats();
  return tree;
}

}  // namespace weir::store
