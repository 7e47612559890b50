// `weir promote`.

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "commands/backup/secondary/conductor.h"
#include "commands/backup/secondary/promotion_notice.h"
#include "common/base/units.h"

namespace weir::backup {
namespace {

using State = OldPrimary::State;

// For an old primary that the operator can do without.
constexpr Duration kBriefPatience = 10s;

// Gathers the facts for ChoosePromotionStep(), and does what that says.
class Promotion {
 public:
  Promotion(const Target& target, const Options& options, WorkerPool& worker_pool)
      : target_(target), options_(options), worker_pool_(worker_pool) {}

  Summary Run() {
    io::FileDescriptor announcement;
    if (has_folder()) {
      WEIR_TRY(conductor_.OpenFolder().status());
      announcement = conductor_.folder().AnnouncePromotion();
      messenger_.emplace(conductor_.folder(), target_.cluster_id, worker_pool_);
      if (const absl::Status listens = messenger_->CheckListens(); !listens.ok())
        situation_.old_primary = {State::kUnknown, 0, std::string(listens.message())};
    }
    while (true) {
      WEIR_TRY(Look());
      const absl::StatusOr<PromotionStep> step = ChoosePromotionStep(situation_);
      WEIR_TRY(step.status());
      switch (*step) {
        case PromotionStep::kLoad:
          WEIR_TRY(Load());
          break;
        case PromotionStep::kFallBack:
          WEIR_TRY(conductor_.FallBack());
          break;
        case PromotionStep::kStopOldPrimary:
          WEIR_TRY(StopOldPrimary());
          break;
        case PromotionStep::kAwaitLastPoint:
          WEIR_TRY(AwaitLastPoint());
          break;
        case PromotionStep::kMakeWritable:
        case PromotionStep::kSucceed:
          if (has_folder() && !has_tried_notice_) {
            // Until this cluster is writable, the switch may be called off.
            WEIR_TRY(LeaveNotice(/*demotes=*/situation_.old_primary.state != State::kStopped));
            break;
          }
          if (*step == PromotionStep::kSucceed) return Finish();
          WEIR_TRY(MakeWritable());
          // A range may have been recovered during that step.
          if (!phase().read_only() && phase().point == situation_.phase.point &&
              !conductor_.phases().is_spoiled()) {
            return Finish();
          }
      }
    }
  }

  // After a failure. The old primary may be promoted only if no secondary can have been.
  std::string_view Advice() const {
    if (is_in_doubt_) {
      return ". The cluster may be writable all the same, so run this again, and leave the old "
             "primary read-only";
    }
    if (!has_asked_) return "";
    if (!phase().read_only() || messenger_->was_replaced() || messenger_->HasNotice())
      return ". The old primary may be read-only by now";
    return ". The old primary may be read-only by now; to call the switch off, run a plain `weir "
           "promote` there";
  }

 private:
  bool has_folder() const { return !options_.path.empty(); }
  const log::Phase& phase() const { return conductor_.phase(); }
  Duration patience() const {
    return situation_.flags.without_primary ? std::min(options_.patience, kBriefPatience)
                                            : options_.patience;
  }

  absl::Status Look() {
    WEIR_TRY(conductor_.phases().Resurvey());
    while (conductor_.is_changing_over()) WEIR_TRY(conductor_.Step(/*may_go_back=*/true).status());
    WEIR_TRY(worker_pool_.status());
    situation_.phase = phase();
    situation_.spoiled = conductor_.phases().spoiled();
    situation_.shows_point = conductor_.phases().shows_point();
    if (!has_folder()) return absl::OkStatus();
    absl::StatusOr<Survey> survey =
        conductor_.points().TakeSurvey(phase(), situation_.spoiled, situation_.flags.at_least);
    WEIR_TRY(survey.status());
    if (!situation_.folder) situation_.first_goal = Goal(*survey);
    situation_.folder = *std::move(survey);
    if (situation_.old_primary.state == State::kStopped && messenger_->IsAnswerVoid())
      situation_.old_primary = {State::kUnknown, 0, "it was demoted, but has been promoted again"};
    return absl::OkStatus();
  }

  static uint64_t Goal(const Survey& survey) {
    return std::max(survey.offer.built, survey.offer.based);
  }

  // Up to the last point of the survey, or as far as its files turn out to be whole.
  absl::Status Load() {
    if (situation_.old_primary.state == State::kUnknown && Now() > chases_until_) {
      return absl::DeadlineExceededError(
          "the old primary goes on taking writes, and its backup adds points faster than they are "
          "loaded; stop either, and run this again");
    }
    const uint64_t goal = Goal(*situation_.folder);
    const uint64_t term = phase().term;
    do {
      const absl::StatusOr<Conductor::Outcome> outcome = conductor_.Step(/*may_go_back=*/true);
      WEIR_TRY(outcome.status());
      if (*outcome != Conductor::Outcome::kMoved) {
        WEIR_TRY(worker_pool_.Sleep(kTickPeriod));
        break;
      }
      if (phase().kind != log::Phase::Kind::kHidden) WEIR_TRY(worker_pool_.status());
    } while (phase().follows() && phase().term == term &&
             (phase().kind != log::Phase::Kind::kShown || phase().point.number < goal));
    chases_until_ = std::min(chases_until_, Now() + options_.patience);
    return absl::OkStatus();
  }

  absl::Status StopOldPrimary() {
    spdlog::info("asking the old primary's backup to demote it");
    has_asked_ = true;
    const absl::StatusOr<uint64_t> point =
        messenger_->Ask(patience(), /*takes_no=*/situation_.flags.without_primary);
    WEIR_TRY(worker_pool_.status());
    situation_.old_primary = {point.ok() ? State::kStopped : State::kUnknown, point.value_or(0),
                              std::string(point.status().message())};
    if (messenger_->was_replaced()) {
      situation_.old_primary.state = State::kReplaced;
      situation_.old_primary.why =
          "the old primary was demoted for the secondary of another folder, which may take writes";
    }
    awaits_until_ = Now() + patience();
    return absl::OkStatus();
  }

  absl::Status AwaitLastPoint() {
    if (Now() < awaits_until_) return worker_pool_.Sleep(kTickPeriod);
    situation_.old_primary = {
        State::kUnknown, 0,
        fmt::format("it was demoted, but its backup has not saved its last point, {}",
                    FormatTime(situation_.old_primary.last_point))};
    return absl::OkStatus();
  }

  // The situation is judged again after this.
  absl::Status LeaveNotice(bool demotes) {
    has_tried_notice_ = true;
    const absl::Status left = messenger_->LeaveNotice(demotes);
    has_left_notice_ = demotes && left.ok();
    if (!absl::IsAlreadyExists(left))
      return situation_.flags.without_primary ? absl::OkStatus() : left;
    situation_.old_primary = {State::kReplaced, situation_.old_primary.last_point,
                              std::string(left.message())};
    return absl::OkStatus();
  }

  // A primary that this run has stopped may have been promoted again since.
  std::string Finish() {
    if (has_folder() && !has_left_notice_) {
      if (const absl::Status left = LeaveNotice(/*demotes=*/true); !left.ok())
        spdlog::warn("cannot leave the notice: {}", std::string(left.message()));
    }
    return Report();
  }

  // It does nothing if the cluster has left the phase that was judged.
  absl::Status MakeWritable() {
    // A writable range has the true time. So none may still show the keys that have expired since.
    if (const log::Phase shown = phase(); shown.follows() && !shown.point.empty()) {
      log::Phase hidden = shown;
      hidden.kind = log::Phase::Kind::kHidden;
      WEIR_TRY(conductor_.phases().Propose(hidden));
      if (phase().rank() != shown.Then(hidden).rank() || phase().kind != hidden.kind ||
          conductor_.phases().is_spoiled())
        return absl::OkStatus();
    }
    is_in_doubt_ = true;
    WEIR_TRY(conductor_.phases().Propose(
        {.primary = phase().primary, .point = phase().point, .folder = phase().folder}));
    is_in_doubt_ = false;
    return absl::OkStatus();
  }

  std::string Report() const {
    const log::Phase& before = situation_.phase;
    if (!before.read_only() && !has_folder() && !situation_.flags.as_is)
      return "The cluster is writable already.";
    if (before.point.empty()) {
      return before.follows()
                 ? "The cluster is writable again. It had loaded nothing from the backup."
                 : "The cluster is writable again.";
    }
    const std::string promoted =
        fmt::format("{} at the point {}. The cluster is writable.",
                    before.read_only() ? "Promoted" : "It was promoted earlier,",
                    FormatTime(before.point.number));
    if (!has_folder())
      return promoted + " The old primary was not told, and may still take writes.";
    const std::string loss =
        situation_.folder->flaw ? " The folder's later writes are not in it." : "";
    if (situation_.old_primary.state == State::kReplaced)
      return fmt::format("{}{} But {}.", promoted, loss, situation_.old_primary.why);
    if (situation_.old_primary.state == State::kStopped)
      return promoted + loss + " The old primary has been demoted.";
    return fmt::format(
        "{}{} The old primary may still take writes: {}.{}", promoted, loss,
        situation_.old_primary.why,
        has_left_notice_ ? " A notice in the folder has its backup demote it, once that can." : "");
  }

  const Target& target_;
  const Options& options_;
  WorkerPool& worker_pool_;
  Conductor conductor_{target_, options_, worker_pool_};
  std::optional<Messenger> messenger_;
  Situation situation_{.flags = options_.promotion};
  bool has_asked_ = false;
  bool has_tried_notice_ = false;
  bool has_left_notice_ = false;
  bool is_in_doubt_ = false;
  Instant awaits_until_;
  Instant chases_until_ = Instant::max();
};

}  // namespace

Summary Promote(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const absl::StatusOr<Target> target = Target::Find(access, options.patience, worker_pool);
  WEIR_TRY(target.status());
  Promotion promotion(*target, options, worker_pool);
  Summary summary = promotion.Run();
  if (summary.ok()) return summary;
  return absl::Status(
      summary.status().code(),
      fmt::format("{}{}", std::string(summary.status().message()), promotion.Advice()));
}

}  // namespace weir::backup
