#pragma once

#include "memory/store/file/sorted_file.h"

namespace weir::store {

// The way from a file to the block for a key, one dependent cache miss in each step, so that the
// misses of several searches overlap. Every call takes the same key. The file must outlive it.
class BlockSearch {
 public:
  BlockSearch(const SortedFile& file, PrefetchBurst& burst) : file_(&file) {
    burst.Add(&file, kHotSize);
  }

  // False once it has no more to fetch.
  bool Step(std::string_view key, PrefetchBurst& burst);
  // SortedFile::BlockFor(), after any number of steps.
  size_t Finish(std::string_view key, Position at) const {
    return at == UINT64_MAX && stage_ >= Stage::kChunk ? block_ : file_->BlockFor(key, at);
  }

  const SortedFile& file() const { return *file_; }
  // After the last step: the block with the key's newest version, if that is in memory. It lasts as
  // long as the pin.
  std::optional<BlockView> block() const {
    return pin_ ? std::optional(BlockView(bytes_)) : std::nullopt;
  }
  Chunk::Pin TakePin() { return std::move(pin_); }

 private:
  static constexpr size_t kHotSize = 320;  // Of a SortedFile: its filter, index and chunks.

  // What the last step has asked for.
  enum class Stage : uint8_t { kFile, kIndex, kChunk, kTrailer };

  const SortedFile* file_;
  Stage stage_ = Stage::kFile;
  uint32_t block_ = 0;
  KeyIndex::Search search_;
  Chunk::Pin pin_;
  std::string_view bytes_;
};

}  // namespace weir::store
