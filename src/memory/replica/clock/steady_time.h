#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <optional>
#include <span>

#include "common/io/loop/loop.h"
#include "common/rpc/server.h"
#include "memory/replica/clock/saved_time.h"
#include "protocol/wire/clock_calls.h"

namespace weir::replica {

// A memory node's wall clock without its leaps. It runs by the monotonic clock, and closes any gap
// to the wall clock by at most a second in each second. It outlasts a restart, by the node's peers
// or else by its disk. So wall clocks that are set wrong mislead it only by as long as that lasts.
//
// It steps only to a time that a peer has reached, over a short stop, or on an operator's word.
//
// Thread-safe. Each call reads the clocks of the caller's loop.
class SteadyTime {
 public:
  // It must be read at least this often.
  static constexpr Duration kPeriod = 1s;
  // No other clock runs through a reboot, so the wall clock is believed for a stop of this length.
  static constexpr Duration kStopMax = 10min;

  // A peer's answer. The two instants are by Loop::Uptime().
  struct Sample {
    Duration steady{};
    wire::TimeBasis basis = wire::TimeBasis::kKept;
    Duration asked{};
    Duration answered{};
  };

  // Comes before any other call.
  void Resume(const io::Loop& loop, const std::optional<SavedTime>& saved);
  // wire::ReadClock.
  void ServeOn(const io::Loop& loop, rpc::Server& server);
  wire::ReadClock::Reply Read(const io::Loop& loop);
  // As of the last other call.
  wire::ClockGap Gap();
  // Moves to the median of the wall clock and of those peers that have the best basis, unless its
  // own is better. Nodes without copies never confirm each other's guesses, as they may be new in a
  // cluster whose older nodes they have yet to ask.
  void Follow(const io::Loop& loop, std::span<const Sample> samples, bool holds_copies);
  // See wire::AcceptClock. False if it is refused.
  bool Accept(const io::Loop& loop, uint64_t operators_time);
  // Gives `save` the time as of the last other call. Saves take turns, so none undoes a later one.
  void SaveBy(absl::FunctionRef<void(const SavedTime&)> save);

 private:
  void Advance(const io::Loop& loop);

  std::mutex save_mutex_;
  std::mutex mutex_;
  Duration time_{};
  // The two clocks, when the time was last advanced.
  Duration wall_{};
  Duration uptime_{};
  Duration saved_{};                       // At the start.
  Duration started_at_{};                  // An uptime.
  std::optional<Duration> measured_stop_;  // Until then, if the machine has measured it.
  wire::TimeBasis basis_ = wire::TimeBasis::kGuessed;
  bool starting_ = true;
  Duration follows_from_ = Duration::min();  // An uptime.
};

}  // namespace weir::replica
