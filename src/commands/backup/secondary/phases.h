#pragma once

#include "client/reads/sweep.h"
#include "commands/backup/session.h"
#include "protocol/wire/secondary_calls.h"

namespace weir::backup {

// Decides a cluster's phases in its first range, and carries them to the others. It keeps nothing
// that another process would need, so any number may do this at once, or stop at any moment.
class Phases {
 public:
  Phases(const Target& target, WorkerPool& worker_pool)
      : target_(target), worker_pool_(worker_pool), session_(target, worker_pool) {
    session_.LearnRoutes();
  }

  // Each of these returns once all ranges have entered the present phase, or a later one.
  absl::Status Refresh() { return Enter({}); }
  // The same, but it asks all ranges even if they have entered that phase before.
  absl::Status Resurvey() {
    spread_.reset();
    return Refresh();
  }
  // It comes next, unless another was quicker.
  absl::Status Propose(log::Phase next);
  // Makes the cluster read-only, and binds it to that primary and folder unless the first is empty.
  // If it fails for a range that is out of service, all others are read-only. It needs no
  // Refresh().
  absl::Status Demote(const std::string& primary, uint64_t folder = 0);
  // Returns once etcd has the present role, without which a recovery could reopen keys as writable.
  // A cluster that follows has it there before any call of this class returns.
  absl::Status RecordRole();
  absl::Status NoteLoaded(const Bounds& keys) { return Enter({.phase = phase(), .loaded = keys}); }

  // The latest phase among the ranges that answer. It changes nothing, not even phase().
  absl::StatusOr<log::Phase> Peek();

  const log::Phase& phase() const { return first_.phase; }
  const log::Secondary& first() const { return first_; }
  // The highest of any range, when it was last asked. It counts from a promotion on too.
  Epoch spoiled() const { return phase().follows() || !phase().point.empty() ? spoiled_ : 0; }
  bool is_spoiled() const { return spoiled() != 0; }
  // Whether all ranges answered reads then. Only such a cluster can fall back.
  bool shows_point() const { return shows_point_; }
  Session& session() { return session_; }

 private:
  absl::Status DemoteEach();
  void CoverEachRange(client::Sweep<wire::EnterPhase>& sweep, const log::Phase& phase) const;
  absl::Status Enter(const wire::EnterPhase& request);
  absl::Status AskFirst(const wire::EnterPhase& request);
  // Returns the latest phase that any range is in.
  absl::StatusOr<log::Phase> Spread();

  const Target& target_;
  WorkerPool& worker_pool_;
  Session session_;
  control::Etcd etcd_{target_.access.etcd_endpoints};
  uint64_t recorded_term_ = 0;
  log::Secondary first_;
  std::optional<log::Phase::Rank> spread_;  // All ranges have entered it.
  Epoch spoiled_ = 0;
  bool shows_point_ = false;
};

}  // namespace weir::backup
