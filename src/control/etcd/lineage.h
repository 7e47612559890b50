#pragma once

// The rule of histories: a node that took no part in a recovery never joins that cluster again, and
// two histories are never merged. See docs/formats/etcd.md.

#include <map>
#include <set>
#include <string>

#include "common/base/codec.h"
#include "common/base/types.h"

namespace weir::control {

// One plan of `weir recover`. With epoch 0, it is the making of a clone by `weir init --clone`.
struct RecoveryId {
  Epoch epoch = 0;
  uint32_t draw = 0;  // Random, as two plans that know nothing of each other may share an epoch.
  WEIR_FIELDS(epoch, draw)

  auto operator<=>(const RecoveryId&) const = default;
};

// A node together with what it remembers, as others may use its name before and after.
struct Participant {
  std::string name;
  Fixed64 memory;  // A memory node's pair id, or a compute node's start.
  WEIR_FIELDS(name, memory)

  bool operator==(const Participant&) const = default;
};

// The recoveries that a history of the cluster has been through.
struct Lineage {
  std::set<RecoveryId> recoveries;
  // The latest that names its survivors: the nodes that took part in it. Each of those had passed
  // the earlier recoveries, so their names are not kept. Before level 3, no recovery named any.
  RecoveryId named;
  std::vector<Participant> survivors;

  bool operator==(const Lineage&) const = default;

  RecoveryId latest() const { return recoveries.empty() ? RecoveryId() : *recoveries.rbegin(); }
  bool Includes(const Lineage& other) const;
  // Each has a recovery that the other lacks.
  bool IsRivalOf(const Lineage& other) const { return !Includes(other) && !other.Includes(*this); }
  // Whether the other belongs to a clone that this one does not. A lost recovery is put back, but
  // that never is.
  bool LacksCloningOf(const Lineage& other) const;
  // Whether a node of this history is shut out, if that is the latest recovery that it knows.
  bool Retires(const Participant& node, const RecoveryId& latest_known) const;
  // Adds what the other knows, which must not be a rival.
  void Extend(const Lineage& other);
  // It must be later than all others.
  void Add(const RecoveryId& recovery, std::vector<Participant> its_survivors);
};

// Below the first, no recovery is recorded, and below the second none names its survivors.
inline constexpr uint32_t kLineageLevel = 2;
inline constexpr uint32_t kSurvivorsLevel = 3;

// The lowest level at which it may be stored.
uint32_t LevelOf(const Lineage& lineage);

}  // namespace weir::control
