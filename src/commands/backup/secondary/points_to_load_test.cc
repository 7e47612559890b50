#include "commands/backup/secondary/points_to_load.h"

#include <gmock/gmock.h>

#include "commands/backup/continuous/test_folder.h"

namespace weir::backup {
namespace {

using log::Phase;
using testing::HasSubstr;

class FollowedFolder : public testing::Test, public TestFolder {
 protected:
  FollowedFolder() {
    AddClusterFile();
    AddBase({}, 1000, {{{"base", {"row", 0}}}}, /*whole_from=*/2000);
    AddPoint(2000, "first");
    const FolderId id = folder().ReadId().value();
    phase_ = {.kind = Phase::Kind::kShown,
              .primary = id.cluster,
              .point = {id.cluster, id.folder, 2000, 2000},
              .folder = id.folder};
  }

  // It has no write if the value is empty.
  void AddPoint(UnixMs number, const std::string& value, std::optional<UnixMs> clock = {}) {
    const auto change = [&](ChangeSorter& sorter) {
      EXPECT_TRUE(value.empty() ? sorter.DeleteRange({}, number).ok()
                                : sorter.Set({"k", value}).ok());
    };
    AddChanges({}, 1000, {std::exchange(last_, number), number}, change, clock);
  }

  static std::string Changes(names::Span span) {
    return names::Changes(names::Generation(names::Share({}), 1000), span);
  }
  Survey Look() { return points_.TakeSurvey(phase_, /*spoiled=*/0, /*at_least=*/0).value(); }
  absl::StatusOr<std::optional<Phase>> Next() { return points_.Next(phase_, 0, 0); }

  UnixMs last_ = 1000;
  Phase phase_;
  PointsToLoad points_{folder(), {}, worker_pool()};
};

TEST_F(FollowedFolder, TellsPointsWithWritesFromThoseWithout) {
  AddPoint(3000, "");
  EXPECT_EQ(Look().offer.built, 3000);
  EXPECT_FALSE(Look().has_later_writes);
  AddPoint(4000, "later");
  EXPECT_TRUE(Look().has_later_writes);
  EXPECT_FALSE(Look().flaw);
}

TEST_F(FollowedFolder, AFileThatCannotBeReadIsAFlawAndNotTheEnd) {
  AddPoint(3000, "later");
  MakeUnreadable(Changes({2000, 3000}));
  EXPECT_THAT(Look().flaw, testing::Optional(HasSubstr("Input/output error")));
  EXPECT_FALSE(Next().value());
}

TEST_F(FollowedFolder, AMissingFileIsAFlawAlsoWithoutAnyBase) {
  AddPoint(3000, "later");
  ASSERT_TRUE(folder().Remove(names::BaseRows(names::Generation(names::Share({}), 1000), 1)).ok());
  EXPECT_FALSE(Look().flaw);
  ASSERT_TRUE(folder().Remove(Changes({2000, 3000})).ok());
  EXPECT_TRUE(Look().flaw);
}

TEST_F(FollowedFolder, AGenerationThatWasNeverRecordedHidesNoPoint) {
  AddBase({}, 1500, {}, /*whole_from=*/0, /*follows=*/1000);
  AddPoint(3000, "later");
  const Phase next = Next().value().value();
  EXPECT_EQ(next.target.number, 3000);
  EXPECT_EQ(next.anew, 0);
}

TEST_F(FollowedFolder, GivesNothingOnceAnotherHasTakenItsPath) {
  AddPoint(3000, "later");
  AddClusterFile();
  EXPECT_THAT(std::string(Next().status().message()), HasSubstr("follows another folder"));
}

TEST_F(FollowedFolder, GivesNothingOfAnotherClusterThatWasCopiedIntoIt) {
  AddBase({}, 5000, {}, /*whole_from=*/6000);
  AddChanges({}, 5000, {5000, 6000}, [](ChangeSorter&) {});
  const std::string name = names::Base(names::Generation(names::Share({}), 5000));
  BaseRecord base = folder().Read<BaseRecord>(name).value();
  base.cluster_id = "stranger";
  ASSERT_TRUE(folder().Write(name, base).ok());
  EXPECT_THAT(std::string(Next().status().message()), HasSubstr("another cluster's backup"));
}

TEST_F(FollowedFolder, APointsTimeIsTheClocksAndNotItsNumber) {
  AddPoint(900'000, "later", /*clock=*/3000);
  EXPECT_EQ(Next().value()->target, (log::BackupPoint{"cluster", phase_.folder, 900'000, 3000}));
}

TEST_F(FollowedFolder, IsCaughtUpWithInBoundedSteps) {
  for (UnixMs number = 3000; number <= 40'000; number += 1000)
    AddPoint(number, std::string(number < 20'000 ? 1 : kMiB, 'v'));
  int step_count = 0;
  for (; const std::optional<Phase> next = Next().value(); ++step_count) {
    EXPECT_LE(points_.ContentsOf(*next).value()->rows_size(), PointsToLoad::kStepSizeMax);
    phase_.point = next->target;
  }
  EXPECT_EQ(phase_.point.number, 40'000);
  EXPECT_LT(step_count, 15);
}

}  // namespace
}  // namespace weir::backup
