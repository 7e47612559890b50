#include "memory/store/file/key_index.h"

#include <numeric>

#include "memory/store/record.h"

namespace weir::store {
namespace {

// Without branches, which a search of random keys would mispredict half of the time.
size_t CountLess(std::span<const uint64_t> words, uint64_t word) {
  if (words.empty()) return 0;
  size_t low = 0;
  for (size_t size = words.size(); size > 1; size -= size / 2) {
    low += static_cast<size_t>(words[low + size / 2 - 1] < word) * (size / 2);
  }
  return low + static_cast<size_t>(words[low] < word);
}

}  // namespace

KeyIndex::KeyIndex(std::span<const std::string_view> keys) {
  if (keys.empty()) return;
  prefix_ = keys.front().substr(0, SharedPrefixSize(keys.front(), keys.back()));
  std::array<size_t, kLevelCount> sizes = {};
  sizes.back() = keys.size();
  for (; top_ > 0 && sizes[top_] > kTopSizeMax; --top_) sizes[top_ - 1] = sizes[top_] / kStride;
  std::inclusive_scan(sizes.begin(), sizes.end(), level_starts_.begin() + 1);
  levels_.resize(level_starts_.back());
  for (size_t i = 0; i < keys.size(); ++i) {
    const std::string_view key = keys[i].substr(prefix_.size());
    if (i % kStride == 0) tail_counts_.push_back(tail_ends_.size());
    levels_[level_starts_[kLevelCount - 1] + i] = Abbreviate(key);
    if (key.size() <= kAbbreviatedSize) continue;
    tails_ += key.substr(kAbbreviatedSize);
    tail_ends_.push_back(tails_.size());
  }
  for (size_t depth = kLevelCount - 1; depth > 0; --depth) {
    for (size_t i = 0; i < Level(depth - 1).size(); ++i) {
      levels_[level_starts_[depth - 1] + i] = Level(depth)[(i + 1) * kStride - 1];
    }
  }
  tails_.shrink_to_fit();
  tail_ends_.shrink_to_fit();
  if (tails_.empty()) tail_counts_.clear();
  tail_counts_.shrink_to_fit();
}

std::string KeyIndex::Key(size_t index) const {
  const uint64_t word = words()[index];
  char bytes[sizeof word];
  Save(bytes, __builtin_bswap64(word));
  std::string key = prefix_;
  key.append(bytes, std::min<size_t>(word & 0xff, kAbbreviatedSize));
  if (IsPartial(word)) key += Tail(index);
  return key;
}

size_t KeyIndex::memory_bytes() const {
  return prefix_.size() + levels_.capacity() * sizeof(uint64_t) +
         (tail_counts_.capacity() + tail_ends_.capacity()) * sizeof(uint32_t) + tails_.size();
}

KeyIndex::Search KeyIndex::Begin(std::string_view key, bool with_equal) const {
  const uint64_t word = Abbreviate(key.substr(std::min(key.size(), prefix_.size())));
  return {.word = with_equal && !IsPartial(word) ? word + 1 : word,
          .depth = top_,
          .with_equal = with_equal};
}

void KeyIndex::PrefetchTop(PrefetchBurst& burst) const {
  PrefetchLine(prefix_.data());
  burst.Add(Level(top_));
}

bool KeyIndex::Step(Search& search, const char* beside, PrefetchBurst& burst) const {
  if (search.depth > kLevelCount) return false;
  if (search.depth == kLevelCount) {
    burst.Add(Tail(search.first));
    ++search.depth;
    return true;
  }
  Descend(search, beside, burst);
  if (search.depth < kLevelCount) return true;
  if (!IsPartial(search.word) || search.first == size() || words()[search.first] != search.word) {
    ++search.depth;
    return false;
  }
  burst.Add(&tail_ends_[TailRank(search.first)]);
  return true;
}

size_t KeyIndex::Count(std::string_view key, Search search, const char* beside) const {
  if (const int order = key.substr(0, prefix_.size()).compare(prefix_); order != 0) {
    return order < 0 ? 0 : size();
  }
  key.remove_prefix(prefix_.size());
  for (PrefetchBurst burst; search.depth < kLevelCount; burst.Issue())
    Descend(search, beside, burst);
  const size_t low = search.first;
  if (key.size() <= kAbbreviatedSize) return low;

  key.remove_prefix(kAbbreviatedSize);
  size_t high = low;
  while (high < size() && words()[high] == search.word) high = std::min(size(), 2 * high - low + 1);
  return PartitionPoint(low, high, [&](size_t index) {
    return words()[index] == search.word &&
           (search.with_equal ? Tail(index) <= key : Tail(index) < key);
  });
}

std::span<const uint64_t> KeyIndex::StrideOf(const Search& search) const {
  const std::span<const uint64_t> rest = Level(search.depth).subspan(search.first);
  return search.depth == top_ ? rest : rest.first(std::min(kStride, rest.size()));
}

void KeyIndex::Descend(Search& search, const char* beside, PrefetchBurst& burst) const {
  search.first += CountLess(StrideOf(search), search.word);
  if (++search.depth == kLevelCount) return;
  const size_t stride = search.first;
  search.first *= kStride;
  burst.Add(StrideOf(search));
  if (beside == nullptr || search.depth < kLevelCount - 1) return;
  burst.Add(beside + search.first * sizeof(uint32_t), (kStride + 2) * sizeof(uint32_t));
  if (tail_ends_.size() > size() / 4 && stride < tail_counts_.size())
    burst.Add(&tail_counts_[stride]);
}

size_t KeyIndex::TailRank(size_t index) const {
  const auto before = words().first(index).last(index % kStride);
  return tail_counts_[index / kStride] + std::ranges::count_if(before, IsPartial);
}

std::string_view KeyIndex::Tail(size_t index) const {
  const size_t rank = TailRank(index);
  const size_t begin = rank == 0 ? 0 : tail_ends_[rank - 1];
  return std::string_view(tails_).substr(begin, tail_ends_[rank] - begin);
}

}  // namespace weir::store
