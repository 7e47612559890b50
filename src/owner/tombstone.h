#pragma once

#include <optional>

#include "log/history.h"

namespace weir::owner {

// What a discarded replica keeps for successors that still take it for a member. Without it, it
// would pass for the one wiped disk that a take-over tolerates.
struct Tombstone {
  static constexpr uint8_t kVersion = 1;

  static std::optional<Tombstone> Parse(std::string_view bytes) {
    Tombstone tombstone;
    if (!Decode(bytes, tombstone) || tombstone.version != kVersion) return std::nullopt;
    return tombstone;
  }

  log::Rank rank() const { return {epoch, commit}; }

  uint8_t version = kVersion;
  // The log had committed this far, with this replica set.
  Epoch epoch = 0;
  Position commit = 0;
  std::vector<std::string> replicas;
  WEIR_FIELDS(version, epoch, commit, replicas)
};

}  // namespace weir::owner
