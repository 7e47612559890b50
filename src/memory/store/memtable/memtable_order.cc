#include "memory/store/memtable/memtable_order.h"

namespace weir::store {
namespace {

// The prefix is what the first sheet's keys share, less this, since counters in keys roll over.
constexpr size_t kPrefixSlack = 3;

Entry Probe(std::string_view key, Position version) {
  return {.key_data = key.data(),
          .version = version,
          .key_size = static_cast<uint16_t>(std::min<size_t>(key.size(), UINT16_MAX))};
}

}  // namespace

void MemtableOrder::Extend(size_t count) {
  if (feed_.count() < kSheetSize && count >= kSheetSize) ChoosePrefix();
  while (feed_.count() < count) set_.insert(RefTo(feed_.Take()));
}

void MemtableOrder::ChoosePrefix() {
  const auto& entries = memtable_.first_sheet().entries;
  prefix_ = entries.front().key();
  for (const Entry& entry : entries) {
    prefix_ = prefix_.substr(0, SharedPrefixSize(prefix_, entry.key()));
  }
  prefix_.remove_suffix(std::min(prefix_.size(), kPrefixSlack));
  set_.clear();
  feed_ = EntryFeed(memtable_);
}

void MemtableOrder::Collect(const Bounds& interval, bool reverse,
                            std::optional<std::string_view> after, Position at, size_t count_max,
                            std::vector<Item>& items) const {
  if (!reverse) {
    Iterator begin = after ? After(*after, UINT64_MAX) : Before(interval.start);
    for (; begin != set_.end() && count_max > 0; --count_max) {
      if (!interval.end.empty() && begin->entry->key() >= interval.end) return;
      Iterator end = std::next(begin);
      if (end != set_.end() && SameKey(*begin, *end)) end = After(begin->entry->key(), UINT64_MAX);
      items.push_back(Choose(begin, end, at));
      begin = end;
    }
    return;
  }
  Iterator end = after ? Before(*after) : interval.end.empty() ? set_.end() : Before(interval.end);
  for (; end != set_.begin() && count_max > 0; --count_max) {
    Iterator begin = std::prev(end);
    if (begin->entry->key() < interval.start) return;
    if (begin != set_.begin() && SameKey(*begin, *std::prev(begin))) {
      begin = Before(begin->entry->key());
    }
    items.push_back(Choose(begin, end, at));
    end = begin;
  }
}

MemtableOrder::Ref MemtableOrder::RefTo(const Entry& entry) const {
  std::string_view key = entry.key();
  if (const int order = key.substr(0, prefix_.size()).compare(prefix_); order != 0) {
    const uint64_t extreme = order < 0 ? 0 : UINT64_MAX;
    return {extreme, extreme, &entry};
  }
  key.remove_prefix(prefix_.size());
  return {LeadingWord(key), key.size() > 8 ? LeadingWord(key.substr(8)) : 0, &entry};
}

MemtableOrder::Iterator MemtableOrder::Before(std::string_view key) const {
  return set_.lower_bound(RefTo(Probe(key, 0)));
}

MemtableOrder::Iterator MemtableOrder::After(std::string_view key, Position version) const {
  return set_.upper_bound(RefTo(Probe(key, version)));
}

// From all versions of one key.
MemtableOrder::Item MemtableOrder::Choose(Iterator begin, Iterator end, Position at) const {
  const std::string_view key = begin->entry->key();
  if (begin->entry->version > at) return {key, nullptr};
  const Entry* newest = std::prev(end)->entry;
  return {key, newest->version <= at ? newest : std::prev(After(key, at))->entry};
}

}  // namespace weir::store
