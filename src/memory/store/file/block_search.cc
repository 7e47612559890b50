#include "memory/store/file/block_search.h"

namespace weir::store {

bool BlockSearch::Step(std::string_view key, PrefetchBurst& burst) {
  switch (stage_) {
    case Stage::kFile:
      search_ = file_->BeginSearch(key, burst);
      stage_ = Stage::kIndex;
      return true;
    case Stage::kIndex:
      if (file_->StepSearch(search_, burst)) return true;
      block_ = file_->BlockFor(key, UINT64_MAX, search_);
      burst.Add(&file_->ChunkOf(block_), sizeof(Chunk));
      stage_ = Stage::kChunk;
      return true;
    case Stage::kChunk: {
      stage_ = Stage::kTrailer;
      const SortedFile::Extent extent = file_->ExtentOf(block_);
      pin_ = extent.chunk.TryPin();
      if (!pin_) return false;
      bytes_ = {pin_->data() + extent.offset, extent.size};
      burst.Add(BlockView::TrailerOf(bytes_));
      return true;
    }
    default:
      return false;
  }
}

}  // namespace weir::store
