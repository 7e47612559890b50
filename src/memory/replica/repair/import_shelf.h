#pragma once

#include <map>
#include <mutex>

#include "memory/store/engine.h"

namespace weir::replica {

// Holds each replica's unfinished import for a while beyond its catch-up, which any take-over ends,
// so that the next one goes on from there. Thread-safe.
class ImportShelf {
 public:
  // Whether to ask for another source, as it holds files that this one does not have. Owners draw
  // sources at random. It says so only a few times in a row, since the former may be gone.
  bool PrefersOtherSource(RangeId range, const std::string& source);
  // Passes on to `import` what the range's last one has fetched, and holds it in that one's place.
  // False, with no effect, while that one is still in use.
  bool Put(RangeId range, const std::string& source, std::shared_ptr<store::Import> import,
           Instant now);
  void Drop(RangeId range);
  // Drops those that have long been out of use. To be called about once a second.
  void Sweep(Instant now);

 private:
  struct Entry {
    bool in_use() const { return import.use_count() > 1; }

    std::string source;
    std::shared_ptr<store::Import> import;
    Instant used_at;
    int refusal_count = 0;
  };

  std::mutex mutex_;
  std::map<RangeId, Entry> entries_;
};

}  // namespace weir::replica
