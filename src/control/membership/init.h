#pragma once

// `weir init`, which alone gives an etcd its cluster while no node runs. Each call blocks, and is
// safe to repeat.

#include <optional>
#include <vector>

#include "control/etcd/etcd.h"
#include "control/etcd/records.h"

namespace weir::control {

// An empty etcd may have lost a cluster whose nodes still run or wait. They call within this time.
inline constexpr Duration kInitPause = 6s;

struct Init {
  std::optional<bool> ack_disk;  // The default is disk, or what etcd has already.
  // What used folders say of their cluster. Without any, a new cluster is founded.
  std::vector<ClusterRecord> folders;
  // etcd is to hold a clone of the cluster, whose nodes then never join the original.
  bool clone = false;
  std::string used_folder;      // One that was not chosen for that, and only forbids a founding.
  Duration pause = kInitPause;  // Only if etcd holds no cluster.
};

struct Inited {
  enum class Deed : uint8_t { kNone, kFounded, kPutBack, kCloned };

  Deed deed = Deed::kNone;
  ClusterRecord record;
};

// Fails rather than found a cluster beside the traces of a used one, or put back less than a
// waiting node knows.
absl::StatusOr<Inited> InitCluster(Etcd& etcd, const Init& init);

// Tells `weir init`, for the next few seconds, that a node waits with folders of that cluster.
absl::Status NoteWaiting(Etcd& etcd, const std::string& node, const ClusterRecord& folders);

}  // namespace weir::control
