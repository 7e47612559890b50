#pragma once

#include <optional>

#include "io/disk.h"

namespace weir::node {

// A memory node's folders. Its sorted files and its journal may be on two disks, and a start with
// only one of them would trim or skip writes that the other holds. So each of the two has the id of
// their pair, and a node starts with both or with neither. See docs/formats/node.md.
class Folders {
 public:
  // Locks the folders, and fails unless they are this node's and belong together. It changes no
  // file. `journal_dir` may be empty.
  static absl::StatusOr<Folders> Open(const std::string& data_dir, const std::string& journal_dir,
                                      const std::string& node_name);

  // Empty if the folders are new.
  const std::string& cluster_id() const { return cluster_id_; }

  // Marks the folders as a pair, and as this node's in that cluster. The rest comes after it.
  absl::Status Adopt(const std::string& cluster_id);
  uint64_t pair_id() const { return files_.pair_id; }
  // The number of the last run that Open() found on both; 0 if there was none. See EtcdClerk.
  uint64_t run() const;
  absl::Status SaveRun(uint64_t run) const;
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
    bool has_identity = false;
    bool declared_new = false;  // By the operator, after a disk was replaced.
  };

  // `files/` or `journal/`.
  struct Half {
    std::string path;
    std::unique_ptr<io::Disk> disk;  // Null while the folder does not exist.
    bool has_identity = false;
    uint64_t pair_id = 0;  // 0 if it is missing, damaged or not drawn yet.
    bool has_pair_file = false;
    bool used = false;                // It holds more than the id and the identity.
    std::optional<uint64_t> run = 0;  // 0 if it is missing, and nothing if it is damaged.
    bool has_shared_run_file = false;
    uint64_t shared_run = 0;  // A number that both halves have saved. Without its file, `run`.
  };

  // Returns whether the folder has one.
  absl::StatusOr<bool> CheckIdentity(io::Disk& disk, const std::string& path);
  absl::Status AddRoot(const std::string& path);
  absl::StatusOr<Half> Inspect(const std::string& path);
  absl::Status CheckPair() const;
  absl::Status CheckAges() const;
  absl::Status SavePair();
  absl::Status SaveInBoth(const char* name, uint64_t number) const;

  std::string node_name_;
  std::string cluster_id_;
  std::vector<Root> roots_;  // The first holds `files/`, and the last `journal/`.
  Half files_;
  Half journal_;
};

}  // namespace weir::node
