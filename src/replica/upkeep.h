#pragma once

#include "replica/repair.h"
#include "replica/scrubber.h"

namespace weir::replica {

// Decides which of a node's replicas flush, merge, save and are repaired, paces that work, and
// trims the journal. It runs on one loop, and but for the scrub it sleeps while the node is idle.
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
  void StartRepairs(const std::vector<Candidate>& candidates);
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

  Workshop shop_;  // With a gate of its own, which pressure on the pool does not open.
  std::map<RangeId, Repair> repairs_;
  Scrubber scrubber_;
};

}  // namespace weir::replica
