#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <memory_resource>
#include <vector>

#include "common/base/codec.h"
#include "memory/store/cut.h"
#include "memory/store/record.h"
#include "protocol/pool/arena.h"

namespace weir::store {

// For a value in a log block that has one.
inline UnixMs DeadlineBehind(std::string_view value) {
  const char* next = std::to_address(value.end());
  return TakeVarint(next);
}

// Points at a record in a log block.
struct Entry {
  static constexpr uint32_t kTombstone = UINT32_MAX;

  std::string_view key() const { return {key_data, key_size}; }
  std::optional<std::string_view> value() const {
    if (value_size == kTombstone) return std::nullopt;
    return std::string_view(key_data + key_size + value_gap, value_size);
  }
  Record record() const {
    return {key(), value(), version, has_deadline ? DeadlineBehind(*value()) : 0};
  }
  // From the key to the value's end.
  std::string_view bytes() const {
    return {key_data, key_size + (value_size != kTombstone ? value_gap + size_t{value_size} : 0)};
  }

  const char* key_data;
  Position version;
  uint32_t value_size;
  uint16_t key_size;
  uint8_t value_gap;  // From the key's end to the value.
  bool has_deadline;
  // Only the MemtableIndex uses these, and it sets them later than the rest.
  uint32_t previous;
  uint32_t skip;
};

inline constexpr size_t kSheetSize = 128;

// Entries are allocated a sheet at a time. None crosses a cache line.
struct alignas(kCacheLineSize) Sheet {
  // NOLINTNEXTLINE(modernize-use-equals-default): that would let a vector clear it.
  Sheet() {}

  std::array<Entry, kSheetSize> entries;
  std::array<uint64_t, kSheetSize> words;  // Of the keys, past what all had shared until then.
  std::array<uint32_t, kSheetSize> group_tags;
  Sheet* next;
};
static_assert(kCacheLineSize % sizeof(Entry) == 0);

inline uint32_t GroupTag(uint64_t group_hash) { return group_hash >> 32; }

struct ScanIndexes;

// Entries in the order of their arrival, and the log blocks that they point into. Entries never
// move or change, so other threads may follow the sheets up to a count() that they were given.
class Memtable {
 public:
  // It keeps its part of `heap_bytes` up to date.
  Memtable(std::pmr::memory_resource* memory, std::atomic<uint64_t>& heap_bytes);
  ~Memtable();

  // `hash` is the key's. A value lies a few bytes behind its key.
  Entry& Append(const Record& record, uint64_t hash, const pool::Block& block);

  size_t count() const { return count_; }
  size_t tombstone_count() const { return tombstone_count_; }
  uint64_t bytes() const { return bytes_; }
  // Not for other threads while it takes entries.
  const Entry& operator[](size_t number) const {
    return sheets_[number / kSheetSize]->entries[number % kSheetSize];
  }
  // Likewise. The entries with versions up to `at`.
  size_t CountUpTo(Position at) const {
    const auto visible = [&](size_t number) { return (*this)[number].version <= at; };
    return count_ == 0 || visible(count_ - 1) ? count_ : PartitionPoint(0, count_, visible);
  }
  // The leading bytes that all keys share.
  std::string_view prefix() const { return prefix_; }
  size_t prefix_size() const { return prefix_.size(); }
  // Visits, in order, the numbers of one in `stride` of the entries, with their keys' abbreviations
  // past that prefix. It touches no entry.
  template <class Visit>
  void VisitWords(size_t stride, Visit visit) const {
    size_t number = 0;
    for (const Prefix& earlier : earlier_prefixes_) {
      const std::string_view lost = (*this)[0].key().substr(0, earlier.size).substr(prefix_size());
      for (; number < earlier.end; number += stride) visit(number, Prepended(lost, WordOf(number)));
    }
    for (; number < count_; number += stride) {
      // Each sheet's words are too few for the processor to see the next ones coming.
      if (const size_t soon = number + 2 * kSheetSize; soon < count_ && soon % 8 == 0) {
        PrefetchLine(&sheets_[soon / kSheetSize]->words[soon % kSheetSize]);
      }
      visit(number, WordOf(number));
    }
  }
  // Requires an entry.
  const Sheet& first_sheet() const { return *first_sheet_; }
  std::pmr::memory_resource* memory() const { return memory_; }
  ScanIndexes& scan_indexes() const { return *scan_indexes_; }

 private:
  struct Prefix {
    size_t size;
    size_t end;  // The first entry that did not share it.
  };

  // The abbreviation of a string that has these bytes before that one's.
  static uint64_t Prepended(std::string_view bytes, uint64_t word) {
    if (bytes.size() > kAbbreviatedSize) return Abbreviate(bytes);
    return ((LeadingWord(bytes) | word >> 8 * bytes.size()) & ~uint64_t{0xff}) |
           std::min(bytes.size() + (word & 0xff), kAbbreviatedSize + 1);
  }
  uint64_t WordOf(size_t number) const {
    return sheets_[number / kSheetSize]->words[number % kSheetSize];
  }
  void AddSheet();

  std::pmr::memory_resource* const memory_;
  std::atomic<uint64_t>& heap_bytes_;
  std::vector<std::pmr::vector<Sheet>> slabs_;  // None grows beyond its first capacity.
  std::vector<Sheet*> sheets_;
  const Sheet* first_sheet_ = nullptr;
  std::vector<pool::Block> blocks_;
  size_t count_ = 0;
  size_t tombstone_count_ = 0;
  uint64_t bytes_ = 0;
  std::string_view prefix_;
  std::vector<Prefix> earlier_prefixes_;
  const std::unique_ptr<ScanIndexes> scan_indexes_;
};

using MemtablePtr = std::shared_ptr<const Memtable>;

// A memtable that takes no more entries, as one of the trees that share it sees it.
struct ImmutableMemtable {
  MemtablePtr memtable;
  uint64_t own_bytes = 0;
  Cut cut;
};

// Follows a memtable's sheets, taking each entry once.
class EntryFeed {
 public:
  explicit EntryFeed(const Memtable& memtable) : memtable_(&memtable) {}

  size_t count() const { return count_; }
  // Requires that the memtable has more.
  const Entry& Take() {
    const size_t slot = count_++ % kSheetSize;
    if (slot == 0) sheet_ = sheet_ == nullptr ? &memtable_->first_sheet() : sheet_->next;
    return sheet_->entries[slot];
  }

 private:
  const Memtable* memtable_;
  const Sheet* sheet_ = nullptr;
  size_t count_ = 0;
};

}  // namespace weir::store
