#include <fmt/format.h>

#include "base/check.h"
#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "control/admin.h"
#include "control/chart.h"
#include "control/status.h"

namespace weir::cli {
namespace {

struct AdminFlags {
  ClusterFlags cluster;
  bool json = false;
  bool accept_loss = false;
  std::string key;
  std::string node;
};

absl::Status PrintRoute(const absl::StatusOr<Route>& route) {
  WEIR_TRY(route.status());
  fmt::print("{} owns the range {}\n", route->owner.node, control::Describe(route->range.bounds));
  return absl::OkStatus();
}

absl::Status ShowStatus(const control::Access& access, const AdminFlags& flags) {
  const auto status = control::ReadStatus(access);
  WEIR_TRY(status.status());
  fmt::print("{}", flags.json ? control::FormatJson(*status) : control::FormatText(*status));
  return absl::OkStatus();
}

absl::Status Split(const control::Access& access, const AdminFlags& flags) {
  return PrintRoute(control::SplitRange(access, flags.key));
}

absl::Status Move(const control::Access& access, const AdminFlags& flags) {
  return PrintRoute(control::MoveRange(access, flags.key, flags.node));
}

absl::Status Recover(const control::Access& access, const AdminFlags& flags) {
  if (!flags.accept_loss) {
    return absl::InvalidArgumentError(
        "recovering may give up acknowledged writes; agree to that with --accept-loss");
  }
  const auto recoveries = control::AcceptLoss(access);
  WEIR_TRY(recoveries.status());
  if (recoveries->empty()) fmt::print("No range is closed for fear of lost writes.\n");
  for (const control::Recovery& recovery : *recoveries) {
    const std::string range = "the range " + control::Describe(recovery.bounds);
    if (!recovery.outcome.ok()) {
      return absl::UnavailableError(
          fmt::format("could not reopen {}: {}", range, std::string(recovery.outcome.message())));
    }
    fmt::print("Reopened {}. It may have lost writes that only {} held.\n", range,
               fmt::join(recovery.lost_replicas, " and "));
  }
  return absl::OkStatus();
}

}  // namespace

void AddAdminCommands(CLI::App& app) {
  const auto flags = std::make_shared<AdminFlags>();
  const auto add = [&](const char* name, const char* help, auto run) -> CLI::App& {
    CLI::App& command = *app.add_subcommand(name, help);
    flags->cluster.AddTo(command);
    OnRun(command, [flags, run] {
      const auto access = flags->cluster.Resolve();
      return access.ok() ? run(*access, *flags) : access.status();
    });
    return command;
  };

  add("status", "Show the nodes, the ranges, and what is wrong", ShowStatus)
      .add_flag("--json", flags->json, "Print one line of JSON");

  add("split", "Split the range that holds a key", Split)
      .add_option("KEY", flags->key, "The upper range starts at this key's group")
      ->required();

  CLI::App& move = add("move", "Give the range that holds a key to a compute node", Move);
  move.add_option("KEY", flags->key, "Any key of the range")->required();
  move.add_option("NODE", flags->node, "The compute node's name")->required();

  add("recover", "Reopen ranges that cannot prove that they lost nothing", Recover)
      .add_flag("--accept-loss", flags->accept_loss, "Agree that acknowledged writes may be gone");
}

}  // namespace weir::cli
