#pragma once

#include "memory/store/file_set.h"
#include "memory/store/merge/run_cost.h"

namespace weir::store {

// Visits each key that one memtable or run has in a query's interval, in the query's direction.
// However many versions a key has, a step takes at most a few searches.
class KeyWalk {
 public:
  virtual ~KeyWalk() = default;

  // Before the first Advance(): starts to fetch the next thing that it will need, so that the cache
  // misses of all walks overlap. False once there is no more.
  virtual bool StepPrefetch(PrefetchBurst& /*burst*/) { return false; }
  // To the first key at the first call, and from then on to the next. `key` is then the current
  // key, in memory that does not belong to the walk.
  virtual absl::Status Advance(std::string_view key) = 0;
  // Sets `found` to the current key's newest version up to the query's position, if there is one.
  // It lasts until Advance(), which must come next.
  virtual absl::Status Resolve(std::string_view key, std::optional<Record>& found) = 0;
  // After Advance() has met damage, which ends the walk: it has passed every key of its own that
  // comes before these. They may be empty. Nothing if even that is in doubt.
  virtual std::optional<Bounds> Unread() const { return std::nullopt; }
  // Of reaching its first key, as RunCost prices it.
  virtual uint64_t Cost() const { return 0; }

  // Nothing at the end. It lasts until the next call.
  const std::optional<std::string_view>& key() const { return key_; }

 protected:
  std::optional<std::string_view> key_;
};

// All arguments must outlive the walk.
std::unique_ptr<KeyWalk> WalkFiles(std::span<const FilePtr> files, const PageQuery& query,
                                   Access access);

}  // namespace weir::store
