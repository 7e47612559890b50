#pragma once

#include <memory>
#include <vector>

#include "memory/store/scan/run_cursor.h"

namespace weir::store {

// Newer runs, which a merge reads only to learn what they hide. Keys that die together are mostly
// hidden by one run, so the one that hid the last is asked first, and the others only if need be.
// Calls block.
class Witnesses {
 public:
  // The files are in key order, and count only inside the bounds. It reads about `read_size` bytes
  // of them at a time.
  void Add(std::vector<FilePtr> files, Bounds bounds, size_t read_size);
  bool empty() const { return all_.empty(); }

  // Sets `newer` to a later version of the record's key, which hides the record from all allowed
  // reads if any does, and is otherwise the oldest. kNewest if there is none. Keys never fall.
  absl::Status FindNewer(const Record& record, const Retention& retention, Position& newer);

  // About the work since the last call, in bytes.
  size_t TakePassedSize() { return std::exchange(passed_size_, 0); }
  uint64_t disk_bytes() const;

 private:
  struct Witness {
    Witness(std::vector<FilePtr> of_run, Bounds alive, size_t read_size)
        : files(std::move(of_run)),
          bounds(std::move(alive)),
          cursor(files, Access::kBulk, read_size) {}

    const std::vector<FilePtr> files;
    const Bounds bounds;
    bool started = false;
    RunCursor cursor;
  };

  // Moves to the first record that is not below the key, and says whether it is of that key.
  absl::Status Reach(Witness& witness, std::string_view key, bool& found);

  std::vector<std::unique_ptr<Witness>> all_;
  size_t passed_size_ = 0;
};

}  // namespace weir::store
