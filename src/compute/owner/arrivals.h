#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/base/fetch_ahead.h"
#include "compute/owner/key_uses.h"
#include "protocol/wire/batches.h"
#include "protocol/wire/operations.h"

namespace weir::owner {

// The items of the batch that a lane is taking, each with the hash of its first key. They are all
// read before any is taken, so that their cache misses overlap, and a malformed batch does nothing.
template <class Batch>
class Arrivals {
 public:
  // False if the batch is malformed.
  bool Read(const Batch& batch) {
    arrivals_.clear();
    if (batch.items.size() > kSizeMax) return false;
    ReadAhead ahead(batch.items);
    return wire::ReadItems<typename Batch::Item>(batch.items, [&](const auto& item) {
      const std::string_view key = KeyOf(item, ahead, batch.items);
      arrivals_.push_back({item, Hash(key)});
    });
  }

  size_t size() const { return arrivals_.size(); }

  // Calls `take(item, hash)`.
  template <class Take>
  void ForEach(const KeyUses& uses, Take take) const {
    size_t fetched_count = 0;
    for (size_t i = 0; i < arrivals_.size(); ++i) {
      if (i % kBurstSize == 0) {
        for (; fetched_count < std::min(i + kBurstSize + 2, arrivals_.size()); ++fetched_count)
          uses.Prefetch(arrivals_[fetched_count].hash);
      }
      take(arrivals_[i].item, arrivals_[i].hash);
    }
  }

 private:
  // A batch is taken in one go, so a larger one would hold the lane up.
  static constexpr size_t kSizeMax = 4 * wire::kBatchSizeWanted;
  // A processor drops the prefetches beyond a few dozen.
  static constexpr size_t kBurstSize = 8;

  struct Arrival {
    typename Batch::Item item;
    uint64_t hash = 0;
  };

  static std::string_view KeyOf(const wire::WriteBatch::Item& write, ReadAhead& ahead,
                                std::string_view items) {
    ahead.Leave(items.substr(write.operations.data() + write.operations.size() - items.data()));
    return wire::FirstKeyOf(write.operations);
  }
  static std::string_view KeyOf(const wire::GetBatch::Item& get, ReadAhead& /*ahead*/,
                                std::string_view /*items*/) {
    return get.key;
  }

  std::vector<Arrival> arrivals_;
};

}  // namespace weir::owner
