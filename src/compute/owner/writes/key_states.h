#pragma once

#include <span>
#include <vector>

#include "compute/owner/lane.h"
#include "compute/owner/reads/recent_keys.h"
#include "compute/owner/writes/value_cache.h"
#include "compute/owner/writes/values.h"
#include "compute/owner/writes/watches.h"

namespace weir::owner {

// All that an owner knows of a range's keys without asking a replica: where each was last written,
// whether it is watched, some short values, and the values that waiting writes have read.
//
// Invariant: all of it holds at the end of the log. For that, whatever changes a key is announced
// by OnLogged() or OnCleared() before anything else is decided.
class KeyStates {
 public:
  // The values of the writes that are being decided together.
  class Reading {
   public:
    Reading() = default;
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading() { End(); }

    // They follow the log from now on. Values that are `lent` to the worker cannot be changed, so a
    // clear of one of their keys spoils the reading instead. They must be sorted, and last.
    void Begin(KeyStates& states, Values& values, bool lent);
    void End();
    bool spoiled() const { return spoiled_; }

   private:
    friend KeyStates;

    KeyStates* states_ = nullptr;  // Unless it has ended, or needs no values.
    Values* values_ = nullptr;
    uint32_t place_ = 0;
    bool lent_ = false;
    bool spoiled_ = false;
  };

  // `start` is where this owner's records begin in the range's log.
  KeyStates(Lane& lane, ValueCache& cache, RangeId range, Position start);

  // The write has committed once the commit point reaches `mark`. Only the reading of its own group
  // may have its keys, and that must be passed unless it is lent.
  void OnLogged(std::span<const log::Mutation> mutations, const HashedKey& first, Position mark,
                Reading* own);
  void OnCleared(const Bounds& keys, Position mark);
  // A secondary loads rows without OnLogged(). So nothing that is known outlasts one of its phases.
  void OnPhase(Position mark);
  // After OnLogged(): keeps the sums that the steps have made.
  void KeepSums(std::span<const Operation> steps, const Reading& own);
  // The same for a delivery, which has no reading, and does not say which of its puts are sums.
  void KeepSums(std::span<const log::Mutation> mutations);
  // Whether that key's value is worth a lookup now, to be kept for a write that comes later.
  bool WantsAhead(const HashedKey& key, const Values::Entry& wanted, Position commit);
  // What such a lookup has found, which began at that commit point.
  void KeepAhead(const HashedKey& key, const std::optional<Excerpt>& value, Position commit);
  void OnCommit(Position commit) { recent_keys_.OnCommit(commit); }

  // The end of the last clear. Values that are read from before it would be wrong.
  Position cleared_at() const { return cleared_at_; }
  size_t reading_count() const { return readings_.size(); }
  RecentKeys& recent_keys() { return recent_keys_; }
  Watches& watches() { return watches_; }

 private:
  Lane& lane_;
  RecentKeys recent_keys_;
  Watches watches_;
  ValueCache& lane_cache_;
  ValueCache::Range cache_{lane_cache_};
  std::vector<Reading*> readings_;
  Position cleared_at_ = 0;
};

}  // namespace weir::owner
