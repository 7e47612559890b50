#pragma once

#include <string_view>

#include "common/base/fifo.h"
#include "common/rpc/overload.h"
#include "proxy/resp/connection/rivals.h"

namespace weir::resp {

inline constexpr std::string_view kTooFast =
    "BUSY commands arrive faster than they are served; a bulk load sends CLIENT BULK ON first";

// Times the input that waits on one connection, and says when its client asks for more than it can
// get: see rpc::Overload. That takes half a second to find, so a connection that has been
// overloaded stays so for as long as its lane's others keep being refused.
class Backlog {
 public:
  // A client that has sent nothing for so long has sent a batch, and waits for it.
  static constexpr Duration kPause = 100ms;
  // No stall excuses a longer wait.
  static constexpr Duration kWaitMax = 1s;

  // It is shared by the lane's connections.
  explicit Backlog(rpc::Overload& of_lane) : of_lane_(of_lane) {}

  // The input up to that offset has arrived, that long ago. Only for input that must wait.
  void OnQueued(uint64_t end, Instant now, Duration age);
  // No more input is taken in, so the backlog reaches into the client, and its length is unknown.
  void OnOverflow(Instant now) { overflows_until_ = now + kPause; }

  // For each command, as its turn comes. It ends at that offset. Returns whether the overload calls
  // for its refusal. An `excused` command counts against there being one.
  bool Sheds(Instant now, uint64_t end, bool excused, bool has_stalled, rpc::Overload::Kind kind);
  // For a command that was refused later on.
  void CountRefusal(Instant now) { overload_.Count(now, /*refused=*/true); }
  bool overflows(Instant now) const { return now < overflows_until_; }
  bool overloaded(Instant now) const { return overload_.active(now); }

 private:
  struct Arrival {
    uint64_t end = 0;
    Instant time;
  };

  rpc::Overload& of_lane_;
  Instant relapses_until_;
  Fifo<Arrival> arrivals_;
  Instant flows_until_;
  Instant overflows_until_;
  // A low target, because a refusal must also wait for the replies ahead of it.
  rpc::Overload overload_{
      {.tolerated = 50ms, .target = kRivalTargetMs * 1ms, .calm = kRivalCalmMs * 1ms}};
};

}  // namespace weir::resp
