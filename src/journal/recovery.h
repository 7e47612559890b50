#pragma once

#include <deque>

#include "journal/journal.h"

namespace weir::journal {

// A file that holds entries and takes no more.
struct ClosedFile {
  uint64_t number = 0;
  uint64_t size = 0;
  Offset end = 0;
};

struct Recovered {
  std::deque<ClosedFile> files;  // Oldest first.
  uint64_t next_number = 1;

  Offset end() const { return files.empty() ? 0 : files.back().end; }
};

// Replays the entries up to the first gap, makes them durable, and removes the journal's other
// files. None of those that remain may be appended to, because a torn frame may lie at its end.
absl::StatusOr<Recovered> Recover(io::Disk& disk,
                                  absl::FunctionRef<void(Offset, const Entry&)> replay);

}  // namespace weir::journal
