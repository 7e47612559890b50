#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "control/etcd/known_lineage.h"

namespace weir::control {

// Keeps a command to the nodes of the history that etcd holds, and notes who each says it is.
// etcd's own records of them may be those of a backup. Thread-safe.
class RollCall final : public io::PeerCheck {
 public:
  // Nothing while etcd is away. Any node then passes.
  void SetLineage(std::optional<Lineage> lineage);
  // As of the last connection to that name.
  std::optional<Participant> Find(const std::string& name) const;

  std::string Claim() const override { return ""; }
  absl::Status Judge(std::string_view peer_claim, bool peer_listens) const override;

 private:
  mutable std::mutex mutex_;
  std::optional<Lineage> lineage_;
  mutable std::map<std::string, Participant> met_;
};

}  // namespace weir::control
