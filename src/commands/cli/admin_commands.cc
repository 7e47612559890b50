#include <fmt/format.h>

#include "commands/cli/cluster_flags.h"
#include "commands/cli/commands.h"
#include "commands/cli/flags.h"
#include "commands/cli/status_command.h"
#include "common/base/check.h"
#include "control/admin/accept_clocks.h"
#include "control/admin/admin.h"
#include "control/admin/drain.h"
#include "control/admin/finish_upgrade.h"
#include "control/admin/purge.h"
#include "control/admin/spread_prefix.h"
#include "control/admin/trust_disks.h"
#include "control/recovery/losses.h"
#include "control/view/cluster_view.h"

namespace weir::cli {
namespace {

struct AdminFlags {
  ClusterFlags cluster;
  StatusFlags status;
  bool trust_disks = false;
  bool accept_loss = false;
  bool no_unlisted_nodes = false;
  bool accept_disputed_keys = false;
  std::string key;
  std::vector<std::string> more_keys;
  std::string alphabet = "0-9a-f";
  bool undo = false;
  std::string node;
  Bounds keys;
  Duration patience = 1min;
};

void Tell(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

absl::Status PrintRoute(const absl::StatusOr<Route>& route) {
  WEIR_TRY(route.status());
  fmt::print("{} owns the range {}\n", route->owner.node, control::Describe(route->range.bounds));
  return absl::OkStatus();
}

absl::Status Show(const control::Access& access, const AdminFlags& flags) {
  return ShowStatus(access, flags.status);
}

absl::Status Split(const control::Access& access, const AdminFlags& flags) {
  std::vector<std::string> keys = flags.more_keys;
  keys.push_back(flags.key);
  const auto routes = control::SplitRanges(access, keys);
  WEIR_TRY(routes.status());
  for (const Route& route : *routes) WEIR_TRY(PrintRoute(route));
  return absl::OkStatus();
}

absl::Status Spread(const control::Access& access, const AdminFlags& flags) {
  if (flags.undo) return control::UndoSpread(access, flags.key, Tell);
  const absl::StatusOr<control::Spread> spread = control::Spread::Parse(flags.key, flags.alphabet);
  return spread.ok() ? control::SpreadPrefix(access, *spread, Tell) : spread.status();
}

absl::Status Move(const control::Access& access, const AdminFlags& flags) {
  return PrintRoute(control::MoveRange(access, flags.key, flags.node));
}

absl::Status Purge(const control::Access& access, const AdminFlags& flags) {
  return control::PurgeKeys(access, flags.keys, flags.patience, Tell);
}

absl::Status Recover(const control::Access& access, const AdminFlags& flags) {
  if (flags.trust_disks) return control::TrustDisks(access, Tell);
  if (!flags.accept_loss) {
    return absl::InvalidArgumentError(
        "recovering may give up acknowledged writes; agree to that with --accept-loss, unless "
        "`weir status` asks for --trust-disks");
  }
  const auto announce = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  return control::AcceptLoss(
      {access, flags.no_unlisted_nodes, flags.accept_disputed_keys, announce, Tell});
}

absl::Status DeclareLost(const control::Access& access, const AdminFlags& flags) {
  return control::DeclareLost(access, flags.node, Tell);
}

absl::Status Drain(const control::Access& access, const AdminFlags& flags) {
  return control::Drain(access, flags.node, Tell);
}

absl::Status Undrain(const control::Access& access, const AdminFlags& flags) {
  return control::Undrain(access, flags.node, Tell);
}

absl::Status AcceptClocks(const control::Access& access, const AdminFlags& /*flags*/) {
  const absl::StatusOr<bool> moved = control::AcceptClocks(access, Tell);
  if (moved.ok() && !*moved) Tell("the cluster's time agrees with the clocks already");
  return moved.status();
}

absl::Status FinishUpgrade(const control::Access& access, const AdminFlags& /*flags*/) {
  return control::FinishUpgrade(access, Tell);
}

}  // namespace

void AddAdminCommands(CLI::App& app) {
  const auto flags = std::make_shared<AdminFlags>();
  const auto add = [&](CLI::App& parent, const char* name, const char* help,
                       auto run) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, help);
    flags->cluster.AddTo(command);
    OnRun(command, [flags, run] {
      const auto access = flags->cluster.Resolve();
      return access.ok() ? run(*access, *flags) : access.status();
    });
    return command;
  };

  flags->status.AddTo(add(app, "status", "Show the nodes, the ranges, and what is wrong", Show));

  CLI::App& split = add(app, "split", "Split the range that holds a key", Split);
  split.add_option("KEY", flags->key, "The upper range starts at this key's group")->required();
  // One at a time, or the parser would take a key such as [a,b] for a list.
  split.add_option("--and", flags->more_keys, "Another key; may be repeated")
      ->type_name("KEY")
      ->allow_extra_args(false);

  CLI::App& spread =
      add(app, "spread", "Divide a prefix among all nodes before its load comes", Spread);
  spread.add_option("PREFIX", flags->key, "What the keys have in common")->required();
  CLI::Option* alphabet =
      spread
          .add_option("--alphabet", flags->alphabet,
                      "The characters that follow it at random (default: 0-9a-f)")
          ->type_name("CHARS");
  spread.add_flag("--undo", flags->undo, "Leave the prefix to the planner again")
      ->excludes(alphabet);

  CLI::App& move = add(app, "move", "Give the range that holds a key to a compute node", Move);
  move.add_option("KEY", flags->key, "Any key of the range")->required();
  move.add_option("NODE", flags->node, "The compute node's name")->required();

  CLI::App& purge =
      add(app, "purge", "Remove deleted, overwritten and expired values from all disks", Purge);
  purge.add_option("START", flags->keys.start, "The first key")->required();
  purge.add_option("END", flags->keys.end, "The key after the last; empty for no end")->required();
  AddDurationFlag(purge, "--timeout", flags->patience, "Fail once nothing has moved for this long");

  CLI::App& node = *app.add_subcommand("node", "Act on one node")->require_subcommand(1);
  for (CLI::App* command :
       {&add(node, "drain", "Move all that a node has to others, and give it nothing new", Drain),
        &add(node, "undrain", "Let a drained node take its share again", Undrain),
        &add(node, "lost", "Declare a node gone for good, and replace its copies at once",
             DeclareLost)}) {
    command->add_option("NAME", flags->node, "The node's name")->required();
  }

  CLI::App& clock =
      *app.add_subcommand("clock", "Act on the time by which keys expire")->require_subcommand(1);
  add(clock, "accept",
      "Vouch for the memory nodes' clocks, and expire all keys that they have passed",
      AcceptClocks);

  CLI::App& upgrade =
      *app.add_subcommand("upgrade", "End a rolling upgrade")->require_subcommand(1);
  add(upgrade, "finish", "Allow the new release's formats, after which there is no way back",
      FinishUpgrade);

  auto& recover =
      add(app, "recover", "Reopen ranges that cannot prove that they lost nothing", Recover);
  CLI::Option* accept_loss = recover.add_flag("--accept-loss", flags->accept_loss,
                                              "Agree that acknowledged writes may be gone");
  recover
      .add_flag("--trust-disks", flags->trust_disks,
                "Vouch that the memory nodes that the status names run on their latest disks")
      ->excludes(accept_loss);
  recover.add_flag("--no-unlisted-nodes", flags->no_unlisted_nodes,
                   "Give up keys that no range or copy has: no memory node that the status omits "
                   "will come back");
  recover.add_flag("--accept-disputed-keys", flags->accept_disputed_keys,
                   "Take a copy although it differed from the others, and may have wrong values");
}

}  // namespace weir::cli
