#include "memory/store/memtable/memtable.h"

#include "memory/store/scan/memtable_walk.h"

namespace weir::store {
namespace {

// A full sheet, with its entries' slots in the hash index and in what scans may build.
constexpr size_t kSheetCost = sizeof(Sheet) + kSheetSize * 40;

}  // namespace

Memtable::Memtable(std::atomic<uint64_t>& heap_bytes)
    : heap_bytes_(heap_bytes), scan_indexes_(std::make_unique<ScanIndexes>(*this)) {}

Memtable::~Memtable() { heap_bytes_ -= count_ / kSheetSize * kSheetCost; }

Entry& Memtable::Append(const Record& record, uint64_t hash, const pool::Block& block) {
  if (count_ % kSheetSize == 0) {
    auto sheet = std::make_unique_for_overwrite<Sheet>();
    if (count_ == 0) {
      first_sheet_ = sheet.get();
      prefix_ = record.key;
    } else {
      sheets_.back()->next = sheet.get();
    }
    sheets_.push_back(std::move(sheet));
  }
  if (blocks_.empty() || blocks_.back() != block) blocks_.push_back(block);
  // In the last key, which is the likeliest to be in the cache.
  prefix_ = record.key.substr(0, SharedPrefixSize(prefix_, record.key));
  bytes_ += record.size();
  if (!record.value) ++tombstone_count_;

  sheets_.back()->group_tags[count_ % kSheetSize] = GroupTag(GroupHash(record.key, hash));
  Entry& entry = sheets_.back()->entries[count_++ % kSheetSize];
  PrefetchForWrite(reinterpret_cast<const char*>(&entry) + 4 * kCacheLineSize, 1);
  if (count_ % kSheetSize == 0) heap_bytes_ += kSheetCost;
  entry.key_data = record.key.data();
  entry.key_size = record.key.size();
  entry.has_deadline = record.deadline != 0;
  entry.value_data = record.value ? record.value->data() : nullptr;
  entry.value_size = record.value ? record.value->size() : Entry::kTombstone;
  entry.version = record.version;
  return entry;
}

}  // namespace weir::store
