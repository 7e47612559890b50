#include "commands/backup/secondary/choice.h"

#include <fmt/core.h>

#include "common/base/units.h"

namespace weir::backup {
namespace {

using Kind = log::Phase::Kind;
using State = OldPrimary::State;
using enum PromotionStep;

template <class... Args>
absl::Status Refusal(fmt::format_string<Args...> format, Args&&... args) {
  return absl::FailedPreconditionError(fmt::format(format, std::forward<Args>(args)...));
}

bool HoldsItsPoint(const log::Phase& phase, Epoch spoiled) {
  return !phase.point.empty() && spoiled == 0 &&
         (phase.kind == Kind::kShown || phase.kind == Kind::kWritable);
}

bool CanFallBack(const Situation& situation) {
  return situation.phase.kind == Kind::kLoading && situation.spoiled == 0 && situation.shows_point;
}

// Numbers run ahead of the time once a clock has, so a higher one proves nothing by itself.
absl::Status CheckAtLeast(const Situation& situation) {
  const log::BackupPoint& point = situation.phase.point;
  const UnixMs least = situation.flags.at_least;
  const bool has_it = situation.folder && situation.folder->has_at_least;
  if (point.time >= least || point.number == least || (point.number > least && has_it))
    return absl::OkStatus();
  return Refusal("the last whole point was taken at {}, which is before --at-least",
                 FormatTime(point.time));
}

absl::StatusOr<PromotionStep> ChooseWithoutFolder(const Situation& situation) {
  const log::Phase& phase = situation.phase;
  const bool wants_point = situation.flags.as_is || situation.flags.at_least != 0;
  // It still holds just what it held before it was demoted.
  const bool is_untouched = phase.point.empty() && phase.kind == Kind::kShown &&
                            situation.spoiled == 0 && phase.mended == 0;
  if (phase.follows() && !is_untouched && !situation.flags.as_is) {
    return absl::InvalidArgumentError(
        "name the backup's folder, as it may have later points; if it is lost, give --as-is");
  }
  if (CanFallBack(situation)) {
    WEIR_TRY(CheckAtLeast(situation));
    return kFallBack;
  }
  if (wants_point && !HoldsItsPoint(phase, situation.spoiled)) {
    if (phase.follows() && !is_untouched)
      return Refusal("the cluster holds no whole point now, so it needs the backup's folder");
    return Refusal(
        "the cluster holds no whole point of any backup{}",
        phase.read_only() ? "; a plain `weir promote` makes it writable without one" : "");
  }
  WEIR_TRY(CheckAtLeast(situation));
  return phase.read_only() ? kMakeWritable : kSucceed;
}

absl::Status RefuseLaterWrites(const log::Phase& phase, const Survey& folder) {
  return Refusal(
      "the cluster was promoted earlier, at the point {0}, and lacks the later writes that {1} "
      "has. "
      "To load them, and give up all that it has taken since, run `weir demote --to-follow {1}` "
      "and then this again",
      FormatTime(phase.point.number), ShellWord(folder.path));
}

}  // namespace

bool CanBuild(const log::Phase& phase, Epoch spoiled) {
  return !phase.point.empty() && spoiled == 0 && !phase.falls_back() &&
         (phase.kind != Kind::kLoading || phase.anew == 0);
}

std::optional<Load> ChooseLoad(const log::Phase& phase, Epoch spoiled, const Offer& offer) {
  // The changes must include all those that are half loaded.
  const uint64_t half_loaded = phase.kind == Kind::kLoading ? phase.target.number : 0;
  Load load;
  if (CanBuild(phase, spoiled) && offer.built >= half_loaded) load.target = offer.built;
  if (offer.based > load.target) load = {offer.based, std::max<Epoch>(spoiled, 1)};
  const uint64_t lowest = phase.point.number + (HoldsItsPoint(phase, spoiled) ? 1 : 0);
  if (load.target == 0 || load.target < lowest) return std::nullopt;
  return load;
}

absl::Status CheckFollows(const log::Phase& phase, const FolderId& id, const std::string& path) {
  if (phase.follows() && id == FolderId{phase.primary, phase.folder}) return absl::OkStatus();
  const char* why = !phase.follows()              ? "the cluster follows no backup, not even"
                    : phase.primary != id.cluster ? "the cluster follows the backup of another "
                                                    "cluster than that in"
                                                  : "the cluster follows another folder of the "
                                                    "same primary, whose points may be later than "
                                                    "those in";
  return Refusal(
      "{0} {1}. To give up all that it holds for that folder: weir demote --to-follow {1}", why,
      ShellWord(path));
}

absl::StatusOr<PromotionStep> ChoosePromotionStep(const Situation& situation) {
  if (!situation.folder) return ChooseWithoutFolder(situation);
  const auto& [flags, phase, spoiled, survey, first_goal, old_primary, shows_point] = situation;
  const Survey& folder = *survey;
  const uint64_t point = phase.point.number;

  const bool was_promoted = !phase.read_only() && !phase.point.empty() &&
                            folder.id == FolderId{phase.point.primary, phase.point.folder};
  if (!was_promoted) WEIR_TRY(CheckFollows(phase, folder.id, folder.path));
  if (folder.reached < point) {
    return Refusal(
        "{} ends before the cluster's point, {}, so it is an old copy or has lost files. The true "
        "one may have later writes; to do without them, give --as-is in place of the folder",
        folder.path, FormatTime(point));
  }
  if (old_primary.state == State::kUnknown && !flags.without_primary) {
    return Refusal(
        "the old primary may still take writes, and have some that the folder lacks: {}. To accept "
        "both, give --without-primary",
        old_primary.why);
  }
  if (old_primary.state == State::kReplaced && !flags.without_primary)
    return Refusal("{}. If that is lost too, give --without-primary", old_primary.why);

  // A primary that still takes writes is always ahead, so it is stopped once the cluster has
  // caught up with the start of this run. Points without writes need no load.
  const std::optional<Load> load = ChooseLoad(phase, spoiled, folder.offer);
  if (was_promoted) {
    if (spoiled != 0) {
      return Refusal(
          "the cluster is writable, but a recovery has reopened keys that may lack their values. "
          "To load them again, and give up all that it has taken since, run `weir demote "
          "--to-follow {}` and then this again",
          ShellWord(folder.path));
    }
    if (load && folder.has_later_writes) return RefuseLaterWrites(phase, folder);
  } else if (!HoldsItsPoint(phase, spoiled)) {
    if (load) return kLoad;
    if (CanFallBack(situation)) return kFallBack;
    return Refusal("the cluster holds no whole point, and the folder has none to give it{}",
                   folder.flaw ? ": " + *folder.flaw : "");
  } else if (load && (point < std::max(first_goal, old_primary.last_point) ||
                      (folder.has_later_writes && old_primary.state != State::kNotAsked))) {
    return kLoad;
  }

  const uint64_t last = load ? load->target : point;
  if (folder.flaw && (flags.accept_loss_after == 0 || last < flags.accept_loss_after)) {
    return Refusal(
        "the writes after {0} would be lost, as the later points of {1} are not whole: {2}. Mend "
        "that, or give --accept-loss-after {0}",
        FormatTime(last), folder.path, *folder.flaw);
  }
  WEIR_TRY(CheckAtLeast(situation));
  if (old_primary.state == State::kNotAsked) return kStopOldPrimary;
  if (last < old_primary.last_point && !folder.flaw) return kAwaitLastPoint;
  return was_promoted ? kSucceed : kMakeWritable;
}

}  // namespace weir::backup
