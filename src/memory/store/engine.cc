#include "memory/store/engine.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "common/base/check.h"
#include "memory/store/file/checkpoint_file.h"
#include "memory/store/lsm_tree.h"
#include "memory/store/repair/import.h"
#include "memory/store/repair/scrub.h"

namespace weir::store {
namespace {

class DiskEngine final : public Engine {
 public:
  DiskEngine(io::Disk& disk, pool::Arena& arena, io::Executor& background, const Options& options)
      : folder_(disk, arena, background, options) {}
  ~DiskEngine() override { folder_.Close(); }

  absl::Status Recover(std::span<const RangeId> expected, std::vector<Recovered>& recovered) {
    // A crash may have left a checkpoint's replacement visible but not durable.
    WEIR_TRY(folder_.disk.Sync());
    const auto names = folder_.disk.List();
    WEIR_TRY(names.status());
    std::set<RangeId> ranges(expected.begin(), expected.end());
    for (const std::string& name : *names) {
      if (const std::optional<RangeId> range = RangeOfCheckpointFile(name)) ranges.insert(*range);
    }
    std::vector<Recovered> loaded;
    for (const RangeId range : ranges) {
      absl::Status refusal;
      absl::StatusOr<Checkpoint> checkpoint = Load(range, refusal);
      WEIR_TRY(refusal);
      if (absl::IsDataLoss(checkpoint.status())) {
        spdlog::warn("The checkpoint of range {:016x} is lost: {}", range,
                     std::string(checkpoint.status().message()));
        lost_.insert(range);
        continue;
      }
      WEIR_TRY(checkpoint.status());
      saved_[range] = checkpoint->files;
      loaded.push_back({range, *std::move(checkpoint)});
    }
    WEIR_TRY(FindStrays(*names));
    opened_.clear();
    scrub_.emplace(folder_);
    std::ranges::move(loaded, std::back_inserter(recovered));
    return absl::OkStatus();
  }

  absl::Status Tidy() override {
    // Before an earlier checkpoint's files go.
    for (const auto& [range, contents] : std::exchange(uneven_, {})) {
      WEIR_TRY(SaveCheckpointFile(folder_.disk, range, contents));
    }
    for (const std::string& name : std::exchange(unlisted_, {})) {
      WEIR_TRY(folder_.disk.RemoveLarge(name));
    }
    return absl::OkStatus();
  }

  std::vector<RangeId> LostRanges() override {
    const std::lock_guard lock(mutex_);
    return {lost_.begin(), lost_.end()};
  }

  std::unique_ptr<Tree> NewTree(const Bounds& bounds, uint64_t seed) override {
    return OpenTree(std::make_shared<FileSet>(FileSet{bounds}), seed);
  }

  std::unique_ptr<Tree> OpenTree(std::shared_ptr<const FileSet> files, uint64_t seed) override {
    return NewLsmTree(folder_, std::move(files), seed);
  }

  absl::Status Save(RangeId range, const Checkpoint& checkpoint) override {
    WEIR_TRY(folder_.disk.Sync());  // The files' names.
    Pin(range, checkpoint.files);
    WEIR_TRY(SaveCheckpointFile(folder_.disk, range,
                                Encoded(ListingOf(*checkpoint.files), checkpoint.note)));
    // What these take over is let go after the lock.
    std::shared_ptr<const FileSet> replaced = checkpoint.files;
    Sets attempted;
    const std::lock_guard lock(mutex_);
    saved_[range].swap(replaced);
    attempted_[range].swap(attempted);
    if (lost_.erase(range) > 0 && lost_.empty()) {
      for (auto& stray : std::exchange(strays_, {}))
        folder_.background_tasks.Dispose(std::move(stray));
    }
    return absl::OkStatus();
  }

  absl::Status Remove(RangeId range) override {
    {
      const std::lock_guard scrub_lock(scrub_mutex_);
      const std::lock_guard lock(mutex_);
      saved_.erase(range);
      attempted_.erase(range);
    }
    return RemoveCheckpointFile(folder_.disk, range);
  }

  std::string Describe(const FileSet& files) const override { return Encoded(ListingOf(files)); }

  std::vector<uint64_t> DamagedFiles(const FileSet& files) const override {
    std::vector<uint64_t> ids;
    for (const RunPtr& run : files.runs) {
      for (const FilePtr& file : run->files()) {
        if (file->stored().damaged()) ids.push_back(file->ref().id);
      }
    }
    return ids;
  }

  absl::StatusOr<std::string> ReadPiece(const FileSet& files, const Import::Piece& piece) override {
    return store::ReadPiece(files, piece);
  }

  absl::StatusOr<std::unique_ptr<Import>> BeginImport(std::string_view listing, const FileSet* held,
                                                      std::span<const uint64_t> as_is) override {
    return store::BeginImport(folder_, listing, held, as_is);
  }

  Scrubbed ScrubNext(bool save_place) override {
    const std::lock_guard scrub_lock(scrub_mutex_);
    std::unique_lock lock(mutex_);
    const Scrub::Saved saved = saved_;
    lock.unlock();
    const Scrubbed scrubbed = scrub_->Step(saved);
    // Without it, a restart only repeats some of the work.
    if (save_place) scrub_->SavePlace().IgnoreError();
    return scrubbed;
  }

  bool HasSoundCheckpoint(RangeId range) override {
    const absl::StatusOr<io::TwinFile> file = LoadCheckpointFile(folder_.disk, range);
    return file.ok() && !file->damaged;
  }

  uint64_t disk_bytes() const override { return folder_.disk_bytes; }
  uint64_t memtable_heap_bytes() const override { return folder_.memtable_heap_bytes; }

 private:
  using Sets = std::vector<std::shared_ptr<const FileSet>>;

  void Pin(RangeId range, const std::shared_ptr<const FileSet>& files) {
    const std::lock_guard lock(mutex_);
    Sets& sets = attempted_[range];
    if (sets.empty() || sets.back() != files) sets.push_back(files);
  }

  absl::StatusOr<Checkpoint> Load(RangeId range, absl::Status& refusal) {
    const absl::StatusOr<io::TwinFile> file = LoadCheckpointFile(folder_.disk, range);
    WEIR_TRY(file.status());
    Reader reader(file->contents);
    const absl::StatusOr<Listing> listing = ReadListing(reader);
    WEIR_TRY(listing.status());
    Checkpoint checkpoint;
    if (!Decode(reader.rest(), checkpoint.note))
      return absl::DataLossError("Its note is malformed");
    auto files = Assemble(*listing, [this](const FileRef& ref) { return OpenFile(ref); });
    if (!files.ok() && folder_.options.check_note) {
      refusal = folder_.options.check_note(range, checkpoint.note, listing->bounds);
    }
    WEIR_TRY(files.status());
    checkpoint.files = *std::move(files);
    if (file->damaged || file->uneven) uneven_[range] = file->contents;
    return checkpoint;
  }

  absl::StatusOr<FilePtr> OpenFile(const FileRef& ref) {
    if (const auto opened = opened_.find(ref.id); opened != opened_.end()) {
      if (opened->second->ref().Fields() == ref.Fields()) return opened->second;
      return absl::DataLossError("It and another checkpoint disagree about a file");
    }
    auto stored = std::make_unique<StoredFile>(folder_, ref.id, ref.size());
    absl::StatusOr<FilePtr> file = SortedFile::Open(stored, ref);
    if (!file.ok() && !absl::IsDataLoss(file.status())) {
      stored->Disown();
      return file;
    }
    return opened_[ref.id] = file.ok() ? *file : SortedFile::StandIn(std::move(stored), ref);
  }

  absl::Status FindStrays(const std::vector<std::string>& names) {
    uint64_t last_id = opened_.empty() ? 0 : opened_.rbegin()->first;
    for (const std::string& name : names) {
      const std::optional<uint64_t> id = io::NumberInName(kSortedPrefix, name);
      if (!id || opened_.contains(*id)) continue;
      last_id = std::max(last_id, *id);
      if (lost_.empty()) {
        unlisted_.push_back(name);
      } else {
        WEIR_TRY(KeepStray(name, *id));
      }
    }
    folder_.next_file_id = last_id + 1;
    return io::RemoveUnfinishedSmallFiles(folder_.disk);
  }

  absl::Status KeepStray(const std::string& name, uint64_t id) {
    const auto file = folder_.disk.Open(name);
    WEIR_TRY(file.status());
    const absl::StatusOr<uint64_t> size = (*file)->Size();
    WEIR_TRY(size.status());
    strays_.push_back(std::make_unique<StoredFile>(folder_, id, *size));
    return absl::OkStatus();
  }

  Folder folder_;
  std::optional<Scrub> scrub_;
  std::mutex scrub_mutex_;  // A step must not take a checkpoint that is being removed for lost.
  std::map<uint64_t, FilePtr> opened_;  // During recovery.
  // Until Tidy().
  std::map<RangeId, std::string> uneven_;
  std::vector<std::string> unlisted_;

  std::mutex mutex_;  // Guards the rest.
  Scrub::Saved saved_;
  // What else a range's checkpoint may name: the sets of saves that are under way or have failed.
  std::map<RangeId, Sets> attempted_;
  std::set<RangeId> lost_;
  std::vector<std::unique_ptr<StoredFile>> strays_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Engine>> Engine::Open(io::Disk& disk, pool::Arena& arena,
                                                     io::Executor& background,
                                                     const Options& options,
                                                     std::vector<Recovered>& recovered) {
  if (options.run_count_max < 2 || options.file_size == 0 || options.file_size > kGiB) {
    return absl::InvalidArgumentError("A tree needs at least 2 runs, and files of up to 1 GiB");
  }
  auto engine = std::make_unique<DiskEngine>(disk, arena, background, options);
  WEIR_TRY(engine->Recover(options.expected, recovered));
  if (options.tidies) WEIR_TRY(engine->Tidy());
  return engine;
}

}  // namespace weir::store
