#pragma once

#include "common/rpc/overload.h"
#include "compute/owner/refusals.h"
#include "compute/owner/replication/replicator.h"
#include "compute/owner/writes/commit_queue.h"
#include "compute/owner/writes/fair_queue.h"
#include "compute/owner/writes/usage.h"

namespace weir::owner {

// Decides when a range's writes may be logged. One may once a quorum has granted room for its very
// bytes, so no full pool or disk can strand it, and the log is not overloaded. Until then it waits
// for its party's turn. It is refused soon if that queue is overloaded, or the replicas are full.
// Erasures wait apart from puts, and so do modest parties, whom neither backlog nor pace stops.
class Admission {
 public:
  struct Applicant {
    uint64_t party = 0;
    Need need;
    // It has been through admission once already, and lacks only room.
    bool decided = false;
    bool modest = false;
  };
  // With kOk the write may be logged, before anything else is.
  using Done = absl::AnyInvocable<void(rpc::Code, Refusal why)>;

  Admission(Lane& lane, Replicator& log);

  Applicant ApplicantOf(uint64_t party, size_t size, bool puts) const;
  void OnLogged(uint64_t party, size_t size) {
    usage_.Add(party, size, lane_.loop.now());
    overload_.Count(lane_.loop.now(), /*refused=*/false);
  }

  // Whether it must be refused at once.
  bool Sheds(const Applicant& applicant);
  // Whether it may be logged at once.
  bool Passes(const Applicant& applicant);
  // Never runs `done` at once.
  void Wait(const Applicant& applicant, Done done);

  // A write that took this long has committed, and with it the log up to the commit point.
  void OnCommit(Duration delay) {
    const Position before = std::exchange(counted_, log_.commit());
    commits_.OnCommit(lane_.loop.now(), delay, counted_ - before);
  }
  Duration quickest_commit() const { return commits_.quickest(); }
  void OnProgress();
  // Fails all that wait with kRetry.
  void Abort();

 private:
  struct Waiter {
    Applicant applicant;
    Done done;
  };
  using Queue = FairQueue<Waiter>;

  Queue& QueueOf(const Applicant& applicant) {
    return queues_[static_cast<size_t>(applicant.need.priority)];
  }
  Refusal ObstacleTo(const Applicant& applicant);
  bool HasBacklog() const;
  bool IsLogFull() const;
  bool IsOverloaded();
  void Expire();
  void AskForRoom();

  Lane& lane_;
  Replicator& log_;
  bool asks_for_room_ = false;  // If not, the queues are empty.
  Usage usage_;
  CommitQueue commits_;
  Position counted_ = log_.commit();
  rpc::Overload overload_{{.calm = CommitQueue::kCalmTime}};  // Of the queues.
  Instant admitted_at_;                                       // From them.
  std::array<Queue, 3> queues_;                               // By priority.
  size_t next_queue_ = 0;
  io::Timer expiry_timer_;
};

}  // namespace weir::owner
