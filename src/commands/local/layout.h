#pragma once

// Which nodes a local cluster has, and their ports, files and command lines.

#include <absl/status/statusor.h>

#include <vector>

#include "commands/local/settings.h"
#include "commands/local/system_files.h"

namespace weir::local {

// In starting order.
enum class Role : uint8_t { kEtcd, kMemory, kCompute, kProxy };
inline constexpr Role kRoles[] = {Role::kEtcd, Role::kMemory, Role::kCompute, Role::kProxy};

// A cluster that outgrows one block of so many ports goes on in the next.
inline constexpr uint64_t kPortCount = 500;

std::string NameOf(Role role);
// The setting that says how many there are.
std::string CountSettingOf(Role role);
uint64_t NodeCountMax(Role role);
// How many ports from the base on so many nodes need.
uint64_t PortsNeeded(Role role, uint64_t count);

struct Node {
  Role role = Role::kCompute;
  uint64_t index = 0;
  // The process that was started last, which may be long gone. 0 if there never was one.
  int pid = 0;
  std::vector<std::string> argv;

  std::string name() const;
  bool serves_resp() const { return role == Role::kCompute || role == Role::kProxy; }
};

// Everything but the nodes' processes follows from the folder and the settings, so a stopped
// cluster's folder may be moved or copied.
struct Layout {
  Path dir;  // Absolute.
  Settings settings;
  std::string etcd_token;
  std::vector<Node> nodes;
  std::string cluster_id;  // As its own etcd last said. Empty until then.

  // With the nodes that the settings ask for.
  static Layout Create(Path dir, Settings settings);
  Node& Add(Role role);
  uint64_t Count(Role role) const;
  bool tls() const { return settings.contains("tls"); }

  // Where Weir's own protocols are served; for etcd, its client URL. Not for a proxy.
  std::string Address(const Node& node) const;
  std::string RespAddress(const Node& node) const;
  std::string MetricsAddress(const Node& node) const;
  // Every host:port that the node listens on.
  std::vector<std::string> ListenAddresses(const Node& node) const;
  std::vector<std::string> EtcdEndpoints() const;

  Path DataDir(const Node& node) const { return dir / node.name(); }
  Path LogDir() const { return dir / "logs"; }
  Path Log(const Node& node) const { return LogDir() / (node.name() + ".log"); }

  // What follows the program's name.
  std::vector<std::string> Arguments(const Node& node) const;
};

}  // namespace weir::local
