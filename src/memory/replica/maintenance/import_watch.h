#pragma once

#include <cstdint>
#include <mutex>
#include <set>

namespace weir::replica {

// Tells a purge of the files that its node takes in from peers. Each import names the purge that
// has cleaned its files, or 0. Thread-safe.
class ImportWatch {
 public:
  struct News {
    bool under_way = false;
    bool unclean = false;      // One that this purge has not cleaned has run since the last call.
    size_t failure_count = 0;  // In a row.
  };

  void Begin(uint64_t cleaned_by) {
    const std::lock_guard lock(mutex_);
    under_way_.insert(cleaned_by);
  }
  void End(uint64_t cleaned_by, bool failed) {
    const std::lock_guard lock(mutex_);
    under_way_.erase(under_way_.find(cleaned_by));
    ended_.insert(cleaned_by);
    failure_count_ = failed ? failure_count_ + 1 : 0;
  }
  void ForgetFailures() {
    const std::lock_guard lock(mutex_);
    failure_count_ = 0;
  }
  News Take(uint64_t purge) {
    const std::lock_guard lock(mutex_);
    const News news{
        !under_way_.empty(),
        under_way_.size() > under_way_.count(purge) || ended_.size() > ended_.count(purge),
        failure_count_};
    ended_.clear();
    return news;
  }

 private:
  std::mutex mutex_;
  std::multiset<uint64_t> under_way_;
  std::set<uint64_t> ended_;
  size_t failure_count_ = 0;
};

}  // namespace weir::replica
