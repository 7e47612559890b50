#pragma once

#include "common/io/security/tls_context.h"
#include "control/membership/cluster.h"

namespace weir::control {

// The files that hold a process's credentials. Any may be left out.
struct AccessFiles {
  std::string secret;
  std::string password;
  io::TlsContext::Files tls;
  io::TlsContext::Files etcd{.flag_pattern = "--etcd-{}-file"};
  std::string users;
  std::string user;  // No file, but the name that goes with the password.

  absl::StatusOr<io::Credentials> ReadCredentials() const;
  // An endpoint without a scheme gets https if there are files for etcd, and otherwise http. Both
  // kinds are refused where they do not fit the files.
  absl::StatusOr<Access> Read(std::vector<std::string> etcd_urls) const;
};

}  // namespace weir::control
