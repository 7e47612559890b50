#pragma once

#include <atomic>
#include <mutex>

#include "common/base/codec.h"
#include "common/io/disk/disk.h"
#include "protocol/topology/testimony.h"
#include "protocol/wire/continuity.h"

namespace weir::replica {

// Keeps, on the data disk and in two copies, which mark a start must find in etcd, and whether one
// has failed to. See docs/formats/node.md. Thread-safe. Only the last two calls do not block.
class EvidenceFile {
 public:
  struct Record {
    static constexpr uint8_t kVersion = 1;

    uint8_t version = kVersion;
    Testimony testimony;
    wire::DiskDoubt doubt;  // The node's latest.
    bool vouched = false;   // An operator has ended that.
    // The number of the latest doubt that a start began, which its marks name. One that a setback
    // begins needs no mark, as earlier copies of the disks have a lower count.
    uint32_t marked_doubt = 0;
    WEIR_FIELDS(version, testimony, doubt, vouched, marked_doubt)

    wire::DiskDoubt open_doubt() const { return vouched ? wire::DiskDoubt() : doubt; }
  };

  explicit EvidenceFile(io::Disk& disk) : disk_(disk) {}

  // It is no error if the file is missing. If it is damaged, no mark is new enough.
  absl::StatusOr<Record> Load();
  absl::Status BeginDoubt(wire::DiskDoubt doubt, const Testimony& testimony);
  // Begins that doubt if the count is higher than the saved one. Returns whether it is.
  absl::StatusOr<bool> HeedSetbacks(uint64_t count, wire::DiskDoubt doubt);
  absl::Status EndDoubt();
  absl::Status NoteMark(uint64_t marked_end, uint64_t revision = 0);

  Record record() const;
  // Its number is 0 if there is none, or an operator has ended it.
  wire::DiskDoubt doubt() const { return has_doubt_ ? record().open_doubt() : wire::DiskDoubt(); }

 private:
  absl::Status SaveLocked(const Record& record);

  io::Disk& disk_;
  std::mutex mutex_;
  mutable std::mutex record_mutex_;  // A change holds both.
  Record record_;
  bool whole_ = false;  // Both copies hold it.
  std::atomic<bool> has_doubt_ = false;
};

}  // namespace weir::replica
