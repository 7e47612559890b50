#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/router.h"
#include "common/base/keys.h"
#include "common/io/loop/loop.h"
#include "common/io/net/buffer_budget.h"
#include "common/io/security/secret.h"
#include "protocol/lease/lease_periods.h"
#include "proxy/resp/commands/clients.h"
#include "proxy/resp/commands/slow_log.h"
#include "weir/store.h"

namespace weir::resp {

// As many as the limit on open files allows, with a quarter left for the node's own use.
size_t ConnectionCountMax();

// Of all of the process's servers.
size_t ConnectionCount();
uint64_t AcceptedTotal();
uint64_t CommandTotal();

// Makes the cursors of SCAN known to the cluster's other Redis ports. Thread-safe.
class CursorExchange {
 public:
  using OnFound = absl::AnyInvocable<void(Status, const std::string& key)>;

  // `done` runs once the cursor would outlast this process, or that has taken too long.
  virtual void Share(uint64_t cursor, std::string key, io::Loop& answer_on, Task done) = 0;
  // A key outside the interval is given as its nearer bound.
  virtual void Find(uint64_t cursor, Bounds interval, io::Loop& answer_on, OnFound done) = 0;

 protected:
  ~CursorExchange() = default;
};

struct Options {
  std::string node_name;
  // If not empty, a connection must AUTH with it first.
  io::Secret password;
  // For all of the process's servers together.
  size_t connection_count_max = ConnectionCountMax();
  // What one server's connections may keep in all: see io::BufferBudget.
  size_t held_size_max = io::BufferBudget::kSizeMax;
  // Once the store has so many of their commands, only modest connections begin more.
  size_t in_flight_count_max = 65'536;
  // The store's. With it, a write is begun only if it was sent in the current lease period.
  lease::Origin* origin = nullptr;
  // The store's too. With it, a bulk load's writes wait for a busy owner.
  client::PatientParties* patient_parties = nullptr;
  // Another way to the same data, with connections of its own, for reads that are likely to be
  // large. Writes and small reads then do not queue behind them. It must end when the store does.
  client::Submitter* store_for_large_reads = nullptr;
  // The store's. A DELRANGE goes at once to all ranges that it knows of.
  client::Locator* locator = nullptr;
  CursorExchange* cursors = nullptr;
  // These two are shared by all of the process's servers.
  std::shared_ptr<Clients> clients = std::make_shared<Clients>();
  std::shared_ptr<SlowLog> slow_log = std::make_shared<SlowLog>();
  bool allow_flush = false;
  std::shared_ptr<const io::Users> users;  // Besides the default one. May be null.
  // The store acts for a user whose rights only the owners know.
  bool store_has_user = false;
  // Whether the cluster is a secondary or demoted, as far as the process has heard.
  std::function<bool()> is_read_only = [] { return false; };
};

// Speaks RESP2 and RESP3 on one loop, and passes the commands to a store on the same loop.
// The store must be destroyed, or never be driven again, before the server is.
class Server {
 public:
  static std::unique_ptr<Server> Create(io::Loop& loop, client::Submitter& store, Options options);
  virtual ~Server() = default;

  virtual void Accept(std::unique_ptr<io::Stream> stream) = 0;

  // Ends each connection, later ones too, with a reply to every command that it has begun: see
  // Connection::Stop(). Then runs `done`, which a client that does not read can put off for long.
  virtual void Stop(Task done) = 0;
};

}  // namespace weir::resp
