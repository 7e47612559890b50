#include "control/etcd/known_lineage.h"

#include "common/base/check.h"

namespace weir::control {

absl::StatusOr<HistoryClaim> HistoryClaim::Parse(std::string_view bytes) {
  HistoryClaim claim;
  if (bytes.empty() || Decode(bytes, claim)) return claim;
  return absl::InvalidArgumentError("the node there does not say which recoveries it knows");
}

absl::Status HistoryClaim::CheckAgainst(const Lineage& lineage) const {
  if (latest != RecoveryId() && !lineage.recoveries.contains(latest)) {
    return absl::FailedPreconditionError(
        "the node there has been through a recovery that is not known here");
  }
  if (!lineage.Retires(node, latest)) return absl::OkStatus();
  return absl::FailedPreconditionError("the node there took no part in a recovery, and is retired");
}

void KnownLineage::SetSelf(Participant self) {
  const std::lock_guard lock(mutex_);
  self_ = std::move(self);
}

Lineage KnownLineage::get() const {
  const std::lock_guard lock(mutex_);
  return lineage_;
}

bool KnownLineage::IsRivalOf(const Lineage& other) const {
  const std::lock_guard lock(mutex_);
  return lineage_.IsRivalOf(other);
}

void KnownLineage::Learn(const Lineage& other) {
  {
    const std::lock_guard lock(mutex_);
    if (lineage_ == other || lineage_.IsRivalOf(other)) return;
    lineage_.Extend(other);
  }
  Changed();
}

std::string KnownLineage::Claim() const {
  const std::lock_guard lock(mutex_);
  return Encoded(HistoryClaim{lineage_.latest(), self_});
}

absl::Status KnownLineage::Judge(std::string_view peer_claim, bool peer_listens) const {
  if (peer_claim.empty() && !peer_listens) return absl::OkStatus();  // A command or a client.
  const absl::StatusOr<HistoryClaim> claim = HistoryClaim::Parse(peer_claim);
  WEIR_TRY(claim.status());
  const std::lock_guard lock(mutex_);
  // Only the side with the later recovery can tell whether it follows the other's.
  return lineage_.latest() < claim->latest ? absl::OkStatus() : claim->CheckAgainst(lineage_);
}

}  // namespace weir::control
