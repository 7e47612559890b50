#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <vector>

#include "common/base/fifo.h"
#include "compute/owner/expiry/range_time.h"
#include "compute/owner/pool.h"
#include "compute/owner/reads/reads.h"
#include "compute/owner/refusals.h"
#include "compute/owner/scrub/agreement_check.h"
#include "compute/owner/transactions/inquirer.h"
#include "compute/owner/writes/acknowledgments.h"
#include "compute/owner/writes/admission.h"
#include "compute/owner/writes/attempt.h"
#include "compute/owner/writes/clear_limit.h"
#include "compute/owner/writes/horizon.h"
#include "compute/owner/writes/key_states.h"
#include "compute/owner/writes/reads_ahead.h"
#include "compute/owner/writes/siding.h"
#include "compute/owner/writes/transaction.h"

namespace weir::owner {

// One range's write path. An attempt is matched against earlier ones, admitted, put in order,
// logged, and answered on commit. A blind write that need not wait does all that where it lies.
//
// A write that must read its keys blocks its group: it waits for earlier writes to those keys to
// commit, reads, and is then logged with its outcomes. The writes that queue behind it share one
// such batch. A counter that was incremented lately needs neither the wait nor the read. A write
// that sets a time to live blocks its group likewise, until the replicas have told the time.
//
// A long write has a batch to itself. Blind writes pass it, unless it reads their keys.
//
// A transaction across groups takes this path once at its home, and twice in each other group: as a
// Prepare, and as a Finish. Whatever must wait for a lock, a vote or a reader's stop of the time
// does so on the Siding.
class Writes final : Siding::Host {
  struct Group;

 public:
  // What those of one lane share.
  struct Shared {
    explicit Shared(Lane& lane)
        : messenger(lane.loop, lane.options.lane_id.address),
          intake(lane.loop),
          values(lane.options.shares.values) {}

    Messenger messenger;
    Pool<KeptAttempt> attempts;
    Intake intake;
    ValueCache values;
    Pool<Group> groups;
    // Of the write that is being logged.
    std::vector<log::Mutation> mutations;
    Buffer outcomes;
    Buffer bodies;  // As in log::Entry.
  };

  Writes(Lane& lane, Shared& shared, Replicator& log, RangeTime& time, Reads<wire::Lookup>& lookups,
         KeyUses::Range& uses);
  ~Writes();

  // It may take what the attempt owns.
  void Submit(Attempt& write);
  // Answers what has committed, and admits what there is room for.
  void OnProgress();
  // Answers all that is waiting, and the range's lookups, as it is lost.
  void Abort();

  std::vector<wire::StuckTransaction> StuckTransactions() const;
  Locks& locks() { return locks_; }
  Coordinator& coordinator() { return coordinator_; }
  KeyStates& keys() { return keys_; }
  Admission& admission() { return admission_; }
  // For a lookup of the key with that hash: see wire::Lookup.
  uint64_t SlackOf(uint64_t hash) {
    return std::min(keys_.recent_keys().Slack(hash, log_.commit()), time_.slack());
  }

 private:
  using Kept = Pool<KeptAttempt>::Pointer;

  // Of a group's batch. It goes from each stage to a later one, but from a pause back to kDeciding.
  // A Prepare that locks first goes back from there to kReading, once.
  enum class Stage : uint8_t {
    kDue,  // It begins at the end of this turn.
    kAwaitsCommit,
    kReading,
    kDeciding,
    // The pauses.
    kAwaitsClocks,
    kAwaitsWorker,
    kAwaitsPace,
    kAwaitsRoom,
  };

  struct Group {
    Group(Writes& its_writes, uint64_t its_name) : writes(its_writes), name(its_name) {}

    // Fetches what the first write that ever queued here will need, as it is mostly the only one.
    static void Foresee(const void* group);

    void Move(Stage from, Stage to) { WEIR_CHECK(std::exchange(stage, to) == from); }
    LongWrite* long_write() { return queue.front()->long_write.get(); }
    KeptAttempt& undecided() const { return *queue.items()[decided_count]; }
    Values& values() { return long_write() != nullptr ? long_write()->values : shared_values; }

    Writes& writes;
    const uint64_t name;  // A hash. Groups that share one only wait for each other.
    const void* first_place = nullptr;
    KeySlots::Key first_key = 0;
    Stage stage = Stage::kDue;
    rpc::Code failure = rpc::Code::kOk;
    Refusal why = Refusal::kUnread;
    bool has_damage = false;  // It fails only the writes that need a value which is unknown.
    // This batch: how many of the queue it covers, and the values that they need. Those point into
    // the writes, which therefore stay until the batch is over.
    uint32_t batch_size = 0;
    uint32_t decided_count = 0;
    uint32_t reads_started = 0;
    uint32_t reads_pending = 0;
    Fifo<Kept, 1> queue;
    Values shared_values;
    KeyStates::Reading reading;
    Quota::Charge value_memory;
    ReadsAhead reads_ahead;  // For the next batch.
  };

  Kept Keep(Attempt& write) { return shared_.attempts.Make(std::move(write)); }
  bool AnswerIfLogged(const Attempt& write);
  bool RefuseIfOutOfPlace(const Attempt& write, bool as_refusal = false);
  bool RefuseIfReadOnly(const Attempt& write);
  bool RefuseIfLate(const Attempt& write);
  Admission::Applicant ApplicantFor(Attempt& write);
  std::span<const log::Mutation> MutationsOf(const Attempt& write);
  bool NeedsClocks(const Attempt& write) const;
  void Admit(Attempt& write);
  void AwaitAdmission(const Admission::Applicant& applicant, Attempt& write);
  bool MayPass(Group& group, const Attempt& write);
  bool AwaitsPredecessor(const Attempt& write) const;
  void Queue(Attempt& write);
  void Enqueue(Kept kept) override;
  void ReadAhead(Group& group, const Attempt& write);
  void TurnAway(const Attempt& write, rpc::Code code, Refusal why);
  void Fail(const Attempt& write, rpc::Code code, std::string_view detail);
  void LogRefusal(const Attempt& write);
  void CheckMayLand(const Attempt& write, std::string_view key) const;
  void Log(Attempt& write, std::span<const log::Mutation> mutations, std::string_view outcomes,
           KeyStates::Reading* reading = nullptr);
  void LogClear(Attempt& write, const Effect& effect);
  void Acknowledge(Item to, std::string_view outcomes);
  void Refuse(Item to, Refusal why);
  void CountResults();
  bool HasRoomForResult(const Attempt& write, size_t size) const;
  bool HasRoomToWait(const Attempt& write);
  void BeginWait(const Attempt& write);
  void EndWait(const Attempt& write);

  template <class Visit>
  static void ForEach(const std::vector<Group*>& groups, Visit visit);
  void BeginDueBatches();
  void BeginBatch(Group& batch);
  void FormBatch(Group& batch);
  bool MayReadAtOnce(Group& batch);
  void RefuseBatch(Group& batch, size_t size);
  void StartReads(Group& batch);
  void LookUp(const HashedKey& key, bool presence_only, Reads<wire::Lookup>::Done done,
              Reads<wire::Lookup>::Subject subject = {});
  void OnRead(Group& batch, Values::Entry& entry, const Reads<wire::Lookup>::Result& result);
  void ReadPresence(Group& batch, Values::Entry& entry);
  // Decides the batch's writes, from the stage in which it has waited.
  void Resume(Group& batch, Stage from);
  // Of the first undecided write. Returns kDeciding, unless the batch must pause.
  Stage Decide(Group& batch);
  // Nothing if the write need not wait for the unforeseen bytes before it to commit.
  std::optional<Stage> KeepPace(Group& batch, bool clears);
  void AwaitClocks(Group& batch, Moment since);
  Stage AwaitTime(Group& batch, UnixMs deadline, TimeSpan now);
  Stage LogIfRoom(Group& batch, const Effect& effect, TimeSpan now);
  Stage LogAndReuse(Group& batch, Effect&& effect, TimeSpan now);
  void EndBatch(Group& batch);
  bool HasWaitedTooLong(const Attempt& write) const override {
    return PatienceLeft(write) <= 0ns || (write.tag != 0 && WouldVoteTooLate(write));
  }
  Duration PatienceLeft(const Attempt& write) const;
  void CountUnforeseen(size_t size);

  // In transactions/stages.cc.
  void OnLockWait();
  bool MeetsTransaction(const Attempt& write) const;
  bool RefuseIfBelowLevel(const Attempt& write);
  void AdmitAcross(Attempt& write);
  void OnIntake(Attempt& write, rpc::Sheddable sheddable, Intake::Verdict verdict);
  void BeginAcross(Attempt& write);
  void ReadWhileVoting(const Attempt& write);
  bool AwaitsVotes(const Attempt& write) const override;
  bool WouldVoteTooLate(const Attempt& write) const;
  Refusal WhyWaitEnds(const Attempt& write) const {
    return WouldVoteTooLate(write) ? Refusal::kOvertaken : Refusal::kLocked;
  }
  // Of the first undecided write. Null if it has been refused instead.
  Kept TakeAside(Group& batch);
  Demand DemandOf(Attempt& write, const Values& values) const;
  // Nothing if the write may go on to be evaluated.
  std::optional<Stage> HeedTransactions(Group& batch);
  // Of a Prepare. Nothing once the log's time has reached all its keys' deadlines that have passed.
  // It sets `time` to the range's, if any of them has a deadline.
  std::optional<Stage> ExpireKeys(Group& batch, const Demand& demand, UnixMs& time);
  bool MayLockFirst(Group& batch) const;
  void ReadUnderLock(Group& batch);
  void VoteUnderLock(Group& batch);
  // Its keys are in the shared bodies. Nothing if the Prepare has been refused instead.
  std::optional<wire::Vote> VoteOf(Group& batch, const Demand& demand, UnixMs time);
  Stage Open(Group& batch, const Demand& demand);
  Stage Close(Group& batch);
  void LogLinked(const Attempt& write, log::Entry entry, std::span<const log::Mutation> mutations);

  Lane& lane_;
  Shared& shared_;
  Replicator& log_;
  RangeTime& time_;
  Reads<wire::Lookup>& lookups_;
  KeyUses::Range& uses_;
  Coordinator coordinator_{lane_, shared_.messenger, log_,
                           [this](uint64_t tag) { siding_.Wake(tag); }};
  Locks locks_{lane_.loop, [this] { OnLockWait(); }};
  Inquirer inquirer_{lane_.loop, shared_.messenger, log_.state(), locks_};
  Siding siding_{lane_.loop, *this};
  Admission admission_;
  Acknowledgments uncommitted_;
  KeyStates keys_;
  ClearLimit clear_limit_;
  absl::flat_hash_map<uint64_t, Pool<Group>::Pointer> groups_;  // By name.
  std::vector<Group*> due_groups_;
  io::Deferred turn_end_{lane_.loop, [this] { BeginDueBatches(); }};
  Moment asked_since_;  // The clocks were last asked for it.
  Moment last_awaited_;
  std::weak_ptr<std::vector<Group*>> last_awaiting_;
  Fifo<Group*> paced_groups_;  // They wait for the unforeseen bytes to commit.
  size_t unforeseen_size_ = 0;
  size_t waiting_bytes_ = 0;  // In `admission_` and `groups_`.
  bool aborted_ = false;
  Quota::Charge results_memory_;
  Horizon horizon_;
  std::list<AgreementCheck> presence_checks_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
