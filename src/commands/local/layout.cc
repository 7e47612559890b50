#include "commands/local/layout.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "commands/local/credentials.h"

namespace weir::local {
namespace {

// A node's port is the first of its block, plus one of these, plus its place in that block.
enum PortBlock : uint16_t {
  kResp = 0,
  kEtcdClient = 90,
  kComputeMetrics = 100,
  kEtcdPeer = 190,
  kComputeNative = 200,
  kMemoryNative = 300,
  kMemoryMetrics = 400,
};

std::string HostPort(const Layout& layout, PortBlock block, uint64_t index) {
  return fmt::format("127.0.0.1:{}", NumberIn(layout.settings, "base-port") + block + index);
}

constexpr uint64_t kBlockCountMax = 5;

uint64_t CountPerBlock(Role role) {
  constexpr uint64_t kCounts[] = {9, kMemoryMetrics - kMemoryNative, 60, 30};
  return kCounts[static_cast<size_t>(role)];
}

// Proxies take the ports above those of compute nodes, from the last one down.
uint64_t PortIndex(const Node& node) {
  const uint64_t place = node.index % CountPerBlock(node.role);
  return node.index / CountPerBlock(node.role) * kPortCount +
         (node.role == Role::kProxy ? kEtcdClient - 1 - place : place);
}

std::string Url(const Layout& layout, PortBlock block, uint64_t index) {
  return (layout.tls() ? "https://" : "http://") + HostPort(layout, block, index);
}

std::vector<std::string> EtcdArguments(const Layout& layout, const Node& node) {
  std::vector<std::string> members;
  for (const Node& member : layout.nodes) {
    if (member.role != Role::kEtcd) continue;
    members.push_back(member.name() + "=" + Url(layout, kEtcdPeer, member.index));
  }
  const std::string peer_url = Url(layout, kEtcdPeer, node.index);
  return {
      "--name=" + node.name(),
      "--data-dir=" + layout.DataDir(node).string(),
      "--listen-client-urls=" + layout.Address(node),
      "--advertise-client-urls=" + layout.Address(node),
      "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      "--initial-cluster-token=" + layout.etcd_token,
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=10000",
      // Half as many ticks as by default, with the same election time-out.
      "--heartbeat-interval=200",
      "--logger=zap",
      // With client certificates, etcd warns of every request that comes through its gateway.
      layout.tls() ? "--log-level=error" : "--log-level=warn",
  };
}

std::vector<std::string> WeirArguments(const Layout& layout, const Node& node) {
  const std::string role = NameOf(node.role);
  std::vector<std::string> arguments = {role};
  const auto pass = [&](const std::string& flag, const std::string& value) {
    arguments.insert(arguments.end(), {"--" + flag, value});
  };
  const auto pass_setting = [&](const std::string& flag, const std::string& prefix = "") {
    const auto found = layout.settings.find(prefix + flag);
    if (found != layout.settings.end()) pass(flag, found->second);
  };
  pass("name", node.name());
  if (node.role != Role::kProxy) {
    pass("etcd-endpoints", fmt::to_string(fmt::join(layout.EtcdEndpoints(), ",")));
    pass("listen", layout.Address(node));
  }
  pass("metrics", layout.MetricsAddress(node));
  pass_setting("lanes", role + "-");
  if (node.role == Role::kProxy) {
    std::vector<std::string> addresses;
    for (const Node& other : layout.nodes) {
      if (other.role == Role::kCompute) addresses.push_back(layout.Address(other));
    }
    pass("nodes", fmt::to_string(fmt::join(addresses, ",")));
    pass("cluster-id", layout.cluster_id);
    pass("resp", layout.RespAddress(node));
    pass_setting("turn-spacing");
  } else if (node.role == Role::kCompute) {
    pass_setting("ack");
    pass("resp", layout.RespAddress(node));
    pass_setting("resp-lanes");
    pass_setting("range-size");
    pass_setting("turn-spacing");
  } else {
    pass_setting("ack");
    pass("data-dir", layout.DataDir(node));
    for (const char* flag : {"pool-size", "memtable-size", "disk-limit", "verb-latency"}) {
      pass_setting(flag);
    }
  }
  if (const auto extra = layout.settings.find(role + "-args"); extra != layout.settings.end()) {
    for (const auto word : absl::StrSplit(extra->second, ' ', absl::SkipEmpty())) {
      arguments.emplace_back(word);
    }
  }
  return arguments;
}

}  // namespace

std::string NameOf(Role role) {
  constexpr const char* kNames[] = {"etcd", "memory", "compute", "proxy"};
  return kNames[static_cast<size_t>(role)];
}

std::string CountSettingOf(Role role) { return role == Role::kProxy ? "proxies" : NameOf(role); }

uint64_t NodeCountMax(Role role) {
  return CountPerBlock(role) * (role == Role::kEtcd ? 1 : kBlockCountMax);
}

uint64_t PortsNeeded(Role role, uint64_t count) {
  return ((std::max<uint64_t>(count, 1) - 1) / CountPerBlock(role) + 1) * kPortCount;
}

std::string Node::name() const { return fmt::format("{}-{}", NameOf(role), index); }

Layout Layout::Create(Path dir, Settings settings) {
  std::random_device random;
  Layout layout{std::move(dir), std::move(settings),
                fmt::format("weir-{:08x}{:08x}", random(), random())};
  for (const Role role : kRoles) {
    while (layout.Count(role) < NumberIn(layout.settings, CountSettingOf(role))) layout.Add(role);
  }
  return layout;
}

Node& Layout::Add(Role role) { return nodes.emplace_back(Node{role, Count(role)}); }

uint64_t Layout::Count(Role role) const { return std::ranges::count(nodes, role, &Node::role); }

std::string Layout::Address(const Node& node) const {
  if (node.role == Role::kEtcd) return Url(*this, kEtcdClient, node.index);
  return HostPort(*this, node.role == Role::kCompute ? kComputeNative : kMemoryNative,
                  PortIndex(node));
}

std::string Layout::RespAddress(const Node& node) const {
  return HostPort(*this, kResp, PortIndex(node));
}

std::string Layout::MetricsAddress(const Node& node) const {
  constexpr PortBlock kBlocks[] = {kEtcdClient, kMemoryMetrics, kComputeMetrics, kComputeMetrics};
  return HostPort(*this, kBlocks[static_cast<size_t>(node.role)], PortIndex(node));
}

std::vector<std::string> Layout::ListenAddresses(const Node& node) const {
  if (node.role == Role::kEtcd) {
    return {HostPort(*this, kEtcdClient, node.index), HostPort(*this, kEtcdPeer, node.index)};
  }
  if (node.role == Role::kMemory) return {Address(node), MetricsAddress(node)};
  if (node.role == Role::kProxy) return {RespAddress(node), MetricsAddress(node)};
  return {RespAddress(node), Address(node), MetricsAddress(node)};
}

std::vector<std::string> Layout::EtcdEndpoints() const {
  std::vector<std::string> endpoints;
  for (const Node& node : nodes) {
    if (node.role == Role::kEtcd) endpoints.push_back(Address(node));
  }
  return endpoints;
}

std::vector<std::string> Layout::Arguments(const Node& node) const {
  auto arguments =
      node.role == Role::kEtcd ? EtcdArguments(*this, node) : WeirArguments(*this, node);
  std::ranges::move(CredentialArguments(*this, node.role), std::back_inserter(arguments));
  return arguments;
}

}  // namespace weir::local
