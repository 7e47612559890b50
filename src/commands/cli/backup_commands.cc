#include <csignal>

#include "commands/backup/backup.h"
#include "commands/backup/continuous/folder.h"
#include "commands/cli/cluster_flags.h"
#include "commands/cli/commands.h"
#include "commands/cli/flags.h"
#include "common/base/check.h"
#include "common/base/units.h"
#include "weir/types.h"

namespace weir::cli {
namespace {

struct BackupFlags {
  ClusterFlags cluster;
  backup::Options options;
  bool verify = false;
  bool follow = false;
  std::string switch_secret_file;
};

using Action = decltype(&backup::Dump);

backup::Summary RunOnCluster(const BackupFlags& flags, Action action,
                             backup::WorkerPool& worker_pool) {
  if (flags.options.patience < 1s || flags.options.patience > kSnapshotTtlMax) {
    return absl::InvalidArgumentError("--patience must be from 1s to 24h");
  }
  const absl::StatusOr<control::Access> access = flags.cluster.Resolve();
  WEIR_TRY(access.status());
  return action(*access, flags.options, worker_pool);
}

absl::Status Run(BackupFlags& flags, Action action) {
  if (flags.options.path.empty() && action != backup::Promote && action != backup::Demote)
    return absl::InvalidArgumentError("the file's name is empty");
  const Bounds& keys = flags.options.keys;
  if (keys.empty()) return absl::InvalidArgumentError("--start must come before --end");
  if (std::max(keys.start.size(), keys.end.size()) > kKeySizeMax) {
    return absl::InvalidArgumentError("--start and --end are limited to 4 KiB");
  }
  const auto switch_secret = io::Secret::Read("--switch-secret-file", flags.switch_secret_file);
  WEIR_TRY(switch_secret.status());
  flags.options.switch_secret = *switch_secret;
  flags.options.has_certificate = flags.cluster.has_certificate();
  std::signal(SIGXFSZ, SIG_IGN);
  // These run as services, to which tools that rotate logs send it.
  if (action == backup::BackUp || action == backup::Follow) std::signal(SIGHUP, SIG_IGN);
  backup::WorkerPool worker_pool(CatchInterrupts());
  const backup::Summary summary = flags.verify ? backup::Verify(flags.options, worker_pool)
                                               : RunOnCluster(flags, action, worker_pool);
  WEIR_TRY(summary.status());
  // Standard output may be the dump.
  std::fprintf(stderr, "%s\n", summary->c_str());
  return absl::OkStatus();
}

void AddSharedFlags(CLI::App& command, BackupFlags& flags, const std::string& default_rate) {
  flags.cluster.AddTo(command);
  const auto set_rate = [&flags](std::string_view text) {
    flags.options.rate = FlagValue("--rate", ParseSize(text));
  };
  command
      .add_option_function<std::string>(
          "--rate", set_rate,
          "Most bytes of rows a second, or 0 for no limit; by default " + default_rate)
      ->type_name("SIZE");
  command.add_option("--jobs", flags.options.jobs, "Threads; by default, to suit the cluster")
      ->check(CLI::Range(1, 256));
}

void AddPatienceFlag(CLI::App& command, BackupFlags& flags) {
  AddDurationFlag(command, "--patience", flags.options.patience,
                  "How long to wait for a cluster that refuses or does not answer");
}

void AddIntervalFlags(CLI::App& command, Bounds& keys) {
  command.add_option("--start", keys.start, "Only the keys from this one on")->type_name("KEY");
  command.add_option("--end", keys.end, "Only the keys before this one")->type_name("KEY");
}

CLI::Option* AddSwitchSecretFlag(CLI::App& command, BackupFlags& flags, const char* help) {
  return command.add_option("--switch-secret-file", flags.switch_secret_file, help)
      ->type_name("FILE")
      ->group("Security");
}

CLI::Option* AddTimeFlag(CLI::App& command, const char* name, UnixMs& time, const char* help) {
  const auto set = [name, &time](std::string_view text) {
    time = FlagValue(name, backup::ParseTime(text));
  };
  return command.add_option_function<std::string>(name, set, help)->type_name("DATETIME");
}

void AddContinuousBackup(CLI::App& app, const std::shared_ptr<BackupFlags>& flags) {
  backup::Options& options = flags->options;
  CLI::App& command =
      *app.add_subcommand("backup", "Save the store and then every change to a folder");
  command.add_option("FOLDER", options.path, "The folder to write, or to carry on in")->required();
  AddSharedFlags(command, *flags, "that of a dump. It limits only the copying of a base");
  AddIntervalFlags(command, options.keys);
  AddDurationFlag(command, "--keep", options.keep,
                  "Drop what only older points need; by default, drop nothing");
  AddDurationFlag(command, "--base-period", options.base_period,
                  "Copy all keys anew at least this often");
  command.add_option("--metrics", options.metrics, "Where to serve /metrics; by default, nowhere")
      ->type_name("HOST:PORT");
  AddSwitchSecretFlag(command, *flags,
                      "Sign the files with this secret, and heed a `weir promote` that has it");
  OnRun(command, [flags] { return Run(*flags, backup::BackUp); });
}

void AddSwitchCommands(CLI::App& app, const std::shared_ptr<BackupFlags>& flags) {
  backup::Options& options = flags->options;
  CLI::App& promote =
      *app.add_subcommand("promote", "Make a secondary writable, at its backup's last whole point");
  // An unset variable in a script must not pass for no folder.
  const auto is_named = [](const std::string& path) { return path.empty() ? "it is empty" : ""; };
  CLI::Option* folder =
      promote.add_option("FOLDER", options.path, "The backup that the cluster follows")
          ->check(is_named);
  flags->cluster.AddTo(promote);
  AddPatienceFlag(promote, *flags);
  backup::PromotionFlags& promotion = options.promotion;
  AddSwitchSecretFlag(promote, *flags, "The secret with which the old primary's backup runs");
  promote
      .add_flag("--without-primary", promotion.without_primary,
                "Go on if the old primary cannot be stopped, and lose what its backup lacks")
      ->needs(folder);
  AddTimeFlag(promote, "--accept-loss-after", promotion.accept_loss_after,
              "Go on if the folder's points after this one are not whole")
      ->needs(folder);
  AddTimeFlag(promote, "--at-least", promotion.at_least,
              "Refuse to end at a point before this RFC 3339 time");
  promote
      .add_flag("--as-is", promotion.as_is, "End at the point that it shows, without the folder")
      ->excludes(folder);
  OnRun(promote, [flags] { return Run(*flags, backup::Promote); });

  CLI::App& demote = *app.add_subcommand("demote", "Make the cluster read-only");
  flags->cluster.AddTo(demote);
  AddPatienceFlag(demote, *flags);
  demote
      .add_option("--to-follow", options.path,
                  "Also give up all its keys, so that it can follow this backup of another cluster")
      ->type_name("FOLDER")
      ->check(is_named);
  OnRun(demote, [flags] { return Run(*flags, backup::Demote); });
}

}  // namespace

void AddBackupCommands(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  AddContinuousBackup(app, flags);

  CLI::App& dump = *app.add_subcommand("dump", "Save one snapshot of the whole store to a file");
  dump.add_option("FILE", flags->options.path, "The file to write, or - for standard output")
      ->required();
  AddSharedFlags(dump, *flags,
                 FormatSize(backup::kDumpRatePerMemoryNode) + " for each memory node");
  AddPatienceFlag(dump, *flags);
  OnRun(dump, [flags] { return Run(*flags, backup::Dump); });

  CLI::App& restore =
      *app.add_subcommand("restore", "Load a backup or a dump into an empty cluster");
  restore
      .add_option("FILE", flags->options.path, "A backup's folder, a dump, or - for standard input")
      ->required();
  AddSharedFlags(restore, *flags, "none");
  AddPatienceFlag(restore, *flags);
  AddIntervalFlags(restore, flags->options.keys);
  const auto set_until = [flags](std::string_view text) {
    flags->options.until = FlagValue("--until", backup::ParseTime(text));
  };
  CLI::Option* until =
      restore
          .add_option_function<std::string>("--until", set_until,
                                            "Use the backup's last point up to this RFC 3339 time")
          ->type_name("DATETIME");
  CLI::Option* resume =
      restore.add_flag("--resume", flags->options.resume,
                       "Finish an interrupted restore; refused if the cluster holds other data");
  CLI::Option* verify =
      restore.add_flag("--verify", flags->verify, "Only check the files; this needs no cluster")
          ->excludes(resume);
  CLI::Option* follow =
      restore
          .add_flag(
              "--follow", flags->follow,
              "Go on loading the backup's points, and keep the cluster read-only until promoted")
          ->excludes(until, resume, verify);
  AddSwitchSecretFlag(restore, *flags, "Load only files that are signed with this secret")
      ->needs(follow);
  OnRun(restore, [flags] { return Run(*flags, flags->follow ? backup::Follow : backup::Restore); });
  AddSwitchCommands(app, flags);
}

}  // namespace weir::cli
