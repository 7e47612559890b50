#include "compute/owner/writes/watches.h"

#include "common/base/hash.h"

namespace weir::owner {
namespace {

// Only a split whose upper part went to another lane leaves its entry behind.
constexpr size_t kSplitCountMax = 256;

}  // namespace

Watches::Watches(WatchTable& table, uint64_t seed, RangeId range, Position start)
    : table_(table), seed_(seed) {
  const auto split = table.splits_.extract(range);
  if (split.empty() || split.mapped().position != start) return;
  seed_ = split.mapped().seed;
  used_ = true;
}

uint64_t Watches::Begin(std::string_view key, UnixMs deadline) {
  used_ = true;
  uint64_t id = IdOf(key, deadline);
  while (id == 0) id = seed_ + ++table_.id_count_;
  if (table_.newer_.size() >= WatchTable::kKeyCountKept) {
    std::swap(table_.newer_, table_.older_);
    table_.newer_.clear();
  }
  table_.newer_[Hash(key, seed_)] = {id, deadline};
  return id;
}

bool Watches::IsUnchanged(std::string_view key, uint64_t id) const {
  return id != 0 && Find(Hash(key, seed_)).id == id;
}

uint64_t Watches::IdOf(std::string_view key, UnixMs deadline) const {
  const WatchTable::Watch watch = Find(Hash(key, seed_));
  return watch.deadline == deadline ? watch.id : 0;  // Or else the key has expired.
}

UnixMs Watches::DeadlineOf(std::string_view key) const { return Find(Hash(key, seed_)).deadline; }

void Watches::OnSplit(RangeId upper, Position position) {
  if (table_.splits_.size() >= kSplitCountMax) table_.splits_.clear();
  if (used_) table_.splits_[upper] = {position, seed_};
}

WatchTable::Watch Watches::Find(uint64_t hash) const {
  for (const auto* half : {&table_.newer_, &table_.older_}) {
    if (const auto found = half->find(hash); found != half->end()) return found->second;
  }
  return {};
}

void Watches::Forget(std::string_view key) {
  const uint64_t hash = Hash(key, seed_);
  table_.newer_.erase(hash);
  table_.older_.erase(hash);
}

}  // namespace weir::owner
