#pragma once

#include "memory/store/file/file_cache.h"

namespace weir::store {

// Whether one tree is read enough for its new files to displace others from memory. The replica
// that gets only a range's hedged reads is not, so it is measured against the node's other trees.
class Interest {
 public:
  void CountRead(size_t count = 1) { read_count_ += count; }
  void CountWrite() { ++write_count_; }

  void OnFlush(FileCache& cache) {
    const double share =
        static_cast<double>(read_count_) / static_cast<double>(read_count_ + write_count_ + 1);
    const double usual = cache.usual_read_share;
    demand_ = share > usual / 2 ? FileCache::Demand::kWanted : FileCache::Demand::kSpare;
    cache.usual_read_share = usual + (share - usual) / 16;
    read_count_ /= 2;
    write_count_ /= 2;
  }

  FileCache::Demand demand() const { return demand_; }

 private:
  uint64_t read_count_ = 0;
  uint64_t write_count_ = 0;
  FileCache::Demand demand_ = FileCache::Demand::kSpare;
};

}  // namespace weir::store
