#pragma once

#include <map>

#include "control/admin/progress.h"
#include "protocol/wire/purge_calls.h"

namespace weir::control {

// Tells from looks at the cluster whether a recovery may have reopened some of an interval's keys
// since the first. A leap in their epoch does not show that by itself, as a join hands them the
// epoch of the range below. And all ranges that one plan reopens get the same leap.
class RecoveryWatch {
 public:
  explicit RecoveryWatch(Bounds keys) : keys_(std::move(keys)) {}

  bool Sees(const ClusterState& state, const ClusterView& cluster_view);

 private:
  const Bounds keys_;
  // Of all ranges at the first look, or at the last that found all the keys served. Any later plan
  // leaps above it.
  std::optional<Epoch> highest_;
  // The keys' ranges that have had no quorum at any look, so that an earlier plan may name them.
  std::vector<Route> closed_;
};

// Rids all disks of the values in an interval that were dead when it began. It takes three steps,
// each of which covers all ranges: a node's journal is shared, and a split copies a retry table.
//
//   1. The owners name the last write whose logged outcome holds a value.
//   2. They forget the writes up to that one, once their clients have had the time to retry, and
//      each names a position.
//   3. Each memory node cleans its disks as of those positions.
//
// A step ends when two rounds in a row give the same answers, as all were then true at one instant.
// Otherwise a join or a copy could carry a value from one that is asked late to one asked early.
class Purge {
 public:
  struct Wait {
    std::string cause;      // A sentence without its full stop.
    bool working = false;   // It ends by itself, however long it takes.
    uint64_t snapshot = 0;  // One that is in the way.
  };
  struct Round {
    bool complete = false;
    bool recovered = false;  // Some of the keys, which may have undone deletes. The purge must end.
    std::vector<Wait> waits;  // Those that are working come last.
  };
  using Done = absl::AnyInvocable<void(Round)>;

  Purge(io::Loop& loop, NodeClient& nodes, Bounds keys);

  // One round, after a fresh look at the cluster. The last one must be done.
  void Step(const ClusterState& state, const ClusterView& cluster_view, Done done);
  // Lets the nodes go on to another purge.
  void End(const ClusterState& state, Done done);

 private:
  enum class Stage : uint8_t { kFinding, kForgetting, kCleaning };

  template <class Request, class OnReply>
  void Call(const io::Endpoint& endpoint, const Request& request, std::string subject,
            const OnReply& on_reply);
  void AskOwners(const ClusterView& cluster_view);
  void AskMemoryNodes(const ClusterState& state, const ClusterView& cluster_view);
  void OnAnswer();
  bool RangesTile() const;
  void EndStage();

  io::Loop& loop_;
  NodeClient& nodes_;
  const Bounds keys_;
  const uint64_t id_;
  Stage stage_ = Stage::kFinding;
  uint64_t number_ = 0;  // The result of the first step.
  Instant forget_at_;
  RecoveryWatch recovery_watch_{keys_};
  std::map<RangeId, wire::Stamp> marks_;

  // Of the round under way.
  size_t unanswered_ = 0;
  std::vector<Wait> waits_;
  std::map<std::string, std::string> bounds_;
  std::map<std::string, uint64_t> answers_;
  std::map<std::string, uint64_t> last_answers_;
  Done done_;
  Lifetime lifetime_;
};

// Times each of a purge's waits by itself, so that work elsewhere hides none that lasts.
class PurgePatience {
 public:
  explicit PurgePatience(Duration patience) : patience_(patience) {}

  // Takes a round's waits, and returns a cause that has held the purge up for too long, if any.
  std::optional<std::string> Judge(const std::vector<Purge::Wait>& waits, Instant now);

 private:
  struct Tally {
    Duration length{};  // Between the rounds in a row that had it.
    Instant seen_at;
  };

  const Duration patience_;
  Instant judged_at_;
  std::map<std::string, Tally> tallies_;  // By cause.
};

// Blocks until the purge is complete. It fails once one cause has held it up for `patience`.
absl::Status PurgeKeys(const Access& access, const Bounds& keys, Duration patience, Tell tell);

}  // namespace weir::control
