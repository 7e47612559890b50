#include "commands/backup/continuous/change_sorter.h"

namespace weir::backup {
namespace {

// Each job of a restore holds one block of every file, and the restore lists all blocks.
constexpr size_t kBlocksPerFlush = 64;
constexpr size_t kSmallBlockSize = 4 * kKiB;
constexpr size_t kLargeBlockSize = 64 * kKiB;

constexpr size_t kDigitSize = 7;

// The first bytes, and then how many there are.
uint64_t DigitOf(std::string_view rest) {
  char bytes[kDigitSize + 1] = {};
  bytes[kDigitSize] = static_cast<char>(rest.copy(bytes, kDigitSize));
  return __builtin_bswap64(Load<uint64_t>(bytes));
}

}  // namespace

absl::Status ChangeSorter::Set(const wire::StoredRow& row) {
  const auto offset = static_cast<uint32_t>(bytes_.size());
  wire::EncodeRow(bytes_, row);
  const char* key = bytes_.data() + offset;
  TakeVarint(key);
  rows_.push_back({offset, static_cast<uint32_t>(bytes_.size() - offset),
                   static_cast<uint32_t>(key - bytes_.data()),
                   static_cast<uint32_t>(row.key.size()), row.deadline});
  return FlushIfFull();
}

absl::Status ChangeSorter::DeleteRange(const Bounds& keys, UnixMs expired_by) {
  range_deletes_.Add({keys, expired_by, bytes_.size()});
  bytes_.Extend(sizeof(RangeDelete) + keys.start.size() + keys.end.size());
  return FlushIfFull();
}

// The keys agree in their first `depth` bytes. Comparing whole keys would miss the cache each time.
void ChangeSorter::Sort(std::span<Place> rows, size_t depth) const {
  for (Place& row : rows) row.digit = DigitOf(KeyOf(row).substr(depth));
  if (!std::ranges::is_sorted(rows, {}, &Place::digit)) {
    std::ranges::sort(rows, {}, [](const Place& row) { return std::pair(row.digit, row.offset); });
  }
  for (auto first = rows.begin(), end = first; first != rows.end(); first = end) {
    while (end != rows.end() && end->digit == first->digit) ++end;
    if (end - first > 1 && first->key_size >= depth + kDigitSize)
      Sort({first, end}, depth + kDigitSize);
  }
}

absl::Status ChangeSorter::FlushIfFull() {
  return bytes_.size() + rows_.size() * sizeof(Place) < size_max_ ? absl::OkStatus() : Flush();
}

// The range deletes go first. A row that one removes becomes a delete, as it may hide an older row
// that does not expire.
absl::Status ChangeSorter::Flush() {
  Buffer block;
  const auto write = [&](uint32_t section) {
    absl::Status status =
        block.empty() ? absl::OkStatus() : file_->Add(Pack(section, block.view()));
    block.Clear();
    return status;
  };
  for (const auto& entry : range_deletes_.map()) {
    wire::EncodeRow(block, {.value = Encoded(entry.second)});
    WEIR_TRY(write(kRangeDeleteSection));
  }

  Sort(rows_, 0);
  const size_t block_size =
      std::clamp(bytes_.size() / kBlocksPerFlush, kSmallBlockSize, kLargeBlockSize);
  RangeDeletes::Sweep sweep(range_deletes_);
  for (size_t index = 0; index < rows_.size(); ++index) {
    const Place& row = rows_[index];
    if (index + 1 < rows_.size() && KeyOf(row) == KeyOf(rows_[index + 1])) continue;
    if (sweep.Removes({.key = KeyOf(row), .deadline = row.deadline}, row.offset)) {
      wire::EncodeRow(block, {.key = KeyOf(row), .deadline = kDeleted});
    } else {
      block.Append(bytes_.view().substr(row.offset, row.size));
    }
    if (block.size() >= block_size) WEIR_TRY(write(0));
  }
  bytes_.Clear();
  rows_.clear();
  range_deletes_ = {};
  return write(0);
}

}  // namespace weir::backup
