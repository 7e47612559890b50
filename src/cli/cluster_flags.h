#pragma once

#include <CLI/CLI.hpp>

#include "control/cluster.h"

namespace weir::cli {

CLI::Option* AddEtcdEndpointsFlag(CLI::App& command, std::vector<std::string>& endpoints);

// --secret-file and --password-file. It must stay where it is until the command has run.
class CredentialFlags {
 public:
  void AddTo(CLI::App& command);
  // A file's final line break is not part of what it holds.
  absl::StatusOr<io::Credentials> Read() const;

 private:
  std::string secret_file_;
  std::string password_file_;
};

// How a command names a cluster: --dir or --etcd-endpoints, and the credentials. It must stay where
// it is until the command has run. control::ReadMembers() then gives the nodes and their addresses.
class ClusterFlags {
 public:
  void AddTo(CLI::App& command);

  // Whether a cluster was named at all.
  bool given() const { return !dir_.empty() || !etcd_endpoints_.empty(); }
  // Reads the files that the flags name, but does not connect.
  absl::StatusOr<control::Access> Resolve() const;

  const CredentialFlags& credentials() const { return credentials_; }

 private:
  std::string dir_;
  std::vector<std::string> etcd_endpoints_;
  CredentialFlags credentials_;
};

}  // namespace weir::cli
