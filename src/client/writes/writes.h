#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "client/allowance.h"
#include "client/routing/dispatcher.h"
#include "client/writes/deadlines.h"
#include "client/writes/fork.h"
#include "client/writes/patient_parties.h"
#include "client/writes/turns.h"
#include "common/base/slab.h"

namespace weir::client {

// Numbers a client's writes and retries them, so that each is applied at most once and those of one
// group in the order of issue. See wire::Write for what owners do with the numbers.
//
// A chain is the unresolved writes of one group. The floor is the lowest number that is still
// awaited; every attempt carries it, and a range that has logged it refuses all lower numbers.
// Behind a patient party a chain may Fork, and each branch is then a chain.
// Writes across groups have a chain for each party and home, and take Turns before they join it.
//
// 1. Numbers rise along each chain, and every attempt names the write before it in the chain.
// 2. A write leaves its chain only once it cannot land behind a later one: it was acknowledged,
//    every attempt was refused, or the floor that later attempts carry has passed it.
// 3. A write gets a new number only if every attempt under the old one was refused.
// 4. Every attempt at a write with a lease::Birth says when it is due. If that cannot be said, the
//    write is refused; if an earlier attempt may have been logged, further ones only find that out.
// 5. A range delete is in the chain of its first key only. So it is not sent until the floor has
//    passed the writes that had ended as unknown, and writes to its keys wait likewise for it.
//    So do writes to any group of a write across groups that has ended so.
class Writes {
 public:
  Writes(io::Loop& loop, Dispatcher& dispatcher, lease::Origin* origin);
  ~Writes();

  // Requires steps that passed wire::Validate(), and a share of their SizeOf().
  Ticket Start(std::span<const Operation> steps, Allowance::Share share, Completion& to,
               uint64_t tag, bool is_marked = false);
  static size_t SizeOf(std::span<const Operation> steps);

  // For a read: all writes that are started from now on get higher numbers.
  uint64_t NumberForRead() {
    if (wall_time_turn_ != loop_.now()) ReadClock();
    return last_number_ = std::max(last_number_, NumberByClock());
  }
  uint64_t client() const { return client_; }

  // Unlike a ticket, it may outlast its write.
  struct Reference {
    Ticket place = 0;
    uint64_t serial = 0;
  };
  Reference ReferenceTo(Ticket ticket) const;
  // Whether it has ended, or is on its way to that lane. If not, its end wakes the dispatcher.
  bool MayBeFollowed(Reference reference, const Link* link);
  // 0 if it has ended.
  uint64_t NumberOf(Reference reference) const;

  PatientParties& patient_parties() { return patient_parties_; }

 private:
  class Write;

  // Null if it has ended.
  Write* Find(Reference reference) const;
  void NoteUnknown(const Write& write);
  void ForgetUnknown(const Write& write);
  // The number that the floor must pass before a write of these steps is sent.
  uint64_t BarrierFor(std::span<const Operation> steps) const;
  bool FloorHasPassed(uint64_t number) const;
  void RaiseNumbersPast(std::string_view stale_detail);
  void Begin(Write& write);
  // False if it needs no turn.
  bool LineUp(Write& write);
  void FollowChainsOf(uint64_t group, const Write& write);
  // While its party's lines move, a write that awaits its turn is kept from the dispatcher's
  // reviews, whose work would else grow with the square of a batch.
  void ParkIfMoving(Write& write);
  void BeginParked();
  void UnparkStalled();
  // Numbers the write, and adds it to its chain.
  void Join(Write& write);
  // Before the write joins its chain.
  void ChooseBranch(Write& write);
  bool EndsWithLoad(uint64_t chain) const;
  bool AwaitsOtherBranch(const Write& write);
  void LeaveFork(const Write& write);
  // A guess at wire::RecoveryOf() the key's range. Its owner corrects a wrong one.
  uint64_t RecoveryAt(std::string_view key) const;
  void NoteRecovery(std::string_view key, uint64_t recovery);
  void ReadClock();
  uint64_t NumberByClock() const { return wall_time_ + clock_offset_; }
  void Number(Write& write);
  void Unlist(Write& write);
  void Renumber(Write& first);
  void Remove(Write& write);
  void Unchain(Write& write);
  void AdvanceFloor();

  io::Loop& loop_;
  Dispatcher& dispatcher_;
  const uint64_t client_;
  lease::Origin* const origin_;
  std::optional<Deadlines> deadlines_;  // With an origin.
  PatientParties patient_parties_;
  uint64_t last_number_ = 0;
  uint64_t wall_time_ = 0;  // Read once a turn, and once more for each frame.
  Instant wall_time_turn_ = Instant::min();
  uint64_t clock_offset_ = 0;
  uint64_t started_count_ = 0;
  uint64_t turn_count_ = 0;
  uint64_t attempt_count_ = 0;
  Slab<Write> unresolved_;
  // The ends of a list of them by number. The lowest is still awaited, and its number is the floor.
  Write* lowest_ = nullptr;
  Write* highest_ = nullptr;
  size_t unknown_count_ = 0;  // Of those that have ended as unknown.
  // The end of each chain, by its group's hash plus its branch. A collision only makes a write
  // wait.
  absl::flat_hash_map<uint64_t, Write*> chain_ends_;
  absl::flat_hash_map<uint64_t, Fork> forks_;  // By the hash of their group.
  absl::flat_hash_map<RangeId, uint64_t> recoveries_;
  bool any_awaits_branch_ = false;
  Turns turns_;
  struct Parked {
    absl::flat_hash_map<Turns::Serial, Write*> writes;
    Instant progress = Instant::min();  // At the timer's last look.
  };
  absl::flat_hash_map<uint64_t, Parked> parked_;  // By party.
  io::Timer parked_timer_{loop_, [this] { UnparkStalled(); }};
  // The highest numbers that have ended as unknown.
  uint64_t last_unknown_ = 0;
  uint64_t last_unknown_erase_ = 0;
  Bounds unknown_erased_;  // Spans all such range deletes that the floor has yet to pass.
  // For the groups of such writes across groups, until the floor has passed them.
  absl::flat_hash_map<uint64_t, uint64_t> last_unknown_in_group_;
  std::vector<Outcome> outcomes_;
};

}  // namespace weir::client
