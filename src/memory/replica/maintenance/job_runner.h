#pragma once

#include <deque>

#include "memory/replica/maintenance/disk_gate.h"
#include "memory/replica/node.h"
#include "memory/replica/offloader.h"
#include "memory/replica/replica.h"

namespace weir::replica {

// Carries out the flushes, merges and saves that the JobScheduler has chosen, on its loop. A flush
// or merge runs a few steps at a time on a thread, and those first pass the DiskGate.
class JobRunner {
 public:
  struct Running {
    Replica* replica;
    Replica::Work work;
    bool is_merge;
    uint64_t output_bytes = 0;  // What a merge is expected to write yet.
    uint64_t sweep_bytes = 0;   // What it reads, if that is not part of its tree's debt.
    uint64_t log_bytes = 0;     // What a flush saves.
    uint64_t written_bytes = 0;
    uint64_t pace_max = 0;  // If not 0, a merge writes no more bytes a second, and takes no slot.

    DiskGate::Kind kind() const { return is_merge ? DiskGate::kMerge : DiskGate::kFlush; }
  };

  // Runs when a replica's job has ended or may be planned again, perhaps under its lock.
  using OnChange = absl::AnyInvocable<void(Replica&)>;

  JobRunner(Node& node, io::Loop& loop, Offloader& offloader, DiskGate& gate, OnChange on_change);

  // Both with the replica's lock held.
  void Start(Running running);
  void Save(Replica& replica, Replica::Saving saving);

  // For all merges together.
  void PaceMerges(double bytes_per_second) { merge_bytes_per_second_ = bytes_per_second; }

  // Sums over the jobs that are under way.
  size_t flush_count() const { return flush_count_; }
  size_t merge_count() const { return merge_count_; }
  size_t merge_slots_used() const { return merge_count_ - slow_count_; }
  uint64_t merge_output_bytes() const { return merge_output_bytes_; }
  uint64_t sweep_bytes() const { return sweep_bytes_; }

 private:
  void Step(std::unique_ptr<Running> running);
  void StepNow(std::unique_ptr<Running> running);
  void OnStepped(std::unique_ptr<Running> running, absl::StatusOr<store::Job::Progress> progress);
  void StepPacedMerges();
  void Release(const Running& running);
  void Finish(Running& running);
  // For a job that found no room. After a pause, `abandon` lets the replica plan it again.
  void Postpone(Replica& replica, const absl::Status& cause, void (Replica::*abandon)());
  void RetryPostponed();

  Node& node_;
  io::Loop& loop_;
  Offloader& offloader_;
  DiskGate& gate_;
  OnChange on_change_;
  double flush_yield_ = 1;  // Bytes of file for each of log, lately.

  std::vector<std::pair<Replica*, void (Replica::*)()>> postponed_;
  io::Timer postponed_timer_;
  Instant next_warning_;

  size_t flush_count_ = 0;
  size_t merge_count_ = 0;
  uint64_t merge_output_bytes_ = 0;
  uint64_t sweep_bytes_ = 0;

  double merge_bytes_per_second_ = 0;
  Instant next_merge_step_;
  std::deque<std::unique_ptr<Running>> paced_;
  io::Timer pace_timer_;
  size_t slow_count_ = 0;  // Merges with a pace of their own.
  std::vector<std::unique_ptr<Running>> slow_;
  io::Timer slow_timer_{loop_, [this] {
                          for (std::unique_ptr<Running>& running : std::exchange(slow_, {}))
                            Step(std::move(running));
                        }};
};

}  // namespace weir::replica
