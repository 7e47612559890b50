#pragma once

#include "replica/disk_gate.h"
#include "replica/offloader.h"
#include "replica/replica.h"

namespace weir::replica {

// Decides which of a node's replicas flush, merge and save, paces that work, and trims the journal.
// It runs on one loop, and sleeps while the node is idle.
class Upkeep {
 public:
  // The node must have been recovered.
  Upkeep(Node& node, io::Loop& loop);

  // Thread-safe, and nearly free while it is awake.
  void Wake();

 private:
  struct Candidate {
    Replica* replica;
    Replica::Survey survey;
  };

  struct Running {
    Replica* replica;
    Replica::Work work;
    bool is_merge;
  };

  void Look();
  void StartFlushes(std::vector<Candidate>& candidates);
  void StartMerges(std::vector<Candidate>& candidates);
  void Start(Running running);
  void Step(std::unique_ptr<Running> running);
  void StepNow(std::unique_ptr<Running> running);
  void OnStepped(std::unique_ptr<Running> running, absl::StatusOr<store::Job::Progress> progress);
  void StepPacedMerges();
  void Finish(Running& running);
  void Save(Replica& replica, Replica::Saving saving);

  Node& node_;
  io::Loop& loop_;
  Offloader offloader_;
  DiskGate gate_;
  io::Timer look_timer_;
  std::atomic<bool> awake_ = false;
  std::atomic<bool> woken_ = false;  // Since the last look.

  size_t flush_count_ = 0;
  size_t merge_count_ = 0;

  double merge_bytes_per_second_ = 0;
  Instant next_merge_step_;
  std::deque<std::unique_ptr<Running>> paced_;
  io::Timer pace_timer_;
};

}  // namespace weir::replica
