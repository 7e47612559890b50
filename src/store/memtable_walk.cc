#include "store/memtable_walk.h"

#include "base/check.h"

namespace weir::store {
namespace {

// For one entry, in the units of the indexing budget.
constexpr size_t kGroupingCost = 1;
constexpr size_t kOrderingCost = 5;

constexpr size_t kGroupEntryCountMax = 256;
constexpr size_t kBatchSizeMin = 8;
constexpr size_t kBatchSizeMax = 256;

// Takes a small group whole, and other keys in growing batches, so that it holds the lock briefly.
class MemtableWalk final : public KeyWalk {
 public:
  MemtableWalk(const Memtable& memtable, size_t count, const PageQuery& query, MemtableScan& scan)
      : indexes_(memtable.scan_indexes()), count_(count), query_(query), scan_(scan) {}

  absl::Status Advance(std::string_view /*key*/) override {
    if (++next_ >= batch_.size() && !last_batch_) WEIR_TRY(Refill());
    key_ = next_ < batch_.size() ? std::optional(batch_[next_].key) : std::nullopt;
    return absl::OkStatus();
  }

  absl::Status Resolve(std::string_view /*key*/, std::optional<Record>& found) override {
    if (const Entry* entry = batch_[next_].visible) found = entry->record();
    return absl::OkStatus();
  }

 private:
  absl::Status Refill() {
    std::unique_lock lock(indexes_.mutex, std::defer_lock);
    if (scan_.access != Access::kResident) {
      lock.lock();
    } else if (!lock.try_lock()) {
      return WouldBlock();
    }
    const size_t size = std::clamp(2 * batch_.size(), kBatchSizeMin, kBatchSizeMax);
    batch_.clear();
    next_ = 0;

    if (scan_.group_hash && !key_) {
      WEIR_TRY(CatchUp(indexes_.groups, kGroupingCost));
      std::vector<const Entry*> entries;
      if (indexes_.groups.Collect(*scan_.group_hash, kGroupEntryCountMax, entries)) {
        TakeGroup(entries);
        return absl::OkStatus();
      }
    }
    WEIR_TRY(CatchUp(indexes_.order, kOrderingCost));
    indexes_.order.Collect(query_.interval, query_.reverse, key_, query_.at, size, batch_);
    last_batch_ = batch_.size() < size;
    return absl::OkStatus();
  }

  template <class Index>
  absl::Status CatchUp(Index& index, size_t cost_each) {
    if (scan_.access == Access::kResident) {
      const size_t cost = (count_ - std::min(count_, index.count())) * cost_each;
      if (cost > scan_.indexing_budget) return WouldBlock();
      scan_.indexing_budget -= cost;
    }
    index.Extend(count_);
    return absl::OkStatus();
  }

  // The entries are newest first.
  void TakeGroup(const std::vector<const Entry*>& entries) {
    for (const Entry* entry : entries) Prefetch(entry->key());
    const auto before = [&](std::string_view a, std::string_view b) {
      return query_.reverse ? a > b : a < b;
    };
    for (const Entry* entry : entries) {
      const std::string_view key = entry->key();
      if (entry->version > query_.at || !query_.interval.Contains(key)) continue;
      const auto place = std::ranges::lower_bound(batch_, key, before, &MemtableOrder::Item::key);
      if (place == batch_.end() || place->key != key) batch_.insert(place, {key, entry});
    }
    last_batch_ = true;
  }

  ScanIndexes& indexes_;
  const size_t count_;
  const PageQuery& query_;
  MemtableScan& scan_;
  std::vector<MemtableOrder::Item> batch_;
  size_t next_ = 0;
  bool last_batch_ = false;
};

}  // namespace

std::unique_ptr<KeyWalk> WalkMemtable(const Memtable& memtable, size_t count,
                                      const PageQuery& query, MemtableScan& scan) {
  return std::make_unique<MemtableWalk>(memtable, count, query, scan);
}

}  // namespace weir::store
