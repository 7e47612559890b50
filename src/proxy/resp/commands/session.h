#pragma once

#include <memory>
#include <string>

#include "common/io/security/users.h"
#include "proxy/resp/commands/plan.h"
#include "proxy/resp/server.h"
#include "proxy/resp/syntax/writer.h"

namespace weir::resp {

// The commands queued since MULTI.
struct Transaction {
  Plan plan;
  size_t size = 0;      // As its limit counts it.
  bool doomed = false;  // A command was refused, so EXEC will be.
};

// What a connection's commands can change. They do so as they are parsed, not as they are answered.
struct Session {
  Session(const Options& server_options, ClientRecord& its_record)
      : options(server_options), record(its_record) {
    Reset();
  }

  void Reset() {
    protocol = Protocol::kResp2;
    authenticated = options.password.empty();
    login.reset();
    record.set_user(io::kDefaultUser);
    record.set_name("");
    bulk.reset();
    transaction.reset();
    ForgetWatches();
  }
  void ForgetWatches() {
    watches.reset();
    last_watches.reset();
  }

  size_t held_size() const {
    return (transaction ? transaction->plan.held_size() : 0) + (watches ? watches->size() : 0) +
           (last_watches ? last_watches->size() : 0);
  }

  const Options& options;
  ClientRecord& record;
  Protocol protocol = Protocol::kResp2;
  bool authenticated = false;
  bool quitting = false;
  std::shared_ptr<io::Login> login;  // Null for the default user, who may use all keys.
  std::optional<bool> bulk;          // It would rather wait than be refused, if it has said.
  std::unique_ptr<Transaction> transaction;
  std::shared_ptr<WatchList> watches;  // Null if no key is watched.
  // Of the last EXEC that had any, and what tells its transaction from others.
  std::shared_ptr<WatchList> last_watches;
  uint64_t last_watched_hash = 0;
  std::optional<uint64_t> last_conditions_hash;  // Unless that EXEC was refused unread.
};

}  // namespace weir::resp
