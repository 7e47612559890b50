#pragma once

#include <deque>
#include <span>

#include "common/base/check.h"
#include "compute/owner/replication/follower.h"
#include "compute/owner/replication/log_window.h"
#include "compute/owner/replication/witness_keeper.h"
#include "compute/owner/replication/witnesses.h"
#include "compute/owner/takeover/takeover.h"
#include "compute/owner/wait_queue.h"
#include "protocol/log/entries.h"
#include "protocol/topology/set_history.h"

namespace weir::owner {

// A range's log under one epoch: appends records, has the followers copy them, and works out what
// has committed and whether this lane is still the owner.
//
// The writes of one turn of the loop fill one record. The turn's end closes it, and has each
// follower send what its replica lacks. Invariants:
//   1. The commit point never falls, and a majority has held the log up to it. Only the
//      members whose Follower::counts() make up a majority.
//   2. It does not move until a majority holds this epoch's start record. An earlier epoch's record
//      could be on a majority and yet be cut by a log of a higher rank.
//   3. The window has every record of this epoch that has yet to commit.
//   4. Three members have held the log up to the commit point, or a witness has noted it, or etcd
//      has marks that cover it from a majority. So two disks that go back in time cannot take it
//      away unnoticed.
//
// Ownership is confirmed in numbered rounds. Round n is confirmed once a majority has completed a
// verb that was posted after NextRound() returned n. Every majority is one of the Votes of the
// newest replica set in the log, committed or not.
class Replicator {
 public:
  // Called from inside the replicator, so none may destroy it.
  class Listener {
   public:
    // The commit point moved, or there may be room for more writes.
    virtual void OnProgress() = 0;
    // A later epoch has the range. `rival` is empty if unknown.
    virtual void OnDeposed(const LaneId& rival) = 0;
    // No quorum can be regained without a new take-over, at an epoch above `epoch`.
    virtual void OnStuck(Epoch epoch) = 0;

   protected:
    ~Listener() = default;
  };

  // Runs with false if the wait was too long or the range was lost.
  using Waiter = absl::AnyInvocable<void(bool)>;
  static constexpr Duration kPatience = 2s;

  // What the first waiting write of each priority needs.
  using Wants = std::array<std::optional<Need>, 3>;

  // Appends the start record.
  Replicator(Lane& lane, Listener& listener, Adoption adoption);

  // Tells it the range's uses, which it passes on to the replicas for later owners.
  void set_past(const KeyUses::Past& past) { past_ = &past; }

  // At least the size of a record that holds just such a write.
  static size_t SizeOf(std::span<const log::Mutation> mutations, std::string_view outcomes);
  void AppendEntry(const log::Entry& entry, std::span<const log::Mutation> mutations);
  template <class Body>
  void Append(log::Kind kind, const Body& body) {
    CloseWrites();
    Buffer record;
    record.Extend(log::Record::kHeaderSize);
    Encode(record, body);
    WEIR_CHECK(state_.Apply(CloseRecord(record, kind)));
    window_.Append(std::move(record));
    range_news_ = has_news_ = true;
    if (kind == log::Kind::kPin) pinned_at_ = window_.end();
  }

  // All that was appended so far has committed once the commit point reaches this.
  Position appended() const { return window_.end() + (writes_.empty() ? 0 : 1); }
  // What that was just after the last intent was opened.
  Position opened_at() const { return opened_at_; }
  // The uncommitted record with that value of appended(). Nothing more is added to it.
  log::Record RecordAt(Position mark) {
    if (mark > window_.end()) CloseWrites();
    return window_.EndingFrom(mark);
  }
  // Before a marked write: the end of the log, which stays readable for a while.
  Position Mark(uint64_t key_hash) {
    CloseWrites();
    floor_.KeepBriefly(last_mark_ = window_.end(), lane_.loop.now());
    return last_marks_[key_hash % last_marks_.size()] = last_mark_;
  }
  // A lookup has lost its stamp, and will come back for one of the marks.
  void KeepMarks() {
    if (last_mark_ != 0 && last_mark_ >= floor_.highest()) KeepReadable(floor_.highest());
  }
  Position last_mark() const { return last_mark_; }
  // No earlier than that key's.
  Position last_mark(uint64_t key_hash) const { return last_marks_[key_hash % last_marks_.size()]; }
  // May run the waiter at once.
  void AfterCommit(Waiter waiter);
  // Has the replicas apply all that was appended so far as soon as it commits.
  void MarkUrgent() { urgent_ = appended(); }

  // The start record, and every split, pin and change of members or witnesses, has committed.
  bool settled() const { return commit_ >= urgent_; }
  // Retires any other learner. The name is not a member's; if it is empty, there is no learner.
  void SetLearner(const std::string& name);
  // Null if there is none.
  const Follower* learner() const;
  // Requires settled(). The set must differ from the last by one member, or by the learner.
  // After a swap it may also be the same, and must have the two that stay.
  void ChangeReplicas(std::vector<std::string> names, bool swapping);

  // Requires settled().
  void ChangeWitnesses(const log::Witnesses& named);

  // Logs that level once every attached replica has it in its folders; so call it now and then. Any
  // other replica must save it before it attaches.
  void RaiseLevel(uint32_t level);

  uint64_t NextRound();
  // Counts this turn's completions too, so that an answer need not be held until its end.
  bool confirmed(uint64_t round) { return round <= confirmed_round_ || round <= LastConfirmed(); }
  // May run the waiter at once.
  void AfterRound(uint64_t round, Waiter waiter);
  void GiveUpWaiters();

  // While frozen, the commit point stands still. Records are still copied.
  void Freeze(bool frozen);
  bool delayed_by_freeze() const;
  // Keeps a position readable for a second at least.
  void KeepReadable(Position position) { floor_.Keep(position, lane_.loop.now()); }
  Floor& floor() { return floor_; }

  // Whether a quorum follows the log, and has not left it uncommitted for long.
  bool responsive() const;
  // Whether a quorum holds records that wait for etcd, as the third copy and the witnesses are
  // late.
  bool wants_marks() const { return wants_marks_; }
  // The bytes that have yet to commit, unless only a freeze holds them back.
  size_t backlog() const;
  // Whether a quorum has granted room for a write, if it is appended next.
  bool FindRoom(Need need);
  // What keeps a quorum from granting that room; nothing if its grants are just on their way.
  wire::Shortage ShortageFor(Need need) const;
  // Has the followers ask for that room.
  void Want(const Wants& wants);
  // Whether a quorum grants room for what is logged.
  bool quorum_keeps_up() const;
  // The start record has committed.
  bool serving() const { return commit_ >= first_commit_; }
  bool starts_from_sole_copy() const { return sole_copy_ && !serving(); }
  // It has not, and a member in quarantine leaves too few that count.
  bool CannotStart() const;
  Epoch epoch() const { return state_.history.epoch(); }
  Position commit() const { return commit_; }
  // At the end of the log.
  const log::RangeState& state() const { return state_; }
  const Descriptor& range() const { return state_.range; }
  // Whether range() may have changed since the last call.
  bool TakeRangeNews() { return std::exchange(range_news_, false); }
  const log::RetryTable& retries() const { return state_.retries; }
  // In any role. None is ever removed.
  const std::deque<Follower>& followers() const { return followers_; }

  const SetHistory& former_sets() const { return former_sets_; }

  // The members that an operator has declared lost.
  size_t CountLost() const;

  // For followers and witnesses.
  Position HeldByQuorumWithout(const std::string& node) const;
  bool IsConfirmed(uint64_t round) const;
  // For so long at least, no request has come, by any node's clock. 0 if it is too short to matter.
  Duration UnusedFor() const {
    if (past_ == nullptr || past_->used_at() > lane_.loop.now() - 5ms) return 0ns;
    const Duration age = lane_.loop.now() - past_->used_at();
    return age - age / 1000;
  }
  const log::History& history() const { return state_.history; }
  const LogWindow& window() const { return window_; }
  Duration age() const { return lane_.loop.now() - began_; }
  Position first_commit() const { return first_commit_; }
  Position urgent() const { return urgent_; }
  uint64_t round() const { return round_; }
  // The floor waits for any pin to commit, so that each replica applies the pin first; also for one
  // that a split has passed on. Without pins it rises even before the start record commits, as that
  // may need a repair that waits for it.
  log::Progress progress() {
    const bool may_rise = settled() || (state_.pins.empty() && commit_ >= pinned_at_);
    return {commit_, may_rise ? floor_.At(commit_, lane_.loop.now()) : 0};
  }
  // Has the log name the node's present identity. Returns a position by which it does.
  Position Enrol(const std::string& node, const wire::Continuity& continuity);
  Position held_by_all() const;
  const Wants& wants() const { return wants_; }
  // With which to ask for room for the record that starts there.
  wire::Priority PriorityAt(Position position) const;
  const Follower* SourceFor(const Follower& follower, Position target) const;
  // Whether writes commit without it.
  bool CanSpare(const Follower& follower) const;
  void OnFollowerProgress() { ScheduleTurnEnd(); }
  void OnFollowerChanged();
  void OnOutranked(Epoch epoch, const LaneId& rival);
  // The record may be damaged in the window, which a new take-over does without.
  void OnRecordRejected() { listener_.OnStuck(epoch()); }

 private:
  log::Record CloseRecord(Buffer& record, log::Kind kind);
  void CloseWrites();
  bool CompleteIsDue() const;
  void ScheduleTurnEnd() {
    has_news_ = true;
    news_.Schedule();
    ScheduleSends();
  }
  // Enough for new writes and rounds, which neither commit anything nor make room.
  void ScheduleSends() {
    if (!std::exchange(turn_end_scheduled_, true)) JoinTurn();
  }
  void JoinTurn();
  void TakeNews();
  void EndTurn();
  void AdvanceQuorum();
  Position HeldByThree() const;
  // As far as invariants 1 and 4 allow.
  Position Committable() const;
  bool ThirdCopyIsLate(Position committable);
  uint64_t LastConfirmed();
  void TrimWindow();
  void OnIdle();
  void OnRivalTimeout();
  size_t CountQuarantined() const;
  void LookForLostNode();
  // Whether the members that pass have most of the votes, whether they count or not.
  template <class Test>
  bool HaveMostVotes(Test test) const;
  // The highest value that a majority of the followers has reached, and whether a majority passes.
  template <class Measure>
  uint64_t OnMajority(Measure measure) const;
  template <class Test>
  bool OfMajority(Test test) const;

  bool turn_end_scheduled_ = false;  // First, as the followers have this line prefetched.
  bool has_news_ = false;
  bool wants_marks_ = false;
  Lane& lane_;
  Listener& listener_;
  const KeyUses::Past* past_ = nullptr;
  log::RangeState
      state_;  // At the end of the log, with the writes of the open record in its retry table.
  LogWindow window_;
  Buffer writes_;  // The record being filled.
  log::EntryCoder coder_;
  size_t record_size_expected_ = kKiB;
  std::deque<Follower> followers_;
  Witnesses witnesses_{lane_, *this};
  Wants wants_;
  Instant began_;
  SetHistory former_sets_{began_};
  const bool sole_copy_;

  Position commit_;
  Position opened_at_ = 0;
  Position last_mark_ = 0;
  Position first_commit_ = 0;  // The end of the start record.
  Position enrolled_at_ = 0;   // The end of the last identity record, or of the start record.
  Position urgent_ = 0;        // See MarkUrgent().
  Position pinned_at_ = 0;     // The end of the last pin record.
  bool frozen_ = false;
  bool range_news_ = false;
  Instant appended_at_;
  Instant uncommitted_since_;  // Since the last progress, or since there has been any to make.
  WaitQueue<Waiter> commit_waiters_;
  // The third copy is late unless it holds the log this far by then.
  Position third_target_ = 0;
  Instant third_due_;
  float late_share_ = 0;  // Of the last few commits, those that it has missed.
  // The latest member, and the end of a record by which the set has it.
  const Follower* newcomer_ = nullptr;
  Position newcomer_added_at_ = 0;

  uint64_t round_ = 1;
  bool round_posted_ = false;
  uint64_t confirmed_round_ = 0;
  WaitQueue<Waiter> round_waiters_;

  Floor floor_;
  std::array<Position, 64> last_marks_{};

  Epoch rival_epoch_ = 0;
  LaneId rival_;
  io::Deferred news_;
  io::Deferred turn_end_;
  io::Timer idle_timer_;
  io::Timer third_timer_;
  io::Timer rival_timer_;
  io::Timer lost_log_timer_;
  io::Timer lost_node_timer_;
  WitnessKeeper witness_keeper_{lane_, *this};
};

}  // namespace weir::owner
