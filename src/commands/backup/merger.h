#pragma once

#include "commands/backup/contents.h"

namespace weir::backup {

// Gives the rows of an interval that nothing overrides or deletes, in key order. It keeps in memory
// the blocks that span the key which it has reached.
class Merger {
 public:
  // With kGive, a key whose last row is gone comes as a row with the deadline kDeleted.
  enum class Deletes : bool { kOmit, kGive };

  Merger(const Contents& contents, Bounds keys, Deletes deletes = Deletes::kOmit)
      : contents_(contents),
        keys_(std::move(keys)),
        deletes_(deletes),
        range_deletes_(contents.range_deletes()) {}

  // About 1 MiB of rows, which last until the next call. None at the end.
  absl::StatusOr<std::span<const wire::StoredRow>> NextPage();

  size_t page_size() const { return page_.size(); }
  // How much of Contents::rows_size() was read for that page.
  uint64_t read_size() const { return read_size_; }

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
  absl::Status OpenDueBlocks();
  void Advance();

  const Contents& contents_;
  const Bounds keys_;
  const Deletes deletes_;
  size_t next_block_ = 0;
  std::vector<Head> heap_;
  RangeDeletes::Sweep range_deletes_;
  std::optional<std::string> last_key_;
  Buffer page_;
  std::vector<wire::StoredRow> rows_;
  uint64_t read_size_ = 0;
};

}  // namespace weir::backup
