#include "memory/store/scan/run_cursor.h"

#include "common/base/check.h"

namespace weir::store {

absl::Status RunCursor::Seek(std::string_view key, Position at) {
  const size_t file =
      PartitionPoint(0, files_.size(), [&](size_t i) { return files_[i]->last_key() < key; });
  if (file == files_.size()) {
    valid_ = false;
    return absl::OkStatus();
  }
  WEIR_TRY(Enter(file, files_[file]->BlockFor(key, at)));
  return block_.LowerBound(key, at) == block_.count() ? NextBlock() : absl::OkStatus();
}

absl::Status RunCursor::SeekBefore(std::string_view key) {
  backward_ = true;
  const size_t end = PartitionPoint(
      0, files_.size(), [&](size_t i) { return key.empty() || files_[i]->first_key() < key; });
  if (end == 0) {
    valid_ = false;
    return absl::OkStatus();
  }
  const SortedFile& file = *files_[end - 1];
  WEIR_TRY(Enter(end - 1, key.empty() ? file.block_count() - 1 : file.BlockBefore(key)));
  return MoveBefore(key.empty() ? block_.count() : block_.LowerBound(key, kNewest));
}

absl::Status RunCursor::MoveBefore(size_t slot) {
  if (slot == 0) {
    if (block_number_ > 0) {
      WEIR_TRY(Enter(file_, block_number_ - 1));
    } else if (file_ > 0) {
      WEIR_TRY(Enter(file_ - 1, files_[file_ - 1]->block_count() - 1));
    } else {
      valid_ = false;
      return absl::OkStatus();
    }
    slot = block_.count();
  }
  block_.MoveTo(slot - 1);
  return absl::OkStatus();
}

absl::Status RunCursor::SkipNewerChunks(Position at, bool reverse) {
  size_t file = file_;
  const Chunk* chunk = &files_[file]->ChunkOf(block_number_);
  if (chunk->version_min <= at) return absl::OkStatus();
  while (chunk->version_min > at) {
    const std::span<const Chunk> chunks = files_[file]->chunks();
    if (chunk != (reverse ? &chunks.front() : &chunks.back())) {
      chunk += reverse ? -1 : 1;
    } else if (file == (reverse ? 0 : files_.size() - 1)) {
      valid_ = false;
      return absl::OkStatus();
    } else {
      chunk = reverse ? &files_[--file]->chunks().back() : &files_[++file]->chunks().front();
    }
  }
  WEIR_TRY(Enter(file, reverse ? chunk->end_block - 1 : chunk->first_block));
  block_.MoveTo(reverse ? block_.count() - 1 : 0);
  return absl::OkStatus();
}

absl::Status RunCursor::NextBlock() {
  if (block_number_ + 1 < files_[file_]->block_count()) {
    if (EndFromDisk(block_number_ + 1) == block_number_ + 1) {
      valid_ = false;
      return absl::OkStatus();
    }
    WEIR_TRY(Enter(file_, block_number_ + 1));
  } else if (file_ + 1 < files_.size()) {
    WEIR_TRY(Enter(file_ + 1, 0));
  } else {
    valid_ = false;
    return absl::OkStatus();
  }
  block_.MoveTo(0);
  return absl::OkStatus();
}

absl::Status RunCursor::Enter(size_t file, size_t block) {
  if (valid_ && file == file_ && block == block_number_) return absl::OkStatus();
  file_ = file;
  block_number_ = block;
  valid_ = true;
  const size_t end = EndFromDisk(block).value_or(0);
  const size_t rest =
      end > block ? files_[file]->OffsetOf(end) - files_[file]->OffsetOf(block + 1) : 0;
  BlockView view;
  WEIR_TRY(reader_.Read(*files_[file], block, view, rest <= kRestSizeMax ? rest : 0));
  block_.Enter(view);
  reader_.PrefetchTrailer(*files_[file], backward_ ? block - 1 : block + 1);
  return absl::OkStatus();
}

std::optional<size_t> RunCursor::EndFromDisk(size_t block) const {
  if (end_.empty() || file().ChunkOf(block).resident()) return std::nullopt;
  return file().BlockBefore(end_) + 1;
}

}  // namespace weir::store
