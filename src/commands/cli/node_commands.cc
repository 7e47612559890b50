#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <filesystem>

#include "commands/cli/cluster_flags.h"
#include "commands/cli/commands.h"
#include "commands/cli/flags.h"
#include "commands/local/machine.h"
#include "common/base/check.h"
#include "common/base/units.h"
#include "compute/node/compute_budgets.h"
#include "compute/node/compute_node.h"
#include "memory/node/memory_node.h"
#include "node/background_log.h"
#include "proxy/node/proxy_node.h"

namespace weir::cli {
namespace {

template <class Options>
struct NodeFlags {
  Options options;
  control::AccessFiles files;
};

void AddAddressFlag(CLI::App& command, const std::string& name, std::string& address,
                    const std::string& help) {
  command.add_option(name, address, help)->type_name("HOST:PORT")->capture_default_str();
}

void AddUsersFlag(CLI::App& command, control::AccessFiles& files) {
  command.add_option("--users-file", files.users, "Further users, and the keys that each may use")
      ->type_name("FILE")
      ->group("Security");
}

// Those that a proxy has too.
void AddProcessFlags(CLI::App& command, node::NodeOptions& node) {
  constexpr uint32_t kCoresPerLane = 4;
  node.lanes = std::clamp<uint64_t>(local::ThisMachine().core_count / kCoresPerLane, 1,
                                    control::kLaneCountMax);
  command.allow_config_extras(CLI::config_extras_mode::error);
  AddAddressFlag(command, "--metrics", node.metrics,
                 "Where to serve /metrics, /healthz and /readyz");
  command
      .add_option("--lanes", node.lanes,
                  "Event loops that serve requests (default: to suit the CPUs)")
      ->check(CLI::Range(1U, control::kLaneCountMax));
  node.machine_memory = local::ThisMachine().memory_size;
  AddSizeFlag(command, "--memory-budget", node.memory_budget,
              "Keep the whole process within this (default: to suit the lanes and any pool)");
  command
      .add_flag("--tls-require-client-cert", node.access.credentials.all_callers_certified,
                "Clients and readers of the metrics must show a certificate too")
      ->group("Security");
}

void AddCommonFlags(CLI::App& command, node::NodeOptions& node) {
  command.add_option("--name", node.name, "The node's name, unique in the cluster")
      ->type_name("NAME")
      ->required();
  AddEtcdEndpointsFlag(command, node.access.etcd_endpoints.urls)->required();
  AddDurationFlag(command, "--etcd-timeout", node.etcd_timeout,
                  "How long to wait for etcd when starting");
  AddAddressFlag(command, "--listen", node.listen, "Where to serve other nodes and the C++ client");
  AddAddressFlag(command, "--advertise", node.advertise, "Where others connect, if not --listen");
  AddProcessFlags(command, node);
  command.add_option("--zone", node.zone, "Such as the node's rack; copies go to different zones")
      ->type_name("NAME");
  AddAckFlag(command, [&node](bool disk) { node.ack_disk = disk; });
}

template <class Options>
absl::Status RunUntilSignal(NodeFlags<Options>& flags,
                            absl::StatusOr<std::unique_ptr<node::Node>> (*start)(const Options&)) {
  control::Access& access = flags.options.node.access;
  auto read = flags.files.Read(access.etcd_endpoints.urls);
  WEIR_TRY(read.status());
  read->credentials.all_callers_certified = access.credentials.all_callers_certified;
  access = *std::move(read);
  // A proxy has no etcd, and is no member.
  if (!access.etcd_endpoints.urls.empty())
    access.credentials.peer_check = access.etcd_endpoints.lineage;

  // Threads inherit the mask, so only sigwait() sees these.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const node::BackgroundLog log;
  const auto node = start(flags.options);
  if (absl::IsCancelled(node.status())) {
    spdlog::info("{}", std::string(node.status().message()));
    return absl::OkStatus();
  }
  WEIR_TRY(node.status());
  sd_notify(0, "READY=1");
  int received = 0;
  // A closed terminal sends SIGHUP, and so do tools that rotate logs.
  while (sigwait(&signals, &received) == 0 && received == SIGHUP) {
    spdlog::info("SIGHUP changes nothing; settings are read only at a start");
  }
  spdlog::info("stopping");
  WEIR_TRY((*node)->Stop());
  spdlog::info("stopped cleanly");
  return absl::OkStatus();
}

void AddCompute(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("compute", "Run a compute node in the foreground");
  const auto flags = std::make_shared<NodeFlags<node::ComputeOptions>>();
  node::ComputeOptions& options = flags->options;
  AddCommonFlags(command, options.node);
  AddCredentialFlags(command, flags->files);
  AddUsersFlag(command, flags->files);
  AddAddressFlag(command, "--resp", options.resp, "Where to serve Redis clients");
  command
      .add_option("--resp-lanes", options.resp_lanes,
                  "Further event loops, which alone serve Redis clients; unless this or --lanes is "
                  "given, as many as lanes from 8 CPUs on")
      ->check(CLI::Range(0U, control::kLaneCountMax));
  command.add_flag("--allow-flush", options.allow_flush,
                   "Let FLUSHALL and FLUSHDB delete all keys");
  AddSizeFlag(command, "--range-size", options.range_size, "Split ranges larger than this");
  AddDurationFlag(command, "--feed-retention", options.feed_retention,
                  "How long a reader of the change feed may be away");
  AddDurationFlag(command, "--lease-timeout", options.lease_timeout,
                  "Others take over this node's ranges when it is silent for this long");
  AddDurationFlag(command, "--turn-spacing", options.turn_spacing,
                  "How long a busy lane lets requests gather, to save CPU");
  AddDurationFlag(command, "--replace-after", options.replace_after,
                  "Replace the replicas of a memory node that stays away for this long");
  command.add_flag("--fixed-replicas", options.fixed_replicas,
                   "Move replicas only for repairs, drains and zones, not to balance");
  command.add_flag("--require-etcd", options.require_etcd,
                   "Serve nothing without etcd, and so never from nodes that a recovery gave up");
  OnRun(command, [flags, &command] {
    if (node::ComputeOptions& given = flags->options; command.count("--lanes") == 0) {
      const node::LaneCounts usual =
          node::UsualLaneCounts(local::ThisMachine().core_count, given.node);
      given.node.lanes = usual.owning;
      if (command.count("--resp-lanes") == 0) given.resp_lanes = usual.resp;
    }
    return RunUntilSignal(*flags, node::StartComputeNode);
  });
}

void AddProxy(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("proxy", "Serve Redis clients on their own machine, in the foreground");
  const auto flags = std::make_shared<NodeFlags<node::ProxyOptions>>();
  node::ProxyOptions& options = flags->options;
  command.add_option("--nodes", options.nodes, "The --listen addresses of a few compute nodes")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_option("--cluster-id", options.cluster_id, "As `weir status --json` shows it")
      ->type_name("ID")
      ->transform([](const std::string& id) { return absl::AsciiStrToLower(id); })
      ->required();
  AddDurationFlag(command, "--connect-timeout", options.connect_timeout,
                  "How long to wait for the cluster when starting");
  command.add_option("--name", options.node.name, "The proxy's name in INFO and in its log")
      ->type_name("NAME")
      ->capture_default_str();
  AddAddressFlag(command, "--resp", options.resp, "Where to serve Redis clients");
  command.add_flag("--allow-flush", options.allow_flush,
                   "Let FLUSHALL and FLUSHDB delete all keys");
  AddProcessFlags(command, options.node);
  AddClientCredentialFlags(command, flags->files);
  command.add_option("--user", flags->files.user, "Act as this user, whose password that is")
      ->type_name("NAME")
      ->group("Security");
  AddUsersFlag(command, flags->files);
  AddDurationFlag(
      command, "--lease-timeout", options.lease_timeout,
      "The proxy is fenced when it has heard no node for 90% of this, and 90ms at least");
  AddDurationFlag(command, "--turn-spacing", options.turn_spacing,
                  "How long a busy lane lets requests gather, to save CPU");
  OnRun(command, [flags] {
    flags->options.has_certificate = !flags->files.tls.cert.empty();
    return RunUntilSignal(*flags, node::StartProxy);
  });
}

std::filesystem::path PlainFolder(const std::string& folder) {
  std::error_code ignored;
  return (std::filesystem::absolute(folder, ignored) / "").lexically_normal();
}

void AddMemory(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("memory", "Run a memory node in the foreground");
  const auto flags = std::make_shared<NodeFlags<node::MemoryOptions>>();
  node::MemoryOptions& options = flags->options;
  AddCommonFlags(command, options.node);
  AddCredentialFlags(command, flags->files);
  command.add_option("--data-dir", options.data_dir, "The folder for all that the node keeps")
      ->type_name("DIR")
      ->required();
  command.add_option("--journal-dir", options.journal_dir, "A folder for the journal instead")
      ->type_name("DIR");
  AddSizeFlag(command, "--pool-size", options.pool_size, "Memory for memtables and files");
  AddSizeFlag(command, "--memtable-size", options.memtable_size,
              "Flush a memtable at this size (default: to suit the pool)");
  AddSizeFlag(
      command, "--journal-size", options.journal_size,
      "Keep the journal within about this size (default: to suit the pool and the disk limit)");
  command
      .add_option_function<std::string>(
          "--disk-limit",
          [&limit = options.disk_limit](const std::string& text) {
            if (text != "none") limit = FlagValue("--disk-limit", ParseSize(text));
          },
          "Keep files and journal within this, by refusing writes")
      ->type_name("SIZE")
      ->default_str("none");
  command
      .add_option_function<std::string>(
          "--compression",
          [&options](const std::string& name) { options.compresses = name != "none"; },
          "Of sorted files. What does not shrink is stored as it is")
      ->check(CLI::IsMember({"zstd", "none"}))
      ->default_str("zstd");
  AddDurationFlag(command, "--verb-latency", options.verb_latency,
                  "The latency injected into one-sided verbs");
  AddDurationFlag(command, "--scrub-period", options.scrub_period,
                  "Read and check all files once in this time");
  command.add_option("--recycling-rate", options.recycling_rate, "In bytes a second")->group("");
  command.add_flag("--poison", options.poison, "Overwrite freed pool memory")->group("");
  OnRun(command, [flags] {
    node::MemoryOptions& given = flags->options;
    WEIR_TRY(local::CheckPoolFits(given.pool_size, local::ThisMachine()));
    // The node could not lock one folder twice.
    if (PlainFolder(given.journal_dir) == PlainFolder(given.data_dir)) given.journal_dir.clear();
    return RunUntilSignal(*flags, node::StartMemoryNode);
  });
}

}  // namespace

void AddNodeCommands(CLI::App& app) {
  AddCompute(app);
  AddMemory(app);
  AddProxy(app);
}

}  // namespace weir::cli
