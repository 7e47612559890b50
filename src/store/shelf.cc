#include "store/shelf.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/check.h"
#include "store/import.h"
#include "store/lsm_tree.h"

namespace weir::store {
namespace {

class DiskShelf final : public Shelf {
 public:
  DiskShelf(io::Disk& disk, pool::Arena& arena, io::Executor& background, const Options& options)
      : folder_(disk, arena, background, options) {}
  ~DiskShelf() override { folder_.Close(); }

  absl::Status Recover(std::vector<Recovered>& recovered) {
    // A crash may have left a checkpoint's replacement visible but not durable.
    WEIR_TRY(folder_.disk.Sync());
    const auto names = folder_.disk.List();
    WEIR_TRY(names.status());
    std::vector<Recovered> loaded;
    for (const std::string& name : *names) {
      const std::optional<RangeId> range = NumberOf(kCheckpointPrefix, name);
      if (!range) continue;
      absl::StatusOr<Checkpoint> checkpoint = Load(name);
      if (absl::IsDataLoss(checkpoint.status())) {
        spdlog::warn("Leaving out checkpoint {}: {}", name, checkpoint.status().ToString());
        continue;
      }
      WEIR_TRY(checkpoint.status());
      saved_[*range] = {checkpoint->files};
      loaded.push_back({*range, *std::move(checkpoint)});
    }
    WEIR_TRY(RemoveStrays(*names));
    opened_.clear();
    std::ranges::move(loaded, std::back_inserter(recovered));
    return absl::OkStatus();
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
    WEIR_TRY(io::SaveSmallFile(folder_.disk, NameOf(kCheckpointPrefix, range),
                               Encoded(ListingOf(*checkpoint.files), checkpoint.note)));
    Sets replaced{checkpoint.files};
    const std::lock_guard lock(mutex_);
    saved_[range].swap(replaced);
    return absl::OkStatus();
  }

  std::string Describe(const FileSet& files) const override { return Encoded(ListingOf(files)); }

  absl::StatusOr<std::string> ReadPiece(const FileSet& files, const Import::Piece& piece) override {
    return store::ReadPiece(files, piece);
  }

  absl::StatusOr<std::unique_ptr<Import>> BeginImport(std::string_view listing) override {
    return store::BeginImport(folder_, listing);
  }

  uint64_t disk_bytes() const override { return folder_.disk_bytes; }

 private:
  using Sets = std::vector<std::shared_ptr<const FileSet>>;

  void Pin(RangeId range, const std::shared_ptr<const FileSet>& files) {
    const std::lock_guard lock(mutex_);
    Sets& sets = saved_[range];
    if (sets.empty() || sets.back() != files) sets.push_back(files);
  }

  absl::StatusOr<Checkpoint> Load(const std::string& name) {
    const absl::StatusOr<std::string> contents = io::LoadSmallFile(folder_.disk, name);
    WEIR_TRY(contents.status());
    Reader reader(*contents);
    const absl::StatusOr<Listing> listing = ReadListing(reader);
    WEIR_TRY(listing.status());
    Checkpoint checkpoint;
    if (!Decode(reader.rest(), checkpoint.note))
      return absl::DataLossError("Its note is malformed");
    auto files = Assemble(*listing, [this](const FileRef& ref) { return OpenFile(ref); });
    WEIR_TRY(files.status());
    checkpoint.files = *std::move(files);
    return checkpoint;
  }

  absl::StatusOr<FilePtr> OpenFile(const FileRef& ref) {
    FilePtr& opened = opened_[ref.id];
    if (opened) {
      if (opened->ref().Fields() == ref.Fields()) return opened;
      return opened->stored().Damaged("it is not the file that the checkpoint names");
    }
    auto stored = std::make_unique<StoredFile>(folder_, ref.id, ref.size());
    absl::StatusOr<FilePtr> file = SortedFile::Open(stored, ref);
    if (file.ok()) {
      opened = *file;
    } else {
      stored->Disown();
    }
    return file;
  }

  absl::Status RemoveStrays(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const std::optional<uint64_t> id = NumberOf(kSortedPrefix, name);
      if (!id) continue;
      if (!opened_[*id]) WEIR_TRY(folder_.disk.Remove(name));
    }
    // A checkpoint that was left out may name files that are gone. Their ids are not used again.
    if (!opened_.empty()) folder_.next_file_id = opened_.rbegin()->first + 1;
    return io::RemoveUnfinishedSmallFiles(folder_.disk);
  }

  Folder folder_;
  std::mutex mutex_;
  // What each range's checkpoint may name: one set, and one more for each failed save since.
  std::map<RangeId, Sets> saved_;
  std::map<uint64_t, FilePtr> opened_;  // During recovery; null for a file that is not in use.
};

}  // namespace

absl::StatusOr<std::unique_ptr<Shelf>> Shelf::Open(io::Disk& disk, pool::Arena& arena,
                                                   io::Executor& background, const Options& options,
                                                   std::vector<Recovered>& recovered) {
  if (options.run_count_max < 2 || options.file_size == 0 || options.file_size > kGiB) {
    return absl::InvalidArgumentError("A tree needs at least 2 runs, and files of up to 1 GiB");
  }
  auto shelf = std::make_unique<DiskShelf>(disk, arena, background, options);
  WEIR_TRY(shelf->Recover(recovered));
  return shelf;
}

}  // namespace weir::store
