#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>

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
    if (!is_used_) return nullptr;
    for (const Sums* sums : {&newer_, &older_}) {
      if (const auto found = sums->find(View(key)); found != sums->end()) return &found->second;
    }
    return nullptr;
  }

  // The value must be the key's as of the end of the log.
  void Add(std::string_view key, std::string_view value, UnixMs deadline) {
    const size_t size = SizeOf(key, value);
    if (size > kSizeMax) return;
    is_used_ = true;
    if (size_ + size > kSizeMax) {
      std::swap(newer_, older_);
      newer_.erase(newer_.begin(), newer_.end());  // It keeps its room.
      size_ = 0;
    }
    if (newer_.try_emplace(View(key), Sum{std::string(value), deadline}).second) size_ += size;
  }

  void OnWrite(std::string_view key) {
    if (!is_used_) return;
    older_.erase(View(key));
    if (const auto found = newer_.find(View(key)); found != newer_.end()) {
      size_ -= SizeOf(key, found->second.value);
      newer_.erase(found);
    }
  }

 private:
  using Sums = absl::flat_hash_map<std::string, Sum>;

  static constexpr size_t kSizeMax = 48 * kKiB;

  static absl::string_view View(std::string_view key) { return {key.data(), key.size()}; }
  static size_t SizeOf(std::string_view key, std::string_view value) {
    return 2 * sizeof(std::string) + key.size() + value.size();
  }

  bool is_used_ = false;
  size_t size_ = 0;
  // When the newer is full, the older is dropped. So a counter that is in use stays.
  Sums newer_;
  Sums older_;
};

}  // namespace weir::owner
