#pragma once

#include <array>
#include <mutex>
#include <string_view>

#include "common/base/fifo.h"
#include "common/rpc/overload.h"

namespace weir::resp {

inline constexpr std::string_view kTooFast =
    "BUSY commands arrive faster than they are served; a bulk load sends CLIENT BULK ON first";

// Times the input that waits on one connection, and says when its client asks for more than it can
// get: see rpc::Overload.
class Backlog {
 public:
  // The input up to that offset has arrived, that long ago. Only for input that must wait.
  void OnQueued(uint64_t end, Instant now, Duration age);
  // No more input is taken in, so the backlog reaches into the client, and its length is unknown.
  void OnOverflow(Instant now) { overflows_until_ = now + kPause; }

  // For each command, as its turn comes. It ends at that offset. Returns whether the overload calls
  // for its refusal. An `excused` command counts against there being one.
  bool Sheds(Instant now, uint64_t end, bool excused, rpc::Overload::Kind kind);
  // For a command that was refused later on.
  void CountRefusal(Instant now) { overload_.Count(now, /*refused=*/true); }
  bool overloaded(Instant now) const { return overload_.active(now); }

 private:
  // A client that has sent nothing for so long has sent a batch, and waits for it.
  static constexpr Duration kPause = 100ms;

  struct Arrival {
    uint64_t end = 0;
    Instant time;
  };

  Fifo<Arrival> arrivals_;
  Instant flows_until_;
  Instant overflows_until_;
  // A low target, because a refusal must also wait for the replies ahead of it.
  rpc::Overload overload_{{.tolerated = 50ms, .target = 6ms}};
};

// Which of a process's connections are overloaded. Thread-safe.
class OverloadedConnections {
 public:
  static constexpr Duration kReportPeriod = 50ms;

  // Notes that this one is, and returns whether another has lately been.
  bool Report(int64_t connection, Instant now);

 private:
  struct Entry {
    int64_t connection = 0;
    Instant until;
  };

  std::mutex mutex_;
  std::array<Entry, 2> latest_;  // Of different connections, the later first.
};

}  // namespace weir::resp
