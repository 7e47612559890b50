#pragma once

#include <map>

#include "common/io/disk/disk.h"

namespace weir::io {

// A disk in memory, for tests and the simulator. It stops the process on a misaligned call.
// Only written sectors take memory, and copies of a disk share them. Files may outlive it.
class MemoryDisk final : public Disk {
 public:
  MemoryDisk();

  absl::StatusOr<std::unique_ptr<File>> Create(const std::string& name) override;
  absl::StatusOr<std::unique_ptr<File>> Open(const std::string& name) override;
  absl::Status Rename(const std::string& from, const std::string& to) override;
  absl::Status Remove(const std::string& name) override;
  absl::StatusOr<std::vector<std::string>> List() override;
  absl::Status Sync() override;
  absl::StatusOr<uint64_t> FreeBytes() override;

  // Both give an independent, healthy disk on which everything is durable.
  // As it is now, unsynced changes included.
  std::unique_ptr<MemoryDisk> Clone() const;
  // As a power cut could leave it: each unsynced sector, growth of a file, creation, rename and
  // removal is kept or lost by itself.
  std::unique_ptr<MemoryDisk> AfterPowerCut(uint64_t seed) const;

  // Durable damage, seen by open files too. The file must exist, and the bit must lie in it.
  void FlipBit(const std::string& name, uint64_t bit);
  void Truncate(const std::string& name, uint64_t size);

  // While set, writes and allocations, or syncs of files and names, fail without any effect.
  void FailWrites(bool failing = true);
  void FailSyncs(bool failing = true);
  // Lets `count` more changes or syncs through and fails all later ones, so that a test can cut
  // the power between any two.
  void FailAfter(uint64_t count);
  // No file may grow so that used_bytes() would pass this.
  void SetCapacity(uint64_t bytes);

  // The whole sectors of each file, by name.
  std::map<std::string, std::string> ReadAll();
  bool HoldsBytes(std::string_view bytes);

  uint64_t read_count() const;
  uint64_t written_bytes() const;
  // The sum of the sizes of the files that have a name.
  uint64_t used_bytes() const;

 private:
  struct State;
  class OpenFile;

  std::shared_ptr<State> state_;
};

}  // namespace weir::io
