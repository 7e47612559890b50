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
    if (next_ == items_.size()) {
      record_ = nullptr;
      return absl::OkStatus();
    }
    // Ties are settled only now, when their keys have been fetched anyway.
    if (next_ == settled_) settled_ += SettleTie(std::span(items_).subspan(next_), depth_);
    // Sorted order is random in memory: fetch entries far ahead, and their bytes less far.
    if (next_ + 2 * kLookAhead < items_.size()) {
      const Entry& far = EntryOf(items_[next_ + 2 * kLookAhead]);
      Prefetch({reinterpret_cast<const char*>(&far), sizeof far});
      const Entry& near = EntryOf(items_[next_ + kLookAhead]);
      Prefetch(near.key());
      Prefetch(near.value().value_or(std::string_view()));
    }
    current_ = EntryOf(items_[next_++]).record();
    record_ = &current_;
    return absl::OkStatus();
  }

 private:
  static constexpr size_t kLookAhead = 16;
  static constexpr size_t kComparedCountMax = 16;

  struct Item {
    uint64_t word;
    uint32_t number;
  };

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
    SortByWord(items_, depth_);

    // Only a split leaves keys outside the bounds. A tie that spans a bound is settled first.
    const auto count_below = [&](std::string_view key) {
      const auto below = [&](const Item& item) { return EntryOf(item).key() < key; };
      if (key.substr(0, depth_) == EntryOf(items_[0]).key().substr(0, depth_)) {
        const uint64_t word = Abbreviate(key.substr(depth_));
        const auto tie = std::ranges::equal_range(items_, word, {}, &Item::word);
        if (!tie.empty()) SettleTie(tie, depth_);
      }
      return static_cast<size_t>(std::ranges::partition_point(items_, below) - items_.begin());
    };
    next_ = settled_ = count_below(bounds_.start);
    if (!bounds_.end.empty()) items_.resize(count_below(bounds_.end));
  }

  // The keys share `depth` bytes. Sorts by the next few, and then from the newest to the oldest.
  void SortByWord(std::span<Item> items, size_t depth) {
    for (size_t i = 0; i < items.size(); ++i) {
      if (i + 2 * kLookAhead < items.size()) {
        PrefetchLine(&EntryOf(items[i + 2 * kLookAhead]));
        PrefetchLine(EntryOf(items[i + kLookAhead]).key_data + depth);
      }
      items[i].word = Abbreviate(EntryOf(items[i]).key().substr(depth));
    }
    std::ranges::sort(items, [](const Item& a, const Item& b) {
      return a.word != b.word ? a.word < b.word : a.number > b.number;
    });
  }

  // Fully sorts the leading items that have the same word, and returns their number.
  size_t SettleTie(std::span<Item> items, size_t depth) {
    const uint64_t word = items.front().word;
    size_t count = 1;
    while (count < items.size() && items[count].word == word) ++count;
    if (count == 1 || !IsPartial(word)) return count;
    items = items.first(count);
    depth += kAbbreviatedSize;
    if (count <= kComparedCountMax) {
      std::ranges::sort(items, [&](const Item& a, const Item& b) {
        const int order = EntryOf(a).key().compare(EntryOf(b).key());
        return order != 0 ? order < 0 : a.number > b.number;
      });
      return count;
    }
    SortByWord(items, depth);
    for (size_t done = 0; done < count;) done += SettleTie(items.subspan(done), depth);
    for (Item& item : items) item.word = word;
    return count;
  }

  const MemtablePtr memtable_;
  const Bounds& bounds_;
  const size_t depth_ = memtable_->prefix_size();
  std::vector<const Sheet*> sheets_;
  std::vector<Item> items_;
  size_t next_ = 0;
  size_t settled_ = 0;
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
    // The hardware loses track of this many streams.
    if (inside) Prefetch({record_->key.data(), BlockBuilder::UsualSize(*record_)}, kReadAhead);
    return absl::OkStatus();
  }

  uint64_t disk_bytes() const override { return cursor_.disk_bytes(); }

 private:
  static constexpr size_t kReadAhead = 6 * kKiB;  // Past the next block's trailer.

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
