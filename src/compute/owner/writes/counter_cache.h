#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "common/base/types.h"

namespace weir::owner {

// The values that a range's latest increments logged, committed or not. The next increment of a hot
// counter then waits neither for a commit nor for a read. That is safe because it is answered only
// once it has committed itself, and it follows them in the log.
class CounterCache {
 public:
  struct Sum {
    std::string value;
    UnixMs deadline = 0;
  };

  const Sum* Find(std::string_view key) const {
    if (values_.empty()) return nullptr;
    const auto found = values_.find(View(key));
    return found == values_.end() ? nullptr : &found->second;
  }

  // The value must be the key's as of the end of the log.
  void Add(std::string_view key, std::string_view value, UnixMs deadline) {
    const size_t size = SizeOf(key, value);
    if (size > kSizeMax) return;
    if (size_ + size > kSizeMax) *this = {};
    if (values_.try_emplace(View(key), Sum{std::string(value), deadline}).second) size_ += size;
  }

  void OnWrite(std::string_view key) {
    if (values_.empty()) return;
    const auto found = values_.find(View(key));
    if (found == values_.end()) return;
    size_ -= SizeOf(key, found->second.value);
    values_.erase(found);
  }

 private:
  static constexpr size_t kSizeMax = 32 * kKiB;

  static absl::string_view View(std::string_view key) { return {key.data(), key.size()}; }
  static size_t SizeOf(std::string_view key, std::string_view value) {
    return 2 * sizeof(std::string) + key.size() + value.size();
  }

  absl::flat_hash_map<std::string, Sum> values_;
  size_t size_ = 0;
};

}  // namespace weir::owner
