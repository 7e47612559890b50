#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/numeric/int128.h>

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/base/fifo.h"
#include "common/io/loop/loop.h"
#include "compute/owner/transactions/demand.h"
#include "compute/owner/transactions/interval_ranks.h"

namespace weir::owner {

// The locks of a range's intents, by key, and the requests that wait for them.
//
// Invariants:
//   1. The locks are those at the end of the log. A key stays hidden from readers until the close
//      of its last write or addition has committed.
//   2. A shared counter stays within the bounds of all its locks, whichever additions are made.
//      One that was locked unread may lie outside them. It then does not change.
//   3. No lock that a waiter would have to wait for is granted to a transaction that began after
//      that wait, or is otherwise younger. So none starves.
//
// No step walks all locks, so none grows with the number of locks times that of the waiters.
class Locks {
  struct Waiter;

 public:
  // Keeps a request's place for as long as it lives, also after its wait. It may outlive the locks.
  using Ticket = std::shared_ptr<Waiter>;
  // Runs once, never inside Await(), and opens no intent. It gets false after kPatience, or if the
  // range is lost.
  using Wake = absl::AnyInvocable<void(bool is_free)>;
  static constexpr Duration kPatience = 2s;

  // `on_wait` runs whenever a request begins to wait.
  Locks(io::Loop& loop, Task on_wait) : loop_(loop), on_wait_(std::move(on_wait)) {}
  Locks(const Locks&) = delete;
  Locks& operator=(const Locks&) = delete;
  ~Locks();

  // Whether all can be open at once. If not, no owner can have logged them.
  static bool CanHoldAll(io::Loop& loop, const log::Intents& intents);

  // If so, it has nothing to say to any request but a Prepare.
  bool empty() const { return keys_.empty(); }
  size_t waiter_count() const { return waiters_.size(); }
  bool Knows(std::string_view key) const { return Find(key) != nullptr; }
  // Whether a transaction may have taken effect that the keys do not show at the commit point.
  bool Hides(std::string_view key) const { return !empty() && HidesKnown(key); }
  bool Hides(const Bounds& keys) const;

  // If only the bounds of a counter forbid it, the demand is changed to wait for the exact value.
  // It then lets those pass that have begun already: one wait for that value may serve many.
  bool Admits(Demand& demand) const;
  // Wakes the request once it is worth asking again. A reader's keys are not hidden then.
  [[nodiscard]] Ticket Await(const Demand& demand, Wake wake);
  // Keeps the ticket until its request has been woken.
  static void Detach(Ticket ticket);

  void OnOpened(const log::Intent& intent);
  // That has committed once the commit point reaches `mark`.
  void OnClosed(const log::Intent& intent, Position mark);
  void OnCommit(Position commit) {
    if (!closing_.empty()) Uncover(commit);
  }
  // Wakes all who wait, with false.
  void GiveUpWaiters();

  // For how long the request has waited that has done so longest. Nothing if none waits.
  std::optional<Duration> LongestWait() const;
  // If the intent may keep anybody waiting: the oldest whose lock it conflicts with, or UINT64_MAX.
  std::optional<Rank> OldestBehind(const log::Intent& intent) const;

 private:
  using Mode = log::Lock::Mode;

  using Ranks = absl::btree_multiset<std::pair<Mode, Rank>>;

  struct Key {
    bool is_hidden() const { return is_written || !adders.empty() || closing_count > 0; }
    bool is_used() const { return is_hidden() || reader_count > 0 || !waiters.empty(); }
    bool IsHeldAgainst(Mode mode) const;
    bool HasRoomFor(const Demand::Key& addition) const;

    uint32_t reader_count = 0;
    uint32_t closing_count = 0;
    bool is_written = false;
    absl::btree_multiset<std::pair<uint64_t, uint64_t>> adders;  // Their clients and numbers.
    absl::int128 debits = 0;
    absl::int128 credits = 0;
    // The narrowest of any lock since there was none.
    int64_t floor = INT64_MIN;
    int64_t ceiling = INT64_MAX;
    Ranks waiters;
    Ranks barriers;  // Of the same. Younger Prepares wait behind them.
  };
  using Keys = absl::node_hash_map<std::string, Key>;
  using Named = Keys::value_type;
  using Place = std::pair<Rank, uint64_t>;

  // False if a lock that is held forbids it.
  [[nodiscard]] bool Take(const log::Lock& lock, const log::Intent& intent);
  bool HidesKnown(std::string_view key) const;
  const Key* Find(std::string_view key) const;
  Named& FindOrAdd(std::string_view key);
  void RemoveIfUnused(const Named& key);
  // It looks first at the demand's key with that index, and leaves it at one that is in the way.
  bool IsFreeFor(const Demand& demand, size_t& index) const;
  Rank OldestAgainst(const log::Lock& lock, Ranks Key::* ranks) const;
  void Uncover(Position commit);
  void Remove(Waiter& waiter);
  void ReviewSoon();
  void Review();
  template <class Test>
  void WakeIf(bool is_free, Test test);
  void Expire();

  io::Loop& loop_;
  Task on_wait_;
  Keys keys_;
  // Some of those, for intervals to be searched in.
  absl::btree_set<std::string_view> hidden_keys_;
  absl::btree_set<std::string_view> read_keys_;
  Fifo<std::pair<Position, Named*>> closing_;
  std::map<Place, Waiter*> waiters_;
  // Of some of those.
  IntervalRanks intervals_;
  IntervalRanks written_intervals_;
  uint64_t last_serial_ = 0;
  io::Deferred review_{loop_, [this] { Review(); }};
  io::Timer review_timer_{loop_, [this] { ReviewSoon(); }};
  io::Timer expiry_timer_{loop_, [this] { Expire(); }};
};

}  // namespace weir::owner
