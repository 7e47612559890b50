#pragma once

#include <mutex>

#include "memory/replica/contents.h"
#include "memory/replica/feed/log_recorder.h"
#include "memory/replica/maintenance/purge_progress.h"
#include "memory/replica/maintenance/reclaim_policy.h"
#include "memory/replica/restart/checkpoints.h"
#include "memory/replica/restart/stored.h"
#include "memory/replica/writes/inbox.h"
#include "protocol/log/removal_mark.h"
#include "protocol/wire/digest_calls.h"

namespace weir::replica {

// One memory node's copy of one range. Lock it around every call. Only event loops take the lock,
// never a verb thread or a job. A range's lock may be held while taking its child's, and an empty
// one's while taking that of the range from which a recovery founds it.
//
//   WRITE -> Inbox -> the log's tail -> (committed) applied to the tree -> flushed -> checkpoint
//
// Invariants:
//   1. While the node runs, the promised epoch never falls, and only the ticket and the segments of
//      the last granted fence work.
//   2. Only committed records are applied, and only unapplied ones are ever cut.
//   3. The saved checkpoint and the journal from the offset in its note restore all that was
//      durable. Where that is in doubt, the replica is forgetful: see wire::Standing.
//   4. It leaves quarantine only on an owner's word, or by resuming from a clean stop. A new copy
//      has the standing that quorum::Judge() gave its absence.
//
// replica.cc has what owners and peers ask of it; replica_storage.cc has recovery, maintenance and
// repair; replica_credence.cc has what comparisons find.
class Replica {
 public:
  Replica(Node& node, RangeId id) : node_(node), id_(id), inbox_(node, id) {}

  void lock() {
    mutex_.lock();
    if (resting_) EndRest();
  }
  bool try_lock() {
    if (!mutex_.try_lock()) return false;
    if (resting_) EndRest();
    return true;
  }
  void unlock() {
    // Here, since contents change and are replaced in many ways.
    const ReplicaSets::Members none;
    node_.replica_sets.Change(counted_set_, contents_ ? contents_->state().range.replicas : none);
    mutex_.unlock();
  }

  RangeId id() const { return id_; }
  wire::Standing standing() const;
  Epoch promised() const { return promised_; }
  // Who holds that promise; no one if it is from before a restart or a split.
  const LaneId& holder() const { return holder_; }
  // Why it is out of service; empty if it is not.
  const std::string& failure() const { return failure_; }
  // Null if it is empty.
  Contents* contents() { return contents_ ? &*contents_ : nullptr; }
  const Inbox& inbox() const { return inbox_; }
  // Of its last Discard; empty if there was none.
  const std::string& removal_mark() const { return removal_mark_; }
  // Whether it is empty, and knows that it may not always have been.
  bool forgotten() const { return !contents_ && (forgotten_ || !removal_mark_.empty()); }
  bool Honours(const wire::Ticket& ticket) const {
    return ticket_ != 0 && ticket.handle == ticket_;
  }

  wire::Fence::Reply Fence(const wire::Fence& fence);
  // A request may have come then, which an owner has committed or confirmed by this copy.
  void NoteUse(Instant time) { used_at_ = std::max(used_at_, time); }
  // Just after a fence. 0 if it has seen no use since the node's start, as it may have before.
  Duration UnusedFor(Instant now) const {
    return used_at_ == Instant::min() ? 0ns : std::max(now - used_at_, 0ns);
  }
  // For a failed replica that the owner has replaced. It gives up what only the
  // journal holds, and so counts as having lost writes from the next start on.
  void GiveUp(const wire::Fence& fence);
  // Takes in what the owner has written, and applies what is committed.
  void Absorb(log::Progress progress = {});
  // The rest of this group requires contents.
  wire::Room Grant(const wire::Grant& request, Instant now, Task on_news);
  void ReturnSegments();
  void SetHeldByAll(Position position) { held_by_all_ = position; }
  // The two steps of leaving quarantine. The first goes into the journal.
  void ClearForgetful();
  void JournalApplied();
  void Resume() {
    EndQuarantine();
    resumed_ = true;
  }
  void EndQuarantine() { standing_ = wire::Standing::kVoter; }

  // Whether these hold a split that would make no copy of its upper keys.
  bool SplitWouldDropKeys(std::string_view records);
  // Adds a copy of a peer's records. ResourceExhausted if the pool has no room.
  absl::Status AddFetched(std::string_view records);
  // Replaces all it holds. It must take no records until that is durable().
  void Replace(log::RangeState state, std::shared_ptr<const store::FileSet> files);
  bool durable() const { return !replaced_ || checkpoints_.saved(); }
  // Whether it has been replaced, and has taken no record from an owner since.
  bool freshly_replaced() const { return freshly_replaced_; }
  // By a checkpoint that came with damage, which it still has.
  bool freshly_copied_damage() {
    return freshly_replaced_ && copied_damage_ && contents_->tree().Stats().damaged;
  }
  // For as long as that lasts. They would take the disk from it, and replace files that a later
  // checkpoint of its source may share.
  void PutOffMerges(std::weak_ptr<const void> catch_up) { catch_up_ = std::move(catch_up); }
  bool puts_off_merges() const { return !catch_up_.expired(); }
  // Becomes empty. `done` runs under the lock once that is durable, or with false if the replica
  // fails. Returns false, with no effect, while a range that was split off depends on this one.
  [[nodiscard]] bool Discard(std::string removal_mark, absl::AnyInvocable<void(bool)> done);
  // Carries out a wire::Bury.
  void Bury(const log::RemovalMark& removal_mark);
  // The checkpoint that peers are copying, kept for a while after each call. Null if there is none.
  const Checkpoints::Saved* Export(Instant now, bool may_begin);
  // The log is kept for that peer from this position on, rather than from the checkpoint's.
  void SetExportedLogFrom(Position position) { exported_log_from_ = position; }

  // For a peer's repair: where the files stand, if that is from `position` on and within the
  // peer's history. If they are behind, it has them flushed.
  std::optional<Position> LendFiles(const log::History& history, Position position);

  const wire::Credence& credence() const { return credence_; }
  void Judge(const Bounds& keys, wire::JudgeRows::Finding finding);
  // Some of its rows come from that copy from now on, or all of them after a Replace().
  void ShareCredence(const wire::Credence& source);
  void ReplaceCredence(const wire::Credence& source);

  // Keeps the later of the two notes, and returns that.
  wire::ComparisonNote NoteComparison(const wire::ComparisonNote& note, Instant now);

  // For the Purger.
  PurgeProgress& purge_progress() { return purge_progress_; }
  const store::FileSet* merge_inputs() const { return merge_inputs_.get(); }
  bool save_pending() const { return checkpoints_.save_pending(); }
  std::optional<Position> saved_position() const {
    return checkpoints_.saved() ? std::optional(checkpoints_.saved()->mark.position) : std::nullopt;
  }

  void Fail(const absl::Status& cause);
  wire::ReplicaSummary Summary();

  // Recovery, before any loop runs.
  void Restore(const CheckpointNote& note, std::optional<log::RangeState> state,
               store::Checkpoint checkpoint);
  // At any time, but before anyone else knows of it.
  void Restore(const MarkArchive::Entry& entry);
  void Replay(journal::Offset offset, const journal::Entry& entry);
  void MarkForgetful();
  // The journal lacked entries below `end`, which was noticed at `offset`.
  void ReplayGap(journal::Offset offset, journal::Offset end);
  // After the loops have stopped. A replica that is forgetful must still be so at the next start.
  void PrepareToStop();

  // JobScheduler. A job is done without the lock, between its Begin and its End.
  struct Survey {
    std::optional<journal::Offset> journal_needed_from;
    uint64_t unflushed_bytes = 0;
    uint64_t saved_log_bytes = 0;  // Kept for peers alone.
    store::TreeStats tree;
    ReclaimPolicy::Wishes tidying;
    bool can_flush = false;
    bool flush_due = false;
    bool flush_awaited = false;    // By a checkpoint or a repair, however little there is to flush.
    uint64_t journal_overdue = 0;  // How far beyond its limit it keeps journal that a flush frees.
    bool flushing = false;
    bool can_merge = false;
    bool can_rebuild = false;  // Its files are damaged, and nothing is in the way.
    bool wants_another_look = false;
    PurgeProgress::Stage purge_stage = {};
  };
  struct Work {
    std::unique_ptr<store::Job> job;  // Null if there turned out to be nothing to do.
    uint64_t generation = 0;
  };
  struct Rebuilding {
    std::shared_ptr<store::Rebuild> rebuild;
    Position position = 0;  // Of the files that it replaces.
    uint64_t generation = 0;
  };
  struct Saving {
    Checkpoints::Saved checkpoint;
    uint64_t generation = 0;
  };

  // `journal_end` must have been read before the lock was taken.
  Survey Inspect(Instant now, journal::Offset journal_end, uint64_t journal_lag_max = UINT64_MAX,
                 bool disk_tight = false);
  // Whether it is in service, and has yet to save what the journal has of it below that offset.
  bool NeedsJournalBelow(journal::Offset offset);
  // If it is empty and has nothing to save or to report, it leaves Node::All() until its lock is
  // next taken.
  bool Rest();
  // Without contents there is no checkpoint to hold a promise, so it is carried along in the
  // journal. Returns the offset from which the journal is needed for that.
  std::optional<journal::Offset> CarryPromise(uint64_t journal_lag_max);
  Work BeginFlush();
  void EndFlush(Work work);
  Work BeginMerge(bool sweep);
  Work BeginRewrite();  // A merge, for a purge.
  void EndMerge(Work work);
  std::optional<Saving> BeginSave();
  void EndSave(Saving saving);
  // In place of an End, for a job that is to be done again.
  void AbandonFlush();
  void AbandonMerge() { EndMerge({}); }
  void AbandonSave();
  void SaveAgain();
  // Of a freed replica whose checkpoint is saved, and has yet to be archived.
  std::optional<MarkArchive::Entry> ArchiveEntry() const;
  std::optional<MarkArchive::Entry> BeginArchiving();
  void EndArchiving(bool archived) { checkpoints_.EndArchiving(archived); }
  // Whether the files reach that position, which is applied. If not, they soon will.
  bool FlushTo(Position position);
  // Nothing if something has come in the way since the survey.
  std::optional<Rebuilding> BeginRebuild();
  // Its output takes effect after a flush, once the reads below its position have ended.
  void EndRebuild(const Rebuilding& rebuilding);
  // Why the rebuild makes no progress; empty if it does.
  // The peers are those that cannot read the keys at which it waits either.
  void SetRepairObstacle(std::string obstacle, std::vector<std::string> damaged_peers = {}) {
    repair_obstacle_ = std::move(obstacle);
    damaged_peers_ = std::move(damaged_peers);
  }
  // Whether some members are gone, and all others are damaged where its repair waits.
  bool IsBestLeft(const std::vector<std::string>& gone) const;
  // Whether the job's result would be of no use any more.
  bool Outdated(const Work& work) const { return work.generation != generation_; }
  bool Outdated(const Rebuilding& rebuilding);

 private:
  // The latest entry lies between `from` and `to`. Until it is durable, an earlier one is needed.
  struct CarriedPromise {
    journal::Offset needed_from = 0;
    journal::Offset from = 0;
    journal::Offset to = 0;
  };

  struct LastGrant {
    Instant at;
    uint64_t size_wanted = 0;
  };

  bool IsOutdated(const wire::Fence& fence) const;
  void Revoke();
  void Demote(wire::Standing standing_max);
  wire::Standing JudgeAbsence(const log::RangeState& state) const;
  void DrainInbox();
  void ApplyCommitted();
  void OnApplied(const log::Record& record, const pool::Block& block);
  void OnSplit(Contents child);
  Contents Open(log::RangeState state, std::shared_ptr<const store::FileSet> files);
  void Become(Contents contents, wire::Standing standing);
  void EndDiscards(bool durable);
  void Found(const Descriptor& range, const log::Phase& phase);
  // It stays empty if the ancestor's copy cannot give it the keys, or not yet.
  void FoundFrom(RangeId ancestor, const Descriptor& range, const log::Phase& phase);
  void Promise(Epoch epoch);
  void JournalPromise();
  void PassOnDispute(const Bounds& keys);
  void SetCredence(wire::Credence credence);
  void ReplayCredence(std::string_view bytes);
  // Whether all its keys have been confirmed in turn, with these.
  bool CountConfirmed(const Bounds& keys);
  void Journal(EntryKind kind, std::string bytes);
  // Copies records into the pool. If that is full, the heap takes a few, or all while recovering
  // or while no flush could free anything of this replica's.
  absl::Status AddCopy(std::string_view records);
  void EndRest();
  void TrimLog();
  bool CanRebuild();
  void InstallRebuilt(Position position);
  journal::Offset journal_end() const { return node_.journal ? node_.journal->end() : 0; }

  Node& node_;
  const RangeId id_;
  std::mutex mutex_;

  wire::Standing standing_ = wire::Standing::kEmpty;  // Never kUnvouched: see standing().
  bool resumed_ = false;    // Its copy has voted since the start, on the token of a clean stop.
  bool forgotten_ = false;  // It is empty, and a fence or the journal has said so.
  Epoch promised_ = 0;
  std::optional<CarriedPromise> carried_;
  std::optional<journal::Offset> given_up_at_;  // The end of the entry that says so.
  LaneId holder_;
  // The epoch and the serial of the last fence that was granted with one.
  std::pair<Epoch, uint64_t> last_fence_;
  pool::Handle ticket_ = 0;
  Instant used_at_ = Instant::min();
  bool in_take_over_ = false;  // The ticket is a take-over's, and has asked for no size yet.
  std::string failure_;
  std::string removal_mark_;
  std::vector<absl::AnyInvocable<void(bool)>> discards_;  // Waiting for the next checkpoint.

  Inbox inbox_;
  LastGrant last_grant_;
  std::optional<Contents> contents_;
  ReplicaSets::Members counted_set_;
  uint64_t generation_ = 0;  // Counts replacements of the contents.
  bool replaced_ = false;
  bool freshly_replaced_ = false;
  bool copied_damage_ = false;
  std::weak_ptr<const void> catch_up_;
  pool::Block copies_;  // Where fetched and replayed records go.
  size_t copies_used_ = 0;
  Position held_by_all_ = 0;

  LogRecorder recorder_{node_.log_archive, id_};
  Checkpoints checkpoints_;
  journal::Offset replay_from_ = 0;
  Position memtable_rotated_at_ = 0;
  Position flushed_at_ = 0;      // Counting the flush under way.
  Position flushed_before_ = 0;  // Without that one.
  Position flush_wanted_ = 0;
  bool flushing_ = false;
  std::shared_ptr<const store::FileSet> merge_inputs_;  // The files at the running merge's start.
  bool resting_ = false;
  ReclaimPolicy reclaim_policy_;
  std::optional<Checkpoints::Saved> exported_;
  Position exported_log_from_ = 0;
  Instant export_ends_;
  std::string repair_obstacle_;
  std::vector<std::string> damaged_peers_;
  PurgeProgress purge_progress_;
  wire::Credence credence_;
  std::vector<RangeId> split_off_;  // Since this node started.
  // The keys below this have been confirmed since rows last came from a peer or went to one.
  std::string confirmed_to_;
  wire::ComparisonNote comparison_note_;
  Instant comparison_noted_at_;
};

}  // namespace weir::replica
