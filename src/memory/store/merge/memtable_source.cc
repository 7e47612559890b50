#include <algorithm>
#include <array>
#include <bit>
#include <memory_resource>
#include <numeric>
#include <vector>

#include "common/base/fetch_ahead.h"
#include "common/base/prefetch_burst.h"
#include "memory/store/merge/source.h"

namespace weir::store {
namespace {

// The entries are dealt into parts by the abbreviations of their keys, and each part is sorted when
// its turn comes. So sorting stays in the cache, and needs no long stretch of the pool.
//
// Key order is random in memory, so each record's three parts are fetched at their own distances:
// its entry, its key, and last its value. That is fetched only for the key's newest version.
class MemtableSource final : public Source {
 public:
  MemtableSource(MemtablePtr memtable, Bounds bounds)
      : memtable_(std::move(memtable)), bounds_(std::move(bounds)) {}

  absl::Status Advance() override {
    while (next_ >= items_.size()) {
      if (parts_.empty()) Deal();
      if (begun_count_ == parts_.size()) {
        record_ = nullptr;
        return absl::OkStatus();
      }
      BeginPart();
    }
    if (next_ >= fetched_) FetchAhead();
    coming_tombstone_ = {};
    if (const size_t soon = next_ + kStride; soon < settled_ && soon < items_.size()) {
      const Entry& entry = EntryOf(items_[soon]);
      if (!entry.value() && !items_[soon].repeats_key) coming_tombstone_ = entry.key();
    }
    current_ = EntryOf(items_[next_++]).record();
    record_ = &current_;
    return absl::OkStatus();
  }

 private:
  static constexpr size_t kStride = 8;        // Its lines make about one burst.
  static constexpr size_t kPartSize = 16384;  // At most, if the keys can be dealt evenly.
  static constexpr size_t kSamplesPerPart = 64;
  static constexpr size_t kInsertedCountMax = 32;
  static constexpr size_t kRadixCountMin = 256;

  struct Item {
    // NOLINTNEXTLINE(modernize-use-equals-default): that would let a vector clear it.
    Item() {}
    Item(uint64_t of_key, uint32_t of_entry) : word(of_key), number(of_entry), repeats_key(false) {}

    uint64_t word;
    uint32_t number;
    bool repeats_key;  // Of the item before. It is known once their tie is settled.
  };

  const Entry& EntryOf(const Item& item) const { return (*memtable_)[item.number]; }

  // The stride that begins so many after the next item.
  std::span<const Item> Stride(size_t distance) const {
    const std::span<const Item> rest =
        items_.subspan(std::min(next_ + distance * kStride, items_.size()));
    return rest.first(std::min(kStride, rest.size()));
  }

  void FetchAhead() {
    fetched_ = next_ + kStride;
    PrefetchObjects(Stride(12));
    PrefetchBurst burst;
    for (const Item& item : Stride(8)) burst.Add(&EntryOf(item));
    for (const Item& item : Stride(6)) burst.Add(EntryOf(item).key());
    // Ties are settled only now, when their keys have been fetched anyway.
    while (settled_ < std::min(next_ + 3 * kStride, items_.size())) {
      settled_ += SettleTie(items_.subspan(settled_));
    }
    for (const Item& item : Stride(2)) {
      const std::optional<std::string_view> value = EntryOf(item).value();
      if (value && !item.repeats_key) burst.Add(*value);
    }
  }

  // Equal abbreviations go to the same part.
  void Deal() {
    const size_t count = memtable_->count();
    const size_t part_count = std::bit_ceil((count + kPartSize - 1) / kPartSize);
    std::vector<uint64_t> starts(part_count);
    if (part_count > 1) {
      std::vector<uint64_t> samples;
      memtable_->VisitWords(count / (part_count * kSamplesPerPart) | 1,
                            [&](size_t /*number*/, uint64_t word) { samples.push_back(word); });
      std::ranges::sort(samples);
      for (size_t i = 1; i < part_count; ++i) starts[i] = samples[i * samples.size() / part_count];
    }
    parts_.reserve(part_count);
    while (parts_.size() < part_count) {
      parts_.emplace_back(memtable_->memory()).reserve(std::min(count / part_count * 3 / 2, count));
    }
    memtable_->VisitWords(1, [&](size_t number, uint64_t word) {
      size_t part = 0;
      for (size_t step = part_count / 2; step > 0; step /= 2) {
        size_t is_above = word >= starts[part + step] ? 1 : 0;
        asm(""
            : "+r"(is_above));  // Or it may become a branch, which is mispredicted half the time.
        part += step * is_above;
      }
      PrefetchAhead(&parts_[part].emplace_back(word, number));
    });
  }

  void BeginPart() {
    storage_ = std::move(parts_[begun_count_++]);
    items_ = storage_;
    next_ = fetched_ = 0;
    if (items_.empty()) return;
    std::ranges::reverse(items_);
    SortByWord(items_);

    // Only a split leaves keys outside the bounds. A tie that spans a bound is settled first.
    const size_t depth = memtable_->prefix_size();
    const auto count_below = [&](std::string_view key) {
      const auto below = [&](const Item& item) { return EntryOf(item).key() < key; };
      if (key.substr(0, depth) == EntryOf(items_[0]).key().substr(0, depth)) {
        const uint64_t word = Abbreviate(key.substr(depth));
        const auto tie = std::ranges::equal_range(items_, word, {}, &Item::word);
        if (!tie.empty()) SettleTie(tie);
      }
      return static_cast<size_t>(std::ranges::partition_point(items_, below) - items_.begin());
    };
    next_ = settled_ = count_below(bounds_.start);
    if (!bounds_.end.empty()) items_ = items_.first(count_below(bounds_.end));
  }

  // Keeps the order of equal words, so each key's versions stay newest first.
  void SortByWord(std::span<Item> items) const {
    if (items.size() >= kRadixCountMin) return RadixSort(items);
    if (items.size() > kInsertedCountMax)
      return void(std::ranges::stable_sort(items, {}, &Item::word));
    for (size_t i = 1; i < items.size(); ++i) {
      const Item item = items[i];
      size_t place = i;
      for (; place > 0 && item.word < items[place - 1].word; --place)
        items[place] = items[place - 1];
      items[place] = item;
    }
  }

  // Each pass takes as many adjacent bytes as have few enough values between them: three, if they
  // are hexadecimal digits. A byte in which all words agree costs nothing.
  void RadixSort(std::span<Item> items) const {
    constexpr size_t kByteCount = sizeof(uint64_t);
    constexpr size_t kPassByteCountMax = 4;
    constexpr uint32_t kDigitCountMax = 4096;
    std::array<std::array<bool, 256>, kByteCount> occurs = {};
    for (const Item& item : items) {
#pragma GCC unroll 8
      for (size_t byte = 0; byte < kByteCount; ++byte)
        occurs[byte][item.word >> 8 * byte & 255] = true;
    }
    std::pmr::vector<Item> spare(items.size(), memtable_->memory());
    std::span<Item> from = items;
    std::span<Item> to = spare;
    for (size_t low = 0, high = 0; low < kByteCount; low = high) {
      std::array<std::array<uint16_t, 256>, kPassByteCountMax> shares = {};  // Of the digit.
      uint32_t digit_count = 1;
      for (; high < std::min(low + kPassByteCountMax, kByteCount); ++high) {
        const auto value_count = static_cast<uint32_t>(std::ranges::count(occurs[high], true));
        if (digit_count * value_count > kDigitCountMax) break;
        for (uint32_t value = 0, rank = 0; value < 256; rank += occurs[high][value++]) {
          shares[high - low][value] = static_cast<uint16_t>(rank * digit_count);
        }
        digit_count *= value_count;
      }
      if (digit_count == 1) continue;
      const auto digit_of = [&](const Item& item) {
        const uint64_t rest = item.word >> 8 * low;
        return shares[0][rest & 255] + shares[1][rest >> 8 & 255] + shares[2][rest >> 16 & 255] +
               shares[3][rest >> 24 & 255];
      };
      std::vector<uint32_t> starts(digit_count);
      for (const Item& item : from) ++starts[digit_of(item)];
      std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
      for (const Item& item : from) to[starts[digit_of(item)]++] = item;
      std::swap(from, to);
    }
    if (from.data() != items.data()) std::ranges::copy(from, items.begin());
  }

  // Fully sorts the leading items that have the same word, and returns their number.
  size_t SettleTie(std::span<Item> items) {
    const uint64_t word = items.front().word;
    size_t count = 1;
    while (count < items.size() && items[count].word == word) ++count;
    if (count == 1) return count;
    items = items.first(count);
    if (!IsPartial(word)) {
      for (Item& item : items.subspan(1)) item.repeats_key = true;
      return count;
    }
    std::string_view shared = EntryOf(items.front()).key();
    VisitKeys(items.subspan(1), [&](Item& /*item*/, std::string_view key) {
      shared = {shared.data(), SharedPrefixSize(shared, key)};
    });
    VisitKeys(items, [&](Item& item, std::string_view key) {
      item.word = Abbreviate(key.substr(shared.size()));
    });
    SortByWord(items);
    for (size_t done = 0; done < count;) done += SettleTie(items.subspan(done));
    for (Item& item : items) item.word = word;
    return count;
  }

  // A long tie reaches past what has been fetched.
  template <class Visit>
  void VisitKeys(std::span<Item> items, Visit visit) const {
    constexpr size_t kAhead = 16;
    for (size_t i = 0; i < items.size(); ++i) {
      if (i + 2 * kAhead < items.size()) {
        PrefetchLine(&EntryOf(items[i + 2 * kAhead]));
        PrefetchHead(EntryOf(items[i + kAhead]).key());
      }
      visit(items[i], EntryOf(items[i]).key());
    }
  }

  const MemtablePtr memtable_;
  const Bounds bounds_;
  std::vector<std::pmr::vector<Item>> parts_;
  size_t begun_count_ = 0;
  std::pmr::vector<Item> storage_{memtable_->memory()};  // Of the last part that was begun.
  std::span<Item> items_;
  size_t next_ = 0;
  size_t fetched_ = 0;  // It fetches further on reaching this item.
  size_t settled_ = 0;
  Record current_;
};

}  // namespace

std::unique_ptr<Source> ReadMemtable(MemtablePtr memtable, Bounds bounds) {
  return std::make_unique<MemtableSource>(std::move(memtable), std::move(bounds));
}

}  // namespace weir::store
