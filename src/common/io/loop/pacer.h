#pragma once

#include <cstdint>

#include "common/base/types.h"

namespace weir::io {

inline constexpr Duration kSpacingMaxDefault = 2ms;

// Chooses how far apart a loop's turns should be. A send or a wake-up costs as much CPU as dozens
// of requests, so a busy loop gains by letting them gather. It doubles its spacing while it is
// short of time and makes many socket calls, or while it makes very many, unless that lowers the
// request rate: its clients then wait for their answers.
//
// It finds that out by trying half and twice the spacing for a moment. All loops do so at the same
// times of the wall clock, because a client that waits on many would not show a change in one.
class Pacer {
 public:
  // A loop's running totals.
  struct Totals {
    uint64_t requests = 0;
    uint64_t socket_calls = 0;
    Duration busy_time{};
  };

  explicit Pacer(Duration spacing_max) : spacing_max_(spacing_max) {}

  // To be called after each turn. A jump of `wall_time` spoils one trial.
  Duration Spacing(Instant now, uint64_t wall_time, Totals totals);
  Duration spacing_max() const { return spacing_max_; }

 private:
  enum class Phase : uint8_t { kSteady, kShorter, kLonger };

  static Phase PhaseAt(uint64_t wall_time);
  int LevelTried() const;
  void Conclude(double request_rate, double call_rate, double busy_share);

  Duration spacing_max_;
  int level_ = 0;  // 0 is no spacing, and each further one is twice the last.
  Phase phase_ = Phase::kSteady;
  Instant phase_start_;
  Totals counted_;
  // Of the last steady phase.
  double request_rate_ = 0;
  bool wants_longer_ = false;
};

}  // namespace weir::io
