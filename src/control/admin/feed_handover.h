#pragma once

#include "control/view/node_client.h"
#include "protocol/wire/feed_calls.h"

namespace weir::control {

// By the name of the memory node that has them.
using LogExtents = std::map<std::string, std::vector<wire::LogExtent>>;

// The ids of the disks that can keep the log, by node.
using FeedDisks = std::map<std::string, uint64_t>;

// Of the memory nodes that answer, are not lost, and have no trouble with theirs.
FeedDisks FindFeedDisks(const ClusterState& state, const Survey& survey);
// Nodes of 0.4.1 excuse nothing, so their newest and oldest files always seem short. Until all know
// better, the log is repaired only once after each change of the disks.
inline bool RepairsAlways(const ClusterState& state) {
  return state.record && state.record->level >= 3;
}
// As in ClusterState::feed_disks.
std::string DigestOf(const FeedDisks& disks);

// The files in which the memory nodes keep the log for the change feed.
struct FeedLogs {
  LogExtents staying;
  LogExtents draining;
  // These three are as in wire::ListLogFiles.
  LogExtents damaged;
  LogExtents excused;
  std::map<std::string, uint64_t> room;
  std::set<std::string> silent;
  std::set<std::string> storing;  // More of their files are about to be written.

  LogExtents AllFiles() const;
  // Whether a file has a position that fewer than three staying nodes have or are excused from.
  bool HasShortPositions() const;
  // How many files of a draining node have yet to be handed over. At least 1 if that is not known.
  size_t CountOwed(const std::string& node) const;
  // Leaves out the nodes that stay but have none of these disks. False if one that has is silent.
  bool NarrowTo(const FeedDisks& disks);
};

// Merged extents are far fewer than the files, but are good only for HasShortPositions() and for
// what is beyond repair.
enum class FeedListing : uint8_t { kFiles, kMerged };

// Asks all that are not lost, except those that the survey found silent. `done` may run at once.
void ListFeedLogs(NodeClient& nodes, const ClusterState& state, const Survey& survey,
                  FeedListing kind, absl::AnyInvocable<void(FeedLogs)> done);

class Console;
FeedLogs ListFeedLogs(Console& console, FeedListing kind = FeedListing::kFiles);

struct FeedCopy {
  std::string source;
  wire::LogExtent extent;

  bool operator==(const FeedCopy&) const = default;
};
// By the node that is to make them.
using FeedCopies = std::map<std::string, std::vector<FeedCopy>>;

struct FeedPlan {
  FeedCopies copies;
  // The files that those leave short. The others have no sound copy of some part.
  LogExtents without_room;
  LogExtents beyond_repair;

  size_t copy_count() const;
};

// Gives each file of the `sources` to as many staying nodes as it takes for three to cover it or be
// excused: to those that have least of it, and then least in all.
FeedPlan PlanFeedCopies(const LogExtents& sources, const FeedLogs& logs);
// What the planner has yet to do. Nothing if that is not known.
std::optional<FeedPlan> FindFeedRepairs(Console& console);
// Whether that has to wait for an operator, as some range lacks a node. Otherwise whoever would
// take a memory node away waits for the repair: the status, the readiness probe, `weir node lost`.
bool IsFeedRepairHeldUp(const Console& console);
// The plan's copies, or SIZE_MAX.
size_t CountFeedRepairs(Console& console);

}  // namespace weir::control
