#pragma once

#include <atomic>
#include <mutex>
#include "control/etcd/lineage.h"
#include "memory/node/folder_verdict.h"

namespace weir::node {

// A memory node's folders. Its sorted files and its journal may be on two disks, and a start with
// an old or empty one would trim or skip writes that the other holds. So each of these two halves
// has a superblock, and nothing changes until Judge() has passed them. See docs/formats/node.md.
//
// A start makes the first four calls in their order.
class Folders {
 public:
  // Locks the folders, and fails unless they are this node's and may belong together. It changes
  // no file. `journal_dir` may be empty.
  static absl::StatusOr<Folders> Open(const std::string& data_dir, const std::string& journal_dir,
                                      const std::string& node_name);
  // Makes the halves that are missing, so that all can be read.
  absl::Status Prepare(const std::string& cluster_id);
  // Judges them again. If they pass, it marks them as a pair, and as this node's in that cluster.
  absl::Status Adopt(const replica::Findings& findings);
  // Gives both halves a new generation, so that no earlier copy of one passes for the other's
  // partner. A loss must be on record by the first call.
  absl::Status Renew(uint64_t run);

  // After Adopt(). A program that lacks the level then refuses the folders. Both are thread-safe.
  absl::Status RaiseLevel(uint32_t level);
  uint32_t level() const { return shared_->level; }

  // As Open() found them.
  const control::Lineage& lineage() const { return lineage_; }
  // Whether they may hold copies. Those cannot do without `files/`, where the lineage is too.
  bool used() const { return files_.found.used; }
  // After Adopt(), and from one thread at a time.
  absl::Status SaveLineage(const control::Lineage& lineage);

  // Fails once a half has been deleted or emptied. Thread-safe.
  absl::Status CheckPresent() const;

  // Empty if the folders are new, until Prepare().
  const std::string& cluster_id() const { return cluster_id_; }
  uint64_t pair_id() const { return pair_id_; }
  // The number of the last run that Open() found on both; 0 if there was none. See EtcdRecorder.
  uint64_t run() const { return OlderGeneration().run; }
  bool lost() const { return verdict_ == Verdict::kLost; }
  io::Disk& files() const { return *files_.disk; }
  io::Disk& journal() const { return *journal_.disk; }

  // See reserve.h.
  void ReleaseReserves() const;
  void KeepReserves() const;

 private:
  // A folder that a flag names.
  struct Root {
    std::string path;
    std::unique_ptr<io::Disk> disk;
    uint8_t version = 0;             // Of its superblock; 0 if it has none.
    std::vector<std::string> notes;  // The operator's files that this start acts on.
  };

  struct OpenHalf {
    Half found;
    std::unique_ptr<io::Disk> disk;  // Null while the folder does not exist.
    Superblock saved;                // Since Adopt().
  };

  struct Shared {
    std::mutex saving;                          // Of the halves' superblocks.
    std::atomic<uint32_t> level = kFirstLevel;  // The higher of theirs.
  };

  // Fails if it is another node's or another cluster's.
  absl::StatusOr<Superblock> LoadOwn(io::Disk& disk, const std::string& path);
  absl::Status AddRoot(const std::string& path);
  absl::Status Inspect(const Root& root, const char* name, OpenHalf& half);
  uint64_t ChoosePairId() const;
  Generation OlderGeneration() const;
  absl::Status Label(OpenHalf& half, uint64_t pair_id);

  std::string node_name_;
  std::string cluster_id_;
  control::Lineage lineage_;
  uint64_t pair_id_ = 0;
  Verdict verdict_ = Verdict::kTogether;
  std::vector<Root> roots_;  // The first holds `files/`, and the last `journal/`.
  OpenHalf files_;
  OpenHalf journal_;
  std::unique_ptr<Shared> shared_ = std::make_unique<Shared>();
};

}  // namespace weir::node
