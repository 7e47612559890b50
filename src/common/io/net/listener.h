#pragma once

#include <functional>
#include <memory>

#include "common/io/loop/event_loop.h"
#include "common/io/net/quotas.h"
#include "common/io/security/users.h"

namespace weir::io {

// Accepts connections on `loop`, and hands each to the loop that will serve it. Destroy it only
// after all those loops have stopped, and before they are destroyed.
class Listener {
 public:
  // Runs on the chosen loop's thread.
  using Accept = std::function<void(std::unique_ptr<Stream>)>;

  struct Destination {
    EventLoop* loop = nullptr;  // Null refuses the connection.
    Accept accept;
  };

  // A peer that has passed the handshake.
  struct Guest {
    Service service = Service::kOwner;
    uint32_t lane = 0;
    bool trusted = false;        // It proved the secret, or this node has none.
    std::optional<Login> login;  // Nothing for the default user, who may use all keys.
  };

  // For Weir's own protocols. Port 0 picks a free one. An error names the address and the cause.
  // All of a connection's streams go to the destination of its first. But if that loop is in a
  // crew, `choose` is asked again for each stream, on the thread of one of its lanes.
  static absl::StatusOr<std::unique_ptr<Listener>> Open(
      EventLoop& loop, const std::string& address, Credentials credentials,
      std::function<Destination(const Guest&)> choose);
  // What guards a port that has no handshake of Weir's.
  struct Guard {
    Credentials credentials;         // Only their TLS counts.
    std::string tls_demand;          // For a caller that does not speak it, in the port's protocol.
    CallerKind kind;                 // Clients, unless given.
    std::string refusal;             // For a client that is past the quota, if there is no TLS.
    std::function<void()> on_knock;  // If given, it runs before callers are accepted.
  };
  static absl::StatusOr<std::unique_ptr<Listener>> OpenPlain(EventLoop& loop,
                                                             const std::string& address,
                                                             std::function<Destination()> choose,
                                                             Guard guard = {});
  virtual ~Listener() = default;

  virtual uint16_t port() const = 0;
  // Frees the port, drops the callers that have not been handed over, and refuses new streams. Only
  // on `loop`.
  virtual void Close() = 0;
};

// Whether every address that host:port stands for is a loopback address.
absl::StatusOr<bool> IsLoopback(const std::string& address);

}  // namespace weir::io
