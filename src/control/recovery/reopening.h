#pragma once

// What `weir recover --accept-loss` is to do, worked out from one look at the cluster.

#include <absl/status/statusor.h>

#include "control/view/cluster_view.h"

namespace weir::control {

// The rule: each closed key gets a new range, which is founded from the latest copy of that key
// that answers, whichever range the copy belongs to. The copy itself stays as it is.
struct Reopening {
  enum class Source : uint8_t {
    kOwnCopy,
    kBeforeSplit,
    kAcrossJoin,  // A copy of a range that had the keys before a join, or has them by one.
    kNone,
  };

  Bounds bounds;
  // The nodes whose writes are given up. None if no node knows of a range with these keys.
  std::vector<std::string> given_up;
  absl::StatusOr<wire::Take> take;  // Or why it cannot be reopened yet.
  Source source = Source::kNone;
  std::string damage;  // Of the source's files.
  uint64_t bytes = 0;  // At most.
  // Of the sealed ranges just above that are not closed. It may have joined them, and taken writes
  // for their keys. It then joins them again, as they were before.
  std::optional<Bounds> sealed_above;
  // The replicas that seem to lack room for it. The source is one anyway, and the others for want
  // of better nodes.
  std::vector<std::string> cramped;
  std::string disputed;  // Describes the source's disputed keys among these; empty if it has none.
  UnixMs whole_until = 0;  // The source's.
};

// A recovery leaps above this, and so above any range that may have had the same keys.
Epoch HighestEpoch(const ClusterState& state, const Survey& survey,
                   const ClusterView& cluster_view);

// Fails unless every memory node that etcd or a range names answers, or is declared lost.
absl::Status CheckNoneIsMissing(const ClusterState& state, const Survey& survey,
                                const ClusterView& cluster_view, const std::string& local_dir);

// Of the first that has no take.
absl::Status RefusalIn(const std::vector<Reopening>& reopenings);

// A recovery retires the nodes that take no part, so it must not begin while any closed keys or any
// gap could still need one of them.
absl::Status CheckAllCanBeReopened(const ClusterState& state, const Survey& survey,
                                   const ClusterView& cluster_view, const std::string& local_dir,
                                   bool may_start_empty = true, bool may_take_disputed = true);

// For the closed keys. `local_dir` is for the commands that errors name.
std::vector<Reopening> PlanReopenings(const ClusterState& state, const Survey& survey,
                                      const ClusterView& cluster_view, const std::string& local_dir,
                                      bool may_start_empty = true, bool may_take_disputed = true);

// The silent nodes whose writes a recovery would give up now, in closed ranges or in gaps.
std::set<std::string> SilentNodesToGiveUp(const ClusterState& state, const Survey& survey,
                                          const ClusterView& cluster_view);

// How far a reopening has come.
struct ReopeningStage {
  const Route* served = nullptr;     // If it is done.
  const LaneAnswer* lane = nullptr;  // Otherwise the lane to ask; null if none answers.
  bool outdated = false;             // Another copy is the latest now, or the keys are served.
  bool filling = false;              // That lane has won the range, and fills a new copy.
};

// `asked` is the lane that was last given the take, if any.
ReopeningStage StageOf(const wire::Take& take, std::optional<LaneId> asked, const Survey& survey,
                       const ClusterView& cluster_view);

// Damaged files do not replace an older copy, which may have what they lack. If that may be holding
// the take up, this says so, with the remedy. Otherwise it is empty.
std::string DamageInTheWay(const wire::Take& take, const Survey& survey);

// Says from when on transactions across groups may be left in part, and names those for which other
// ranges still wait. No range keeps a list of those that have ended.
std::string CutTransactions(const Reopening& reopening, const Survey& survey, UnixMs now);

bool HoldsSomeOf(const wire::ReplicaSummary& copy, const Bounds& keys);

// The cluster view's, and the ranges that only takers speak of.
std::vector<Bounds> Gaps(const ClusterView& cluster_view);

// The memory nodes that answer with a copy of some of these keys, in whatever range.
std::set<std::string> HoldersOf(const Bounds& keys, const Survey& survey);

// The refusal for a gap that is not abandoned. `keys` says where it is.
absl::Status UnknownKeys(std::string_view keys, const ClusterState& state, const Survey& survey,
                         const std::string& local_dir);

// For keys that would start empty, or that no range has. Nothing shows whether etcd was restored
// from before some nodes joined.
std::string UnlistedNodesRemedy(const std::string& local_dir);

// The refusal for an abandoned gap, until the operator has ruled out such nodes.
absl::Status UnconfirmedGap(const Bounds& gap, const Survey& survey, const std::string& local_dir);

// The keys of which no copy can turn up any more: all memory nodes have answered, the range below
// is served, and a voter has applied its last split. Other copies show in the inventories a moment
// later, so look twice before acting on it.
std::vector<Bounds> AbandonedGaps(const ClusterState& state, const Survey& survey,
                                  const ClusterView& cluster_view);

// Like PlanReopenings(), for an abandoned gap.
std::vector<Reopening> PlanRefounding(const Bounds& gap, const ClusterState& state,
                                      const Survey& survey, const ClusterView& cluster_view,
                                      const std::string& local_dir, bool may_take_disputed = true);

}  // namespace weir::control
