#pragma once

#include <absl/container/btree_set.h>

#include <list>
#include <map>

#include "common/base/fifo.h"
#include "compute/owner/expiry/range_time.h"
#include "compute/owner/reads/reads.h"
#include "compute/owner/reads/recent_keys.h"
#include "compute/owner/refusals.h"
#include "compute/owner/scrub/agreement_check.h"
#include "compute/owner/writes/admission.h"
#include "compute/owner/writes/clear_limit.h"
#include "compute/owner/writes/counter_cache.h"
#include "compute/owner/writes/horizon.h"
#include "compute/owner/writes/long_write.h"
#include "compute/owner/writes/transaction.h"

namespace weir::owner {

// One range's write path. An attempt is matched against earlier ones, admitted, put in order,
// logged, and answered on commit.
//
// A write that must read its keys blocks its group: it waits for earlier writes to those keys to
// commit, reads, and is then logged with its outcomes. The writes that queue behind it share one
// such batch. A counter that was incremented lately needs neither the wait nor the read. A write
// that sets a time to live blocks its group likewise, until the replicas have told the time.
//
// A long write has a batch to itself. Blind writes pass it, unless it reads their keys.
class Writes {
 public:
  Writes(Lane& lane, Replicator& log, RangeTime& time, Reads<wire::Lookup>& lookups,
         KeyUses::Range& uses);
  ~Writes() { lane_.waiting_bytes -= waiting_bytes_; }

  // The operations are the request's, decoded and valid.
  void Submit(Requester to, const wire::Write& request, std::span<const Operation> operations,
              KeyUses::Place place);
  void Submit(Requester to, const wire::Write& request, const std::shared_ptr<LongWrite>& write,
              KeyUses::Place place);
  // Answers what has committed, and admits what there is room for.
  void OnProgress();
  // Answers all that is waiting, as the range is lost.
  void Abort();

  RecentKeys& recent_keys() { return recent_keys_; }
  Watches& watches() { return watches_; }

 private:
  // An attempt that outlives the frame it came in.
  class Waiting {
   public:
    Waiting(Requester reply_to, const wire::Write& attempt, std::span<const Operation> steps,
            KeyUses::Place its_place = nullptr);
    Waiting(Requester reply_to, std::shared_ptr<LongWrite> write, KeyUses::Place its_place);

    std::span<const Operation> steps() const {
      if (long_write) return long_write->operations;
      return steps_;
    }

    Requester to;
    wire::Write request;
    std::shared_ptr<LongWrite> long_write;
    Moment queued;
    KeyUses::Place place;

   private:
    absl::InlinedVector<Operation, 1> steps_;
    Buffer bytes_;
  };

  struct Acknowledgment {
    Requester to;
    std::string outcomes;
    Instant since;
  };

  struct Group {
    LongWrite* long_write() { return queue.front().long_write.get(); }
    const Waiting& undecided() const { return queue.items()[decided_count]; }
    Values& values() { return long_write() != nullptr ? long_write()->values : shared_values; }

    Fifo<Waiting> queue;
    // This batch: how many of the queue it covers, and the values that they need. Those point into
    // the writes, which therefore stay until the batch is over.
    size_t batch_size = 0;
    size_t decided_count = 0;
    Values shared_values;
    Quota::Charge value_memory;
    size_t reads_started = 0;
    size_t reads_pending = 0;
    rpc::Code failure = rpc::Code::kOk;
    Refusal why = Refusal::kUnread;
  };
  // By the hash of the name. Groups that share one only wait for each other.
  using Groups = std::map<uint64_t, Group>;

  bool AnswerIfLogged(Requester to, const wire::Write& request);
  bool RefuseIfOutOfPlace(Requester to, const wire::Write& request,
                          std::span<const Operation> operations, bool as_refusal = false);
  bool RefuseIfLate(Requester to, const wire::Write& request, std::span<const Operation> operations,
                    const KeyUses::Place& place);
  Admission::Applicant ApplicantFor(const wire::Write& request,
                                    std::span<const Operation> operations);
  std::span<const log::Mutation> MutationsOf(std::span<const Operation> operations);
  bool NeedsClocks(const Waiting& write) const;
  void Admit(Requester to, const wire::Write& request, std::span<const Operation> operations,
             KeyUses::Place place);
  void AwaitAdmission(const Admission::Applicant& applicant, Waiting write);
  bool MayPass(Group& group, const wire::Write& request, std::span<const Operation> operations);
  bool AwaitsPredecessor(const wire::Write& request) const;
  void Queue(Waiting write);
  void TurnAway(const Waiting& write, rpc::Code code, Refusal why);
  void Fail(const Waiting& write, rpc::Code code, std::string_view detail);
  void LogRefusal(const Waiting& write);
  void CheckMayLand(const wire::Write& request, std::string_view key,
                    const KeyUses::Place& place) const;
  void Log(Requester to, const wire::Write& request, std::span<const log::Mutation> mutations,
           std::string_view outcomes, KeyUses::Place place);
  void LogClear(Waiting& write, const Effect& effect);
  void Acknowledge(Requester to, std::string_view outcomes);
  void Answer(Requester to, std::string_view outcomes);
  void Refuse(Requester to, Refusal why);
  void CountResults();
  bool HasRoomForResult(const wire::Write& request, size_t size) const;
  bool HasRoomToWait(Requester to, const wire::Write& request);
  void EndWait(const wire::Write& request);

  bool MayReadAtOnce(Group& batch);
  void BeginBatchSoon(Groups::iterator group);
  void FormBatch(Group& batch);
  void BeginBatch(Groups::iterator group);
  void RefuseBatch(Groups::iterator group, size_t size);
  void StartReads(Groups::iterator group);
  void OnRead(Groups::iterator group, Values::Entry& entry,
              const Reads<wire::Lookup>::Result& result);
  void ReadPresence(Groups::iterator group, Values::Entry& entry);
  void FinishBatch(Groups::iterator group);
  // False if the batch must wait for room, for a commit, or for the clocks.
  bool Decide(Groups::iterator group);
  bool HasWaitedTooLong(const Waiting& write) const;
  void CountUnforeseen(size_t size);
  void Remember(const Effect& effect, std::span<const Operation> operations, Values& values);

  Lane& lane_;
  Replicator& log_;
  RangeTime& time_;
  Reads<wire::Lookup>& lookups_;
  KeyUses::Range& uses_;
  Admission admission_;
  WaitQueue<Acknowledgment> uncommitted_;
  RecentKeys recent_keys_;
  Watches watches_;
  CounterCache counters_;
  ClearLimit clear_limit_;
  Position cleared_at_ = 0;  // The end of the last clear.
  Groups groups_;
  absl::btree_set<Group*> reading_groups_;    // Their open batches have values.
  std::vector<Groups::iterator> due_groups_;  // Their batches begin at the end of this turn.
  Fifo<Groups::iterator> paced_groups_;       // They wait for the unforeseen bytes to commit.
  size_t unforeseen_size_ = 0;
  size_t waiting_bytes_ = 0;  // In `admission_` and `groups_`.
  Quota::Charge results_memory_;
  Horizon horizon_;
  std::list<AgreementCheck> presence_checks_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
