#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/types.h"
#include "protocol/wire/use_calls.h"

namespace weir::owner {

// A Redis connection.
using Sender = uint64_t;
// Anyone else. No two of its requests count as one sender's.
inline constexpr Sender kNobody = 0;

// The latest use of some keys, and the latest by any other sender than that one's. The second may
// be rounded up. Senders are random, and are told apart by 40 bits.
class Use {
 public:
  // `now` must have been read after the answer came, so that the times err towards youth.
  static Use FromWire(const wire::PastUse& use, Instant now) {
    const auto time = [now](uint64_t age) {
      return age == 0 ? Instant::min()
                      : now - static_cast<int64_t>(std::min(age, kAgeMax) - 1) * 1us;
    };
    Use result;
    result.Set(std::max(time(use.last), time(use.other)), use.party, time(use.other));
    return result;
  }
  // Two clocks may differ in pace by a thousandth.
  wire::PastUse ToWire(Instant now) const {
    const auto age = [now](Instant time) -> uint64_t {
      if (time == Instant::min()) return 0;
      const int64_t us = std::max<Duration>(now - time, 0ns) / 1us;
      return us - us / 1000 + 1;
    };
    return {age(last_), sender_, age(other())};
  }

  void Note(Instant time, Sender sender) {
    Set(std::max(last_, time), sender, IsLastBy(sender) ? other() : last_);
  }
  // Takes in the uses of other keys.
  void Merge(const Use& more) {
    const Use newer = more.last_ > last_ ? more : *this;
    Set(newer.last_, newer.sender_,
        std::max(LastNotBy(newer.sender_), more.LastNotBy(newer.sender_)));
  }
  Instant last() const { return last_; }
  Instant LastNotBy(Sender sender) const { return IsLastBy(sender) ? other() : last_; }

 private:
  static constexpr uint64_t kSenderMask = (uint64_t{1} << 40) - 1;
  static constexpr int64_t kNever = (1 << 24) - 1;
  static constexpr int kStepShift = 14;  // A step is 16 microseconds.
  static constexpr uint64_t kAgeMax = std::chrono::years(10) / 1us;

  static int64_t StepOf(Instant time) {
    return (time.time_since_epoch().count() + (1 << kStepShift) - 1) >> kStepShift;
  }
  bool IsLastBy(Sender sender) const {
    return sender != kNobody && (sender & kSenderMask) == sender_;
  }
  Instant other() const {
    if (other_steps_ == kNever) return Instant::min();
    const int64_t step = StepOf(last_) - static_cast<int64_t>(other_steps_);
    return Instant(Duration(step << kStepShift));
  }
  void Set(Instant last, Sender sender, Instant other) {
    last_ = last;
    sender_ = sender & kSenderMask;
    other_steps_ = other == Instant::min()
                       ? kNever
                       : std::clamp<int64_t>(StepOf(last) - StepOf(other), 0, kNever - 1);
  }

  Instant last_ = Instant::min();
  uint64_t sender_ : 40 = kNobody;
  uint64_t other_steps_ : 24 = kNever;  // Before the last use.
};

}  // namespace weir::owner
