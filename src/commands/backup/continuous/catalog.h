#pragma once

#include <map>
#include <set>

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// The points that a folder can be restored to, and the files that each needs. It reads names and
// small records only, so it takes a file of rows for whole until it is told otherwise.
//
// A point counts only if all keys that have any point up to it can be restored to it. So processes
// that restore different intervals choose the same point.
class Catalog {
 public:
  // Points are promised to be no further apart.
  static constexpr Duration kLossMax = 10s;

  struct Plan {
    UnixMs point = 0;
    std::vector<Contents::File> files;  // In the order in which they apply.
    // Not OK if the folder should have had a later point. It names this one as whole.
    absl::Status refusal;
  };

  // What one share gives to a restore.
  struct Needs {
    UnixMs generation = 0;  // Whose base it takes. No later point needs an earlier one.
    std::vector<Contents::File> files;
  };

  struct Reach {
    UnixMs point = 0;     // 0 if there is none.
    std::string laggard;  // Describes a share that holds it back, if any.
  };

  static absl::StatusOr<Catalog> Read(const Folder& folder);
  // The last point of these keys that counts, up to one that they have. Unless it `lists` their
  // files, it takes the shares' records at their word, which a running backup can afford at each
  // point.
  static absl::StatusOr<Reach> FindReach(const Folder& folder, const Bounds& keys, UnixMs point,
                                         bool lists = false);
  // The last up to `point` for which that share has all files, or 0. It fails if a failed read may
  // hide a later one.
  static absl::StatusOr<UnixMs> ListLastPoint(const Folder& folder, const std::string& share,
                                              UnixMs point);

  // In order.
  std::vector<UnixMs> Points(const Bounds& keys) const;
  // The one point at which the clock read that time, but which has a later one, since the clock had
  // gone back. Nothing if another point has about that time.
  std::optional<UnixMs> FindMistimed(const Bounds& keys, UnixMs time) const;
  // For the last point up to that time.
  absl::StatusOr<Plan> PlanRestore(const Bounds& keys, UnixMs until) const;
  // Reads the files of all points that the plan leaves out. It also fails for a flaw that the plan
  // could do without, and for a gap that may be one.
  absl::Status CheckOtherFiles(const Bounds& keys, const Plan& plan, WorkerPool& worker_pool) const;
  // Refuses a part of the keys while a running backup could give the other parts a later point.
  absl::Status CheckSettled(const Bounds& keys, UnixMs until) const;
  // Later plans do without this file.
  void Exclude(const std::string& path, const absl::Status& flaw);

  bool HasOtherClusterThan(const std::string& cluster_id) const;
  // Of that share alone, or 0. It fails if a failed read may hide a later one.
  absl::StatusOr<UnixMs> LastPointOf(const std::string& share) const;
  // The same failure, for any share.
  absl::Status CheckNoneHidden() const;
  // The latest point that any share shows a sign of, or 0.
  UnixMs Reached() const;
  // Fails if no share is meant to hold some of these keys.
  absl::Status CheckCovers(const Bounds& keys) const;
  // Why a later point of all keys than this one is not whole, if there should be one.
  std::optional<std::string> FlawAfter(UnixMs point) const;
  // For the last point up to that time. Nothing if there is none.
  Needs NeedsOf(const Bounds& share, UnixMs time) const;

 private:
  struct Changes {
    UnixMs to = 0;
    UnixMs generation = 0;
  };

  struct Share {
    std::string name;
    std::optional<Bounds> keys;  // Unless none of its records can be read.
    UnixMs reached = 0;          // The latest point that it shows any sign of.
    UnixMs saved = 0;            // Where the generations end that were read so far.
    UnixMs recent_after = 0;     // As in its progress.
    bool has_progress = false;   // Otherwise it may have reached a later one.
    std::string flaw;            // The last that was found.
    // The finished ones, from the latest generation back.
    std::map<UnixMs, BaseRecord, std::greater<>> bases;
    std::map<UnixMs, Changes> changes;  // By the point that they follow.
    std::map<UnixMs, UnixMs> points;    // Each with the latest generation that leads to it.
    UnixMs first_point = kEndOfTime;    // Before any file was excluded.
    std::string damage;                 // The last flaw that a running backup cannot have caused.
    absl::Status unread;                // The first read of one of its records that failed.
    std::string doubt;                  // The last gap that may be such a flaw, or the feed's.

    void FindPoints();
    std::string Describe() const;
  };

  explicit Catalog(Folder folder) : folder_(std::move(folder)) {}

  absl::Status ReadShare(const std::string& name, UnixMs first_generation = 0);
  // These two add the share as having reached its last point up to that one, if it has any.
  absl::Status SkimShare(const std::string& name, UnixMs until);
  absl::Status ListShare(const std::string& name, UnixMs until);
  absl::Status ReadShares(absl::FunctionRef<absl::Status(const std::string&)> read);
  absl::Status ReadGeneration(Share& share, UnixMs start);
  absl::Status CheckClusterFile() const;
  void ExpectChanges(Share& share, UnixMs until) const;
  // The first of these keys that no share holds which `counts`.
  std::optional<std::string> FirstGap(const Bounds& keys,
                                      absl::FunctionRef<bool(const Share&)> counts) const;
  // Whether those hold all the keys that have any point up to this one.
  bool CoverAll(UnixMs point, absl::FunctionRef<bool(const Share&)> counts) const;
  std::optional<UnixMs> LastPoint(const Bounds& keys, UnixMs until) const;
  bool IsLastUpTo(UnixMs point, UnixMs until) const;
  bool LacksLaterPoint(UnixMs point, UnixMs until) const;
  std::string WhyNoPointAfter(UnixMs point) const;
  void AddFiles(const Share& share, Plan& plan) const;

  Folder folder_;
  std::set<std::string> cluster_ids_;
  bool is_version_1_ = true;   // Of all shares.
  std::vector<Share> shares_;  // By their first keys.
};

}  // namespace weir::backup
