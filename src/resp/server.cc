#include "resp/server.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "resp/connection.h"

namespace weir::resp {
namespace {

// Shared by a node's servers, so that CLIENT ID tells all its connections apart.
std::atomic<int64_t> last_connection_id = 0;

class ConnectionSet final : public Server {
 public:
  ConnectionSet(io::Loop& loop, Store& store, Options options)
      : shared_{loop, store, std::move(options)} {}

  void Accept(std::unique_ptr<io::Stream> stream) override {
    const int64_t id = ++last_connection_id;
    connections_[id] = std::make_unique<Connection>(shared_, id, std::move(stream),
                                                    [this, id] { connections_.erase(id); });
  }

 private:
  Connection::Shared shared_;
  absl::flat_hash_map<int64_t, std::unique_ptr<Connection>> connections_;
};

}  // namespace

std::unique_ptr<Server> Server::Create(io::Loop& loop, Store& store, Options options) {
  return std::make_unique<ConnectionSet>(loop, store, std::move(options));
}

}  // namespace weir::resp
