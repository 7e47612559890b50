#include "store/key_index.h"

#include "store/record.h"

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
  words_.reserve(keys.size());
  tail_ends_.reserve(keys.size());
  for (std::string_view key : keys) {
    key.remove_prefix(prefix_.size());
    words_.push_back(Abbreviate(key));
    if (words_.size() % kStride == 0) summary_.push_back(words_.back());
    if (IsPartial(words_.back())) tails_ += key.substr(kAbbreviatedSize);
    tail_ends_.push_back(tails_.size());
  }
  tails_.shrink_to_fit();
  if (tails_.empty()) tail_ends_ = std::vector<uint32_t>();
}

std::string KeyIndex::Key(size_t index) const {
  const uint64_t word = words_[index];
  char bytes[sizeof word];
  Save(bytes, __builtin_bswap64(word));
  std::string key = prefix_;
  key.append(bytes, std::min<size_t>(word & 0xff, kAbbreviatedSize));
  if (IsPartial(word)) key += Tail(index);
  return key;
}

size_t KeyIndex::memory_bytes() const {
  return prefix_.size() + (words_.capacity() + summary_.capacity()) * sizeof(uint64_t) +
         tail_ends_.capacity() * sizeof(uint32_t) + tails_.size();
}

size_t KeyIndex::Count(std::string_view key, bool with_equal, const char* beside) const {
  if (words_.empty()) return 0;
  if (const int order = key.substr(0, prefix_.size()).compare(prefix_); order != 0) {
    return order < 0 ? 0 : size();
  }
  key.remove_prefix(prefix_.size());
  const uint64_t word = Abbreviate(key);
  if (!IsPartial(word)) return CountWordsBelow(with_equal ? word + 1 : word, beside);

  const size_t low = CountWordsBelow(word, beside);
  if (low == size() || words_[low] != word) return low;
  key.remove_prefix(kAbbreviatedSize);
  return PartitionPoint(low, CountWordsBelow(word + 1), [&](size_t index) {
    return with_equal ? Tail(index) <= key : Tail(index) < key;
  });
}

size_t KeyIndex::CountWordsBelow(uint64_t word, const char* beside) const {
  const size_t first = CountLess(summary_, word) * kStride;
  const auto stride = std::span(words_).subspan(first, std::min(kStride, size() - first));
  Prefetch({reinterpret_cast<const char*>(stride.data()), stride.size_bytes()});
  if (beside != nullptr)
    Prefetch({beside, (kStride + 2) * sizeof(uint32_t)}, first * sizeof(uint32_t));
  return first + CountLess(stride, word);
}

std::string_view KeyIndex::Tail(size_t index) const {
  const size_t begin = index == 0 ? 0 : tail_ends_[index - 1];
  return std::string_view(tails_).substr(begin, tail_ends_[index] - begin);
}

}  // namespace weir::store
