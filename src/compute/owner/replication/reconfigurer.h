#pragma once

#include <map>

#include "compute/owner/replication/replicator.h"
#include "compute/owner/takeover/freeing_check.h"

namespace weir::owner {

// Changes a serving range's replica set, and frees the copies that are left over. To replace one
// replica by another:
//
//   the new one is a learner -> it leaves quarantine and keeps pace -> it is added, making four
//   -> that commits -> the old one is removed -> that commits -> the old one may be evicted
//
// The four are in a swap, so the two that stay are a quorum throughout. See Votes.
// No step is taken unless a majority of the resulting set is taking records, so writes go on.
// Nor until a quorum has applied the last, from which compute nodes learn it: see lease::RollCall.
//
// Any member may have the only right rows of disputed keys. So unless the old one is declared lost,
// a swap begins only once a member that stays has said that it has no such keys.
class Reconfigurer {
 public:
  Reconfigurer(Lane& lane, Replicator& log) : lane_(lane), log_(log) {}

  void Want(std::vector<std::string> replicas);
  // To be called whenever the log makes progress.
  void Step();
  // Goes on in the background. False if the node is, or may yet be, in the set.
  bool Evict(const wire::Evict& request);

 private:
  struct Eviction {
    std::optional<FreeingCheck> check;
    Instant asked_at;
    Instant next_check;
    Lifetime calls;
  };

  std::vector<std::string> Unwanted() const;
  void Shrink();
  void Grow(const std::string& node);
  // If that is not known it asks, and takes the next step on a yes.
  bool MayLeave(const std::string& node);
  bool KeepsPace(const Follower& learner);
  bool IsQuorate(const Votes& votes) const;
  // If that is not known it asks, and takes the next step on a yes.
  // In a set of more than three, etcd must also have their marks.
  bool QuorumHasAppliedSet();
  void OnSetApplied(const Follower& follower, const wire::Ticket& ticket);
  bool ChangeIfQuorate(std::vector<std::string> replicas, bool swapping = false);
  void OnEvictionNews(const std::string& node);
  void OnWriteOffNews(const std::string& node, uint64_t boot_id);
  void EndIfForgotten(Eviction& eviction);
  void Fence(const std::string& node);
  void Discard(const std::string& node, const wire::Fence::Reply& fenced);

  Lane& lane_;
  Replicator& log_;
  std::vector<std::string> wanted_;  // Empty once the set is as wanted.
  // The commit point that the learner is running for, and since when.
  Position lap_end_ = 0;
  Instant lap_began_;
  std::optional<Instant> first_lap_began_;  // Since it last attached.
  Instant next_dispute_question_;
  std::map<std::string, Instant> undisputed_until_;  // By member.
  // By member, since the last change. It is Instant::max() for one that has applied that.
  std::map<std::string, Instant> next_apply_calls_;
  Lifetime apply_calls_;
  std::map<std::string, Eviction> evictions_;
  std::map<std::pair<std::string, uint64_t>, Eviction> write_offs_;
  io::Timer step_timer_{lane_.loop, [this] { Step(); }};
  Lifetime calls_;
};

}  // namespace weir::owner
