#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "common/base/metric.h"

namespace weir {

// A total that only rises. Its name ends in _total.
// Each thread has a share that it alone writes. A locked instruction would wait for all earlier
// stores, which on the write path have often missed the cache.
class Counter : public Metric<Counter> {
 public:
  Counter(std::string_view name, std::string_view help, Label label = {}) noexcept;

  // NOLINTNEXTLINE(readability-make-member-function-const)
  void Add(uint64_t amount = 1) {
    std::atomic<uint64_t>& share = (own_sheet != nullptr ? *own_sheet : TakeSheet()).shares[index_];
    share.store(share.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }

  uint64_t value() const;

 private:
  static constexpr size_t kCounterCountMax = 500;

  // One thread's shares of all counters. When that thread has ended, another takes them over.
  struct alignas(64) Sheet {
    std::array<std::atomic<uint64_t>, kCounterCountMax> shares;
    std::atomic<bool> taken = true;
    Sheet* next;
  };

  static Sheet& TakeSheet();

  static inline constinit thread_local Sheet* own_sheet = nullptr;
  static inline constinit std::atomic<Sheet*> newest_sheet = nullptr;

  const size_t index_;
};

}  // namespace weir
