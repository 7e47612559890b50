#include "commands/backup/contents.h"

#include <fmt/core.h>

#include "commands/backup/backup.h"
#include "commands/backup/progress.h"
#include "common/base/check.h"

namespace weir::backup {
namespace {

// They take turns to read, and decompress side by side.
constexpr size_t kThreadCount = 8;

}  // namespace

absl::StatusOr<Contents> Contents::Check(const InputFile& file, WorkerPool& worker_pool) {
  Contents contents(file);
  DumpReader reader = file.ReaderAt({});
  const absl::StatusOr<uint64_t> taken_at = reader.Start();
  WEIR_TRY(file.Blame(taken_at.status()));

  Progress progress("Checking the dump", file.size());
  std::mutex mutex;
  absl::StatusOr<bool> more = true;
  const auto next = [&](Block& block) -> absl::StatusOr<bool> {
    const std::lock_guard lock(mutex);
    const Mark mark = reader.mark();
    if (more.value_or(false)) more = reader.Next(block);
    if (more.value_or(false)) contents.blocks_.push_back({mark, block.section, block.rows_size});
    progress.Advance(reader.mark().offset - mark.offset);
    return more;
  };
  const auto work = [&](size_t /*number*/) {
    for (Block block; worker_pool.status().ok();) {
      const absl::StatusOr<bool> found = next(block);
      if (!found.value_or(false)) return file.Blame(found.status());
      const auto rows = Unpack(block);
      WEIR_TRY(file.Blame(rows.status()));
      progress.Count(rows->size(), block.rows_size);
    }
    return worker_pool.status();
  };
  WEIR_TRY(worker_pool.Run(kThreadCount, work, [&] { progress.Show(); }));

  std::ranges::stable_sort(contents.blocks_, {}, &Entry::section);
  contents.taken_at_ = *taken_at;
  contents.key_count_ = progress.keys();
  contents.rows_size_ = progress.bytes();
  return contents;
}

// The mark's checksum ties the block to the file that was checked.
absl::StatusOr<std::vector<wire::StoredRow>> Contents::Read(size_t index, Block& block) const {
  const absl::StatusOr<bool> found = file_->ReaderAt(blocks_[index].mark).Next(block);
  WEIR_TRY(file_->Blame(found.status()));
  if (!*found) return file_->Blame(absl::DataLossError("it has changed since it was checked"));
  return Unpack(block);
}

std::string Contents::Describe() const {
  return fmt::format("{}, as of {}", DescribeRows(key_count_, rows_size_), DescribeTime(taken_at_));
}

Summary Verify(const std::string& path, WorkerPool& worker_pool) {
  const absl::StatusOr<InputFile> file = InputFile::Open(path, worker_pool);
  WEIR_TRY(file.status());
  const absl::StatusOr<Contents> contents = Contents::Check(*file, worker_pool);
  WEIR_TRY(contents.status());
  return fmt::format("{} is whole: {}.", file->name(), contents->Describe());
}

}  // namespace weir::backup
