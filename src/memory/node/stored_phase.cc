#include "memory/node/stored_phase.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "control/etcd/records.h"

namespace weir::node {
namespace {

const std::string kFileName = "node-phase";

}  // namespace

absl::StatusOr<log::Phase> LoadPhase(io::Disk& disk) {
  const absl::StatusOr<std::string> value = io::LoadSmallFile(disk, kFileName);
  if (absl::IsNotFound(value.status())) return log::Phase{};
  if (absl::IsDataLoss(value.status())) {
    spdlog::warn("{} is damaged, and is taken from etcd again", kFileName);
    return log::Phase{};
  }
  WEIR_TRY(value.status());
  control::ClusterState state;
  WEIR_TRY(state.Apply(control::kPhaseKey, *value, /*lease=*/0));
  return state.phase;
}

absl::Status StorePhase(io::Disk& disk, const log::Phase& phase) {
  return io::SaveSmallFile(disk, kFileName, control::ToValue(phase));
}

}  // namespace weir::node
