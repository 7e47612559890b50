#pragma once

#include "client/router.h"
#include "common/io/net/listener.h"
#include "common/io/net/socket.h"
#include "protocol/topology/route.h"
#include "proxy/node/cursor_copies.h"
#include "proxy/resp/server.h"

namespace weir::node {

// The port for Redis clients, of a compute node or a proxy: a listener, and on each lane a server
// with its routers. Build and destroy it while the loops stand still.
class RedisPort {
 public:
  struct Budgets {
    // `part` is a sixteenth of what the port may take on one lane, all overheads included.
    static Budgets Of(uint64_t process_memory, size_t part);

    size_t connection_count = 0;  // For the whole process. The others are for each lane.
    size_t connections = 0;
    size_t operations = 0;
  };

  RedisPort(io::EventLoop& door, io::Credentials credentials, const Budgets& budgets,
            CursorCopies::Roster roster)
      : door_(door),
        credentials_(std::move(credentials)),
        budgets_(budgets),
        cursors_(door, std::move(roster)) {}

  // Takes the address, but callers are refused until Open().
  absl::Status Reserve(const std::string& address);
  uint16_t port() const { return address_.port(); }

  // `nodes` are the compute nodes that its routers ask first.
  void AddLane(io::EventLoop& loop, const std::vector<std::string>& nodes,
               lease::LeasePeriods& lease_periods, resp::Options options);

  // The rest is for when the loops run.

  // Best once the process has its lease: the first write of any earlier connection is refused.
  absl::Status Open();
  // The routers may ask these too. Thread-safe.
  void AddNodes(const std::vector<RunningNode>& nodes);
  // Why a new client's writes would be refused; empty if they would not. Thread-safe.
  std::string_view Obstacle() const;
  // Blocks until every client has had its last replies, or for some seconds.
  void Stop();

 private:
  struct Lane {
    io::EventLoop* loop = nullptr;
    std::unique_ptr<lease::Origin> origin;
    std::unique_ptr<resp::Server> server;
    // Last, so that they are destroyed before the server.
    std::unique_ptr<client::Router> router;
    std::unique_ptr<client::Router> large_reads_router;
  };

  io::Listener::Destination Direct();

  io::EventLoop& door_;
  const io::Credentials credentials_;
  const Budgets budgets_;
  CursorCopies cursors_;
  io::FileDescriptor reservation_;
  io::SocketAddress address_;
  const resp::Options common_;  // For what the lanes share.
  std::vector<Lane> lanes_;
  size_t connection_count_ = 0;
  std::atomic<bool> open_ = false;
  std::unique_ptr<io::Listener> listener_;
};

// False if the process has no lease after that long.
bool AwaitLease(const lease::LeasePeriods& lease_periods, Duration patience);

}  // namespace weir::node
