#include "memory/store/file/block_search.h"

namespace weir::store {

bool BlockSearch::Step(std::string_view key) {
  switch (stage_) {
    case Stage::kFile:
      search_ = file_->BeginSearch(key);
      stage_ = Stage::kIndex;
      return true;
    case Stage::kIndex:
      if (file_->StepSearch(search_)) return true;
      block_ = file_->BlockFor(key, UINT64_MAX, search_);
      PrefetchObject(file_->ChunkOf(block_));
      stage_ = Stage::kChunk;
      return true;
    case Stage::kChunk: {
      stage_ = Stage::kTrailer;
      const SortedFile::Extent extent = file_->ExtentOf(block_);
      pin_ = extent.chunk.TryPin();
      if (!pin_) return false;
      bytes_ = {pin_->data() + extent.offset, extent.size};
      BlockView::PrefetchTrailer(bytes_);
      return true;
    }
    default:
      return false;
  }
}

}  // namespace weir::store
