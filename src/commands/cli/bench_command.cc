#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "client/polled_client.h"
#include "commands/bench/parts.h"
#include "commands/bench/report.h"
#include "commands/bench/resp_client.h"
#include "commands/bench/run.h"
#include "commands/cli/cluster_flags.h"
#include "commands/cli/commands.h"
#include "commands/cli/flags.h"
#include "commands/local/machine.h"
#include "common/base/check.h"
#include "control/etcd/http_client.h"
#include "node/memory_watch.h"

namespace weir::cli {
namespace {

// A server gives each connection one thread and a bounded pipeline, so one would be the limit.
constexpr uint32_t kConnectionsPerServer = 8;

io::Credentials AsClient(io::Credentials credentials) {
  credentials.secret.clear();
  return credentials;
}

absl::StatusOr<bench::Result> MergeFiles(const std::vector<std::string>& paths) {
  std::vector<bench::Result> parts;
  for (const std::string& path : paths) {
    std::ostringstream output;
    output << std::ifstream(path).rdbuf();
    absl::StatusOr<bench::Result> part = bench::ParseReport(output.view());
    if (!part.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("{}: {}", path, std::string(part.status().message())));
    }
    parts.push_back(*std::move(part));
  }
  return bench::MergeParts(parts);
}

class BenchCommand {
 public:
  explicit BenchCommand(CLI::App& command) {
    AddTargetFlags(command);
    AddShapeFlags(command);
    AddRunFlags(command);
  }

  absl::Status Run() {
    node::SetHugePages(true);
    const absl::StatusOr<bench::Result> result = merged_.empty() ? Measure() : MergeFiles(merged_);
    WEIR_TRY(result.status());
    fmt::print("{}", bench::TextReport(*result));
    if (json_) fmt::print("{}\n", bench::JsonReport(*result));
    std::fflush(stdout);
    if (result->wrong.count > 0) return absl::DataLossError("the store gave wrong answers");
    return result->afterwards;
  }

 private:
  absl::StatusOr<bench::Result> Measure() {
    WEIR_TRY(Settle());
    bench::Surroundings surroundings;
    surroundings.progress = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
    WEIR_TRY(FindTarget(surroundings));

    return bench::Run(settings_, surroundings, CatchInterrupts());
  }

  void AddTargetFlags(CLI::App& command) {
    cluster_.AddTo(command);
    auto* choice =
        command.add_option("--interface", settings_.interface, "How to reach a Weir cluster")
            ->check(CLI::IsMember({"client", "resp", "proxy"}))
            ->default_val("client");
    auto* servers =
        command
            .add_option(
                "--resp", resp_addresses_,
                "Drive these Redis-protocol servers; a cluster named too gives only its costs")
            ->type_name("HOST:PORT,...")
            ->delimiter(',')
            ->excludes(choice);
    command.add_flag("--sharded", resp_.sharded, "Each server holds the groups that hash to it")
        ->needs(servers);
    command.add_option("--wait-replicas", resp_.wait_replicas, "Confirm each write with WAIT")
        ->needs(servers);
  }

  // A flag that changes one setting of the chosen shape.
  template <class T>
  CLI::Option* AddOverride(CLI::App& command, const std::string& name, T bench::Shape::* setting,
                           const std::string& help) {
    return Overrides(command.add_option(name, flagged_.*setting, help)->capture_default_str(),
                     setting)
        ->check(CLI::Range(0.0, 1e12).description(""));
  }

  template <class T>
  CLI::Option* Overrides(CLI::Option* option, T bench::Shape::* setting) {
    overrides_.emplace_back([this, option, setting] {
      if (*option) settings_.shape.*setting = flagged_.*setting;
    });
    return option->group("Load (a shape may have other defaults)");
  }

  void AddShapeFlags(CLI::App& command) {
    using bench::Shape;
    command.add_option("--shape", settings_.shape_name, "The kind of load")
        ->check(CLI::IsMember(bench::Shapes()))
        ->capture_default_str();
    AddOverride(command, "--rate", &Shape::rate, "SETs a second; deletes come on top");
    AddOverride(command, "--keys", &Shape::keys, "Live keys, which are loaded first");
    AddOverride(command, "--lookups", &Shape::lookups_per_write, "Lookups for each SET");
    AddOverride(command, "--scans", &Shape::scans_per_write,
                "Scans for each SET; 0 for a store without RANGE");
    AddOverride(command, "--trip-keys", &Shape::trip_keys, "Keys in a trip, and rows in a scan");
    AddOverride(command, "--connections", &Shape::connections,
                "RESP connections; 0 for 8 a server. Each thread has one to each at least");
    AddOverride(command, "--pipeline", &Shape::pipeline,
                "RESP commands in flight on a connection; 0 for no limit");
    AddOverride(command, "--batch", &Shape::batch,
                "With a --pipeline, commands that are sent together; 0 for half of it");
    CLI::Option* size = AddSizeFlag(command, "--value-size", flagged_.value_size, "Of each value");
    Overrides(size, &Shape::value_size);
    overrides_.emplace_back([this, size] {
      if (*size) settings_.shape.value_size_max = flagged_.value_size;
    });
    Overrides(AddSizeFlag(command, "--value-size-max", flagged_.value_size_max,
                          "Spread the sizes from --value-size up to this"),
              &Shape::value_size_max);
    Overrides(command.add_flag("--json-values", flagged_.json_values,
                               "Write trip events in JSON, which compress, and not random bytes"),
              &Shape::json_values);
    Overrides(command.add_flag("--ungrouped", flagged_.ungrouped,
                               "Leave the braces out of keys, so that a scan may cross ranges"),
              &Shape::ungrouped);
  }

  void AddRunFlags(CLI::App& command) {
    command.option_defaults()->group("Run");
    AddDurationFlag(command, "--duration", settings_.duration, "Of the timed run");
    AddDurationFlag(command, "--settle", settings_.settle,
                    "After loading, the longest wait for the nodes' disks to calm down");
    AddDurationFlag(command, "--warm-up", settings_.warm_up, "Run this long before the timed run");
    AddDurationFlag(command, "--patience", settings_.patience,
                    "How long to wait for the last answers, or for progress in loading");
    AddDurationFlag(command, "--tick", tick_,
                    "Wake no more often than this; by default 200us to 1ms, from the rate")
        ->default_str("")
        ->each([this](const std::string&) { tick_given_ = true; });
    command.add_flag("--closed-loop", settings_.closed_loop,
                     "Find the peak: ignore --rate and keep --window operations in flight");
    const auto positive = CLI::Range(1, 1 << 22).description("");
    command.add_option("--window", settings_.window, "In flight on each thread in a closed loop")
        ->check(positive);
    command.add_option("--backlog", settings_.backlog, "Most in flight on each thread otherwise")
        ->check(positive);
    command.add_option("--threads", settings_.threads, "By default, from the rate and the cores")
        ->check(CLI::Range(1, 1024));
    command.add_option("--part", part_, "Run share I of N of the rate, keys and connections")
        ->type_name("I/N");
    command.add_option("--start-at", settings_.start_at, "After loading, wait until this time")
        ->type_name("UNIX_SECONDS");
    command
        .add_option("--merge", merged_, "Run nothing; report on the parts' --json output as one")
        ->check(CLI::ExistingFile.description(""))
        ->type_name("FILE");
    command.add_flag("--read-back", settings_.read_back, "Afterwards, check every live key");
    command.add_flag("--clean-up", settings_.clean_up, "Afterwards, delete this run's keys");
    command.add_flag("--json", json_, "Print one line of JSON last");
  }

  absl::Status Settle() {
    settings_.shape = bench::Shapes().at(settings_.shape_name);
    for (const auto& apply : overrides_) apply();
    if (tick_given_) settings_.tick = tick_;

    const size_t slash = part_.find('/');
    if (slash == std::string::npos || !absl::SimpleAtoi(part_.substr(0, slash), &settings_.part) ||
        !absl::SimpleAtoi(part_.substr(slash + 1), &settings_.parts)) {
      return absl::InvalidArgumentError("--part must be I/N, such as 2/4");
    }
    if (!resp_addresses_.empty()) settings_.interface = "resp";
    if (settings_.interface == "client" &&
        settings_.shape.connections + settings_.shape.pipeline > 0) {
      return absl::InvalidArgumentError(
          "connections and pipelines are a matter of RESP; add --interface resp");
    }
    const absl::StatusOr<bench::Settings> complete =
        bench::Complete(settings_, local::ThisMachine().core_count);
    if (complete.ok()) settings_ = *complete;
    return complete.status();
  }

  absl::Status FindTarget(bench::Surroundings& surroundings) {
    std::vector<std::string> addresses = resp_addresses_;
    const bool through_proxies = settings_.interface == "proxy";
    absl::StatusOr<io::Credentials> credentials;
    if (cluster_.given() || addresses.empty()) {
      const absl::StatusOr<control::Access> access = cluster_.Resolve();
      WEIR_TRY(access.status());
      credentials = access->credentials;
      const auto members = control::ReadMembers(*access);
      WEIR_TRY(members.status());
      for (const control::Member& member : *members) {
        surroundings.metrics.push_back(
            {member.name, std::string(NameOf(member.role)),
             std::bind_front(control::FetchMetrics, member.metrics, *credentials)});
        if (member.role != control::Role::kCompute || !resp_addresses_.empty() || through_proxies)
          continue;
        addresses.push_back(settings_.interface == "resp" ? member.resp : member.address);
      }
      const auto proxies = cluster_.Proxies();
      WEIR_TRY(proxies.status());
      for (const ListedProxy& proxy : *proxies) {
        surroundings.metrics.push_back(
            {proxy.name, "proxy",
             std::bind_front(control::FetchMetrics, proxy.metrics, AsClient(*credentials))});
        if (through_proxies) addresses.push_back(proxy.resp);
      }
    } else {
      credentials = cluster_.ReadCredentials();
    }
    WEIR_TRY(credentials.status());
    if (addresses.empty() && through_proxies) {
      return absl::NotFoundError(
          "--interface proxy needs a local cluster made with --proxies; name others with --resp");
    }
    if (addresses.empty()) return absl::NotFoundError("the cluster has no compute node");
    if (settings_.interface != "client" && settings_.shape.connections == 0) {
      settings_.shape.connections = kConnectionsPerServer * addresses.size();
    }
    surroundings.connect = [this, addresses, as_client = AsClient(*credentials)](uint32_t thread) {
      if (settings_.interface == "client") return client::CreateClient(addresses, as_client);
      return bench::CreateRespClient({ConnectionsOf(thread, addresses), as_client,
                                      settings_.shape.pipeline, resp_.sharded, resp_.wait_replicas,
                                      settings_.shape.batch});
    };
    return absl::OkStatus();
  }

  std::vector<std::string> ConnectionsOf(uint32_t thread,
                                         const std::vector<std::string>& addresses) const {
    const size_t share = (settings_.shape.connections + thread) / settings_.all_threads();
    std::vector<std::string> connections(std::max(share, addresses.size()));
    for (size_t i = 0; i < connections.size(); ++i) {
      connections[i] = addresses[(thread + i) % addresses.size()];
    }
    return connections;
  }

  ClusterFlags cluster_;
  std::vector<std::string> resp_addresses_;
  bench::RespOptions resp_;
  bench::Settings settings_;
  bench::Shape flagged_;
  std::vector<std::function<void()>> overrides_;
  std::string part_ = "1/1";
  std::vector<std::string> merged_;
  Duration tick_{};
  bool tick_given_ = false;
  bool json_ = false;
};

}  // namespace

void AddBenchCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("bench", "Run a load, time it and check every answer");
  OnRun(*command, [bench = std::make_shared<BenchCommand>(*command)] { return bench->Run(); });
}

}  // namespace weir::cli
