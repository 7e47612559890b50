#pragma once

#include "memory/store/file_set.h"
#include "memory/store/memtable/memtable.h"
#include "memory/store/scan/dead_spans.h"

namespace weir::store {

// A tree as it was when a scan began.
struct ScanInputs {
  struct Part {
    MemtablePtr memtable;
    size_t count;
    Cut cut;
  };

  std::vector<Part> memtables;  // Newest first.
  std::shared_ptr<const FileSet> files;
  std::shared_ptr<ScanReports> reports;
  bool leapt = false;    // The query has left out dead keys at its start, which is progress.
  TimelinePtr timeline;  // Null if it is empty.
};

// It merges one KeyWalk for each memtable and run, and reports the dead keys that it passes.
std::unique_ptr<PageReader> NewPageReader(ScanInputs inputs, PageQuery query);

}  // namespace weir::store
