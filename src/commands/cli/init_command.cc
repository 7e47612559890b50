#include <fmt/core.h>

#include "commands/cli/cluster_flags.h"
#include "commands/cli/commands.h"
#include "common/base/check.h"
#include "control/membership/init.h"
#include "memory/node/stored_cluster.h"

namespace weir::cli {
namespace {

struct InitFlags {
  ClusterFlags cluster;
  std::optional<bool> ack_disk;
  std::string from;
  std::string data_dir;
  bool clone = false;
};

absl::Status Init(const InitFlags& flags) {
  const absl::StatusOr<control::Access> access = flags.cluster.Resolve();
  WEIR_TRY(access.status());
  control::Init init{.ack_disk = flags.ack_disk, .clone = flags.clone};
  if (const std::string& dir = flags.from.empty() ? flags.data_dir : flags.from; !dir.empty()) {
    const auto stored = node::ReadStoredCluster(dir);
    WEIR_TRY(stored.status());
    if (flags.from.empty()) {
      if (*stored) init.used_folder = dir;
    } else if (*stored) {
      init.folders = {**stored};
    } else {
      return absl::NotFoundError(dir +
                                 " holds no data of a memory node; --from takes a --data-dir");
    }
  }
  control::Etcd etcd(access->etcd_endpoints);
  const absl::StatusOr<control::Inited> done = control::InitCluster(etcd, init);
  WEIR_TRY(done.status());
  using enum control::Inited::Deed;
  fmt::print("{} cluster {}, with --ack {}.\n",
             done->deed == kFounded   ? "Founded"
             : done->deed == kPutBack ? "Put back"
             : done->deed == kCloned  ? "Cloned"
                                      : "Nothing to do: etcd holds",
             Printable(done->record.id), control::AckName(done->record.ack_disk));
  return absl::OkStatus();
}

}  // namespace

void AddInitCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("init", "Found a cluster in etcd, or put back one that etcd has lost");
  const auto flags = std::make_shared<InitFlags>();
  flags->cluster.AddTo(command);
  AddAckFlag(command, [flags](bool disk) { flags->ack_disk = disk; });
  // In a settings file it would outlast the day on which that folder was the right one.
  command
      .add_option("--from", flags->from, "Put back the cluster of this memory node's --data-dir")
      ->type_name("DIR")
      ->configurable(false);
  command
      .add_flag("--clone", flags->clone,
                "This etcd is for a copy of the cluster, whose nodes must never join the original")
      ->configurable(false);
  command.add_option("--data-dir", flags->data_dir, "Found no cluster if this folder is in use")
      ->type_name("DIR");
  OnRun(command, [flags] { return Init(*flags); });
}

}  // namespace weir::cli
