#include "memory/store/memtable/memtable_index.h"

#include "common/base/check.h"
#include "common/base/hash.h"

namespace weir::store {
namespace {

constexpr size_t kSparseRatio = 16;
constexpr size_t kRelinkedCountMax = 4096;

}  // namespace

void MemtableIndex::Add(const std::shared_ptr<Memtable>& memtable, Entry& entry, uint64_t hash) {
  if (memtables_.empty() || memtables_.back() != memtable) {
    LinkAll();
    memtables_.push_back(memtable);
    window_.end = window_.first + sheets_.size() * kSheetSize;
  }
  if (window_.end++ % kSheetSize == 0) sheets_.push_back({&entry, 0});
  entry.previous = TagOf(hash);
  slots_.PrefetchRoute(entry.previous);
  ++unlinked_count_;
  if (++sheets_.back().used == kSheetSize) LinkLast();
}

void MemtableIndex::LinkLast() {
  const SheetRef& sheet = sheets_.back();
  const size_t count = std::exchange(unlinked_count_, 0);
  Link(std::span(sheet.entries, sheet.used).last(count), window_.end - count);
}

void MemtableIndex::Link(std::span<Entry> entries, uint32_t first) {
  PrefetchBurst burst;
  for (const Entry& entry : entries) {
    slots_.PrefetchSlot(entry.previous, burst);
    slots_.PrefetchSegment(entry.previous);
  }
  burst.Issue();
  const auto in_same_era = [this](uint32_t previous, uint32_t number) {
    return previous / kEraSize == number / kEraSize && Precedes(previous, number);
  };
  std::array<uint8_t, kSheetSize> inheriting;  // The entries that take the skip of the one before.
  size_t inheriting_count = 0;
  for (size_t i = 0; i < entries.size(); ++i) {
    Entry& entry = entries[i];
    entry.previous = entry.skip = slots_.Exchange(entry.previous, first + i, window_);
    if (!in_same_era(entry.previous, first + i)) continue;
    inheriting[inheriting_count++] = i;
    burst.Add(&At(entry.previous));
  }
  burst.Issue();
  for (const size_t i : std::span(inheriting).first(inheriting_count)) {
    entries[i].skip = At(entries[i].previous).skip;
  }
}

std::optional<uint32_t> MemtableIndex::Guess(uint64_t hash) const {
  const uint32_t* newest = slots_.Find(TagOf(hash));
  if (newest == nullptr || !window_.Contains(*newest)) return std::nullopt;
  PrefetchLine(&sheets_[(*newest - window_.first) / kSheetSize]);
  return *newest;
}

// A slot that was left alone while the numbers wrapped around leads into another key's chain.
// That costs a detour, since keys are compared.
const Entry* MemtableIndex::Find(std::string_view key, uint64_t hash, Position at) const {
  WEIR_CHECK(unlinked_count_ == 0);
  const uint32_t* newest = slots_.Find(TagOf(hash));
  if (newest == nullptr || !Names(*newest)) return nullptr;
  for (uint32_t number = *newest;;) {
    const Entry& entry = At(number);
    if (entry.version <= at && entry.key() == key) return &entry;
    const bool skips =
        entry.version > at && Precedes(entry.skip, number) && At(entry.skip).version > at;
    const uint32_t next = skips ? entry.skip : entry.previous;
    if (!Precedes(next, number)) return nullptr;
    number = next;
  }
}

void MemtableIndex::DropOldest() {
  LinkAll();
  const size_t sheet_count = (memtables_.front()->count() + kSheetSize - 1) / kSheetSize;
  sheets_.erase(sheets_.begin(), sheets_.begin() + sheet_count);
  window_.first += sheet_count * kSheetSize;
  if (sheets_.empty()) window_.end = window_.first;
  memtables_.pop_front();
}

std::unique_ptr<SlotDirectory> MemtableIndex::Shrink(size_t peak_count) {
  if (slots_.capacity() <= kSparseRatio * peak_count || entry_count() > kRelinkedCountMax) {
    return nullptr;
  }
  auto old = std::make_unique<SlotDirectory>(std::exchange(slots_, SlotDirectory(slots_.memory())));
  for (size_t i = 0; i < sheets_.size(); ++i) {
    const std::span<Entry> entries(sheets_[i].entries, sheets_[i].used);
    for (Entry& entry : entries) entry.previous = TagOf(Hash(entry.key()));
    Link(entries, window_.first + i * kSheetSize);
  }
  unlinked_count_ = 0;
  return old;
}

}  // namespace weir::store
