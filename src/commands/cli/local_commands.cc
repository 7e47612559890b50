#include <fmt/core.h>

#include <memory>

#include "commands/cli/commands.h"
#include "commands/cli/flags.h"
#include "commands/cli/names.h"
#include "commands/local/cluster.h"
#include "common/base/units.h"
#include "control/etcd/records.h"

namespace weir::cli {
namespace {

// Adds a subcommand with the flags that all have. What `run` returns is printed.
CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& help,
                     std::function<absl::StatusOr<std::string>(const local::Request&)> run) {
  CLI::App& command = *parent.add_subcommand(name, help);
  const auto request = std::make_shared<local::Request>();
  command
      .add_option_function<std::string>(
          "--dir", [request](const std::string& dir) { request->dir = dir; },
          "The cluster's folder")
      ->type_name("DIR")
      ->required();
  AddDurationFlag(command, "--timeout", request->timeout, "How long to wait for the nodes");
  OnRun(command, [request, run = std::move(run)] {
    const auto report = run(*request);
    if (report.ok()) fmt::print("{}\n", *report);
    return report.status();
  });
  return command;
}

// Flags that, if given, go into the settings in their one spelling.
class SettingFlags {
 public:
  SettingFlags(CLI::App& command, std::shared_ptr<local::Settings> settings)
      : command_(command), settings_(std::move(settings)) {}

  CLI::Option* Text(const std::string& name, const std::string& help) {
    return Add<std::string>(name, help, [](const std::string& text) { return text; });
  }
  CLI::Option* Number(const std::string& name, const std::string& help) {
    return Add<int>(name, help, [](int number) { return std::to_string(number); })->type_name("N");
  }
  void Size(const std::string& name, const std::string& help) {
    Add<std::string>(name, help, [name](const std::string& text) {
      if (name == "disk-limit" && text == "none") return text;
      return ExactSize(FlagValue("--" + name, ParseSize(text)));
    })->type_name("SIZE");
  }
  void Time(const std::string& name, const std::string& help) {
    Add<std::string>(name, help, [name](const std::string& text) {
      return ExactDuration(FlagValue("--" + name, ParseDuration(text)));
    })->type_name("TIME");
  }

 private:
  template <class Value, class Spell>
  CLI::Option* Add(const std::string& name, const std::string& help, const Spell& spell) {
    const auto set = [settings = settings_, name, spell](const Value& value) {
      (*settings)[name] = spell(value);
    };
    return command_.add_option_function<Value>("--" + name, set, help);
  }

  CLI::App& command_;
  std::shared_ptr<local::Settings> settings_;
};

void AddUp(CLI::App& parent) {
  const auto given = std::make_shared<local::Settings>();
  CLI::App& command =
      AddCommand(parent, "up", "Start a cluster, or what is not running of the one in the folder",
                 [given](const local::Request& request) { return local::Up(request, *given); });
  command.allow_config_extras(CLI::config_extras_mode::error);
  SettingFlags flags(command, given);
  flags.Number("compute", "Compute nodes (default: 3, or 2 on fewer than 8 cores)");
  flags.Number("memory", "Memory nodes (default: 3)");
  flags.Number("etcd", "etcd members (default: 1)");
  flags.Number("proxies", "Proxies for Redis clients (default: 0)");
  flags.Number("base-port", "The first of 500 ports, and compute-0's RESP port (default: 7000)");
  flags.Text("ack", "Where two copies must be before a write is acknowledged (default: disk)")
      ->check(CLI::IsMember({"disk", "memory"}));
  flags.Size("pool-size", "Each memory node's pool (default: 40% of memory, shared out)");
  flags.Size("memtable-size", "Flush a memtable at this size (default: to suit the pool)");
  flags.Time("turn-spacing", "How long a busy lane lets requests gather (default: 2ms)");
  flags.Size("range-size", "Split ranges larger than this (default: 4GiB)");
  flags.Size("disk-limit", "The disk that each memory node may use (default: none)");
  flags.Time("verb-latency", "Added to every batch of one-sided verbs (default: 2us)");
  command.add_flag_callback(
      "--tls", [given] { (*given)["tls"] = "true"; },
      "Use TLS, a secret and a password, all made in the folder");
  flags
      .Number("resp-lanes",
              "Further event loops for Redis clients in each compute process (default: as many, "
              "from 12 cores on)")
      ->check(CLI::Range(0U, control::kLaneCountMax));
  for (const std::string role : {"compute", "memory", "proxy"}) {
    flags
        .Number(role + "-lanes",
                "Event loops in each " + role + " process (default: half the cores, shared out)")
        ->check(CLI::Range(1U, control::kLaneCountMax));
    flags.Text(role + "-args", "More flags for `weir " + role + "`, separated by spaces")
        ->type_name("FLAGS")
        ->check(CLI::Validator(SecretAmong, ""));
  }
}

}  // namespace

void AddLocalCommands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("local", "Run a whole cluster on this machine");
  parent.require_subcommand(0, 1);
  AddUp(parent);

  const auto name = std::make_shared<std::string>();
  AddCommand(parent, "start", "Start one stopped node again",
             [name](const local::Request& request) { return local::Start(request, *name); })
      .add_option("NAME", *name, "Such as memory-1")
      ->required();

  const auto role = std::make_shared<std::string>();
  AddCommand(parent, "add", "Add a node",
             [role](const local::Request& request) {
               return local::Add(request,
                                 *role == "compute" ? local::Role::kCompute : local::Role::kMemory);
             })
      .add_option("ROLE", *role, "compute or memory")
      ->check(CLI::IsMember({"compute", "memory"}))
      ->required();

  AddCommand(parent, "down", "Stop every node, keeping the data", local::Down);
}

}  // namespace weir::cli
