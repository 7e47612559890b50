#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <span>

#include "common/io/loop/loop.h"
#include "common/io/loop/pacer.h"
#include "common/io/security/credentials.h"

namespace weir::io {

// The production loop: epoll, TCP and the real clock. It runs on whichever thread turns it, one at
// a time. Its streams and timers must be destroyed before it, while it is not being turned by
// another thread.
class EventLoop : public Loop {
 public:
  // With so few peers, each pair of lanes has a connection of its own. That spares every call two
  // hand-overs between threads, and the packets are few even so.
  static constexpr size_t kFewPeersMax = 6;

  // Dial() proves the credentials.
  static absl::StatusOr<std::unique_ptr<EventLoop>> Open(Credentials credentials);
  // The same, but a failure ends the process.
  static std::unique_ptr<EventLoop> Create(Credentials credentials = {});

  // Finishes what was started outside a turn and sends its output, waits at most `timeout` for
  // something to do, and runs one turn. That takes all the input that it reads, however long it
  // lasts.
  virtual void Turn(Duration timeout) = 0;
  // Reads the clock, for work that is started outside a turn.
  virtual void RefreshClock() = 0;
  // Turns until Stop(), which is thread-safe, and then closes the connections that it accepted.
  // These turns take input for about a millisecond, or up to three if that saves many sends.
  virtual void Run() = 0;
  virtual void Stop() = 0;
  // How far apart Run() may space its turns when it is busy. Only before that.
  void set_turn_spacing(Duration spacing_max) { pacer_ = Pacer(spacing_max); }
  // Whether a dial can count on the next turn. See Connector.
  enum class Turning : uint8_t { kSteadily, kByProgram, kSeldom };
  Turning turning() const { return turning_; }
  void set_turning(Turning turning) { turning_ = turning; }
  // Dial() asks this first, and uses TCP if it returns null.
  using Shortcut = std::function<std::unique_ptr<Stream>(const Endpoint&)>;
  void set_shortcut(Shortcut shortcut) { shortcut_ = std::move(shortcut); }
  // Has these lanes share their connections: see Crew. Only before any of them turns. None may be
  // destroyed until all have stopped.
  static void FormCrew(std::span<EventLoop* const> lanes);

  // A connection without Weir's handshake. It still uses TLS if the credentials have that.
  virtual std::unique_ptr<Stream> DialPlain(const std::string& address) = 0;

 protected:
  using Loop::Loop;

  // Short enough for a memory node's answers to reach a paced lane by its next turn.
  Pacer pacer_{500us};
  Shortcut shortcut_;
  Turning turning_ = Turning::kSteadily;
};

}  // namespace weir::io
