#pragma once

#include <functional>
#include <map>

#include "compute/owner/replication/replicator.h"
#include "testing/sim/actors/moment.h"
#include "testing/sim/checks/holding.h"
#include "testing/sim/world/nodes.h"

namespace weir::sim {

// Looks inside the owners and replicas after each of their turns, and fails the run in any state
// from which some further steps and tolerated faults would break a promise. So the nemesis need
// not find those steps as well. It changes nothing.
class Auditor {
 public:
  // `on_moment` must not stop a node at once.
  Auditor(World& world, Cluster& cluster, bool losses_are_noticed,
          std::function<void(const Moment&)> on_moment);
  Auditor(const Auditor&) = delete;
  Auditor& operator=(const Auditor&) = delete;

  // An operator gives up what the range held before that epoch, so its past binds it no more.
  void AcceptLoss(const Descriptor& range, Epoch epoch);

 private:
  // By a pin's snapshot and deadline.
  using PinTimes = std::map<std::pair<uint64_t, uint64_t>, Duration>;

  // One memory node's part in one range.
  struct Copy {
    std::optional<Holding> holding;  // Nothing while the node is down or the replica has failed.
    uint64_t boot_id = UINT64_MAX;
    uint64_t loss_count = 0;
    uint64_t fingerprint = 0;
    Position counted = 0;  // Owners have counted on it for this much of the committed log.
    log::Rank marked;      // What etcd's mark covers.
    log::Rank noted;       // As a witness.
    Position owed = 0;     // It must not vote with less.
    // Of a buried copy: its node's durable journal, and how far owners had counted on its log.
    std::optional<std::pair<uint64_t, log::Rank>> unmarked_burial;
    // What had committed when it was first fenced since its node started, unless it has voted since
    // then. It must not leave quarantine with less.
    std::optional<Position> owed_to_rejoin;
    bool freed = false;    // Ever.
    bool suspect = false;  // Its node may have lost data, perhaps before the range was made.

    // It is a member whose log is empty.
    bool NeverHadIt() const { return holding && holding->empty() && !freed && !suspect; }
    bool Votes() const { return holding && (holding->votes() || (NeverHadIt() && owed == 0)); }
  };

  // One epoch that was won.
  struct Reign {
    size_t compute = 0;
    uint32_t lane = 0;
    log::History adopted;
    std::vector<std::string> adopted_set;
    bool adopted_swap = false;
    Position commit = 0;
    // The end of its newest start record, split or change of the set, and the set there.
    Position reshaped_at = 0;
    std::vector<std::string> set;
    std::vector<log::Witness> witnesses;
    bool sealed = false;  // At the end of its log.
    bool has_served = false;
    Bounds first_keys;  // With those of its join.
    Bounds keys;        // At the end of its log.
    size_t intent_count = 0;
    size_t delivery_count = 0;
    PinTimes pins_due;  // When this owner must have ended each.
  };

  struct Range {
    RangeId id = 0;
    Descriptor first;  // As its first owner adopted it.
    bool joined_away = false;
    log::History committed;  // All that any owner has called so, with every term.
    std::vector<std::string> committed_set;
    Position committed_set_at = 0;
    Epoch promised = 0;  // The highest on any replica.
    std::map<Epoch, Reign> reigns;
    std::vector<Copy> copies;  // By node.

    // How much of the committed log is in that one.
    Position HeldIn(const log::History& history) const {
      return log::CommonPrefix(committed, history);
    }
    bool AllIn(const log::History& history) const {
      return HeldIn(history) == committed.end.position;
    }
  };

  void CreditRegularMarks(Range& range);
  bool HasFreedNote(Range& range, size_t memory);
  Task WatchMark(size_t memory, RangeId id, bool covers_run);
  void WatchOwner(size_t compute, uint32_t lane, const owner::Replicator& log);
  Reign& ReignOf(Range& range, size_t compute, uint32_t lane, const owner::Replicator& log);
  void WatchKeys(Range& range, Reign& reign, const owner::Replicator& log);
  void Commit(Range& range, const owner::Replicator& log);
  // Returns whether the copy has changed.
  bool Refresh(Range& range, size_t memory);
  void OnStart(Range& range, size_t memory);
  void OnChange(Range& range, size_t memory, const Holding& before, const LaneId& holder);

  bool JoinIsOnMajority(const Range& upper) const;
  void Audit(Range& range);
  void CheckBeliefs(Range& range, const owner::Replicator& log);
  // `ticks` are those of the owner's host.
  void CheckPins(const Range& range, Reign& reign, const owner::Replicator& log, Duration ticks);
  void CheckLatestReign(const Range& range);
  void CheckCopy(const Range& range, size_t memory);
  void CheckAdoptable(const Range& range, size_t memory);
  void CheckRefuted(const Range& range, const Holding& stale);
  bool ShowsSuccessorRange(const Range& range, const Holding& stale) const;
  void CheckSplits(const Range& range, size_t memory, const Holding& before);

  void Announce(Phase phase, const Range& range, size_t compute, std::optional<size_t> memory);
  void Fail(const Range& range, std::string_view what);
  bool IsGivenUp(RangeId range, Epoch epoch) const;
  bool TicketWorks(const owner::Follower& follower) const;
  size_t IndexOf(const std::string& memory) const;
  MemoryNode& NodeAt(size_t memory) const { return *cluster_.memories[memory]; }

  World& world_;
  Cluster& cluster_;
  const bool losses_are_noticed_;
  std::function<void(const Moment&)> on_moment_;
  std::map<RangeId, Range> ranges_;
  std::map<RangeId, Epoch> given_up_below_;
  PinTimes pins_made_at_;
};

}  // namespace weir::sim
