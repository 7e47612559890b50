#include "store/memtables.h"

#include <ranges>

#include "base/counter.h"
#include "base/hash.h"

namespace weir::store {
namespace {

Counter probes("weir_store_memtable_probes_total", "Searches of a memtable index.");

constexpr size_t kSampleCount = 128;

}  // namespace

void Memtables::Insert(const Record& record, const pool::Block& block) {
  if (!active_) active_ = chores_.Share(std::make_unique<Memtable>());
  if (!index_) index_ = chores_.Share(std::make_unique<MemtableIndex>(seed_));
  index_->Add(active_, active_->Append(record, block), Hash(record.key));
}

const Entry* Memtables::Find(std::string_view key, uint64_t hash, Position at) {
  if (index_) {
    index_->Settle();
    probes.Add();
    if (const Entry* entry = index_->Find(key, hash, at)) return entry;
  }
  for (const Frozen& frozen : std::views::reverse(frozen_)) {
    probes.Add();
    if (const Entry* entry = frozen.index->Find(key, hash, at)) return entry;
  }
  return nullptr;
}

void Memtables::Seal() {
  if (!active_) return;
  own_bytes_.push_back(active_->bytes());
  sealed_.push_back(std::move(active_));
}

void Memtables::Drop(size_t count) {
  const size_t peak_count = index_ ? index_->entry_count() : 0;
  for (size_t i = 0; i < count; ++i) {
    if (frozen_.empty()) {
      index_->DropOldest();
    } else if (--frozen_.front().unflushed_count == 0) {
      frozen_.erase(frozen_.begin());
    }
  }
  sealed_.erase(sealed_.begin(), sealed_.begin() + count);
  own_bytes_.erase(own_bytes_.begin(), own_bytes_.begin() + count);
  if (!index_) return;
  if (index_->memtables().empty()) {
    index_ = nullptr;
  } else if (auto outgrown = index_->Shrink(peak_count)) {
    chores_.Dispose(std::move(outgrown));
  }
}

void Memtables::ShareWith(Memtables& other, double share) {
  Seal();
  if (index_) {
    index_->Settle();
    const size_t count = index_->memtables().size();
    frozen_.push_back({std::move(index_), count});
  }
  other.sealed_ = sealed_;
  for (uint64_t& bytes : own_bytes_) {
    bytes -= other.own_bytes_.emplace_back(share * static_cast<double>(bytes));
  }
  other.frozen_ = frozen_;
}

void Memtables::Sample(absl::FunctionRef<void(const Entry&, size_t)> visit) const {
  const auto sample = [&](const MemtableIndex& index) {
    const size_t weight = index.entry_count() / kSampleCount + 1;
    index.Sample(weight, [&](const Entry& entry) { visit(entry, weight); });
  };
  for (const Frozen& frozen : frozen_) sample(*frozen.index);
  if (index_) sample(*index_);
}

}  // namespace weir::store
