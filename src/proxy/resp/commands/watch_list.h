#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/base/keys.h"
#include "weir/types.h"

namespace weir::resp {

// The keys that a connection watches for its next EXEC. A pipelined EXEC is parsed before its
// WATCH has been answered, so the two share this list, and the EXEC takes the ids when it is sent.
class WatchList {
 public:
  // About the memory that it takes.
  size_t size() const { return size_; }
  static size_t SizeOf(std::string_view key) { return kEntryOverhead + key.size(); }

  void Add(std::string_view key) {
    const auto [entry, is_new] = entries_.try_emplace(std::string(key));
    if (is_new) size_ += SizeOf(key);
    entry->second.failed = false;
  }

  // For a WATCH of these steps, with no outcomes if it failed. A key keeps its first id.
  void OnAnswer(std::span<const Operation> steps, std::span<const Outcome> outcomes) {
    for (size_t i = 0; i < steps.size(); ++i) {
      Entry& entry = entries_.find(steps[i].key)->second;
      if (entry.id == 0 && !outcomes.empty()) entry.id = outcomes[i].watch;
      entry.failed = entry.id == 0;
    }
  }

  // A client that ignores a WATCH's error must not get a transaction without its guard.
  bool AnyFailed() const {
    return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.failed; });
  }

  void AddChecks(std::vector<Operation>& steps) const {
    for (const auto& [key, entry] : entries_) {
      steps.push_back({.kind = Operation::Kind::kCheck,
                       .key = key,
                       .condition = Operation::Condition::kUnchanged});
    }
  }

  void FillInIds(std::span<Operation> steps) const {
    for (Operation& step : steps) {
      if (step.condition != Operation::Condition::kUnchanged) continue;
      step.watch = entries_.find(step.key)->second.id;
    }
  }

 private:
  static constexpr size_t kEntryOverhead = 96;

  struct Entry {
    uint64_t id = 0;  // No check passes with 0.
    bool failed = false;
  };

  std::map<std::string, Entry, KeyLess> entries_;
  size_t size_ = 0;
};

}  // namespace weir::resp
