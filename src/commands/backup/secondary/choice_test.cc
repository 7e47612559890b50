#include "commands/backup/secondary/choice.h"

#include <gmock/gmock.h>

#include <random>

namespace weir::backup {
namespace {

using log::Phase;
using testing::HasSubstr;
using Kind = Phase::Kind;
using State = OldPrimary::State;
using enum PromotionStep;

const FolderId kId{"primary", 7};

log::BackupPoint At(uint64_t number, const FolderId& id = kId) {
  return {id.cluster, id.folder, number, number};
}

Phase Showing(uint64_t number, const FolderId& id = kId) {
  return {.number = 5,
          .kind = Kind::kShown,
          .primary = id.cluster,
          .point = number == 0 ? log::BackupPoint{} : At(number, id),
          .folder = id.folder};
}

// A primary, its folder and a secondary. A state of the keys is the count of writes that made it.
class World {
 public:
  explicit World(uint64_t seed) : chance_(seed) {
    for (size_t count = Below(8); count > 0; --count) TakePoint();
    flags_.without_primary = OneIn(2);
    if (OneIn(3)) flags_.accept_loss_after = 1 + Below(points_.size());
    is_strangers_ = OneIn(8);
    // The folder may be an old copy of the one that the secondary has followed. That gets no
    // points.
    phase_ = Showing(Below(points_.size() + 1), is_strangers_ ? FolderId{"primary", 8} : kId);
    held_ = phase_.point.number < points_.size() ? points_[phase_.point.number].state : writes_ + 1;
    if (OneIn(5)) {
      phase_.kind = Kind::kWritable;
    } else if (OneIn(3) && !phase_.point.empty() && phase_.point.number + 1 < points_.size()) {
      phase_.kind = Kind::kLoading;
      phase_.target = At(phase_.point.number + 1 + Below(points_.size() - phase_.point.number - 1));
      phase_.anew = Below(2);
    }
    if (OneIn(5)) spoiled_ = 3;
    if (OneIn(4)) old_primary_ = {State::kUnknown, 0, "no answer"};
  }

  // Returns whether it succeeded.
  bool Promote() {
    const uint64_t first_goal = std::max(Look().offer.built, Look().offer.based);
    for (int turn = 0; turn < 1000; ++turn) {
      while (turn < 20 && OneIn(2)) TakePoint();
      if (turn < 20 && OneIn(20)) spoiled_ = 4;
      const Situation situation{flags_, phase_, spoiled_, Look(), first_goal, old_primary_};
      const absl::StatusOr<PromotionStep> step = ChoosePromotionStep(situation);
      if (!step.ok()) {
        CheckRefusal();
        return false;
      }
      if (*step == kMakeWritable || *step == kSucceed) {
        EXPECT_EQ(*step == kSucceed, !phase_.read_only());
        CheckSuccess();
        return true;
      }
      if (*step == kLoad) Load(ChooseLoad(phase_, spoiled_, situation.folder->offer).value());
      if (*step == kStopOldPrimary) Stop();
      if (*step == kAwaitLastPoint) TakePoint();
    }
    ADD_FAILURE() << "it never ends";
    return false;
  }

 private:
  struct Saved {
    uint64_t state = 0;
    bool has_changes = true;  // Whole ones, since the point before.
    bool has_base = false;
  };

  uint64_t Below(uint64_t count) { return chance_() % count; }
  bool OneIn(uint64_t count) { return Below(count) == 0; }

  void TakePoint() {
    if (phase_.point.number >= points_.size()) return;
    if (old_primary_.state != State::kStopped) writes_ += Below(2);
    points_.push_back({writes_, !OneIn(10), points_.size() == 1 || OneIn(6)});
  }

  uint64_t ReachFrom(uint64_t point) const {
    while (point + 1 < points_.size() && points_[point + 1].has_changes) ++point;
    return point;
  }

  Survey Look() const {
    Survey survey{.path = "folder", .id = kId, .reached = points_.size() - 1};
    const uint64_t point = phase_.point.number;
    if (point != 0 && ReachFrom(point) > point) survey.offer.built = ReachFrom(point);
    for (uint64_t start = 1; start < points_.size(); ++start) {
      if (points_[start].has_base) survey.offer.based = ReachFrom(start);
    }
    const std::optional<backup::Load> load = ChooseLoad(phase_, spoiled_, survey.offer);
    if ((load ? load->target : point) < survey.reached) survey.flaw = "damage";
    survey.has_later_writes = load && (load->anew != 0 || points_[load->target].state != held_);
    return survey;
  }

  void Load(const backup::Load& load) {
    EXPECT_TRUE(phase_.follows() && !is_strangers_);
    EXPECT_GE(load.target, phase_.point.number);
    EXPECT_GE(load.anew, spoiled_);
    if (load.anew == 0) {
      EXPECT_TRUE(!phase_.point.empty() && phase_.anew == 0);
      EXPECT_GE(load.target, phase_.target.number);
      EXPECT_LE(load.target, ReachFrom(phase_.point.number));
    }
    phase_ = Showing(load.target);
    spoiled_ = 0;
    held_ = points_[load.target].state;
  }

  void Stop() {
    EXPECT_FALSE(is_strangers_);
    writes_ += Below(2);
    old_primary_ = OneIn(4) ? OldPrimary{State::kUnknown, 0, "no answer"}
                            : OldPrimary{State::kStopped, points_.size()};
  }

  void CheckSuccess() const {
    EXPECT_FALSE(is_strangers_);
    EXPECT_TRUE(spoiled_ == 0 && phase_.kind != Kind::kLoading && !phase_.point.empty());
    EXPECT_TRUE(flags_.without_primary || old_primary_.state == State::kStopped);
    if (flags_.accept_loss_after != 0) {
      EXPECT_GE(held_, points_[std::min(flags_.accept_loss_after, points_.size() - 1)].state);
    } else {
      EXPECT_EQ(held_, old_primary_.state == State::kStopped ? writes_ : points_.back().state);
    }
  }

  void CheckRefusal() const {
    const bool is_sound = points_.size() > 1 && std::ranges::all_of(points_, &Saved::has_changes);
    const bool has_word = flags_.without_primary || old_primary_.state != State::kUnknown;
    EXPECT_FALSE(is_sound && has_word && !is_strangers_ && phase_.follows() &&
                 phase_.point.number < points_.size());
  }

  std::mt19937_64 chance_;
  uint64_t writes_ = 0;
  std::vector<Saved> points_ = {{}};  // By their numbers.
  PromotionFlags flags_;
  bool is_strangers_ = false;
  Phase phase_;
  Epoch spoiled_ = 0;
  uint64_t held_ = 0;
  OldPrimary old_primary_;
};

TEST(Promotion, SucceedsOnlyWithAllWritesWhoseLossWasNotAccepted) {
  constexpr int kSeedCount = 50'000;
  int success_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    success_count += World(seed).Promote() ? 1 : 0;
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
  EXPECT_GT(success_count, kSeedCount / 5);
  EXPECT_LT(success_count, kSeedCount * 4 / 5);
}

std::string RefusalOf(const Situation& situation) {
  return std::string(ChoosePromotionStep(situation).status().message());
}

Situation CaughtUp(uint64_t point) {
  return {.phase = Showing(point),
          .folder = Survey{.id = kId, .offer = {.based = point}, .reached = point},
          .old_primary = {State::kStopped, point}};
}

TEST(Promotion, NamesTheFlagThatAcceptsEachLoss) {
  Situation situation = CaughtUp(1000);
  situation.folder->flaw = "damage";
  situation.old_primary = {State::kUnknown, 0, "no answer"};
  EXPECT_THAT(RefusalOf(situation), HasSubstr("give --without-primary"));
  situation.flags.without_primary = true;
  EXPECT_THAT(RefusalOf(situation), HasSubstr("give --accept-loss-after " + FormatTime(1000)));
  situation.flags.accept_loss_after = 1000;
  EXPECT_EQ(ChoosePromotionStep(situation).value(), kMakeWritable);
}

TEST(Promotion, OfASecondSuccessorNeedsTheOperatorsWord) {
  Situation situation = CaughtUp(1000);
  situation.old_primary.state = State::kReplaced;
  EXPECT_THAT(RefusalOf(situation), HasSubstr("give --without-primary"));
  situation.flags.without_primary = true;
  EXPECT_EQ(ChoosePromotionStep(situation).value(), kMakeWritable);
}

TEST(Promotion, TakesNoNumberThatRanAheadOfTheClockForATime) {
  Situation situation = CaughtUp(900'000);
  situation.phase.point.time = 5000;
  for (const UnixMs least : {5000, 900'000}) {
    situation.flags.at_least = least;
    EXPECT_EQ(RefusalOf(situation), "");
  }
  situation.flags.at_least = 6000;
  EXPECT_THAT(RefusalOf(situation), HasSubstr("before --at-least"));
  situation.folder->has_at_least = true;
  EXPECT_EQ(RefusalOf(situation), "");
}

TEST(Promotion, WithoutAFolderNeedsAWholePointOrNoLoadAtAll) {
  const Situation as_is{.flags = {.as_is = true}};
  EXPECT_THAT(RefusalOf(as_is), HasSubstr("no whole point"));
  EXPECT_EQ(ChoosePromotionStep({}).value(), kSucceed);
  EXPECT_EQ(ChoosePromotionStep({.phase = Phase{}.Demoted()}).value(), kMakeWritable);

  Phase phase = Showing(0);
  EXPECT_EQ(ChoosePromotionStep({.phase = phase}).value(), kMakeWritable);
  EXPECT_THAT(RefusalOf({as_is.flags, phase}), HasSubstr("a plain `weir promote`"));
  phase.mended = 1;
  EXPECT_THAT(RefusalOf({.phase = phase}), HasSubstr("name the backup's folder"));
  phase = Showing(1000);
  EXPECT_THAT(RefusalOf({.phase = phase}), HasSubstr("--as-is"));
  EXPECT_EQ(ChoosePromotionStep({as_is.flags, phase}).value(), kMakeWritable);
  EXPECT_THAT(RefusalOf({as_is.flags, phase, /*spoiled=*/3}), HasSubstr("no whole point"));
}

TEST(Promotion, IsNoSuccessOnceARecoveryHasReopenedKeys) {
  Situation situation{.phase = Showing(1000),
                      .folder = Survey{.id = kId, .reached = 1000},
                      .old_primary = {State::kStopped}};
  situation.phase.kind = Kind::kWritable;
  EXPECT_EQ(ChoosePromotionStep(situation).value(), kSucceed);
  situation.spoiled = 3;
  EXPECT_THAT(RefusalOf(situation), HasSubstr("a recovery has reopened keys"));
}

TEST(Promotion, FallsBackFromAHalfLoadedPointOnlyToOneThatIsShown) {
  Situation situation{.flags = {.as_is = true}, .phase = Showing(1000)};
  situation.phase.kind = Kind::kLoading;
  situation.phase.target = At(2000);
  EXPECT_THAT(RefusalOf(situation), HasSubstr("no whole point"));
  situation.shows_point = true;
  EXPECT_EQ(ChoosePromotionStep(situation).value(), kFallBack);
  situation.flags.at_least = 2000;
  EXPECT_THAT(RefusalOf(situation), HasSubstr("before --at-least"));
}

}  // namespace
}  // namespace weir::backup
