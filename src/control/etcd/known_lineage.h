#pragma once

#include <absl/status/statusor.h>

#include <mutex>

#include "common/io/security/peer_check.h"
#include "control/etcd/lineage.h"

namespace weir::control {

// What a node says of itself in a handshake. See docs/formats/handshake.md.
struct HistoryClaim {
  RecoveryId latest;
  Participant node;
  WEIR_FIELDS(latest, node)

  // An empty one, which is that of a node of 0.4, knows no recovery and matches no survivor.
  static absl::StatusOr<HistoryClaim> Parse(std::string_view bytes);
  // Fails unless that node is of this history, and is not retired.
  absl::Status CheckAgainst(const Lineage& lineage) const;
};

// The lineage as far as a node knows it, by which it judges etcd and its peers. It only grows.
// Thread-safe.
class KnownLineage final : public io::PeerCheck {
 public:
  // Before it meets any peer.
  void SetSelf(Participant self);
  Lineage get() const;
  bool IsRivalOf(const Lineage& other) const;
  // Does nothing with a rival's.
  void Learn(const Lineage& other);

  std::string Claim() const override;
  absl::Status Judge(std::string_view peer_claim, bool peer_listens) const override;

 private:
  mutable std::mutex mutex_;
  Participant self_;
  Lineage lineage_;
};

}  // namespace weir::control
