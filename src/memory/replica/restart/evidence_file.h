#pragma once

#include <atomic>
#include <mutex>

#include "common/base/codec.h"
#include "common/io/disk/disk.h"

namespace weir::replica {

// Keeps, on the data disk and in two copies, which mark a start must find in etcd, and whether one
// has failed to. See docs/formats/node.md. Thread-safe. All calls but doubt() block.
class EvidenceFile {
 public:
  struct Record {
    static constexpr uint8_t kVersion = 1;

    uint8_t version = kVersion;
    uint64_t marked_end = 0;  // Of the journal, in a mark that etcd has confirmed.
    uint32_t doubt = 0;       // The node's latest: see wire::Continuity.
    bool vouched = false;     // An operator has ended that.
    WEIR_FIELDS(version, marked_end, doubt, vouched)

    uint32_t open_doubt() const { return vouched ? 0 : doubt; }
  };

  explicit EvidenceFile(io::Disk& disk) : disk_(disk) {}

  // It is no error if the file is missing. If it is damaged, no mark is new enough.
  absl::StatusOr<Record> Load();
  absl::Status BeginDoubt(uint32_t doubt, uint64_t marked_end);
  absl::Status EndDoubt();
  absl::Status NoteMark(uint64_t marked_end);

  // 0 if there is none, or an operator has ended it.
  uint32_t doubt() const { return doubt_; }

 private:
  absl::Status SaveLocked(const Record& record);

  io::Disk& disk_;
  std::mutex mutex_;
  Record record_;
  bool whole_ = false;  // Both copies hold it.
  std::atomic<uint32_t> doubt_ = 0;
};

}  // namespace weir::replica
