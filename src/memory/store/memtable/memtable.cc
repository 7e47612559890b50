#include "memory/store/memtable/memtable.h"

#include <bit>

#include "common/base/check.h"
#include "memory/store/scan/memtable_walk.h"

namespace weir::store {
namespace {

// A full sheet, with its entries' slots in the hash index and in what scans may build.
constexpr size_t kSheetCost = sizeof(Sheet) + kSheetSize * 40;
constexpr size_t kSlabSizeMax = 256 * kKiB;

}  // namespace

Memtable::Memtable(std::pmr::memory_resource* memory, std::atomic<uint64_t>& heap_bytes)
    : memory_(memory),
      heap_bytes_(heap_bytes),
      scan_indexes_(std::make_unique<ScanIndexes>(*this)) {}

Memtable::~Memtable() { heap_bytes_ -= count_ / kSheetSize * kSheetCost; }

Entry& Memtable::Append(const Record& record, uint64_t hash, const pool::Block& block) {
  const size_t slot = count_ % kSheetSize;
  if (slot == 0) AddSheet();
  if (count_ == 0) prefix_ = record.key;
  if (blocks_.empty() || blocks_.back() != block) blocks_.push_back(block);
  const size_t shared_size = SharedPrefixSize(prefix_, record.key);
  if (shared_size < prefix_.size()) earlier_prefixes_.push_back({prefix_.size(), count_});
  // In the last key, which is the likeliest to be in the cache.
  prefix_ = {record.key.data(), shared_size};
  bytes_ += record.size();
  if (!record.value) ++tombstone_count_;

  Sheet& sheet = *sheets_.back();
  sheet.words[slot] = Abbreviate(record.key.substr(shared_size));
  sheet.group_tags[slot] = GroupTag(GroupHash(record.key, hash));
  Entry& entry = sheet.entries[slot];
  // The next sheet usually follows this one. A line for each entry covers it.
  PrefetchForWrite(reinterpret_cast<const char*>(&sheet + 1) + slot * sizeof sheet / kSheetSize, 1);
  if (++count_ % kSheetSize == 0) heap_bytes_ += kSheetCost;
  const size_t gap = record.value ? record.value->data() - std::to_address(record.key.end()) : 0;
  WEIR_CHECK(gap <= UINT8_MAX);
  entry.key_data = record.key.data();
  entry.version = record.version;
  entry.value_size = record.value ? record.value->size() : Entry::kTombstone;
  entry.key_size = record.key.size();
  entry.value_gap = gap;
  entry.has_deadline = record.deadline != 0;
  return entry;
}

// A slab adds at most an eighth, so that little lies unused.
void Memtable::AddSheet() {
  if (slabs_.empty() || slabs_.back().size() == slabs_.back().capacity()) {
    const size_t size = std::min(std::bit_floor(sheets_.size() * sizeof(Sheet) / 8), kSlabSizeMax);
    slabs_.emplace_back(memory_).reserve(std::max<size_t>(size / sizeof(Sheet), 1));
  }
  Sheet* const sheet = &slabs_.back().emplace_back();
  if (sheets_.empty()) {
    first_sheet_ = sheet;
  } else {
    sheets_.back()->next = sheet;
  }
  sheets_.push_back(sheet);
}

}  // namespace weir::store
