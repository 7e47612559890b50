#pragma once

// What a secondary loads next, and whether it may be promoted. Nothing here does I/O. Points are
// given by their numbers, and 0 stands for none.

#include "commands/backup/backup.h"
#include "commands/backup/continuous/folder.h"
#include "protocol/log/secondary.h"

namespace weir::backup {

// The last points of all keys for which a folder has whole files.
struct Offer {
  uint64_t built = 0;  // By the changes since the cluster's point.
  uint64_t based = 0;  // From a base.
};

struct Load {
  uint64_t target = 0;
  Epoch anew = 0;  // As in a phase.

  bool operator==(const Load&) const = default;
};

// Whether the changes since the phase's point are enough to load a later one.
bool CanBuild(const log::Phase& phase, Epoch spoiled);
// The load that leads furthest. Nothing if the cluster shows that point already, or if each would
// lead back before it.
std::optional<Load> ChooseLoad(const log::Phase& phase, Epoch spoiled, const Offer& offer);

// Fails unless the cluster follows that folder.
absl::Status CheckFollows(const log::Phase& phase, const FolderId& id, const std::string& path);

// One fresh reading of a whole folder.
struct Survey {
  std::string path;
  FolderId id;
  Offer offer;
  uint64_t reached = 0;  // The latest point that it shows any sign of.
  // Why a later point than both the offer's and the cluster's is not whole, if there should be one.
  std::optional<std::string> flaw;
  bool has_later_writes =
      false;                  // Between the cluster's point and the offer's, as far as it tells.
  bool has_at_least = false;  // A point's number is that of --at-least.
};

// What this run knows of the old primary.
struct OldPrimary {
  enum class State : uint8_t { kNotAsked, kStopped, kUnknown, kReplaced };

  State state = State::kNotAsked;
  uint64_t last_point = 0;  // If it is stopped, this one has all its writes.
  std::string why;          // If it is unknown, or another secondary has replaced it.
};

struct Situation {
  PromotionFlags flags;
  log::Phase phase;
  Epoch spoiled = 0;
  std::optional<Survey> folder;
  uint64_t first_goal = 0;  // The folder's last point when the run began.
  OldPrimary old_primary;
  bool shows_point = false;  // All ranges answer reads, even if a later point is half loaded.
};

enum class PromotionStep : uint8_t {
  kLoad,
  kFallBack,  // From a half-loaded point to the one that is shown.
  kStopOldPrimary,
  kAwaitLastPoint,  // The old primary's.
  kMakeWritable,
  kSucceed,  // It is writable already.
};

// The one check behind each success of `weir promote`. A refusal says what would be lost, and
// which flag accepts that.
absl::StatusOr<PromotionStep> ChoosePromotionStep(const Situation& situation);

}  // namespace weir::backup
