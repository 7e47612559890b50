#pragma once

#include "compute/planner/repairs.h"
#include "compute/planner/traffic.h"

namespace weir::control {

// The planner's part that moves the copies of whole ranges, to even out the memory nodes' bytes and
// load and to part copies that share a zone. It remembers the moves under way; if it is replaced,
// Repairs calls those off.
class ReplicaBalancer {
 public:
  // A range that may start to move.
  struct Candidate {
    const RangeView* view = nullptr;
    // It is about to take an ascending load, so it goes to the emptiest nodes while that is cheap.
    bool is_new_tail = false;
    Duration owned_for{};       // By its present lane.
    bool has_laggard = false;   // It goes only from a node that is swamped or full.
    bool is_loaded = false;     // The cluster is not idle.
    bool is_bystander = false;  // Of a surge that may pass, for which it need not make way yet.
  };

  // A node receives at most this many copies at a time, and beyond the first this many bytes.
  static constexpr size_t kArrivalsPerNodeMax = 8;
  static constexpr uint64_t kArrivingBytesMax = 256 * kMiB;

  // With `only_zones`, it only parts copies that share a zone.
  ReplicaBalancer(uint64_t range_size, bool only_zones)
      : range_size_(range_size), only_zones_(only_zones) {}

  // Forgets the moves that are over or should be, and returns the nodes as the rest will leave
  // them.
  Placement Review(Instant now, const ClusterState& state, const Survey& survey,
                   const ClusterView& cluster_view, const Traffic& traffic);
  void Start(Instant now, Placement& placement, const std::vector<Candidate>& candidates);
  // What to ask of the owners, at every look.
  void AddSteps(const ClusterView& cluster_view, std::vector<Repairs::Reconfigure>& reconfigures);

  bool IsMoving(RangeId range) const { return moves_.contains(range); }
  // Whether some node has far more than its share, and copies are leaving it.
  bool is_relieving() const { return is_relieving_ && !moves_.empty(); }
  // Whether the next look should come soon.
  bool restless() const { return !moves_.empty() || !cooldowns_.empty() || uneven_since_; }

 private:
  struct Move {
    std::vector<std::string> replicas;
    std::vector<std::string> newcomers;
    Instant deadline;
    bool is_news = true;
  };
  struct Arrivals {
    size_t count = 0;
    uint64_t bytes = 0;
  };
  class Search;

  void WeighRanges(Instant now, const ClusterState& state, const ClusterView& cluster_view,
                   const Traffic& traffic, Placement& placement);

  uint64_t range_size_;
  bool only_zones_;
  std::map<RangeId, Move> moves_;
  std::map<std::string, Arrivals, std::less<>> arrivals_;
  std::map<std::pair<RangeId, std::string>, Instant> cooldowns_;  // When a new copy may move on.
  bool is_relieving_ = false;
  // Shares of all load.
  ByRange<std::optional<double>> loads_;
  Instant weighed_at_;
  Instant next_dear_search_;  // For large copies that should follow their owners.
  std::optional<Instant> uneven_since_;
};

}  // namespace weir::control
