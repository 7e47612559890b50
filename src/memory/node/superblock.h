#pragma once

#include <compare>

#include "common/base/codec.h"
#include "common/base/level.h"
#include "common/io/disk/twin_file.h"

namespace weir::node {

// Orders the states of a node's folders.
struct Generation {
  uint64_t run = 0;  // See EtcdRecorder.
  uint64_t tick = 0;
  WEIR_FIELDS(run, tick)

  auto operator<=>(const Generation&) const = default;
};

// What a folder says about itself. See docs/formats/node.md.
struct Superblock {
  static constexpr uint8_t kVersion = 2;

  uint8_t version = kVersion;
  uint64_t format_level = kFirstLevel;  // Of the cluster: which formats its nodes may store.
  std::string cluster_id;
  std::string node_name;
  // The rest is 0 in the folders that the flags name, which only hold the two halves.
  Fixed64 pair_id;  // 0 while none is drawn.
  Generation generation;
  Generation shared;  // A generation that both halves had durably saved.
  WEIR_FIELDS(version, format_level, cluster_id, node_name, pair_id, generation, shared)
};

// Every release reads the first before anything else, and stops at a version that it does not know.
// Only the halves have the second.
inline const io::TwinNames kSuperblockFiles = {"node-identity", "node-identity-copy"};

// NotFound or DataLoss if no copy can be read. One of version 1 has only the cluster and the name.
// `folder` is only for messages.
absl::StatusOr<Superblock> LoadSuperblock(io::Disk& disk, const std::string& folder);
// Saves both copies. It needs no room if it finds them whole.
absl::Status SaveSuperblock(io::Disk& disk, const Superblock& block);
absl::Status SaveFirstCopy(io::Disk& disk, const Superblock& block);
// Whether both copies are surely gone.
bool LacksSuperblock(io::Disk& disk);

}  // namespace weir::node
