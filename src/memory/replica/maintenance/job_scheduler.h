#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "memory/replica/feed/log_archiver.h"
#include "memory/replica/maintenance/disk_budget.h"
#include "memory/replica/maintenance/job_runner.h"
#include "memory/replica/maintenance/mark_archiver.h"
#include "memory/replica/maintenance/spare_keeper.h"
#include "memory/replica/repair/repair.h"
#include "memory/replica/repair/scrubber.h"

namespace weir::replica {

// Decides which of a node's replicas flush, merge, save and are repaired, and at what pace, trims
// the journal and says when the disk is full. It runs on one loop, and but for the scrub it sleeps
// while the node is idle and tidy.
//
// Each Look() surveys the replicas whose jobs have begun or ended, and now and then all. It decides
// for the node as a whole, since they share one pool, one journal and one disk. The shortages that
// it finds go into the Node, where each Inbox reads them to pace or refuse its grants; no write
// ever waits for a job itself.
class JobScheduler {
 public:
  // The node must have been recovered.
  JobScheduler(Node& node, io::Loop& loop);

  // Thread-safe, and nearly free while it is awake.
  void Wake();
  // Thread-safe. The next look comes soon, even while it is awake.
  void Hurry();

 private:
  struct Candidate {
    Replica* replica;
    Replica::Survey survey;
  };

  struct Capacity {
    double all;
    double journal;
  };

  void LookSoon();
  void Look();
  // It also trims the journal.
  void SurveyAll(journal::Offset journal_end);
  void TrimJournal();
  absl::Status JournalFailure() const;
  void SurveyChanged(journal::Offset journal_end);
  // Both with the replica's lock held.
  Replica::Survey Survey(Replica& replica, journal::Offset journal_end);
  void Start(JobRunner::Running job);
  uint64_t JournalLagMax() const;
  // Tells the arena that the heap has that many bytes now.
  void CountHeap(pool::Arena::Use use, uint64_t bytes);
  void AssessDisk(journal::Offset journal_end);
  void AssessBacklog(journal::Offset journal_end);
  DiskGate::Mode GateMode() const;
  void KeepSpares(uint64_t journal_lag);
  Capacity MeasureCapacity() const;
  void StartFlushes();
  void StartRepairs();
  void StartRewrite();
  void StartMerges();
  bool Affords(const Replica::Survey& survey, uint64_t output_bytes);

  Node& node_;
  io::Loop& loop_;
  Offloader offloader_;
  DiskGate gate_;
  io::Timer look_timer_;
  Duration look_delay_ = {};
  std::atomic<bool> awake_ = false;
  std::atomic<bool> woken_ = false;  // Since the last look.

  std::vector<Candidate> candidates_;
  absl::flat_hash_set<Replica*> changed_;  // Since they were last surveyed.
  Instant surveyed_at_;                    // All of them.
  bool hurried_ = true;
  // Empty replicas at rest, by the offset from which the journal keeps their promise.
  std::set<std::pair<journal::Offset, RangeId>> resting_promises_;

  std::array<uint64_t, 2> heap_bytes_{};  // What the arena was told, for each use.
  DiskBudget budget_;
  SpareKeeper spare_files_;
  RecentPeak<uint64_t> journal_peak_{kPeakWindow};
  Instant next_measurement_;
  bool measuring_ = false;
  std::optional<Instant> cramped_since_;  // No merge is running, and one has not fitted since.

  JobRunner jobs_;
  LogArchiver archiver_{node_, loop_, gate_, [this] { LookSoon(); }};
  JobContext context_;  // With a gate of its own, which pressure on the pool does not open.
  std::map<RangeId, Repair> repairs_;
  Scrubber scrubber_;
  MarkArchiver mark_archiver_{node_, loop_, offloader_};
};

}  // namespace weir::replica
