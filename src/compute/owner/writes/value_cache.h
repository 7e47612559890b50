#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <string>

#include "compute/owner/key_slots.h"
#include "compute/owner/writes/values.h"

namespace weir::owner {

// Some short values of a lane's keys, as of the end of their ranges' logs: the latest sums, and
// what transactions have read ahead. A write that finds its keys here waits neither for a commit
// nor for a read. That is safe because it is answered only once it has committed itself, and it
// follows their writes in the log.
//
// The key that was used longest ago makes room.
class ValueCache {
 public:
  // One range's view. A new one knows nothing.
  class Range {
   public:
    explicit Range(ValueCache& lane) : lane_(&lane) {}

    bool Has(const HashedKey& key, const Values::Entry& wanted) const;
    // Does nothing unless it has all that the entry needs.
    void Fill(Values::Entry& entry);
    // The value has all its bytes, or none. A long one is left out.
    void Keep(const HashedKey& key, const std::optional<Excerpt>& value);
    bool is_used() const { return id_ != 0; }
    void OnWrite(uint64_t hash);

   private:
    ValueCache* lane_;
    uint64_t id_ = 0;
  };

  explicit ValueCache(size_t size_max) : size_max_(size_max) {}

 private:
  struct Known {
    size_t cost() const { return sizeof(Known) + kOverhead + key.capacity() + bytes.capacity(); }

    uint64_t name = 0;
    uint64_t range = 0;  // 0 once the key has been written. It mostly gets its next sum at once.
    std::string key;
    std::string bytes;
    std::optional<size_t> size;
    UnixMs deadline = 0;
  };
  using Order = std::list<Known>;

  static constexpr size_t kOverhead = 80;  // In the list, the table and the allocator.

  // Keys that share one only displace each other.
  static uint64_t NameOf(uint64_t range, uint64_t hash) { return hash + range; }
  Order::iterator Find(uint64_t range, const HashedKey& key, const Values::Entry& wanted);

  const size_t size_max_;
  size_t size_ = 0;
  uint64_t last_range_ = 0;
  Order order_;  // The next to go is first.
  absl::flat_hash_map<uint64_t, Order::iterator> by_name_;
};

}  // namespace weir::owner
