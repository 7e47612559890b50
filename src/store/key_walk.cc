#include "store/key_walk.h"

#include "base/check.h"
#include "store/memtable_order.h"
#include "store/run_cursor.h"

namespace weir::store {
namespace {

// Takes keys in growing batches, so that it holds the order's lock only briefly.
class MemtableWalk final : public KeyWalk {
 public:
  MemtableWalk(const Memtable& memtable, size_t count, const PageQuery& query, Access access,
               size_t& sort_budget)
      : order_(memtable.order()),
        count_(count),
        query_(query),
        access_(access),
        sort_budget_(sort_budget) {}

  absl::Status Advance(std::string_view /*key*/) override {
    if (++next_ >= batch_.size() && batch_.size() == batch_size_) WEIR_TRY(Refill());
    key_ = next_ < batch_.size() ? std::optional(batch_[next_].key) : std::nullopt;
    return absl::OkStatus();
  }

  absl::Status Resolve(std::string_view /*key*/, std::optional<Record>& found) override {
    if (const Entry* entry = batch_[next_].visible) found = entry->record();
    return absl::OkStatus();
  }

 private:
  static constexpr size_t kBatchSizeMin = 8;
  static constexpr size_t kBatchSizeMax = 256;

  absl::Status Refill() {
    std::unique_lock lock(order_.mutex(), std::defer_lock);
    if (access_ == Access::kResident) {
      if (!lock.try_lock()) return WouldBlock();
      const size_t unsorted = count_ - std::min(count_, order_.count());
      if (unsorted > sort_budget_) return WouldBlock();
      sort_budget_ -= unsorted;
    } else {
      lock.lock();
    }
    order_.Extend(count_);
    batch_size_ = std::clamp(2 * batch_size_, kBatchSizeMin, kBatchSizeMax);
    batch_.clear();
    next_ = 0;
    order_.Collect(query_.interval, query_.reverse, key_, query_.at, batch_size_, batch_);
    return absl::OkStatus();
  }

  MemtableOrder& order_;
  const size_t count_;
  const PageQuery& query_;
  const Access access_;
  size_t& sort_budget_;
  std::vector<MemtableOrder::Item> batch_;
  size_t batch_size_ = 0;
  size_t next_ = 0;
};

class FileWalk final : public KeyWalk {
 public:
  FileWalk(std::span<const FilePtr> files, const PageQuery& query, Access access)
      : cursor_(files, access), query_(query) {}

  absl::Status Advance(std::string_view key) override {
    if (!key_) {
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

std::unique_ptr<KeyWalk> WalkMemtable(const Memtable& memtable, size_t count,
                                      const PageQuery& query, Access access, size_t& sort_budget) {
  return std::make_unique<MemtableWalk>(memtable, count, query, access, sort_budget);
}

std::unique_ptr<KeyWalk> WalkFiles(std::span<const FilePtr> files, const PageQuery& query,
                                   Access access) {
  return std::make_unique<FileWalk>(files, query, access);
}

}  // namespace weir::store
