#include "compute/owner/gauges.h"

namespace weir::owner {
namespace {

Gauge served("weir_owner_ranges", "Ranges that this node serves");
Gauge without_quorum("weir_owner_ranges_without_quorum",
                     "Ranges that this node serves or wants, and that cannot commit");
Gauge copies_behind("weir_owner_replicas_behind",
                    "Copies on a memory node that are out of reach or catching up", "replica");
Gauge lag("weir_owner_replica_lag_bytes", "Committed log that a memory node has yet to hold",
          "replica");
Gauge differing("weir_owner_replicas_differing",
                "Copies on a memory node whose rows differ from the other copies'", "replica");
Gauge followed("weir_feed_ranges",
               "Ranges that this node serves, and whose log is kept for the change feed");
Gauge read_only("weir_owner_ranges_read_only",
                "Ranges that this node serves for a secondary or demoted cluster");
Gauge secondary_lag("weir_secondary_lag_seconds",
                    "The age of the point that a secondary shows, at the owner of its first range");

}  // namespace

Gauges::Gauges()
    : served_(served),
      without_quorum_(without_quorum),
      copies_behind_(copies_behind),
      lag_(lag),
      differing_(differing),
      followed_(followed),
      read_only_(read_only),
      secondary_lag_(secondary_lag) {}

void Gauges::Update(std::map<RangeId, Claim>& claims, UnixMs now) {
  int64_t served_count = 0;
  int64_t followed_count = 0;
  int64_t read_only_count = 0;
  UnixMs point_age = 0;
  int64_t without_quorum_count = 0;
  Gauge::Levels behind;
  Gauge::Levels lags;
  Gauge::Levels odd;
  for (auto& [id, claim] : claims) {
    const Replicator* log = claim.log();
    if (log == nullptr || !log->serving() || !log->responsive()) ++without_quorum_count;
    if (log == nullptr || claim.serving() == nullptr) continue;
    ++served_count;
    std::set<std::string> odd_nodes;
    for (const wire::Difference& difference : claim.serving()->comparer().differences()) {
      odd_nodes.insert(difference.nodes.begin(), difference.nodes.end());
    }
    followed_count += log->state().feed.stream() != 0 ? 1 : 0;
    const log::Phase& phase = log->state().secondary.phase;
    read_only_count += phase.read_only() ? 1 : 0;
    if (phase.follows() && log->range().bounds.start.empty()) point_age = phase.AgeAt(now);
    for (const Follower& follower : log->followers()) {
      if (!follower.member()) continue;
      behind[follower.peer().name()] += follower.caught_up() ? 0 : 1;
      odd[follower.peer().name()] += odd_nodes.contains(follower.peer().name()) ? 1 : 0;
      lags[follower.peer().name()] += static_cast<int64_t>(follower.lag());
    }
  }
  served_.Set(served_count);
  followed_.Set(followed_count);
  read_only_.Set(read_only_count);
  secondary_lag_.Set(static_cast<int64_t>(point_age / 1000));
  without_quorum_.Set(without_quorum_count);
  copies_behind_.SetAll(std::move(behind));
  lag_.SetAll(std::move(lags));
  differing_.SetAll(std::move(odd));
}

}  // namespace weir::owner
