#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "control/membership/access_files.h"

namespace weir::cli {

CLI::Option* AddEtcdEndpointsFlag(CLI::App& command, std::vector<std::string>& endpoints);
// `set` is told whether the flag says disk.
void AddAckFlag(CLI::App& command, std::function<void(bool)> set);

// --password-file, and the files for TLS to the nodes.
void AddClientCredentialFlags(CLI::App& command, control::AccessFiles& files);
// Those, --secret-file, and the files for TLS to etcd.
void AddCredentialFlags(CLI::App& command, control::AccessFiles& files);

struct ListedProxy {
  std::string name;
  std::string resp;
  std::string metrics;
};

// How a command names a cluster: --dir or --etcd-endpoints, and the credentials. It must stay where
// it is until the command has run. control::ReadMembers() then gives the nodes and their addresses.
class ClusterFlags {
 public:
  void AddTo(CLI::App& command);

  // Whether a cluster was named at all.
  bool given() const { return !dir_.empty() || !etcd_endpoints_.empty(); }
  bool has_certificate() const { return !files_.tls.cert.empty(); }
  // Reads the files that the flags name, but does not connect. A local cluster's own credentials
  // stand in for those that are not given.
  absl::StatusOr<control::Access> Resolve() const;
  // The same, where no cluster need be named.
  absl::StatusOr<io::Credentials> ReadCredentials() const;
  // Of a local cluster. etcd knows of none.
  absl::StatusOr<std::vector<ListedProxy>> Proxies() const;

 private:
  std::string dir_;
  std::vector<std::string> etcd_endpoints_;
  control::AccessFiles files_;
};

}  // namespace weir::cli
