#include "commands/local/cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>

#include "commands/local/cluster_file.h"
#include "commands/local/credentials.h"
#include "commands/local/launch.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/keys.h"
#include "common/base/units.h"
#include "control/admin/accept_clocks.h"
#include "control/etcd/registry.h"
#include "control/membership/init.h"
#include "control/status/status.h"
#include "memory/node/stored_cluster.h"

namespace weir::local {
namespace {

namespace fs = std::filesystem;

// A cluster's folder, which no other command works on while this exists.
struct LockedCluster {
  io::FileDescriptor lock;
  Layout layout;
};

absl::StatusOr<io::FileDescriptor> Lock(const Path& dir) {
  io::FileDescriptor folder(open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return PathError("open", dir, errno);
  if (flock(folder.get(), LOCK_EX | LOCK_NB) == 0) return folder;
  spdlog::info("waiting for another `weir local` command on {}", dir.string());
  if (flock(folder.get(), LOCK_EX) != 0) return PathError("lock", dir, errno);
  return folder;
}

absl::StatusOr<LockedCluster> OpenCluster(const Path& dir) {
  auto lock = Lock(dir);
  WEIR_TRY(lock.status());
  auto layout = LoadLayout(fs::canonical(dir));
  WEIR_TRY(layout.status());
  return LockedCluster{*std::move(lock), *std::move(layout)};
}

// The folder's own etcd is believed, as the cluster may have been made anew in this folder.
absl::StatusOr<control::Access> OwnAccessTo(const Layout& layout) {
  auto access = AccessTo(layout);
  if (access.ok() && !OwnEtcdRuns(layout)) WEIR_TRY(Confine(*access, layout));
  return access;
}

// Saves the cluster's id if that is news.
absl::StatusOr<control::ClusterStatus> StatusOf(Layout& layout) {
  const auto access = OwnAccessTo(layout);
  WEIR_TRY(access.status());
  auto status = control::ReadStatus(*access);
  if (status.ok() && !status->record.id.empty() && status->record.id != layout.cluster_id) {
    layout.cluster_id = status->record.id;
    WEIR_TRY(SaveLayout(layout));
  }
  return status;
}

absl::Status CheckEtcd(const Layout& layout) {
  const auto access = OwnAccessTo(layout);
  return access.ok() ? control::ReadMembers(*access).status() : access.status();
}

std::string Text(const absl::Status& status) { return std::string(status.message()); }

// The obstacles for Launch::Await().

std::string EtcdObstacle(const Layout& layout) { return Text(CheckEtcd(layout)); }

std::string NodeObstacle(const control::ClusterStatus& status, const Node& node) {
  const bool up = std::ranges::any_of(status.nodes, [&](const control::NodeStatus& known) {
    return known.up && known.member.name == node.name();
  });
  if (up || node.role == Role::kEtcd || node.role == Role::kProxy) return "";
  return node.name() + " does not answer" +
         (status.other_version ? "; some nodes run another version of Weir" : "");
}

std::string OneNodeObstacle(Layout& layout, const Node& node) {
  if (node.role == Role::kProxy) {
    return Listening(layout.RespAddress(node)) ? "" : node.name() + " does not listen";
  }
  if (node.role == Role::kEtcd) {
    // A member may be up while its cluster still lacks a quorum.
    if (layout.Count(Role::kEtcd) == 1) return EtcdObstacle(layout);
    return Listening(layout.MetricsAddress(node)) ? "" : node.name() + " does not listen";
  }
  const auto status = StatusOf(layout);
  return status.ok() ? NodeObstacle(*status, node) : Text(status.status());
}

std::string StoreObstacle(Layout& layout) {
  const auto status = StatusOf(layout);
  if (!status.ok()) return Text(status.status());
  for (const Node& node : layout.nodes) {
    if (std::string obstacle = NodeObstacle(*status, node); !obstacle.empty()) return obstacle;
  }
  if (status->healthy) return "";
  std::string text = "the store is not healthy";
  for (const auto& [cause, remedy] : status->problems) {
    text += fmt::format("\n  {}\n    {}", cause, remedy);
  }
  return text;
}

bool NeedsUndo(const absl::Status& outcome) {
  return !outcome.ok() && !absl::IsDeadlineExceeded(outcome);
}

// Waits for a node that is stopping, which it begins by closing its first port.
absl::StatusOr<bool> RunsOn(const Layout& layout, const Node& node, Duration timeout) {
  const std::optional<Process> process = FindProcess(layout, node);
  if (!process || node.role == Role::kEtcd) return process.has_value();
  for (const Instant deadline = Now() + timeout;
       !Listening(layout.ListenAddresses(node).front());) {
    if (process->AwaitExit(25ms)) return false;
    if (Now() < deadline) continue;
    return absl::DeadlineExceededError(
        fmt::format("after {}, {} is still starting or stopping; see {}", FormatDuration(timeout),
                    node.name(), layout.Log(node).string()));
  }
  return true;
}

// Runs `weir init` if etcd holds no cluster, from the folders if they are used.
absl::Status InitIfEmpty(const Layout& layout) {
  const auto access = OwnAccessTo(layout);
  WEIR_TRY(access.status());
  control::Etcd etcd(access->etcd_endpoints);
  const absl::StatusOr<control::ClusterState> state = ReadState(etcd, control::kClusterKey);
  if (!state.ok() || state->HoldsCluster()) return state.status();
  control::Init init{.ack_disk = layout.settings.at("ack") == control::AckName(true), .pause = 0s};
  absl::Status unreadable;
  for (const Node& node : layout.nodes) {
    if (node.role != Role::kMemory && node.role != Role::kCompute) continue;
    if (FindProcess(layout, node)) init.pause = control::kInitPause;
    if (node.role != Role::kMemory) continue;
    const auto stored = weir::node::ReadStoredCluster(layout.DataDir(node));
    unreadable.Update(stored.status());
    if (stored.ok() && *stored) init.folders.push_back(**stored);
  }
  if (init.folders.empty()) WEIR_TRY(unreadable);
  return control::InitCluster(etcd, init).status();
}

absl::Status AwaitInit(const Layout& layout, const Launch& launch) {
  absl::Status outcome;
  WEIR_TRY(launch.Await([&] {
    outcome = InitIfEmpty(layout);
    return absl::IsUnavailable(outcome) ? Text(outcome) : "";
  }));
  return outcome;
}

absl::Status StartStopped(Layout& layout, Launch& launch, Duration timeout) {
  std::vector<Node*> stopped;
  for (Node& node : layout.nodes) {
    // One that is starting may be waiting for the others.
    if (RunsOn(layout, node, timeout).value_or(true)) continue;
    WEIR_TRY(CheckPorts(layout, node));
    stopped.push_back(&node);
  }
  for (const Role role : kRoles) {
    // Proxies need the cluster's id, which is known by then.
    if (role == Role::kProxy) WEIR_TRY(launch.Await([&] { return StoreObstacle(layout); }));
    for (Node* node : stopped) {
      if (node->role == role) WEIR_TRY(launch.Start(*node));
    }
    if (role != Role::kEtcd) continue;
    WEIR_TRY(launch.Await([&] { return EtcdObstacle(layout); }));
    WEIR_TRY(AwaitInit(layout, launch));
  }
  for (const Node& node : layout.nodes) {
    if (node.role != Role::kProxy) continue;
    WEIR_TRY(launch.Await([&] { return OneNodeObstacle(layout, node); }));
  }
  return absl::OkStatus();
}

// A local cluster is often stopped overnight, and its nodes have this command's clock.
absl::Status AcceptClocks(const Layout& layout) {
  const auto access = OwnAccessTo(layout);
  WEIR_TRY(access.status());
  return control::AcceptClocks(*access, [](const std::string& line) { spdlog::info("{}", line); })
      .status();
}

absl::Status BringUp(Layout& layout, Duration timeout) {
  Launch launch(layout, timeout);
  absl::Status outcome = StartStopped(layout, launch, timeout);
  if (NeedsUndo(outcome)) launch.Undo();
  return outcome;
}

// A cluster that never came up leaves only its logs, so that the next try may use other flags.
absl::Status BringUpNew(Layout& layout, Duration timeout) {
  std::vector<Path> made = {ClusterFile(layout.dir)};
  std::error_code ignored;
  for (const Node& node : layout.nodes) {
    if (!fs::exists(fs::symlink_status(layout.DataDir(node), ignored))) {
      made.push_back(layout.DataDir(node));
    } else if (node.role == Role::kEtcd) {
      if (!fs::exists(made.emplace_back(layout.DataDir(node) / "member"), ignored)) continue;
      // It has the addresses of nodes that may be running from another folder.
      return absl::FailedPreconditionError(
          fmt::format("{} holds an earlier cluster, but {} is missing. Put that file back, or "
                      "empty the etcd folders. To have the same data twice, dump and restore it",
                      layout.DataDir(node).string(), ClusterFile(layout.dir).string()));
    }
  }
  absl::Status outcome = BringUp(layout, timeout);
  if (NeedsUndo(outcome)) {
    for (const Path& path : made) fs::remove_all(path, ignored);
  }
  return outcome;
}

absl::StatusOr<std::string> StartOne(Layout& layout, Node& node, Duration timeout) {
  WEIR_TRY(CheckPorts(layout, node));
  // It would join whichever cluster has the etcd ports.
  if (node.role != Role::kEtcd && !OwnEtcdRuns(layout)) {
    WEIR_TRY(CheckRunning(layout));
    if (absl::Status etcd = CheckEtcd(layout); absl::IsAlreadyExists(etcd)) return etcd;
  }
  Launch launch(layout, timeout);
  if (node.role == Role::kMemory || node.role == Role::kCompute) {
    // The node itself tells of an etcd that is away.
    if (absl::Status init = InitIfEmpty(layout); !absl::IsUnavailable(init)) WEIR_TRY(init);
  }
  absl::Status outcome = launch.Start(node);
  if (outcome.ok()) outcome = launch.Await([&] { return OneNodeObstacle(layout, node); });
  if (NeedsUndo(outcome)) launch.Undo();
  WEIR_TRY(outcome);
  return fmt::format("{} is up{}.", node.name(),
                     node.serves_resp() ? ", with RESP on " + layout.RespAddress(node) : "");
}

// After `add`, the present number of nodes is as right as the first.
absl::Status CheckAgainst(const Layout& layout, Settings given) {
  for (const Role role : kRoles) {
    const std::string setting = CountSettingOf(role);
    if (NumberIn(given, setting) == layout.Count(role)) given.erase(setting);
  }
  return CheckAgreement(given, layout.settings);
}

std::string RedisCli(const Layout& layout) {
  if (!layout.tls()) return "redis-cli";
  const control::AccessFiles files = AccessFilesIn(layout.dir);
  return fmt::format("REDISCLI_AUTH=$(cat {}) redis-cli --tls --cacert {}",
                     ShellWord(files.password), ShellWord(files.tls.ca));
}

std::string Welcome(const Layout& layout) {
  std::string proxies;
  for (const Node& node : layout.nodes) {
    if (node.role == Role::kProxy) proxies += "  Proxy:    " + layout.RespAddress(node) + "\n";
  }
  return fmt::format(
      "Weir is up: {} compute, {} memory and {} etcd nodes.\n"
      "  Try it:   {} -p {}\n{}"
      "  Stop it:  {} local down --dir {}",
      layout.Count(Role::kCompute), layout.Count(Role::kMemory), layout.Count(Role::kEtcd),
      RedisCli(layout), NumberIn(layout.settings, "base-port"), proxies, ShellWord(OwnProgram()),
      ShellWord(layout.dir));
}

}  // namespace

absl::StatusOr<std::string> Up(const Request& request, const Settings& given) {
  const Settings settings = WithDefaults(given, ThisMachine());
  WEIR_TRY(CheckSettings(settings));
  WEIR_TRY(CheckPools(settings, ThisMachine()));
  std::error_code error;
  fs::create_directories(request.dir, error);
  if (error) return PathError("create", request.dir, error.value());
  const auto lock = Lock(request.dir);
  WEIR_TRY(lock.status());

  const Path dir = fs::canonical(request.dir);
  absl::StatusOr<Layout> layout = LoadLayout(dir);
  if (absl::IsNotFound(layout.status())) {
    layout = Layout::Create(dir, settings);
    WEIR_TRY(BringUpNew(*layout, request.timeout));
  } else {
    WEIR_TRY(layout.status());
    WEIR_TRY(CheckAgainst(*layout, given));
    WEIR_TRY(BringUp(*layout, request.timeout));
    if (const absl::Status accepted = AcceptClocks(*layout); !accepted.ok())
      spdlog::warn("`weir clock accept` has failed: {}", Text(accepted));
  }
  return Welcome(*layout);
}

absl::StatusOr<std::string> Start(const Request& request, const std::string& name) {
  auto cluster = OpenCluster(request.dir);
  WEIR_TRY(cluster.status());
  Layout& layout = cluster->layout;
  std::vector<std::string> names;
  for (Node& node : layout.nodes) {
    names.push_back(node.name());
    if (node.name() != name) continue;
    const absl::StatusOr<bool> runs = RunsOn(layout, node, request.timeout);
    WEIR_TRY(runs.status());
    if (*runs) return name + " is already running.";
    return StartOne(layout, node, request.timeout);
  }
  return absl::NotFoundError(fmt::format("there is no node {}; the nodes are {}", Printable(name),
                                         fmt::join(names, ", ")));
}

absl::StatusOr<std::string> Add(const Request& request, Role role) {
  auto cluster = OpenCluster(request.dir);
  WEIR_TRY(cluster.status());
  Layout& layout = cluster->layout;
  const uint64_t count = layout.Count(role);
  const uint64_t ports_end = NumberIn(layout.settings, "base-port") + PortsNeeded(role, count + 1);
  if (count >= NodeCountMax(role) || ports_end > UINT16_MAX + 1) {
    return absl::ResourceExhaustedError(
        fmt::format("a local cluster has ports for {} {} nodes", count, NameOf(role)));
  }
  if (const std::string obstacle = EtcdObstacle(layout); !obstacle.empty()) {
    return absl::UnavailableError(fmt::format("{}; start the cluster with `weir local up --dir {}`",
                                              obstacle, ShellWord(layout.dir)));
  }
  // Once started, it stays in the layout even if it fails: it may have joined the cluster.
  return StartOne(layout, layout.Add(role), request.timeout);
}

absl::StatusOr<std::string> Down(const Request& request) {
  const auto cluster = OpenCluster(request.dir);
  WEIR_TRY(cluster.status());
  std::vector<RunningNode> running;
  for (const Node& node : cluster->layout.nodes) {
    if (auto process = FindProcess(cluster->layout, node)) {
      running.push_back({node, *std::move(process)});
    }
  }
  if (running.empty()) return "Nothing was running.";
  WEIR_TRY(StopInOrder(running, request.timeout));
  return fmt::format("Stopped {} nodes. The data stays in {}.", running.size(),
                     cluster->layout.dir.string());
}

}  // namespace weir::local
