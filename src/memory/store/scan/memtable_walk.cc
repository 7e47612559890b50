#include "memory/store/scan/memtable_walk.h"

#include "common/base/check.h"

namespace weir::store {
namespace {

// For one entry, in the units of the indexing budget.
constexpr size_t kGroupingCost = 1;
constexpr size_t kOrderingCost = 100;

constexpr size_t kBatchSizeMin = 8;
constexpr size_t kBatchSizeMax = 256;
constexpr size_t kLookAhead = 8;

// Takes a small group whole, and other keys in growing batches, so that it holds the lock briefly.
class MemtableWalk final : public KeyWalk {
 public:
  MemtableWalk(const Memtable& memtable, size_t count, const PageQuery& query, MemtableScan& scan)
      : indexes_(memtable.scan_indexes()), count_(count), query_(query), scan_(scan) {}

  absl::Status Advance(std::string_view /*key*/) override {
    if (++next_ >= batch_.size() && !last_batch_) WEIR_TRY(Refill());
    for (; fetched_ < std::min(next_ + kLookAhead, batch_.size()); ++fetched_) {
      if (const Entry* entry = batch_[fetched_].visible) PrefetchHead(entry->bytes());
    }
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
    next_ = fetched_ = 0;

    if (scan_.group_hash && !key_) {
      WEIR_TRY(CatchUp(indexes_.groups, kGroupingCost));
      MemtableGroups::Entries entries;
      if (indexes_.groups.Collect(*scan_.group_hash, entries)) {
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
  void TakeGroup(const MemtableGroups::Entries& entries) {
    struct Ref {
      uint64_t word;
      size_t age;
    };
    for (const Entry* entry : entries) PrefetchHead(entry->key());
    const size_t depth = SharedPrefixSize(query_.interval.start, query_.interval.end);
    absl::InlinedVector<Ref, MemtableGroups::kCountMax> refs;
    for (size_t age = 0; age < entries.size(); ++age) {
      const std::string_view key = entries[age]->key();
      if (entries[age]->version > query_.at || !query_.interval.Contains(key)) continue;
      refs.push_back({Abbreviate(key.substr(depth)), age});
    }
    std::ranges::sort(refs, [&](const Ref& a, const Ref& b) {
      if (a.word != b.word) return a.word < b.word;
      const int order =
          IsPartial(a.word) ? entries[a.age]->key().compare(entries[b.age]->key()) : 0;
      return order != 0 ? order < 0 : a.age < b.age;
    });
    batch_.reserve(refs.size());
    for (size_t i = 0; i < refs.size(); ++i) {
      const Entry* entry = entries[refs[i].age];
      if (i > 0 && refs[i].word == refs[i - 1].word && entry->key() == batch_.back().key) continue;
      batch_.push_back({entry->key(), entry});
    }
    if (query_.reverse) std::ranges::reverse(batch_);
    last_batch_ = true;
  }

  ScanIndexes& indexes_;
  const size_t count_;
  const PageQuery& query_;
  MemtableScan& scan_;
  std::vector<MemtableOrder::Item> batch_;
  size_t next_ = 0;
  size_t fetched_ = 0;
  bool last_batch_ = false;
};

}  // namespace

std::unique_ptr<KeyWalk> WalkMemtable(const Memtable& memtable, size_t count,
                                      const PageQuery& query, MemtableScan& scan) {
  return std::make_unique<MemtableWalk>(memtable, count, query, scan);
}

}  // namespace weir::store
