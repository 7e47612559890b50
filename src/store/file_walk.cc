

#include "base/check.h"
#include "store/key_walk.h"
#include "store/run_cursor.h"

namespace weir::store {
namespace {

class FileWalk final : public KeyWalk {
 public:
  FileWalk(std::span<const FilePtr> files, const PageQuery& query, Access access)
      : cursor_(files, access), query_(query) {}

  absl::Status Advance(std::string_view key) override {
    const bool first = !key_;
    if (first) {
      WEIR_TRY(query_.reverse ? cursor_.SeekBefore(query_.interval.end)
                              : cursor_.Seek(query_.interval.start, kNewest));
    } else if (query_.reverse && key.empty()) {
      key_.reset();
      return absl::OkStatus();
    } else {
      WEIR_TRY(query_.reverse ? StepBefore(key) : StepAfter(key));
    }
    key_.reset();
    if (!cursor_.valid()) return absl::OkStatus();
    const std::string_view reached = cursor_.record().key;
    const Bounds& interval = query_.interval;
    // Or the scan would never end.
    const std::string_view from = !first ? key : query_.reverse ? interval.end : interval.start;
    if (query_.reverse ? !from.empty() && reached >= from
                       : reached.compare(from) < (first ? 0 : 1)) {
      return cursor_.file().stored().Damaged("its keys are out of order");
    }
    if (query_.reverse ? reached >= interval.start
                       : interval.end.empty() || reached < interval.end) {
      key_ = reached;
    }
    return absl::OkStatus();
  }

  absl::Status Resolve(std::string_view key, std::optional<Record>& found) override {
    // Going forward, the cursor is at the key's newest version; in reverse, at its oldest.
    const bool too_new = cursor_.record().version > query_.at;
    if (query_.reverse && too_new) return absl::OkStatus();
    if (query_.reverse ? !cursor_.AtNewest() : too_new) {
      WEIR_TRY(cursor_.Seek(key, query_.at));
      if (!At(key)) return absl::OkStatus();
    }
    found = cursor_.record();
    return absl::OkStatus();
  }

 private:
  static constexpr int kStepsBeforeSeek = 8;

  bool At(std::string_view key) const { return cursor_.valid() && cursor_.record().key == key; }

  absl::Status StepAfter(std::string_view key) {
    for (int steps = 0; At(key); ++steps) {
      if (steps == kStepsBeforeSeek) return cursor_.Seek(std::string(key) + '\0', kNewest);
      WEIR_TRY(cursor_.Next());
    }
    return absl::OkStatus();
  }

  absl::Status StepBefore(std::string_view key) {
    return At(key) && cursor_.AtNewest() ? cursor_.Previous() : cursor_.SeekBefore(key);
  }

  RunCursor cursor_;
  const PageQuery& query_;
};

}  // namespace

std::unique_ptr<KeyWalk> WalkFiles(std::span<const FilePtr> files, const PageQuery& query,
                                   Access access) {
  return std::make_unique<FileWalk>(files, query, access);
}

}  // namespace weir::store
