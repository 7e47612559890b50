#pragma once

#include <weir/client.h>

#include <cstdlib>

// A cluster with TLS and users also needs the three variables that README.md names.
inline std::unique_ptr<weir::Client> Connect(const char* address, const char* cluster_id) {
  const auto variable = [](const char* name) {
    const char* value = std::getenv(name);
    return value != nullptr ? value : "";
  };
  return weir::Client::Create({.addresses = {address},
                               .cluster_id = cluster_id,
                               .password = variable("EXAMPLE_PASSWORD"),
                               .tls_ca_file = variable("EXAMPLE_CA_FILE"),
                               .user = variable("EXAMPLE_USER")});
}
