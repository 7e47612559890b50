#pragma once

#include <thread>

#include "commands/backup/continuous/points.h"

namespace weir::backup {

// Copies what a base lacks, on threads of its own, and records each file as it is finished.
// It reads the latest rows, so it holds no snapshot.
class BaseCopy {
 public:
  struct Setting {
    const Folder& folder;
    const Target& target;
    Points& points;
    size_t job_count = 0;
    uint64_t rate = 0;
  };

  BaseCopy(const Setting& setting, std::string generation, BaseRecord record);
  ~BaseCopy() { cancelled_ = true; }

  struct State {
    UnixMs whole_from = 0;  // 0 until it is finished.
    uint64_t rows_size = 0;
  };
  absl::StatusOr<State> state();

 private:
  class Job;

  absl::Status Run();

  const Setting setting_;
  const std::string generation_;
  const std::vector<Bounds> sections_;  // Each is read by one job.
  std::atomic<size_t> next_section_ = 0;
  std::atomic<uint64_t> last_file_;
  RateLimit limit_;
  std::atomic<bool> cancelled_ = false;
  WorkerPool worker_pool_{cancelled_};

  std::mutex mutex_;  // For the next three.
  BaseRecord record_;
  std::vector<std::optional<Bounds>> unread_;  // By section.
  absl::Status status_;
  std::jthread thread_;
};

}  // namespace weir::backup
