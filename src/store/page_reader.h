#pragma once

#include "store/file_set.h"
#include "store/memtable.h"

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
  // A page that is mostly dead keys from files adds their number here.
  std::shared_ptr<std::atomic<uint64_t>> dead_count;
};

std::unique_ptr<PageReader> NewPageReader(ScanInputs inputs, PageQuery query);

}  // namespace weir::store
