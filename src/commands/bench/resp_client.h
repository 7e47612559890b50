#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/io/security/credentials.h"
#include "weir/client.h"

namespace weir::bench {

struct RespOptions {
  // One entry for each connection.
  std::vector<std::string> addresses;
  io::Credentials credentials;  // The password and TLS.
  size_t pipeline = 0;          // Commands on the wire for each connection; zero for no limit.
  // Each address holds the groups that hash to it. Otherwise every address must accept every key.
  bool sharded = false;
  // A write succeeds only once a WAIT says that so many replicas have it.
  uint32_t wait_replicas = 0;
  // With a pipeline, the connections are a pool, and so many commands go to one together.
  size_t batch = 1;
};

// Drives a Redis-protocol store through the interface of Weir's own client, as far as the load
// needs it: other calls answer kInvalid. Scan() needs the RANGE command, and a transfer ADDBY.
// A write that fails with kConnectionBroke may take effect after later ones.
std::unique_ptr<Client> CreateRespClient(const RespOptions& options);

}  // namespace weir::bench
