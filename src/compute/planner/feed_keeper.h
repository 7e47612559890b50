#pragma once

#include "control/admin/feed_handover.h"

namespace weir::control {

// The planner's part that keeps three copies of the change feed's log. It has the files of draining
// nodes handed over, and after any change of the cluster's disks it has all that are short copied.
//
// It does not look for short files otherwise. Replicas write and remove theirs at different times,
// so the newest and the oldest always seem short.
class FeedKeeper {
 public:
  explicit FeedKeeper(io::Loop& loop) : loop_(loop) {}

  // After each survey. It begins a pass if one is due.
  void Look(const ClusterState& state, const Survey& survey);
  // The digest of the disks for which it has ended a repair, unless it has begun another.
  std::optional<std::string> RepairedDisks() const;

 private:
  using FileKey = std::tuple<std::string, log::StreamId, Position>;

  static FileKey KeyOf(const FeedCopy& copy) {
    return {copy.source, copy.extent.stream, copy.extent.start};
  }
  void NoteDisks(const ClusterState& state, const Survey& survey);
  LogExtents FilesToRepair(LogExtents files);
  void Plan(FeedLogs logs);
  void CopyMore();
  void OnCopied(const std::string& node, const FeedCopy& copy, rpc::Code code,
                std::string_view detail);

  io::Loop& loop_;
  FeedDisks disks_;  // At the last repair's start. A new planner knows none, and so repairs.
  bool repairing_ = false;
  // The files of the repair's first listing. It would never end if it took on later ones.
  std::optional<std::set<FileKey>> due_;
  // Until nothing is left to do. A file that is damaged, or for which there is no room, is given
  // up.
  std::map<FileKey, size_t> try_counts_;
  Instant rests_until_;

  // Of the pass under way.
  bool listing_ = false;
  std::map<std::string, Member> members_;
  FeedCopies plan_;
  std::set<std::string> copying_;
  // Its own, as a survey's time-out would fail the copies.
  std::optional<NodeClient> nodes_;
};

}  // namespace weir::control
