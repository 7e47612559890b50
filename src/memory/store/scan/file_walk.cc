

#include "common/base/check.h"
#include "memory/store/scan/key_walk.h"
#include "memory/store/scan/run_cursor.h"

namespace weir::store {
namespace {

class FileWalk final : public KeyWalk {
 public:
  FileWalk(std::span<const FilePtr> files, const PageQuery& query, Access access)
      : cursor_(files, access),
        query_(query),
        first_file_(query.reverse ? *files.back() : *files.front()) {
    if (!query.reverse) cursor_.StopAt(query.interval.end);
  }

  bool StepPrefetch(PrefetchBurst& burst) override {
    if (!std::exchange(prefetch_begun_, true) && !query_.interval.Contains(edge())) {
      prefetch_.emplace(first_file_, burst);
      return true;
    }
    if (!prefetch_) return false;
    if (prefetch_->Step(query_.reverse ? query_.interval.end : query_.interval.start, burst))
      return true;
    prefetch_.reset();
    return false;
  }

  absl::Status Advance(std::string_view key) override {
    const bool first = !key_;
    if (first && PutOffReading()) return absl::OkStatus();
    if (first) {
      WEIR_TRY(SeekFirst());
    } else if (query_.reverse && key.empty()) {
      key_.reset();
      return absl::OkStatus();
    } else {
      WEIR_TRY(ReadIfPutOff());
      if (PutOffLargeBlock(key)) return absl::OkStatus();
      WEIR_TRY(query_.reverse ? StepBefore(key) : StepAfter(key));
    }
    if (cursor_.valid() && cursor_.record().version > query_.at) {
      WEIR_TRY(cursor_.SkipNewerChunks(query_.at, query_.reverse));
    }
    key_.reset();
    if (!cursor_.valid()) return absl::OkStatus();
    const std::string_view reached = cursor_.record().key;
    const Bounds& interval = query_.interval;
    // Or the scan would never end.
    const std::string_view from = !first ? key : query_.reverse ? interval.end : interval.start;
    if (query_.reverse ? !from.empty() && reached >= from
                       : reached.compare(from) < (first ? 0 : 1)) {
      return Malformed(cursor_.file(), "its keys are out of order");
    }
    if (query_.reverse ? reached >= interval.start
                       : interval.end.empty() || reached < interval.end) {
      key_ = reached;
      if (const auto& value = cursor_.record().value) PrefetchValues(*value, first);
    }
    return absl::OkStatus();
  }

  absl::Status Resolve(std::string_view key, std::optional<Record>& found) override {
    WEIR_TRY(ReadIfPutOff());
    if (!next_start_.empty() && !At(key)) return absl::OkStatus();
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

  std::optional<Bounds> Unread() const override {
    if (malformed_) return std::nullopt;
    return query_.interval.Intersect(query_.reverse ? Bounds{"", cursor_.BlockEnd()}
                                                    : Bounds{cursor_.BlockStart(), ""});
  }

  uint64_t Cost() const override {
    if (put_off_) return RunCost::kSeek / 4;
    return cursor_.disk_bytes() > 0 ? RunCost::kDiskRead : RunCost::kSeek;
  }

 private:
  static constexpr int kStepsBeforeSeek = 8;
  static constexpr size_t kReadAhead = 1024;

  const std::string& edge() const {
    return query_.reverse ? first_file_.last_key() : first_file_.first_key();
  }
  bool At(std::string_view key) const { return cursor_.valid() && cursor_.record().key == key; }

  // A walk that has yielded one key is likely to yield more.
  void PrefetchValues(std::string_view value, bool first) {
    if (first) return PrefetchHead(value);
    const size_t ahead = query_.reverse ? -kReadAhead : kReadAhead;
    if (!std::exchange(reading_ahead_, true)) {
      Prefetch(value.data(), kReadAhead, query_.reverse ? value.size() + ahead : 0);
    }
    PrefetchHead(value, ahead);
  }

  absl::Status Malformed(const SortedFile& file, std::string_view how) {
    malformed_ = true;
    return file.stored().Damaged(how);
  }

  absl::Status SeekFirst() {
    return query_.reverse ? cursor_.SeekBefore(query_.interval.end)
                          : cursor_.Seek(query_.interval.start, kNewest);
  }

  // A page often ends before a run's first key, which is known without reading a block.
  bool PutOffReading() {
    put_off_ = query_.interval.Contains(edge());
    if (put_off_) key_ = edge();
    return put_off_;
  }

  // A page often ends with one large value. The next block's start stands for its first key, and
  // may turn out to be no key at all.
  bool PutOffLargeBlock(std::string_view key) {
    if (query_.reverse || !cursor_.valid() || !cursor_.BeforeLargeBlock() || !At(key)) return false;
    next_start_ = cursor_.NextBlockStart();
    if (next_start_ <= key) return false;
    key_.reset();
    if (query_.interval.Contains(next_start_)) key_ = next_start_;
    put_off_ = true;
    return true;
  }

  absl::Status ReadIfPutOff() {
    if (!std::exchange(put_off_, false)) return absl::OkStatus();
    if (cursor_.valid()) return cursor_.Next();
    WEIR_TRY(SeekFirst());
    return At(*key_) ? absl::OkStatus() : Malformed(first_file_, "it misstates its keys");
  }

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
  const SortedFile& first_file_;
  std::optional<BlockSearch> prefetch_;
  bool prefetch_begun_ = false;
  bool put_off_ = false;
  bool malformed_ = false;
  bool reading_ahead_ = false;
  std::string next_start_;
};

}  // namespace

std::unique_ptr<KeyWalk> WalkFiles(std::span<const FilePtr> files, const PageQuery& query,
                                   Access access) {
  return std::make_unique<FileWalk>(files, query, access);
}

}  // namespace weir::store
