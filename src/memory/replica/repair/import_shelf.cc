#include "memory/replica/repair/import_shelf.h"

namespace weir::replica {
namespace {

constexpr Duration kShelfLife = 5s;
constexpr int kRefusalCountMax = 10;

}  // namespace

bool ImportShelf::PrefersOtherSource(RangeId range, const std::string& source) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(range);
  return found != entries_.end() && found->second.source != source &&
         found->second.refusal_count++ < kRefusalCountMax;
}

bool ImportShelf::Put(RangeId range, const std::string& source,
                      std::shared_ptr<store::Import> import, Instant now) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[range];
  if (entry.in_use()) return false;
  // Unlike the count, a copy of the pointer orders this after what its last holder did.
  if (const std::shared_ptr<store::Import> earlier = entry.import) import->Inherit(*earlier);
  entry = {source, std::move(import), now};
  return true;
}

void ImportShelf::Drop(RangeId range) {
  const std::lock_guard lock(mutex_);
  entries_.erase(range);
}

void ImportShelf::Sweep(Instant now) {
  const std::lock_guard lock(mutex_);
  for (auto& [range, entry] : entries_) {
    if (entry.in_use()) entry.used_at = now;
  }
  std::erase_if(entries_,
                [&](const auto& entry) { return now > entry.second.used_at + kShelfLife; });
}

}  // namespace weir::replica
