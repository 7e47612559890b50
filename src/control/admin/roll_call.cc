#include "control/admin/roll_call.h"

#include "common/base/check.h"

namespace weir::control {

void RollCall::SetLineage(std::optional<Lineage> lineage) {
  const std::lock_guard lock(mutex_);
  if (lineage == lineage_) return;
  lineage_ = std::move(lineage);
  Changed();
}

std::optional<Participant> RollCall::Find(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto met = met_.find(name);
  return met == met_.end() ? std::nullopt : std::optional(met->second);
}

absl::Status RollCall::Judge(std::string_view peer_claim, bool /*peer_listens*/) const {
  const absl::StatusOr<HistoryClaim> claim = HistoryClaim::Parse(peer_claim);
  WEIR_TRY(claim.status());
  const std::lock_guard lock(mutex_);
  if (lineage_) WEIR_TRY(claim->CheckAgainst(*lineage_));
  met_[claim->node.name] = claim->node;
  return absl::OkStatus();
}

}  // namespace weir::control
