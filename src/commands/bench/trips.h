#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "commands/bench/checker.h"
#include "commands/bench/random.h"
#include "commands/bench/shape.h"
#include "common/base/types.h"

namespace weir::bench {

inline constexpr uint32_t kTripKeysMax = 1'000'000;
// The fewest live trips that a thread can work with.
inline constexpr uint32_t kLiveTripsMin = 4;

// Keys are numbered in the order in which they are first written.
using KeyNumber = uint64_t;

// The keys that one thread owns under one prefix: a window of live keys that slides over the
// numbers, and a few hot keys outside it. Consecutive numbers go to each open trip in turn, so a
// block of numbers makes up that many whole trips.
class Trips {
 public:
  struct Options {
    // Trip n has the id Scramble(origin + n). Two sets share no key if their origins differ by
    // kOriginSpacing or more.
    uint64_t origin = 0;
    uint32_t epoch_s = 0;  // Leads time-ordered ids, so that they follow those of earlier runs.
    std::string id_prefix;
    uint64_t live_keys = 0;  // At least kLiveTripsMin trips' worth.
    uint32_t hot_keys = 0;
    // How many deleted keys may wait for their operations to end before Advance() must fail.
    uint64_t lingering_keys = 0;
    // If not 0, the keys after the first window expire this long after their last write.
    std::chrono::milliseconds ttl{};
  };
  static constexpr uint64_t kOriginSpacing = uint64_t{1} << 48;

  Trips(const Shape& shape, const Options& options);

  // The view lasts until the next call.
  std::string_view Name(KeyNumber key);
  // What the names of a trip's keys start with.
  std::string TripPrefix(KeyNumber key) { return std::string(Name(key).substr(0, field_at_)); }
  // Differs for every key of every run.
  uint64_t Salt(KeyNumber key) const { return Scramble(origin_ + key); }
  // For an operation that begins now.
  Checker::Slot SlotOf(KeyNumber key) const;
  Checker& checker() { return checker_; }

  // The same trip's key with that index; they sort by it. Index 0 is the trip's status.
  KeyNumber Sibling(KeyNumber key, uint32_t index) const;
  uint32_t trip_keys() const { return trip_keys_; }

  // Counts the hot keys too.
  uint64_t live_count() const { return live_keys_ + hot_keys_; }
  KeyNumber Live(uint64_t index) const;

  // Slides the window by one key, unless the slot that this needs is still in use.
  [[nodiscard]] bool Advance();
  KeyNumber newest() const { return oldest_ + live_keys_ - 1; }
  KeyNumber last_deleted() const { return oldest_ - 1; }

  // 0 if the key must be deleted.
  std::chrono::milliseconds TtlOf(KeyNumber key) const;
  // The newest key is written no earlier than this.
  void OnNewKey(Instant due);
  // Tells the checker which keys may have expired by now, and which must have.
  void Age(Instant now) {
    if (!cohorts_.empty()) AgeCohorts(now);
  }

  KeyNumber PickUniform(Random& random);
  // Among the newest hundredth of the live keys.
  KeyNumber PickRecent(Random& random);
  // The status of such a key's trip.
  KeyNumber PickRecentStatus(Random& random);
  KeyNumber PickHot(Random& random) const { return Live(live_keys_ + random.Below(hot_keys_)); }
  KeyNumber PickDeleted(Random& random) const;
  static KeyNumber PickUnwritten(Random& random);
  // The key itself if all of its trip has been issued, else one of a trip a little older.
  KeyNumber InWholeTrip(KeyNumber key) const;

 private:
  // The keys up to the next cohort's, which were first written at about the same time.
  struct Cohort {
    KeyNumber first;
    Instant due;
  };

  void AgeCohorts(Instant now);
  uint64_t block_keys() const { return uint64_t{trip_keys_} << open_bits_; }
  KeyNumber TakeRecent(KeyNumber& next, Random& random) const;
  void PrefetchSlot(KeyNumber key) const { checker_.PrefetchWord(key % ring_slots_); }

  uint64_t origin_;
  uint64_t live_keys_;
  uint32_t hot_keys_;
  uint32_t trip_keys_;
  int open_bits_;
  uint64_t recent_keys_;
  uint64_t ring_slots_;  // The hot keys' slots follow, and then one that stays absent.
  bool ordered_;
  Checker checker_;

  KeyNumber oldest_ = 0;
  std::chrono::milliseconds ttl_;
  std::deque<Cohort> cohorts_;
  size_t doubtful_cohort_count_ = 0;
  KeyNumber first_sure_ = live_keys_;      // Those before it may have expired,
  KeyNumber first_doubtful_ = live_keys_;  // and those before this one have.
  // Picked one call ahead, so that their slots are in the cache by the time that they are needed.
  KeyNumber next_uniform_ = 0;
  KeyNumber next_recent_ = 0;
  KeyNumber next_recent_for_status_ = 0;
  std::string name_;
  size_t id_at_;
  size_t field_at_;
};

}  // namespace weir::bench
