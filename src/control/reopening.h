#pragma once

// What `weir recover --accept-loss` is to do, worked out from one look at the cluster.

#include <absl/status/statusor.h>

#include "control/chart.h"

namespace weir::control {

struct Reopening {
  Bounds bounds;
  // The nodes whose writes are given up. None if no node knows of a range with these keys.
  std::vector<std::string> given_up;
  absl::StatusOr<wire::Take> take;  // Or why it cannot be reopened yet.
  // It has no copy, but the range below has one from before their split, and takes the keys back.
  bool reclaimed = false;
  bool has_copy = false;  // Of its own, rather than from before it was split off.
  // The take's keys that its copy lacks, as it is from before they were joined.
  std::optional<Bounds> empty;
  // Of the sealed ranges just above that are not closed. It may have joined them, and taken writes
  // for their keys. It then joins them again, as they were before.
  std::optional<Bounds> sealed_above;
};

// For the closed ranges, in key order. Carry them out in that order, and skip one whose keys the
// range below has taken back. One above a gap waits until that is filled. `local_dir` is for
// the commands that errors name.
std::vector<Reopening> PlanReopenings(const ClusterState& state, const Survey& survey,
                                      const Chart& chart, const std::string& local_dir);

// The silent nodes whose writes a recovery would give up now, in closed ranges or in gaps.
std::set<std::string> SilentNodesToGiveUp(const ClusterState& state, const Survey& survey,
                                          const Chart& chart);

// How far a reopening has come.
struct ReopeningStage {
  // Also if the range below has taken the keys back, or is about to by a join, or if the range has
  // been buried.
  bool done = false;
  const Route* served = nullptr;     // If it is done, and the range has a quorum.
  const LaneAnswer* lane = nullptr;  // Otherwise the lane to ask; null if none answers.
  bool outdated = false;             // The donor lacks the keys, or given-up copies are back.
  bool filling = false;              // That lane has won the range, and fills a new copy.
};

// `asked` is the lane that was last given the take, if any.
ReopeningStage StageOf(const wire::Take& take, std::optional<Seat> asked, const Survey& survey,
                       const Chart& chart);

// Damaged files do not replace an older copy, which may have what they lack. If that may be holding
// the take up, this says so, with the remedy. Otherwise it is empty.
std::string DamageInTheWay(const wire::Take& take, const Chart& chart);

// The chart's, and the ranges that only takers speak of.
std::vector<Bounds> Gaps(const Chart& chart);

// The refusal for a gap that is not abandoned. `keys` says where it is.
absl::Status UnknownKeys(std::string_view keys, const ClusterState& state, const Survey& survey,
                         const std::string& local_dir);

// For an abandoned gap. Nothing shows whether etcd was restored from before some nodes joined.
std::string UnlistedNodesRemedy(const std::string& local_dir);

// The keys of which no copy can turn up any more: all memory nodes have answered, the range below
// is served, and a voter has applied its last split. Other copies show in the inventories a moment
// later, so look twice before acting on it.
std::vector<Bounds> AbandonedGaps(const ClusterState& state, const Survey& survey,
                                  const Chart& chart);

// Starts an empty range in an abandoned gap.
Reopening PlanRefounding(const Bounds& gap, const ClusterState& state, const Survey& survey,
                         const Chart& chart, const std::string& local_dir);

}  // namespace weir::control
