#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <utility>
#include <vector>

#include "compute/owner/pool.h"
#include "compute/owner/transactions/locks.h"
#include "compute/owner/writes/attempt.h"

namespace weir::owner {

// Where a range's writes wait for a lock, for their parts' votes, for the end of a stop of the
// time, or for a write here that they must follow. They may not do so in their group's queue, as
// what they wait for has to pass through that.
//
// A write is known here, by its tag, from its first wait until it ends.
class Siding {
 public:
  using Kept = Pool<KeptAttempt>::Pointer;

  class Host {
   public:
    virtual bool AwaitsVotes(const Attempt& write) const = 0;
    virtual bool HasWaitedTooLong(const Attempt& write) const = 0;
    // Takes back a write that need not wait any more, or must not. Those of a chain come in order.
    virtual void Enqueue(Kept write) = 0;

   protected:
    ~Host() = default;
  };

  Siding(io::Loop& loop, Host& host) : loop_(loop), host_(host) {}

  bool empty() const { return entries_.empty(); }
  // Whether the write before it in its chain is known here, and whether that waits just now.
  bool KnowsPredecessorOf(const Attempt& write) const { return PredecessorOf(write) != nullptr; }
  bool HoldsPredecessorOf(const Attempt& write) const;

  // Each gives it a tag, unless it has one. This one waits for Wake().
  KeptAttempt& Add(Kept write);
  // Until its predecessor stops waiting or ends. That must be known.
  void AddFollower(Kept write);
  // It keeps its place among those who want the keys.
  void AddLocked(Kept write, Locks& locks, const Demand& demand);

  // Looks at the write again by the end of the turn.
  void Wake(uint64_t tag);
  // For a write that is about to ask for its keys again, and must not wait behind itself.
  void GiveUpPlace(uint64_t tag) { entries_.at(tag).ticket = nullptr; }
  // For when one has waited too long. Others would else be found only one by one, as their lock
  // comes free and stands idle.
  void ExpireSoon() { expiry_timer_.Within(1ms + 1us * static_cast<int64_t>(entries_.size())); }
  void OnEnded(uint64_t tag);
  // Forgets all. Returns those that wait, oldest first.
  std::vector<Kept> Clear();

 private:
  using WriteId = std::pair<uint64_t, uint64_t>;  // Its client and number.

  struct Entry {
    WriteId id;
    Kept write;  // Null while it is in its group's queue.
    Locks::Ticket ticket;
    bool is_locked_out = false;
    absl::InlinedVector<uint64_t, 1> followers;
  };

  Entry* PredecessorOf(const Attempt& write) const;
  std::vector<uint64_t> TagsOfWaiting(bool only_overdue) const;
  void Review(uint64_t tag);
  void Resume(Entry& entry);
  void WakeFollowers(Entry& entry);
  void Expire();

  io::Loop& loop_;
  Host& host_;
  uint64_t last_tag_ = 0;
  mutable absl::flat_hash_map<uint64_t, Entry> entries_;
  absl::flat_hash_map<WriteId, uint64_t> tags_;  // Of the latest attempt at each.
  std::vector<uint64_t> due_;
  io::Deferred turn_end_{loop_, [this] {
                           // NOLINTNEXTLINE(modernize-loop-convert): it grows meanwhile.
                           for (size_t i = 0; i < due_.size(); ++i) Review(due_[i]);
                           due_.clear();
                         }};
  io::Timer expiry_timer_{loop_, [this] { Expire(); }};
};

}  // namespace weir::owner
