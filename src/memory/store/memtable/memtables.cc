#include "memory/store/memtable/memtables.h"

#include <ranges>

#include "common/base/counter.h"
#include "common/base/hash.h"

namespace weir::store {
namespace {

Counter probes("weir_store_memtable_probes_total", "Searches of a memtable index.");

constexpr size_t kSampleCount = 128;

}  // namespace

void Memtables::Insert(const Record& record, const pool::Block& block) {
  if (!active_) {
    active_ = folder_.background_tasks.Share(
        std::make_unique<Memtable>(folder_.index_memory, folder_.memtable_heap_bytes));
  }
  if (!index_) {
    index_ = folder_.background_tasks.Share(
        std::make_unique<MemtableIndex>(seed_, folder_.index_memory));
  }
  const uint64_t hash = Hash(record.key);
  index_->Add(active_, active_->Append(record, hash, block), hash);
}

const Entry* Memtables::Find(std::string_view key, uint64_t hash, Position at, bool missed) const {
  if (index_) {
    probes.Add();
    if (const Entry* entry = missed ? nullptr : index_->Find(key, hash, at)) return entry;
  }
  for (const Frozen& frozen : std::views::reverse(frozen_)) {
    if (!frozen.cut.Spares(key)) continue;
    probes.Add();
    if (const Entry* entry = frozen.index->Find(key, hash, at)) return entry;
  }
  return nullptr;
}

void Memtables::Rotate() {
  if (!active_) return;
  const uint64_t bytes = active_->bytes();
  immutable_.push_back({std::move(active_), bytes});
}

uint64_t Memtables::immutable_bytes() const {
  uint64_t bytes = 0;
  for (const ImmutableMemtable& one : immutable_) bytes += one.own_bytes;
  return bytes;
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
  immutable_.erase(immutable_.begin(), immutable_.begin() + count);
  if (!index_) return;
  if (index_->memtables().empty()) {
    index_ = nullptr;
  } else if (auto outgrown = index_->Shrink(peak_count)) {
    folder_.background_tasks.Dispose(std::move(outgrown));
  }
}

void Memtables::Split(std::string_view key, Memtables& other, double share) {
  Rotate();
  if (index_) {
    index_->LinkAll();
    const size_t count = index_->memtables().size();
    frozen_.push_back({std::move(index_), count});
  }
  other.immutable_ = immutable_;
  other.frozen_ = frozen_;
  for (size_t i = 0; i < immutable_.size(); ++i) {
    uint64_t& given = other.immutable_[i].own_bytes;
    given = static_cast<uint64_t>(share * static_cast<double>(given));
    immutable_[i].own_bytes -= given;
    immutable_[i].cut.Lower(key);
  }
  for (Frozen& frozen : frozen_) frozen.cut.Lower(key);
}

void Memtables::Sample(absl::FunctionRef<void(const Entry&, size_t)> visit) const {
  const auto sample = [&](const MemtableIndex& index, const Cut& cut) {
    const size_t weight = index.entry_count() / kSampleCount + 1;
    index.Sample(weight, [&](const Entry& entry) {
      if (cut.Spares(entry.key())) visit(entry, weight);
    });
  };
  for (const Frozen& frozen : frozen_) sample(*frozen.index, frozen.cut);
  if (index_) sample(*index_, {});
}

bool Memtables::VisitAbove(Position version, absl::FunctionRef<bool(const Entry&)> visit) const {
  const auto visit_all = [&](const Memtable& memtable) {
    for (size_t end = memtable.count(); end > 0 && memtable[end - 1].version > version; --end) {
      if (!visit(memtable[end - 1])) return false;
    }
    return true;
  };
  return (!active_ || visit_all(*active_)) &&
         std::ranges::all_of(std::views::reverse(immutable_), [&](const ImmutableMemtable& one) {
           return visit_all(*one.memtable);
         });
}

}  // namespace weir::store
