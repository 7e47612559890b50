#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/base/fifo.h"
#include "common/base/lifetime.h"
#include "common/base/slab.h"
#include "compute/owner/key_slots.h"
#include "compute/owner/key_span.h"
#include "compute/owner/replies.h"
#include "compute/owner/uses/past_uses.h"
#include "compute/owner/uses/use_memory.h"
#include "compute/owner/wait_queue.h"
#include "protocol/lease/lease_periods.h"
#include "protocol/wire/intent_calls.h"
#include "protocol/wire/owner_calls.h"
#include "weir/types.h"

namespace weir::owner {

// Knows who last used each of a lane's keys, and so keeps the rule for late writes: a write that
// has a due time is logged only if no other sender has read or written its keys since then.
//
// Every request is noted as it arrives. Whatever is not known exactly, as when it is forgotten,
// counts as used. A write with a due time is pending from its arrival until it commits or is
// refused. Once it is logged it cannot be withdrawn, so a read that comes after its due time waits
// for its commit.
//
// A pause may stop this node's clock, and a late write then seems to be in time. That shows only
// where it meets another sender at a key. So the second of two such requests is held until the
// witnesses have been asked after its arrival. A pause from before has then been found, and has
// restarted the clock by which writes name their due times.
//
// journal/late-writes.md has the reasons.
class KeyUses {
  struct Pending;
  struct Leave {
    void operator()(Pending* write) const { uses->Remove(*write); }
    KeyUses* uses;
  };

 public:
  static Sender SenderOf(const wire::Write& write) {
    if (write.lease_period == lease::kNoLeasePeriod) return kNobody;
    return (write.party != 0 ? write.party : uint64_t{write.client}) | 1;
  }
  static Sender SenderOf(const wire::ReadingParty& party) {
    return party.value == 0 ? kNobody : party.value | 1;
  }

  using Hashes = absl::InlinedVector<uint64_t, 4>;

  // Those of one request. They point into it.
  struct Keys {
    static Keys Of(const HashedKey& key) {
      return {KeySpan::Through(key.key, key.key), {key.hash}};
    }
    static Keys Of(const Bounds& interval) { return {KeySpan::UpTo(interval.start, interval.end)}; }
    static Keys Of(const wire::Hold& hold);
    static Keys Of(std::span<const Operation> steps, const HashedKey& first);

    KeySpan span;
    Hashes hashes;  // None if it stands for the whole span.
  };

  // Keeps a write pending. Null for one without a due time.
  using Place = std::unique_ptr<Pending, Leave>;

  using Past = PastUses;

  // A request that must wait.
  struct Held {
    Asker to;
    size_t size = 0;
    Task resume;
  };

  class Range;

  // Has a range's replicas asked whether it is still this lane's. False if it is known not to be.
  using Probe = absl::AnyInvocable<bool(RangeId)>;

  KeyUses(io::Loop& loop, Replies& replies, KeySlots& slots, lease::LeasePeriods& lease_periods,
          size_t& held_size, size_t held_size_max, size_t memory_size_max);
  void set_probe(Probe probe) { probe_ = std::move(probe); }

  UseMemory& memory() { return memory_; }
  void Prefetch(uint64_t hash) const {
    slots_.Prefetch(KeySlots::KeyOf(hash));
    memory_.Prefetch(hash);
  }

  // Keeps the past of a range that this lane no longer serves for a while, for its next owner.
  void Bequeath(RangeId range, Epoch epoch, const Past& past);
  // `served` is the past of that range and epoch, if the lane still takes itself for its owner.
  std::optional<wire::RecallUses::Reply> Answer(const wire::RecallUses& request,
                                                const Past* served);

  // It starts anew after each pause that may have stopped it.
  lease::Clock clock() const { return first_clock_.Restarted(pause_count()); }

  // Resumes the request once no earlier pause can have gone unnoticed. It gets kRetry if the
  // witnesses fall silent. Far ones may take any time.
  void AwaitWitnesses(Held request, RangeId range = 0);
  // The same for a write. One that meets nobody waits only for its turn.
  void HoldWrite(Held request, RangeId range, const wire::Write& write, Place place, bool meets);
  // Such a write would be refused as out of order, unless it is held too.
  bool FollowsHeldWrite(const wire::Write& write) const {
    return write.after_distance != 0 && Holds(write.client, write.number - write.after_distance);
  }
  bool Holds(uint64_t client, uint64_t number) const {
    return !held_writes_.empty() && held_writes_.contains({client, number});
  }
  // For a read that follows a held write. It too waits only for its turn.
  void HoldRead(Held request, RangeId range) {
    Enqueue({.request = std::move(request), .range = range, .needs_witnesses = false});
  }

 private:
  // Of one range's pending writes, in any order.
  using List = std::vector<Pending*>;

  struct alignas(kCacheLineSize) Pending {
    Pending(List& its_list, Sender from, const Keys& keys)
        : list(&its_list), hashes(keys.hashes), sender(from), span(keys.span) {}

    List* list;          // Null once its range has gone.
    uint32_t place = 0;  // In that.
    uint32_t index = 0;
    Hashes hashes;
    Instant due;
    std::optional<uint64_t> pause_count;  // Names the clock of `due`, if that is this lane's.
    // A search of the list mostly needs only this cache line.
    Sender sender;
    KeptKeySpan span;
    // As it came. Such a write is not noted, so nothing that is learnt later may let it through.
    bool was_overtaken = false;
    // A search has found no other sender's use between `due` and this, and need not be repeated.
    mutable Instant unused_until = Instant::min();
  };

  struct Bequest {
    Instant kept_until;
    Past past;
  };

  using WriteId = std::pair<uint64_t, uint64_t>;  // Its client and number.

  struct Waiter {
    Held request;
    RangeId range = 0;  // If it is for one.
    Instant since;
    bool needs_witnesses = true;
    std::optional<WriteId> write;
    Place place;
  };

  uint64_t pause_count() const { return lease_periods_.pause_count(); }
  void Remove(Pending& write);
  bool Charge(const Held& request);
  void Enqueue(Waiter waiter);
  Waiter Pop();
  void AskWitnesses();
  void Release();
  void OnDelay();

  io::Loop& loop_;
  Replies& replies_;
  KeySlots& slots_;
  lease::LeasePeriods& lease_periods_;
  size_t& held_size_;  // With the other requests that the lane has parked.
  const size_t held_size_max_;
  Probe probe_;

  const lease::Clock first_clock_{loop_};
  Slab<Pending> pending_;
  UseMemory memory_;
  std::map<std::pair<RangeId, Epoch>, Bequest> bequests_;

  Fifo<Waiter> waiters_;
  absl::flat_hash_set<WriteId> held_writes_;
  bool asking_ = false;
  Instant confirmed_;                                         // As last seen.
  Instant progress_at_;                                       // When that last changed.
  io::Deferred question_{loop_, [this] { AskWitnesses(); }};  // One does for a whole turn.
  io::Timer delay_timer_{loop_, [this] { OnDelay(); }};
  Lifetime lifetime_;
};

// The uses of one range's keys, in one epoch.
class KeyUses::Range {
 public:
  Range(KeyUses& lane, Past past);
  Range(const Range&) = delete;
  Range& operator=(const Range&) = delete;
  ~Range();

  const Past& past() const { return past_; }
  Past& past() { return past_; }

  // Reads are served from now on.
  void OnServing() { serving_since_ = lane_.loop_.ExactNow(); }

  // Whether the request was noted here, before it was held. A hold of the whole lane was noted only
  // in the ranges that were served by then.
  bool HasNotedWrite(Instant noted) const { return noted >= began_; }
  bool HasNotedRead(Instant noted) const { return noted >= serving_since_; }
  // If so, the request gets kRetry, and is not noted.
  bool IsReserved(const Keys& keys, Sender sender, Instant now) {
    return !reservations_.empty() && KeepsOff(keys, sender, now);
  }
  // True if it meets another sender, and so must await the witnesses. `now` must have been read
  // after the request came, and the turn's own time may be from before a freeze.
  [[nodiscard]] bool Note(const Keys& keys, Sender sender, Instant now, const Place& place);

  // For a write with a due time. It need not be one by this lane's clock.
  Place Enter(const wire::Write& write, const Keys& keys);

  // The due time of a write, if only the range's last owner can tell whether it was overtaken.
  std::optional<Instant> NeedsRecall(const Place& place) const;
  // The same for a part of one, with a margin, as its due time is not known exactly here.
  std::optional<Instant> NeedsRecall(const wire::IntentCall& prepare) const;

  enum class Verdict : uint8_t { kMayBeLogged, kOtherClock, kOvertaken };
  // Before the write is noted.
  Verdict JudgeArrival(const Place& place) const {
    const Verdict verdict = Judge(place);
    if (verdict == Verdict::kOvertaken) place->was_overtaken = true;
    return verdict;
  }
  // Nothing that waits may come between this and the append.
  Verdict Judge(const Place& place) const {
    return place == nullptr ? Verdict::kMayBeLogged : Judge(*place);
  }
  // Two guesses for a write that needs so much more time. The first is whether it will fall due
  // meanwhile, on keys that others keep using. The second is whether it ends overdue, in a range
  // that others use.
  bool WillBeOvertaken(const Place& place, Duration needed) const {
    return place != nullptr && lane_.loop_.now() < place->due &&
           WasUsed(*place, place->due - needed);
  }
  bool IsSharedNearDue(const Place& place, Duration needed) const {
    return place != nullptr && past_.any().LastNotBy(place->sender) >= place->due - needed;
  }
  // For the part of a write whose due time only its home knows: no other sender has used the keys
  // since then.
  Instant LastUseNotBy(const Keys& keys, Sender sender) const;
  // And at that home, for the latest of those.
  static bool IsOvertakenBy(const Place& place, Instant use) {
    return place != nullptr && use >= place->due;
  }
  // Keeps other senders off an overtaken write's keys for a while, so that it can come again with a
  // later due time. Otherwise one that always takes long would never be logged.
  void Reserve(const Place& place) { Reserve(place->span.view(), place->sender); }
  // The same for a part of such a write, until it has voted. Both return the id of the reservation
  // that the keys have for that sender, or 0.
  uint64_t Reserve(const KeySpan& keys, Sender sender);
  uint64_t EndReservation(const KeySpan& keys, Sender sender);
  bool has_reservations() const { return !reservations_.empty(); }
  // It has committed once the commit point reaches `mark`.
  void OnLogged(Place place, Position mark);
  void OnCommit(Position commit);

  // Whether a read at the commit point would miss a write that was due before it came.
  bool MissesOverdueWrite(const Keys& keys, Instant noted) const;
  // Resumes such a read once those that are logged now have committed, or answers kRetry.
  void AwaitCommit(Held read);
  void Abort() { reads_.GiveUpAll(); }

 private:
  struct Logged {
    Position mark = 0;
    Instant due;
    uint64_t pause_count = 0;
    KeySlots::Key first_key = 0;  // Only to be prefetched.
    Place place;
  };

  struct Reservation {
    bool IsFor(const KeySpan& keys, Sender of) const { return sender == of && span.view() == keys; }

    KeptKeySpan span;
    Sender sender;
    Instant since;
    uint64_t id = 0;
  };

  uint64_t ReservationOf(const KeySpan& keys, Sender sender) const;
  bool KeepsOff(const Keys& keys, Sender sender, Instant now);
  Verdict Judge(const Pending& write) const;
  bool WasUsed(const Pending& write, Instant since) const;
  bool HasPendingWrite(const Keys& keys, Sender sender) const;
  bool WasReservedInTime(const Pending& write) const;

  KeyUses& lane_;
  const Instant began_;
  Instant serving_since_ = began_;
  Past past_;
  // The pending writes that have hashes, and those that have only a span.
  List listed_;
  List spanning_;
  Fifo<Logged> uncommitted_;
  // All of one sender, and one for each of its groups. No other has used their keys since.
  std::vector<Reservation> reservations_;
  WaitQueue<Held> reads_;
};

}  // namespace weir::owner
