#include "memory/store/memtable/memtable_index.h"

#include "common/base/hash.h"
#include "memory/store/memtable/find_last.h"

namespace weir::store {
namespace {

constexpr size_t kSparseRatio = 16;
constexpr size_t kRelinkedCountMax = 4096;

// Never 0, which stands for the unused end of a sheet.
uint16_t ShortTag(uint64_t hash) { return std::max<uint16_t>(hash, 1); }

bool Answers(const Entry& entry, std::string_view key, Position at) {
  if (entry.version > at) return false;
  PrefetchHead(entry.value().value_or(std::string_view()));
  return entry.key() == key;
}

}  // namespace

void MemtableIndex::Add(const std::shared_ptr<Memtable>& memtable, Entry& entry, uint64_t hash) {
  if (memtables_.empty() || memtables_.back() != memtable) {
    memtables_.push_back(memtable);
    const uint32_t end = window_.first + sheets_.size() * kSheetSize;
    unlinked_.resize(unlinked_.size() + (end - window_.end));
    window_.end = end;
  }
  if (window_.end++ % kSheetSize == 0) sheets_.push_back({&entry, 0});
  ++sheets_.back().used;
  entry.previous = TagOf(hash);
  unlinked_.push_back(ShortTag(hash));
  if (unlinked_.size() >= kUnlinkedMax) LinkSome();
}

void MemtableIndex::LinkSome() {
  const auto count = static_cast<uint32_t>(std::min(unlinked_.size(), kLinkedAtOnce));
  Link(first_unlinked(), count);
  unlinked_.erase(unlinked_.begin(), unlinked_.begin() + count);
  searched_count_ = 0;
}

void MemtableIndex::Link(uint32_t first, uint32_t count) {
  for (const uint32_t end = first + count; first != end;) {
    const SheetRef& sheet = sheets_[(first - window_.first) / kSheetSize];
    const size_t from = first % kSheetSize;
    const size_t to = std::min<size_t>(kSheetSize, from + (end - first));
    const std::span<Entry> entries(sheet.entries + std::min(from, sheet.used),
                                   sheet.entries + std::min(to, sheet.used));
    for (const Entry& entry : entries) slots_.Prefetch(entry.previous);
    uint32_t number = first;
    for (Entry& entry : entries) {
      const uint32_t previous = slots_.Exchange(entry.previous, number, window_);
      const bool same_era = previous / kEraSize == number / kEraSize && Precedes(previous, number);
      entry.previous = previous;
      entry.skip = same_era ? At(previous).skip : previous;
      ++number;
    }
    first += to - from;
  }
}

std::optional<uint32_t> MemtableIndex::Guess(uint64_t hash) const {
  uint32_t number = window_.end;
  if (const std::optional<size_t> place = FindLast(unlinked_, unlinked_.size(), ShortTag(hash))) {
    number = first_unlinked() + *place;
  } else if (const uint32_t* newest = slots_.Find(TagOf(hash))) {
    number = *newest;
  }
  if (!window_.Contains(number)) return std::nullopt;
  PrefetchLine(&sheets_[(number - window_.first) / kSheetSize]);
  return number;
}

// A slot that was left alone while the numbers wrapped around leads into another key's chain.
// That costs a detour, since keys are compared.
const Entry* MemtableIndex::Find(std::string_view key, uint64_t hash, Position at) const {
  for (std::optional<size_t> place = unlinked_.size();
       (place = FindLast(unlinked_, *place, ShortTag(hash)));) {
    const uint32_t number = first_unlinked() + *place;
    if (Answers(At(number), key, at)) return &At(number);
    // A read at an old position passes a hot key's versions a sheet at a time.
    const uint32_t slot = number % kSheetSize;
    if (At(number - slot).version > at) *place -= std::min<size_t>(*place, slot);
  }
  const uint32_t* newest = slots_.Find(TagOf(hash));
  if (newest == nullptr || !Names(*newest)) return nullptr;
  for (uint32_t number = *newest;;) {
    const Entry& entry = At(number);
    if (Answers(entry, key, at)) return &entry;
    const bool skips =
        entry.version > at && Precedes(entry.skip, number) && At(entry.skip).version > at;
    const uint32_t next = skips ? entry.skip : entry.previous;
    if (!Precedes(next, number)) return nullptr;
    number = next;
  }
}

void MemtableIndex::DropOldest() {
  const size_t sheet_count = (memtables_.front()->count() + kSheetSize - 1) / kSheetSize;
  sheets_.erase(sheets_.begin(), sheets_.begin() + sheet_count);
  window_.first += sheet_count * kSheetSize;
  if (sheets_.empty()) window_.end = window_.first;
  if (unlinked_.size() > entry_count()) {
    unlinked_.erase(unlinked_.begin(), unlinked_.end() - static_cast<ptrdiff_t>(entry_count()));
  }
  memtables_.pop_front();
}

std::unique_ptr<SlotDirectory> MemtableIndex::Shrink(size_t peak_count) {
  if (slots_.capacity() <= kSparseRatio * peak_count || entry_count() > kRelinkedCountMax) {
    return nullptr;
  }
  auto old = std::make_unique<SlotDirectory>(std::exchange(slots_, {}));
  for (const SheetRef& sheet : sheets_) {
    for (Entry& entry : std::span(sheet.entries, sheet.used))
      entry.previous = TagOf(Hash(entry.key()));
  }
  Link(window_.first, entry_count());
  unlinked_.clear();
  return old;
}

}  // namespace weir::store
