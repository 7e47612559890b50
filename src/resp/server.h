#pragma once

#include <memory>
#include <string>

#include "io/loop.h"
#include "weir/store.h"

namespace weir::resp {

struct Options {
  std::string node_name;
  // If not empty, a connection must AUTH with it first.
  std::string password;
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
