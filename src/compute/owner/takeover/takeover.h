#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "compute/owner/lane.h"
#include "compute/owner/reads/floor.h"
#include "compute/owner/takeover/commit_check.h"
#include "compute/owner/takeover/last_owner.h"
#include "compute/owner/takeover/search.h"
#include "protocol/log/range_state.h"
#include "protocol/quorum/verdict.h"
#include "protocol/wire/owner_calls.h"
#include "protocol/wire/replica_calls.h"

namespace weir::owner {

using OnFenceReply = absl::AnyInvocable<void(const rpc::Result<wire::Fence::Reply>&)>;
// By node, who gets the reply to a fence that is under way. It is null once that has come.
using FenceReceivers = std::map<std::string, std::shared_ptr<OnFenceReply>>;

// An epoch that this lane has won, and the log that it must continue.
struct Adoption {
  Epoch epoch = 0;
  log::RangeState state;
  Position commit = 0;  // Known to be committed.
  // The replies to the fence from the replicas that count at once, and which of those vote.
  std::map<std::string, wire::Fence::Reply> fenced;
  quorum::Names voters;
  FenceReceivers unanswered;
  std::string tail;  // The log's last records, which some replicas may lack.
  // An operator's word on the range's replicas and its last key, which overrules the log's.
  std::optional<Descriptor> recovery_order;
  std::optional<log::Join> join;  // To follow the start record.
  std::optional<Floor> floor;     // The last owner's, if it is known.
  Instant used_until;             // No request that an earlier owner has answered came later.
  bool sole_copy = false;         // As in wire::Take.
};

// Wins a range. It fences the replicas that it was told of, and any more that their logs name,
// until quorum::Decide() finds a log to adopt. It tries until it is destroyed, or until it yields
// to a rival.
//
// The owner may still serve. So a move, or a fail-over beside a replica that is away, fences nobody
// until a CommitCheck has passed.
//
// A second round trip then shows that no member of the basis has restarted, and so perhaps
// forgotten its fence, before the last one had answered. The usual take-over needs none: see
// quorum::NeedsRecheck(). All memory nodes are first searched for a later home of the keys, unless
// most members vote, the lane has a route for the keys, and the epoch tells of no recovery that the
// log lacks. They are also searched once for a later log, if it has long found none to adopt.
//
// Without a majority of voters, that round trip also fences the witnesses that the log names, and
// no log below a note is adopted.
//
// If most members have restarted since the log last named them, their disks may be old ones.
// They are then compared with the marks that this node has seen, and the last owner is asked how
// far the log had committed.
//
// A recovery order may have waited for any time. It expires if a copy of its keys has logged an
// epoch above the recovery order's, or is of a later range than the recovery order's source. It
// also expires if the silent nodes could hide such a copy: if some have fallen silent since, or if
// the range below may have moved to them. It never outbids a later recovery.
class Takeover {
 public:
  // Gets nothing if the take-over yielded or expired, or the range is no more. It may destroy
  // this object.
  using Done = absl::AnyInvocable<void(std::optional<Adoption>)>;

  // Gets the route that a move will make, as its first fences leave.
  using OnMove = absl::AnyInvocable<void(const Route&)>;

  // `own_commit` is how far this lane has itself seen the range's log commit.
  Takeover(Lane& lane, wire::Take take, log::Rank own_commit, OnMove on_move, Done done);

  // Why the last attempt failed.
  const std::string& obstacle() const { return obstacle_; }
  // Of the latest attempt.
  Epoch epoch() const { return epoch_; }
  // Whether most replicas lack what this lane saw commit, and another lane could not tell.
  bool sole_witness() const { return sole_witness_; }
  bool expired() const { return expired_; }
  // Whether it has long left the range to its owner, as it could not commit.
  bool holds_back() const { return commit_check_ && commit_check_->drags_on(); }

 private:
  using Names = quorum::Names;

  void AttemptIfAbleToCommit();
  void CheckFounded();
  void CheckRecoveryOrder();
  bool HasLaterSource() const;
  void RetireOldCopies();
  void Expire();
  void Attempt();
  void Ask(const Names& nodes);
  void OnFenced(const std::string& node, const rpc::Result<wire::Fence::Reply>& result);
  void Hear(const std::string& node, const wire::Fence::Reply& reply);
  void Decide();
  bool AllFenced(const Names& nodes) const;
  bool AllAccountedFor(const Names& nodes) const;
  Names HoldersAmong(Names nodes) const;
  // The end of the best log among all replies; null if none has a log.
  const log::RangeState* BestLog() const;
  void GiveUpAttempt(const quorum::Verdict& verdict);
  void LookForLaterLog(log::Rank rank);
  void MarkStale(const quorum::Verdict& verdict);
  void Bury(const log::RangeState& log, const std::optional<log::RemovalMark>& found);
  void SearchAllNodes(const quorum::Verdict& verdict);
  // Whether the node is still in the run that the log names.
  bool HasRunOn(const std::string& node, const log::RangeState& log) const;
  bool MustAskLastOwner(const quorum::Verdict& verdict) const;
  // Those of the basis that began with less than an earlier mark, and do not know it.
  Names OldDisksIn(const quorum::Verdict& verdict) const;
  void AskLastOwner(const quorum::Verdict& verdict);
  void Recheck(const quorum::Verdict& verdict);
  void AskWitnesses(const quorum::Verdict& verdict);
  void Adopt(const quorum::Verdict& verdict);
  void RetrySoon(std::string obstacle);

  Lane& lane_;
  wire::Take take_;
  const Epoch planned_epoch_;
  const log::Rank own_commit_;
  OnMove on_move_;
  Done done_;

  Names nodes_;  // All that were ever named.
  Names stale_;  // The next attempt tells these that they have lost writes.
  bool sole_witness_ = false;
  bool expired_ = false;
  bool founded_ = false;
  // For a recovery order: the other ranges' copies of its keys, with their nodes.
  std::vector<std::pair<std::string, wire::ReplicaSummary>> old_copies_;

  Epoch epoch_ = 0;
  quorum::Evidence evidence_;
  std::map<std::string, wire::Fence::Reply> fenced_;
  Instant used_until_ = Instant::min();  // By any replica that has answered.
  FenceReceivers receivers_;
  std::map<std::string, log::RangeState> logs_;  // Without their retry tables.
  std::optional<log::RemovalMark> joined_;       // The latest final one.
  Instant began_;
  // From before the fences. A later one may tell of a join that the replies merely preceded.
  std::optional<Route> prior_route_;
  size_t unanswered_ = 0;
  bool met_rival_ = false;
  bool looked_for_later_log_ = false;
  Names later_logs_on_;
  std::optional<CommitCheck> commit_check_;
  std::optional<Search> search_;
  std::optional<LastOwner> last_owner_;
  bool asked_last_owner_ = false;
  std::string
      successor_range_on_;  // A node where it has found the range's first key joined to another.
  Lifetime phase_;

  std::string obstacle_ = "its replicas do not answer";
  Duration backoff_ = 1ms;
  io::Timer retry_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
