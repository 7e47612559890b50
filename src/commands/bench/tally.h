#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/bench/wait_histogram.h"
#include "common/base/types.h"
#include "weir/types.h"

namespace weir::bench {

enum Kind : uint8_t { kWrite, kDelete, kLookup, kScan, kKindCount };
inline constexpr std::array<std::string_view, kKindCount> kKindNames = {"writes", "deletes",
                                                                        "lookups", "scans"};

inline constexpr Duration kWriteWaitMax = 50ms;
inline constexpr Duration kLookupP99Max = 20ms;

// A number that one thread changes, with plain loads and stores, while others read it.
class SharedNumber {
 public:
  SharedNumber() = default;
  SharedNumber(const SharedNumber& other) { Set(other); }
  SharedNumber& operator=(const SharedNumber& other) {
    Set(other);
    return *this;
  }

  operator int64_t() const { return value_.load(std::memory_order_relaxed); }
  void Set(int64_t value) { value_.store(value, std::memory_order_relaxed); }
  void Add(int64_t amount = 1) { Set(*this + amount); }
  void Raise(int64_t value) { Set(std::max<int64_t>(*this, value)); }

 private:
  std::atomic<int64_t> value_ = 0;
};

// What ended within one second of the run.
struct Second {
  std::array<SharedNumber, kKindCount> done;
  std::array<SharedNumber, kKindCount> worst_ns;
  SharedNumber misses;
  SharedNumber slow_lookups;  // Those that failed, or took kLookupP99Max or longer.
  SharedNumber stall_ns;

  void Merge(const Second& other);
};

// What became of the operations of one kind.
struct Outcomes {
  WaitHistogram waits;  // Of those that succeeded.
  uint64_t slow = 0;    // Writes and deletes that succeeded after more than kWriteWaitMax.
  uint64_t refused = 0;
  uint64_t slow_refused = 0;  // Those of them that took more than kWriteWaitMax.
  uint64_t unknown = 0;       // Also those that were never answered.
  uint64_t unissued = 0;      // The backlog was full, or the generator too far behind.
  Duration worst_failure_wait{};

  uint64_t failed() const { return refused + unknown + unissued; }
  uint64_t misses() const { return failed() + slow; }
  // Failed operations rank after all others; nothing is returned if the quantile is one of them.
  std::optional<Duration> Quantile(double quantile) const;
  void Merge(const Outcomes& other);
};

// The figures of the timed run, for one thread or merged. Times count from its start.
struct Tally {
  Tally() = default;
  explicit Tally(size_t seconds) : timeline(seconds) {}

  void Answered(Kind kind, Duration due, Duration now, const Status& status);
  void Unanswered(Kind kind, Duration due, Duration now);
  void Unissued(Kind kind, Duration now);
  // The generator got to an operation only now.
  void Reached(Duration due, Duration now);
  void Merge(const Tally& other);

  std::array<Outcomes, kKindCount> outcomes;
  std::vector<Second> timeline;  // Never resized, since the progress line reads it.
  uint64_t written_bytes = 0;    // Keys and values of acknowledged SETs.
  uint64_t declined = 0;         // Transfers that a floor stopped. They count as successes.
  Duration worst_stall{};
  Duration last_answer{};
  std::string first_failure;

 private:
  Second& SecondAt(Duration now) {
    return timeline[std::min<size_t>(now / 1s, timeline.size() - 1)];
  }
};

}  // namespace weir::bench
