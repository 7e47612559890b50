#pragma once

#include "commands/backup/contents.h"

namespace weir::backup {

struct Page {
  Buffer bytes;
  std::vector<wire::StoredRow> rows;  // They point into the bytes.
  uint64_t read_size = 0;             // How much of Contents::rows_size() was read for it.
};

// Gives the rows of an interval that nothing overrides or deletes, in key order. It keeps in memory
// the blocks that span the key which it has reached.
class Merger {
 public:
  Merger(const Contents& contents, Bounds keys)
      : contents_(contents), keys_(std::move(keys)), range_deletes_(contents.range_deletes()) {}

  // About 1 MiB of rows, or none at the end.
  absl::StatusOr<Page> NextPage();

 private:
  struct Cursor {
    uint64_t sequence = 0;
    Block block;
    std::vector<wire::StoredRow> rows;
    size_t next = 0;
  };
  struct Head {
    std::string_view key;
    std::unique_ptr<Cursor> cursor;
  };

  static bool ComesAfter(const Head& one, const Head& other);
  absl::Status OpenDueBlocks(uint64_t& read_size);
  void Advance();

  const Contents& contents_;
  const Bounds keys_;
  size_t next_block_ = 0;
  std::vector<Head> heap_;
  RangeDeletes::Sweep range_deletes_;
  std::optional<std::string> last_key_;
};

}  // namespace weir::backup
