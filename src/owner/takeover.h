#pragma once

#include <map>
#include <optional>
#include <vector>

#include "log/range_state.h"
#include "owner/floor.h"
#include "owner/lane.h"
#include "owner/search.h"
#include "wire/owner_calls.h"
#include "wire/replica_calls.h"

namespace weir::owner {

// An epoch that this lane has won, and the log that it must continue.
struct Adoption {
  Epoch epoch = 0;
  log::RangeState state;
  Position commit = 0;  // Known to be committed.
  // The replies to the fence on which the take-over rests, by node.
  std::map<std::string, wire::Fence::Reply> fenced;
  // An operator's word on the range's replicas and its last key, which overrules the log's.
  std::optional<Descriptor> decree;
  std::optional<log::Join> join;  // To follow the start record.
  std::optional<Floor> floor;     // The last owner's, if it is known.
};

// Wins a range. It fences the replicas that it was told of, and any more that their logs name,
// until it has a basis: a majority of voters of one replica set, or else all of that set, whose
// best log ends with that very set. It then checks that each of their tickets still works, and
// adopts that log. It tries until it is destroyed, or until it yields to a rival.
//
// A committed record is on a majority of its set, which shares a member with the basis, and no
// earlier owner can commit another once the basis is fenced. The second round trip shows that no
// member has restarted, and so perhaps forgotten its fence, before the last one had answered.
// model/range.pml checks these rules.
//
// Nothing restores a tombstone that was lost with its disk. So a basis with a suspect in it may be
// what is left of a range that has moved or was joined away, and all nodes are searched first.
class Takeover {
 public:
  // Gets nothing if the take-over yielded, or the range is no more. It may destroy this object.
  using Done = absl::AnyInvocable<void(std::optional<Adoption>)>;

  // `own_commit` is how far this lane has itself seen the range's log commit.
  Takeover(Lane& lane, wire::Take take, log::Rank own_commit, Done done);

  // Why the last attempt failed.
  const std::string& obstacle() const { return obstacle_; }
  // Of the latest attempt.
  Epoch epoch() const { return epoch_; }
  // As in the best log that a failed attempt has met; empty if none has.
  const std::vector<std::string>& replicas() const { return replicas_; }
  // Whether most replicas lack what this lane saw commit, and another lane could not tell.
  bool sole_witness() const { return sole_witness_; }

 private:
  using Names = std::vector<std::string>;

  struct Fenced {
    wire::Fence::Reply reply;
    Names set;  // At the end of its log; empty if it has none.
  };

  void Attempt();
  void Ask(const Names& nodes);
  void OnFenced(const std::string& node, const rpc::Result<wire::Fence::Reply>& result);
  void Hear(const std::string& node, const wire::Fence::Reply& reply);
  void Bury(const log::Tombstone& tombstone);
  static Epoch SealOf(const Fenced* best);  // 0 if its log is not sealed.
  bool IsHeir(const Descriptor& other, const Fenced& best) const;
  bool BuryIfJoinedAway(const Fenced* best);
  void Decide();
  Names VotersOf(Names nodes) const;
  // Whether the best of their logs ends with that set, and has all that is known to have committed.
  bool Supports(const Names& basis, const Names& set) const;
  bool AllFenced(const Names& nodes) const;
  bool TooManySuspects(const Names& set) const;
  // Null if none of them holds a log.
  const Fenced* BestOf(const Names& nodes) const;
  bool LossIsUnrecorded() const;
  void GiveUpAttempt();
  void SearchIfSuspect(const Names& basis);
  void Recheck(const Names& basis);
  void Adopt(const Names& basis);
  void RetrySoon(std::string obstacle);

  Lane& lane_;
  wire::Take take_;
  const log::Rank own_commit_;
  Done done_;

  Names nodes_;          // All that were ever named.
  log::Rank committed_;  // No log below this may be adopted.
  bool lost_writes_ = false;
  bool sole_witness_ = false;

  Epoch epoch_ = 0;
  std::map<std::string, Fenced> fenced_;
  Instant began_;
  size_t unanswered_ = 0;
  bool met_rival_ = false;
  std::optional<Search> search_;
  std::string heir_on_;  // A node where it has found the range's first key joined to another.
  Lifetime phase_;

  std::string obstacle_ = "its replicas do not answer";
  Names replicas_;
  Duration backoff_ = 1ms;
  io::Timer retry_;
};

}  // namespace weir::owner
