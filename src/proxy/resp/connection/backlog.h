#pragma once

#include <string_view>

#include "common/base/fifo.h"
#include "common/rpc/overload.h"

namespace weir::resp {

inline constexpr std::string_view kTooFast =
    "BUSY commands arrive faster than they are served; a bulk load sends CLIENT BULK ON first";

// Times the input that waits on one connection, and says when its client asks for more than it can
// get. Commands are refused only from a queue that stands although the lane is running, by the rule
// of rpc::Overload, and only for as long as the lane finds some to refuse all the time. So it never
// sleeps for long while it refuses. See journal/one-rule-for-the-port.md.
class Backlog {
 public:
  // A client that has sent nothing for so long has sent a batch, and waits for it.
  static constexpr Duration kPause = 100ms;
  // No stall excuses a longer wait.
  static constexpr Duration kWaitMax = 1s;
  // An overload ends after so long without need. Or it would refuse the backlog of each stall.
  static constexpr Duration kCalm = 50ms;

  // What a lane's connections share.
  struct Lane {
    // A low target, because a refusal must also wait for the replies ahead of it.
    rpc::Overload overload{{.target = 6ms, .calm = kCalm}};
    uint64_t stall_count = 0;
    // Refusals beyond their share. They take time too, and must not take all of it.
    size_t excess_count = 0;
  };

  explicit Backlog(Lane& lane) : lane_(lane) {}

  // The input up to that offset has arrived, that long ago. Only for input that must wait.
  void OnQueued(uint64_t end, Instant now, Duration age);
  // No more input is taken in, so the backlog reaches into the client, and its length is unknown.
  void OnOverflow(Instant now) { overflows_until_ = now + kPause; }

  // The next command had to wait for room among those in flight, until now.
  void OnFull(Instant now) { full_until_ = now + kCalm; }

  // For each command, as its turn comes. It ends at that offset. One that is `excused` counts
  // against there being an overload.
  void Observe(Instant now, uint64_t end, bool excused);
  // An overload takes half a second to find. So a connection whose queue has lately stood shares in
  // its lane's at once.
  bool overloaded(Instant now) const { return now < blamed_until_ && lane_.overload.active(now); }
  // Whether to refuse the last command that was observed. Requires overloaded(). None is refused
  // while both the lane and the connection's window have room.
  bool Sheds(Instant now, rpc::Overload::Kind kind, bool lane_is_behind);
  // For a command that was refused later on.
  void CountRefusal(Instant now) { lane_.overload.Count(now, /*refused=*/true); }
  // The wait of that command.
  bool is_long() const { return wait_ > kWaitTolerated; }
  bool overflows(Instant now) const { return now < overflows_until_; }

 private:
  static constexpr Duration kWaitTolerated = rpc::Overload::Waits().tolerated;

  struct Arrival {
    uint64_t end = 0;
    Instant time;
  };

  Lane& lane_;
  uint64_t stall_count_ = 0;  // As last seen.
  Fifo<Arrival> arrivals_;
  Duration wait_{};  // Of the last command.
  Instant last_arrival_;
  Instant flows_until_;  // Until then, its client may still be sending.
  Instant overflows_until_;
  Instant full_until_;
  rpc::Overload standing_;  // It only observes.
  Instant blamed_until_;
};

}  // namespace weir::resp
