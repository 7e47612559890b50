#pragma once

// The trip ledger's keys for the store's benchmarks: trips of five keys with random ids, written a
// few hundred trips at a time.

#include <ctime>
#include <random>

#include "memory/store/test_rig.h"

namespace weir::store {

template <class Work>
void AddCpuTime(double& total_ns, Work work) {
  const auto now_ns = [] {
    timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
  };
  total_ns -= now_ns();
  work();
  total_ns += now_ns();
}

enum class Shape : uint8_t {
  // Half of the SETs add a key and delete the oldest. The others overwrite the status of a recent
  // trip, or now and then a hot key.
  kLedger,
  kTimeOrdered,  // The same, with rising trip ids.
  kLongTrips,    // The same, with about 50 keys in a trip, as for heavy scanning.
  kUniform,      // Overwrites of any key.
  kSkewed,       // Nine overwrites in ten go to a tenth of the keys.
  kGrowing,      // New keys only.
  kRandomLives,  // Each SET adds a key and deletes any other.
};

class LedgerKeys {
 public:
  static constexpr uint64_t kOpenKeys = 1280;  // Of the trips that are being written.

  explicit LedgerKeys(Shape shape = Shape::kLedger)
      : time_ordered_(shape == Shape::kTimeOrdered),
        open_trips_(kOpenKeys / (shape == Shape::kLongTrips ? 50 : 5)) {}

  uint64_t TripOf(uint64_t key) const { return key / kOpenKeys * open_trips_ + key % open_trips_; }

  // Both last until the next call.
  std::string_view Key(uint64_t key) { return Field(TripOf(key), key % kOpenKeys / open_trips_); }
  std::string_view Field(uint64_t trip, uint64_t field) {
    uint64_t id = (trip + 1) * 0x9e3779b97f4a7c15;
    id = time_ordered_ ? trip : (id ^ id >> 32) * 0xd6e8feb86659fd93;
    for (size_t i = 0; i < 16; ++i) name_[kIdAt + i] = "0123456789abcdef"[id >> (60 - 4 * i) & 15];
    name_.back() = static_cast<char>('0' + field);
    return name_;
  }

  Bounds Trip(uint64_t trip) {
    const std::string stem(Field(trip, 0).substr(0, kIdAt + 16));
    return {stem + '}', stem + '~'};
  }

 private:
  static constexpr size_t kIdAt = 13;

  const bool time_ordered_;
  const uint64_t open_trips_;
  std::string name_ = "ledger/{trip:0000000000000000}field0";
};

class LedgerLoad {
 public:
  explicit LedgerLoad(uint64_t live_count, Shape shape = Shape::kLedger, uint64_t seed = 1)
      : live_count_(live_count), shape_(shape), keys_(shape), random_(seed) {}

  // Calls `write` with the key and value of one SET, and of the delete that goes with it.
  template <class Write>
  void Set(Write write) {
    if (next_ < live_count_ || shape_ == Shape::kGrowing) {
      if (shape_ == Shape::kRandomLives) living_.push_back(next_);
      write(keys_.Key(next_++), value_);
    } else if (shape_ == Shape::kRandomLives) {
      write(keys_.Key(next_), value_);
      write(keys_.Key(std::exchange(living_[random_() % live_count_], next_++)), std::nullopt);
    } else if (shape_ == Shape::kUniform || shape_ == Shape::kSkewed) {
      const bool hot = shape_ == Shape::kSkewed && random_() % 10 != 0;
      write(keys_.Key(Uniform() / (hot ? 10 : 1)), value_);
    } else if ((++count_ & 1) == 0) {
      write(keys_.Key(next_), value_);
      write(keys_.Key(next_++ - live_count_), std::nullopt);
    } else if (count_ % 32 == 1) {
      write(keys_.Field(~(random_() % 4), 0), value_);
    } else {
      write(keys_.Field(keys_.TripOf(Recent()), 0), value_);
    }
  }

  // Half are uniform over the live keys.
  std::string_view KeyToRead() { return keys_.Key(random_() % 2 == 0 ? Uniform() : Recent()); }
  std::string_view AnyKey() { return keys_.Key(Uniform()); }
  std::string_view AbsentKey() { return keys_.Key(next_ + random_() % live_count_); }
  Bounds TripToScan() { return keys_.Trip(keys_.TripOf(Uniform())); }

  uint64_t live_count() const { return shape_ == Shape::kGrowing ? next_ : live_count_; }
  uint64_t record_size() { return keys_.Key(0).size() + value_.size(); }

 private:
  uint64_t Uniform() {
    if (!living_.empty()) return living_[random_() % living_.size()];
    return next_ - 1 - random_() % std::min(next_, live_count());
  }
  uint64_t Recent() { return next_ - 1 - random_() % std::min(next_, live_count_ / 100); }

  const uint64_t live_count_;
  const Shape shape_;
  const std::string value_ = std::string(300, 'v');
  LedgerKeys keys_;
  std::mt19937_64 random_;
  uint64_t next_ = 0;
  uint64_t count_ = 0;
  std::vector<uint64_t> living_;  // Only with random lives.
};

}  // namespace weir::store
