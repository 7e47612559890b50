#include <csignal>

#include "commands/backup/backup.h"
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
};

backup::Summary RunOnCluster(const BackupFlags& flags, bool dump, backup::WorkerPool& worker_pool) {
  if (flags.options.patience < 1s || flags.options.patience > kSnapshotTtlMax) {
    return absl::InvalidArgumentError("--patience must be from 1s to 24h");
  }
  const absl::StatusOr<control::Access> access = flags.cluster.Resolve();
  WEIR_TRY(access.status());
  return (dump ? backup::Dump : backup::Restore)(*access, flags.options, worker_pool);
}

absl::Status Run(const BackupFlags& flags, bool dump) {
  if (flags.options.path.empty()) return absl::InvalidArgumentError("the file's name is empty");
  std::signal(SIGXFSZ, SIG_IGN);
  backup::WorkerPool worker_pool(CatchInterrupts());
  const backup::Summary summary = flags.verify ? backup::Verify(flags.options.path, worker_pool)
                                               : RunOnCluster(flags, dump, worker_pool);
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
  AddDurationFlag(command, "--patience", flags.options.patience,
                  "How long to wait for a cluster that refuses or does not answer");
}

}  // namespace

void AddBackupCommands(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();

  CLI::App& dump = *app.add_subcommand("dump", "Save one snapshot of the whole store to a file");
  dump.add_option("FILE", flags->options.path, "The file to write, or - for standard output")
      ->required();
  AddSharedFlags(dump, *flags,
                 FormatSize(backup::kDumpRatePerMemoryNode) + " for each memory node");
  OnRun(dump, [flags] { return Run(*flags, /*dump=*/true); });

  CLI::App& restore = *app.add_subcommand("restore", "Load a dump into an empty cluster");
  restore.add_option("FILE", flags->options.path, "The dump, or - for standard input")->required();
  AddSharedFlags(restore, *flags, "none");
  CLI::Option* resume =
      restore.add_flag("--resume", flags->options.resume,
                       "Finish an interrupted restore; refused if the cluster holds other data");
  restore.add_flag("--verify", flags->verify, "Only check the file; this needs no cluster")
      ->excludes(resume);
  OnRun(restore, [flags] { return Run(*flags, /*dump=*/false); });
}

}  // namespace weir::cli
