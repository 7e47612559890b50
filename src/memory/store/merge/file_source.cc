#include "common/base/check.h"
#include "memory/store/merge/source.h"
#include "memory/store/scan/run_cursor.h"

namespace weir::store {
namespace {

class FileSource final : public Source {
 public:
  FileSource(std::vector<FilePtr> files, Bounds bounds, size_t read_size)
      : files_(std::move(files)),
        bounds_(std::move(bounds)),
        passes_end_(!bounds_.end.empty() && files_.back()->last_key() >= bounds_.end),
        cursor_(files_, Access::kBulk, read_size) {}

  absl::Status Advance() override {
    WEIR_TRY(record_ ? cursor_.Next() : cursor_.Seek(bounds_.start, kNewest));
    const bool inside = cursor_.valid() && (!passes_end_ || cursor_.record().key < bounds_.end);
    record_ = inside ? &cursor_.record() : nullptr;
    // Other sources' records usually come first.
    coming_tombstone_ = inside && !record_->value ? record_->key : std::string_view();
    return absl::OkStatus();
  }

  // The hardware loses track of this many streams.
  void ExpectValues() const override {
    if (record_->value) PrefetchHead(*record_->value, kReadAhead);
  }

  uint64_t disk_bytes() const override { return cursor_.disk_bytes(); }

 private:
  static constexpr size_t kReadAhead = 2 * kKiB;

  const std::vector<FilePtr> files_;
  const Bounds bounds_;
  const bool passes_end_;
  RunCursor cursor_;
};

}  // namespace

std::unique_ptr<Source> ReadFiles(std::vector<FilePtr> files, Bounds bounds, size_t read_size) {
  return std::make_unique<FileSource>(std::move(files), std::move(bounds), read_size);
}

}  // namespace weir::store
