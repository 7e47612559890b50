#include "store/sources.h"

#include "base/check.h"
#include "store/run_cursor.h"

namespace weir::store {
namespace {

class MemtableSource final : public Source {
 public:
  MemtableSource(MemtablePtr memtable, const Bounds& bounds)
      : memtable_(std::move(memtable)), bounds_(bounds) {}

  absl::Status Advance() override {
    if (sheets_.empty()) Prepare();
    if (next_ == end_) {
      record_ = nullptr;
      return absl::OkStatus();
    }
    // Sorted order is random in memory: fetch entries far ahead, and their bytes less far.
    if (next_ + 2 * kLookAhead < end_) {
      __builtin_prefetch(&EntryOf(items_[next_ + 2 * kLookAhead]));
      PrefetchBytes(EntryOf(items_[next_ + kLookAhead]));
    }
    current_ = EntryOf(items_[next_++]).record();
    record_ = &current_;
    return absl::OkStatus();
  }

 private:
  static constexpr size_t kLookAhead = 8;
  static constexpr size_t kPrefetchedValueSizeMax = 512;

  struct Item {
    uint64_t word;
    uint32_t number;
  };

  static void PrefetchBytes(const Entry& entry) {
    __builtin_prefetch(entry.key_data);
    if (entry.value_size == Entry::kTombstone) return;
    const size_t size = std::min<size_t>(entry.value_size, kPrefetchedValueSizeMax);
    for (size_t i = 0; i < size; i += kCacheLineSize) __builtin_prefetch(entry.value_data + i);
    __builtin_prefetch(entry.value_data + size);
  }

  const Entry& EntryOf(const Item& item) const {
    return sheets_[item.number / kSheetSize]->entries[item.number % kSheetSize];
  }

  void Prepare() {
    items_.resize(memtable_->count());
    for (uint32_t number = 0; number < items_.size(); ++number) {
      if (number % kSheetSize == 0) {
        sheets_.push_back(number == 0 ? &memtable_->first_sheet() : sheets_.back()->next);
      }
      items_[number].number = number;
    }
    Sort(items_, memtable_->prefix_size());
    const auto count_below = [&](std::string_view key) {
      return PartitionPoint(0, items_.size(),
                            [&](size_t i) { return EntryOf(items_[i]).key() < key; });
    };
    next_ = count_below(bounds_.start);
    end_ = bounds_.end.empty() ? items_.size() : count_below(bounds_.end);
  }

  // The keys share `depth` bytes. Sorts by the next few, and each tie by those after them.
  void Sort(std::span<Item> items, size_t depth) {
    for (size_t i = 0; i < items.size(); ++i) {
      if (i + 2 * kLookAhead < items.size()) {
        __builtin_prefetch(EntryOf(items[i + 2 * kLookAhead]).key_data + depth);
      }
      items[i].word = Abbreviate(EntryOf(items[i]).key().substr(depth));
    }
    std::ranges::sort(items, [](const Item& a, const Item& b) {
      return a.word != b.word ? a.word < b.word : a.number > b.number;
    });
    for (size_t begin = 0, end = 0; begin < items.size(); begin = end) {
      while (end < items.size() && items[end].word == items[begin].word) ++end;
      if (end - begin > 1 && IsPartial(items[begin].word)) {
        Sort(items.subspan(begin, end - begin), depth + kAbbreviatedSize);
      }
    }
  }

  const MemtablePtr memtable_;
  const Bounds& bounds_;
  std::vector<const Sheet*> sheets_;
  std::vector<Item> items_;
  size_t next_ = 0;
  size_t end_ = 0;
  Record current_;
};

class FileSource final : public Source {
 public:
  FileSource(std::vector<FilePtr> files, const Bounds& bounds)
      : files_(std::move(files)),
        bounds_(bounds),
        passes_end_(!bounds.end.empty() && files_.back()->last_key() >= bounds.end),
        cursor_(files_, Access::kBulk) {}

  absl::Status Advance() override {
    WEIR_TRY(record_ ? cursor_.Next() : cursor_.Seek(bounds_.start, kNewest));
    const bool inside = cursor_.valid() && (!passes_end_ || cursor_.record().key < bounds_.end);
    record_ = inside ? &cursor_.record() : nullptr;
    return absl::OkStatus();
  }

  uint64_t disk_bytes() const override { return cursor_.disk_bytes(); }

 private:
  const std::vector<FilePtr> files_;
  const Bounds& bounds_;
  const bool passes_end_;
  RunCursor cursor_;
};

}  // namespace

std::unique_ptr<Source> ReadMemtable(MemtablePtr memtable, const Bounds& bounds) {
  return std::make_unique<MemtableSource>(std::move(memtable), bounds);
}

std::unique_ptr<Source> ReadFiles(std::vector<FilePtr> files, const Bounds& bounds) {
  return std::make_unique<FileSource>(std::move(files), bounds);
}

}  // namespace weir::store
