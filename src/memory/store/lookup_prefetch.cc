#include "memory/store/lookup_prefetch.h"

#include "memory/store/memtable/memtables.h"

namespace weir::store {

void LookupPrefetch::Step(const Memtables& memtables, const std::shared_ptr<const FileSet>& files) {
  const MemtableIndex* index = memtables.index();
  if (stage_ == Stage::kNothing) {
    if (index != nullptr) PrefetchObject(*index);
    PrefetchLine(&files->sole_probes);
    stage_ = Stage::kHeads;
    return;
  }
  if (stage_ == Stage::kHeads) Prefetch(files->sole_probes.data(), kCacheLineSize + 1);
  stage_ = index == nullptr ? Stage::kFiles : Next(*index);
  if (stage_ != Stage::kFiles) return;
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
    missed_index_ = !number;
    return number ? Stage::kSheet : Stage::kFiles;
  }
  const Entry* entry = index.EntryOf(entry_number_);
  if (entry == nullptr) return Stage::kFiles;
  stage_ == Stage::kSheet ? PrefetchObject(*entry) : entry->Prefetch();
  return stage_ == Stage::kSheet ? Stage::kEntry : Stage::kDone;
}

}  // namespace weir::store
