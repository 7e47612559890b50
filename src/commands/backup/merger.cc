#include "commands/backup/merger.h"

#include "common/base/check.h"

namespace weir::backup {
namespace {

constexpr size_t kPageSize = kMiB;

}  // namespace

absl::StatusOr<std::span<const wire::StoredRow>> Merger::NextPage() {
  page_.Clear();
  read_size_ = 0;
  for (; page_.size() < kPageSize; Advance()) {
    WEIR_TRY(OpenDueBlocks());
    if (heap_.empty() || !keys_.Contains(heap_.front().key)) break;
    const Cursor& cursor = *heap_.front().cursor;
    const wire::StoredRow& row = cursor.rows[cursor.next];
    if (last_key_ == row.key) continue;
    last_key_ = row.key;
    if (row.deadline != kDeleted && !range_deletes_.Removes(row, cursor.sequence)) {
      wire::EncodeRow(page_, row);
    } else if (deletes_ == Deletes::kGive) {
      wire::EncodeRow(page_, {.key = row.key, .deadline = kDeleted});
    }
  }
  rows_.clear();
  WEIR_CHECK(wire::DecodeRows(page_.view(), rows_));
  return rows_;
}

bool Merger::ComesAfter(const Head& one, const Head& other) {
  const int order = one.key.compare(other.key);
  return order != 0 ? order > 0 : one.cursor->sequence < other.cursor->sequence;
}

absl::Status Merger::OpenDueBlocks() {
  for (; next_block_ < contents_.blocks().size(); ++next_block_) {
    const Contents::Entry& entry = contents_.blocks()[next_block_];
    if (!heap_.empty() && entry.keys.start > heap_.front().key) break;
    if (!keys_.end.empty() && entry.keys.start >= keys_.end) break;
    if (entry.keys.end <= keys_.start) continue;

    auto cursor = std::make_unique<Cursor>();
    auto rows = contents_.Read(entry, cursor->block);
    WEIR_TRY(rows.status());
    cursor->sequence = entry.sequence;
    cursor->rows = *std::move(rows);
    const auto first = std::ranges::lower_bound(cursor->rows, std::string_view(keys_.start), {},
                                                &wire::StoredRow::key);
    if (first == cursor->rows.end()) continue;
    cursor->next = first - cursor->rows.begin();
    if (cursor->next == 0) read_size_ += entry.rows_size;
    heap_.push_back({first->key, std::move(cursor)});
    std::ranges::push_heap(heap_, ComesAfter);
  }
  return absl::OkStatus();
}

void Merger::Advance() {
  std::ranges::pop_heap(heap_, ComesAfter);
  Cursor& cursor = *heap_.back().cursor;
  if (++cursor.next == cursor.rows.size()) return heap_.pop_back();
  heap_.back().key = cursor.rows[cursor.next].key;
  std::ranges::push_heap(heap_, ComesAfter);
}

}  // namespace weir::backup
