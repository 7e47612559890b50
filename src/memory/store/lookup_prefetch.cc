#include "memory/store/lookup_prefetch.h"

#include "common/base/hash.h"
#include "memory/store/memtable/memtables.h"

namespace weir::store {

LookupPrefetch::LookupPrefetch(std::string_view key) : key_(key), hash_(Hash(key)) {}

void LookupPrefetch::Step(Memtables& memtables, const std::shared_ptr<const FileSet>& files) {
  const MemtableIndex* index = memtables.index();
  if (stage_ == Stage::kNothing) {
    if (index != nullptr) PrefetchObject(*index);
    PrefetchLine(&files->runs);
    stage_ = Stage::kHeads;
    return;
  }
  if (stage_ == Stage::kHeads) PrefetchObjects(std::span(files->runs));
  stage_ = index == nullptr ? Stage::kFilters : Next(*index);
  if (stage_ != Stage::kFilters) return;
  files_ = files;
  search_.emplace(*files_, key_, hash_);
}

LookupPrefetch::Stage LookupPrefetch::Next(const MemtableIndex& index) {
  if (stage_ == Stage::kHeads) {
    index.PrefetchRoute(hash_);
    return Stage::kRoute;
  }
  if (stage_ == Stage::kRoute) {
    index.PrefetchSlot(hash_);
    return Stage::kSlot;
  }
  if (stage_ == Stage::kSlot) {
    const std::optional<uint32_t> number = index.Guess(hash_);
    entry_number_ = number.value_or(0);
    return number ? Stage::kSheet : Stage::kFilters;
  }
  const Entry* entry = index.EntryOf(entry_number_);
  if (entry == nullptr) return Stage::kFilters;
  stage_ == Stage::kSheet ? PrefetchObject(*entry) : entry->Prefetch();
  return stage_ == Stage::kSheet ? Stage::kEntry : Stage::kDone;
}

void LookupPrefetch::Step() { stage_ = Next(); }

LookupPrefetch::Stage LookupPrefetch::Next() {
  switch (stage_) {
    case Stage::kFilters:
      file_ = search_->Candidate();
      if (file_ == nullptr) return Stage::kDone;
      PrefetchObject(*file_);
      return Stage::kFile;
    case Stage::kFile:
      file_->filter().Prefetch(Hash(GroupOf(key_)));
      [[fallthrough]];
    case Stage::kIndex:
      if (file_->PrefetchIndex(key_, index_depth_++)) return Stage::kIndex;
      block_number_ = file_->BlockFor(key_, kNewest);
      PrefetchObject(file_->ChunkOf(block_number_));
      return Stage::kChunk;
    case Stage::kChunk: {
      const SortedFile::Extent extent = file_->ExtentOf(block_number_);
      pin_ = extent.chunk.TryPin();
      if (!pin_) return Stage::kDone;
      block_ = {pin_->data() + extent.offset, extent.size};
      BlockView::PrefetchTrailer(block_);
      return Stage::kTrailer;
    }
    case Stage::kTrailer:
      BlockView(block_).PrefetchMatch(hash_);
      return Stage::kDone;
    default:
      return Stage::kDone;
  }
}

}  // namespace weir::store
