#include "memory/store/merge/witnesses.h"

#include <algorithm>

#include "common/base/check.h"

namespace weir::store {
namespace {

// Passing this many records costs about as much as a search of the index.
constexpr size_t kPassedCountMax = 48;

}  // namespace

void Witnesses::Add(std::vector<FilePtr> files, Bounds bounds, size_t read_size) {
  all_.push_back(std::make_unique<Witness>(std::move(files), std::move(bounds), read_size));
}

absl::Status Witnesses::FindNewer(const Record& record, const Retention& retention,
                                  Position& newer) {
  newer = kNewest;
  for (auto next = all_.begin(); next != all_.end(); ++next) {
    Witness& witness = **next;
    while (true) {
      bool found = false;
      WEIR_TRY(Reach(witness, record.key, found));
      if (!found || !witness.bounds.Contains(record.key)) break;
      newer = std::min(newer, witness.cursor.record().version);
      if (!Sees(retention, record.version, newer)) {
        std::rotate(all_.begin(), next, next + 1);
        return absl::OkStatus();
      }
      passed_size_ += BlockBuilder::UsualSize(witness.cursor.record());
      WEIR_TRY(witness.cursor.Next());
    }
  }
  return absl::OkStatus();
}

absl::Status Witnesses::Reach(Witness& witness, std::string_view key, bool& found) {
  RunCursor& cursor = witness.cursor;
  if (!std::exchange(witness.started, true)) WEIR_TRY(cursor.Seek(key, kNewest));
  for (size_t count = 0; cursor.valid(); ++count) {
    if (const int order = cursor.record().key.compare(key); order >= 0) {
      found = order == 0;
      break;
    }
    passed_size_ += BlockBuilder::UsualSize(cursor.record());
    WEIR_TRY(count == kPassedCountMax ? cursor.Seek(key, kNewest) : cursor.Next());
  }
  return absl::OkStatus();
}

uint64_t Witnesses::disk_bytes() const {
  uint64_t bytes = 0;
  for (const auto& witness : all_) bytes += witness->cursor.disk_bytes();
  return bytes;
}

}  // namespace weir::store
