#pragma once

#include <deque>

#include "journal/format.h"

namespace weir::journal {

// A file that holds entries and takes no more.
struct ClosedFile {
  uint64_t number = 0;
  uint64_t size = 0;
  Offset end = 0;
};

// A file that is ready to be written from its start. Its name and its size are durable.
struct SpareFile {
  uint64_t number = 0;
  uint64_t size = 0;
  std::unique_ptr<io::File> file;
};

struct Recovered {
  std::deque<ClosedFile> files;  // Oldest first.
  std::deque<SpareFile> spares;
  Extent extent;  // As saved. New frames follow its durable end.
};

// Replays the entries, makes them durable, and removes the other files but the spares. None that
// holds entries may be appended to, because a torn frame may lie at its end.
absl::StatusOr<Recovered> Recover(io::Disk& disk, const Journal::Options& options,
                                  Journal::Replay replay, Journal::OnGap on_gap);

}  // namespace weir::journal
