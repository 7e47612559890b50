#pragma once

#include <memory>
#include <string>

#include "io/holdings.h"
#include "io/loop.h"
#include "weir/store.h"

namespace weir::resp {

// As many as the limit on open files allows, with a quarter left for the node's own use.
size_t ConnectionCountMax();

// Of all of the process's servers.
size_t ConnectionCount();
uint64_t AcceptedTotal();
uint64_t CommandTotal();

struct Options {
  std::string node_name;
  // If not empty, a connection must AUTH with it first.
  std::string password;
  // For all of the process's servers together.
  size_t connection_count_max = ConnectionCountMax();
  // What one server's connections may keep in all: see io::Holdings.
  size_t held_size_max = io::Holdings::kSizeMax;
};

// Speaks RESP2 and RESP3 on one loop, and passes the commands to a store on the same loop.
// The store must be destroyed, or never be driven again, before the server is.
class Server {
 public:
  static std::unique_ptr<Server> Create(io::Loop& loop, Store& store, Options options);
  virtual ~Server() = default;

  virtual void Accept(std::unique_ptr<io::Stream> stream) = 0;
};

}  // namespace weir::resp
