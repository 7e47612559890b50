#pragma once

#include "control/admin/feed_handover.h"

namespace weir::control {

// The planner's part that keeps three copies of the change feed's log. In each pass it lists all
// nodes' files, and has those copied that are short.
class FeedKeeper {
 public:
  explicit FeedKeeper(io::Loop& loop) : loop_(loop) {}

  // After each survey. It begins a pass if one is due.
  void Look(const ClusterState& state, const Survey& survey);
  // The digest of the disks for which a whole pass has last succeeded, unless it has taken on
  // others.
  std::optional<std::string> RepairedDisks() const;

 private:
  using FileKey = std::tuple<std::string, log::StreamId, Position>;

  static FileKey KeyOf(const FeedCopy& copy) {
    return {copy.source, copy.extent.stream, copy.extent.start};
  }
  void NoteDisks(const ClusterState& state, const Survey& survey);
  void Plan(FeedLogs logs, FeedListing kind);
  void CopyMore();
  void OnCopied(const std::string& node, const FeedCopy& copy, rpc::Code code,
                std::string_view detail);

  io::Loop& loop_;
  FeedDisks disks_;            // When every range last had three copies.
  bool awaits_ranges_ = true;  // The disks have changed since.
  bool is_repaired_ = false;
  std::set<FileKey> damaged_;  // Nodes of 0.4.1 go on listing such files.
  Instant rests_until_;

  // Of the pass under way.
  std::optional<Instant> listing_since_;
  bool wants_files_ = false;  // The last listing had short positions.
  bool is_whole_ = false;     // It takes on all files, and no copy has failed.
  std::map<std::string, Member> members_;
  FeedCopies plan_;
  std::set<std::string> copying_;
  // Its own, as a survey's time-out would fail the copies.
  std::optional<NodeClient> nodes_;
};

}  // namespace weir::control
