#pragma once

#include <memory>
#include <string>

#include "common/io/security/users.h"
#include "proxy/resp/commands/kept_watches.h"
#include "proxy/resp/commands/plan.h"
#include "proxy/resp/server.h"
#include "proxy/resp/syntax/writer.h"

namespace weir::resp {

// The commands queued since MULTI.
struct Transaction {
  Plan plan;
  size_t size = 0;        // As its limit counts it.
  bool doomed = false;    // A command was refused, so EXEC will be.
  bool invalid = false;   // And it would be each time.
  bool answered = false;  // The reply to its MULTI is not held back.
  TransactionOutline outline;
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
    kept_watches = {};
  }

  size_t held_size() const {
    return (transaction ? transaction->plan.held_size() : 0) + (watches ? watches->size() : 0) +
           kept_watches.size();
  }

  const Options& options;
  ClientRecord& record;
  Protocol protocol = Protocol::kResp2;
  bool authenticated = false;
  bool quitting = false;
  bool resends = false;  // Its library sends each unanswered command again on a new connection.
  std::shared_ptr<io::Login> login;  // Null for the default user, who may use all keys.
  std::optional<bool> bulk;          // It would rather wait than be refused, if it has said.
  std::unique_ptr<Transaction> transaction;
  std::shared_ptr<WatchList> watches;  // Null if no key is watched.
  KeptWatches kept_watches;
};

}  // namespace weir::resp
