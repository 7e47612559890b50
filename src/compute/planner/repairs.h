#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "control/view/placement.h"

namespace weir::control {

// The planner's part that replaces the copies on nodes that are lost, stay away, hang or are
// draining, and those that have failed or stay behind, and has left-over copies and files freed. It
// remembers only how long each trouble has lasted.
class Repairs {
 public:
  struct Reconfigure {
    LaneId owner;
    wire::Reconfigure call;
    bool is_news = false;  // Its owner is not at it yet.
  };
  struct Eviction {
    LaneId owner;
    wire::Evict call;
  };
  struct Steps {
    std::vector<Reconfigure> reconfigures;
    std::vector<Eviction> evictions;
    std::map<std::string, Eviction> write_offs;  // By memory node.
    // Something may need repair, so the next look should have inventories too.
    bool watchful = false;
  };

  // A node fills no more than this many learners at a time.
  static constexpr size_t kLearnersPerNodeMax = 8;

  // Nor is one a possible source of more large copies than this. Each goes at the pace that its
  // new node allows, so about half as many times that pace leave a source.
  static constexpr size_t kLargeCopiesPerSourceMax = 4;
  static constexpr uint64_t kLargeCopyBytes = 256 * kMiB;

  explicit Repairs(Duration replace_after, bool replaces_laggards = true)
      : replace_after_(replace_after), replaces_laggards_(replaces_laggards) {}

  using IsMoving = absl::FunctionRef<bool(RangeId)>;

  // It leaves alone the ranges that are moving, which are whole but for that.
  Steps Decide(Instant now, const ClusterState& state, const Survey& survey,
               const ClusterView& cluster_view, Placement& placement, IsMoving is_moving);

 private:
  using Copy = std::pair<RangeId, std::string>;

  // The filling of a range's learners.
  struct Filling {
    std::string learner;
    uint64_t progress = 0;
    Instant progressed_at;
    std::vector<std::string> stalled;  // Those that made no progress, the latest last.
  };

  // A node that answers, and some of whose copies are behind the other two.
  struct Lag {
    Instant since;
    Instant seen_at;
    std::set<RangeId> ranges;  // All that have been since then.
  };

  void NoteLags(Instant now, const ClusterView& cluster_view, Placement& placement);
  bool IsOverdue(const Lag& lag) const;
  // A member that should go for its lag; or empty.
  std::string FindLaggard(const RangeView& view, const Placement& placement) const;
  std::vector<std::string> Keepers(Instant now, const ClusterState& state,
                                   const RangeView& view) const;
  void NoteTroubles(Instant now, const Survey& survey, const ClusterView& cluster_view);
  void NoteFillings(Instant now, const Survey& survey, const ClusterView& cluster_view);
  void PlanReconfigures(Instant now, const ClusterState& state, const ClusterView& cluster_view,
                        Placement& placement, IsMoving is_moving, Steps& steps) const;
  void PlanEvictions(Instant now, const ClusterView& cluster_view, Steps& steps);

  Duration replace_after_;
  bool replaces_laggards_;
  std::map<std::string, Instant> away_since_;
  std::map<Copy, Instant> failed_since_;
  std::map<Copy, Instant> behind_since_;
  std::map<std::string, Lag> lags_;
  std::map<std::string, Instant> spared_until_;  // The nodes that have been relieved.
  std::map<RangeId, Filling> fillings_;
  std::map<Copy, Instant> next_evictions_;
};

}  // namespace weir::control
