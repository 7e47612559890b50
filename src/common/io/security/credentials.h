#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "common/io/security/cluster_id.h"
#include "common/io/security/secret.h"

namespace weir::io {

class PeerCheck;
class TlsContext;
class Users;

// What a node or a client knows. Peers prove the secret and the password by challenge and response.
// A node demands only those that it was given.
struct Credentials {
  Secret secret;    // The cluster's, for nodes and operators.
  Secret password;  // For clients.
  // If set, every connection uses TLS, and whoever proves the secret must show a certificate too.
  std::shared_ptr<TlsContext> tls;
  bool all_callers_certified = false;  // So must clients and readers of the metrics.
  // It tells nodes that it is an application, so that it takes no descriptor that a node needs.
  bool is_client = false;
  // Connections are made only within this cluster. Copies of the credentials share it. Whoever has
  // none meets only those that have none yet.
  std::shared_ptr<ClusterId> cluster = std::make_shared<ClusterId>();
  std::string node;              // A listening node's own name.
  std::string user;              // Whose password a client's is. Empty for the default user.
  std::shared_ptr<Users> users;  // Whom a node admits besides that one. May be null.
  std::shared_ptr<PeerCheck> peer_check;  // If null, it claims nothing and judges nobody.
};

// HMAC-SHA256.
std::string Sign(std::string_view credential, std::string_view text);
// Takes equally long wherever they differ.
bool SameSignature(std::string_view given, std::string_view expected);

// Opens the metrics page of nodes that have this secret or password, and nothing else.
std::string MetricsToken(std::string_view credential);
// Of the secret, or else the password. Empty if there is neither.
std::string MetricsToken(const Credentials& credentials);

}  // namespace weir::io
