#pragma once

#include <atomic>
#include <string>

#include "commands/backup/worker_pool.h"

namespace weir::backup {

// Shows one stage of the work on standard error: as one line that is rewritten on a terminal, and
// otherwise as a line every few seconds. Any thread may add; one shows.
class Progress {
 public:
  // `total` may be an estimate, or 0 if there is none. It is in the unit of Advance().
  Progress(std::string stage, uint64_t total);
  ~Progress();

  void Count(uint64_t keys, uint64_t bytes) {
    keys_ += keys;
    bytes_ += bytes;
  }
  void Advance(uint64_t amount) { done_ += amount; }
  void Show();

  uint64_t keys() const { return keys_; }
  uint64_t bytes() const { return bytes_; }

 private:
  const std::string stage_;
  const uint64_t total_;
  const bool on_terminal_;
  const Instant began_ = Now();
  Instant next_show_ = began_;
  std::atomic<uint64_t> keys_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> done_ = 0;
};

// Such as "1,200 keys, 3.5 MiB".
std::string DescribeRows(uint64_t keys, uint64_t bytes);
// Such as "2027-01-05T17:30:02Z", from nanoseconds since 1970.
std::string DescribeTime(uint64_t wall_time);

}  // namespace weir::backup
