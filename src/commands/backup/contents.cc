#include "commands/backup/contents.h"

#include "commands/backup/progress.h"
#include "common/base/check.h"

namespace weir::backup {
namespace {

constexpr size_t kThreadCount = 8;

uint64_t TotalSize(const std::vector<Contents::File>& files) {
  uint64_t total = 0;
  for (const Contents::File& file : files) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(file.path, error);
    if (!error) total += size;
  }
  return total;
}

}  // namespace

// Its threads take turns to read, and decompress side by side.
class Contents::Checker {
 public:
  Checker(Contents& contents, const std::string& stage)
      : contents_(contents), progress_(stage, TotalSize(contents.files_)) {}

  absl::Status Run() {
    WEIR_TRY(contents_.worker_pool_->Run(
        kThreadCount, [this](size_t /*number*/) { return Work(); }, [this] { progress_.Show(); }));
    return flaw_;
  }

 private:
  absl::Status Work() {
    std::unique_lock lock(mutex_);
    for (Block block; flaw_.ok() && file_ < contents_.files_.size();) {
      WEIR_TRY(contents_.worker_pool_->status());
      Entry entry{.sequence = ++sequence_, .file = file_};
      const absl::StatusOr<bool> found = ReadNext(block, entry.mark);
      Note(entry, found.status());
      if (!found.value_or(false)) continue;

      const std::shared_ptr<const InputFile> input = input_;
      lock.unlock();
      const auto rows = Unpack(block);
      lock.lock();
      Note(entry, input->Blame(rows.ok() ? Add(entry, block, *rows) : rows.status()));
    }
    return absl::OkStatus();
  }

  // False at the end of each file.
  absl::StatusOr<bool> ReadNext(Block& block, Mark& mark) {
    if (!reader_) {
      const auto input = contents_.Open(file_);
      WEIR_TRY(input.status());
      input_ = *input;
      reader_ = std::make_unique<DumpReader>(input_->ReaderAt({}));
      const absl::StatusOr<uint64_t> taken_at = reader_->Start();
      WEIR_TRY(input_->Blame(taken_at.status()));
      contents_.taken_at_ = *taken_at;
    }
    mark = reader_->mark();
    const absl::StatusOr<bool> found = reader_->Next(block);
    WEIR_TRY(input_->Blame(found.status()));
    progress_.Advance(reader_->mark().offset - mark.offset);
    if (*found) return true;
    reader_.reset();
    ++file_;
    return false;
  }

  absl::Status Add(Entry entry, const Block& block, std::span<const wire::StoredRow> rows) {
    progress_.Count(rows.size(), block.rows_size);
    if (contents_.files_[entry.file].role.format == &kFolderFormat && block.section != 0) {
      RangeDelete range_delete{.sequence = entry.sequence};
      if (block.section != kRangeDeleteSection || rows.size() != 1 ||
          !Decode(rows.front().value, range_delete)) {
        return absl::DataLossError("it has a malformed block");
      }
      contents_.range_deletes_.Add(range_delete);
      return absl::OkStatus();
    }
    const Bounds& wanted = contents_.keys_;
    const size_t count =
        std::ranges::count_if(rows, [&](const auto& row) { return wanted.Contains(row.key); });
    if (count == 0) return absl::OkStatus();
    entry.rows_size = block.rows_size;
    entry.keys = {std::string(rows.front().key), std::string(rows.back().key) + '\0'};
    contents_.blocks_.push_back(std::move(entry));
    contents_.row_count_ += count;
    contents_.rows_size_ += block.rows_size;
    return absl::OkStatus();
  }

  void Note(const Entry& entry, const absl::Status& status) {
    if (status.ok() || !flaw_.ok()) return;
    flaw_ = status;
    contents_.bad_file_ = entry.file;
  }

  Contents& contents_;
  Progress progress_;
  std::mutex mutex_;  // For the contents, and all below.
  absl::Status flaw_;
  uint64_t sequence_ = 0;
  uint32_t file_ = 0;
  std::shared_ptr<const InputFile> input_;
  std::unique_ptr<DumpReader> reader_;
};

absl::Status Contents::Check(const std::string& stage) {
  WEIR_TRY(Checker(*this, stage).Run());
  std::ranges::sort(blocks_, {}, [](const Entry& entry) -> auto& { return entry.keys.start; });
  return absl::OkStatus();
}

uint64_t Contents::OverlapSize() const {
  using End = std::pair<std::string_view, uint32_t>;  // With the block's size.
  std::priority_queue<End, std::vector<End>, std::greater<>> ends;
  uint64_t size = 0;
  uint64_t size_max = 0;
  for (const Entry& entry : blocks_) {
    for (; !ends.empty() && ends.top().first <= entry.keys.start; ends.pop()) {
      size -= ends.top().second;
    }
    ends.emplace(entry.keys.end, entry.rows_size);
    size += entry.rows_size;
    size_max = std::max(size_max, size);
  }
  return size_max;
}

// The mark's checksum ties the block to the file that was checked.
absl::StatusOr<std::vector<wire::StoredRow>> Contents::Read(const Entry& entry,
                                                            Block& block) const {
  WEIR_TRY(worker_pool_->status());
  const auto input = Open(entry.file);
  WEIR_TRY(input.status());
  const InputFile& file = **input;
  const absl::StatusOr<bool> found = file.ReaderAt(entry.mark).Next(block);
  WEIR_TRY(file.Blame(found.status()));
  if (!*found) return file.Blame(absl::DataLossError("it has changed since it was checked"));
  return Unpack(block);
}

absl::StatusOr<std::shared_ptr<const InputFile>> Contents::Open(size_t file) const {
  if (files_[file].opened) return files_[file].opened;
  auto input = InputFile::Open(files_[file].path, *worker_pool_, files_[file].role);
  WEIR_TRY(input.status());
  return std::make_shared<const InputFile>(*std::move(input));
}

}  // namespace weir::backup
