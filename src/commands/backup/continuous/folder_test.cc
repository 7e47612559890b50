#include <gmock/gmock.h>
#include <sys/fsuid.h>

#include <fstream>
#include <random>

#include "commands/backup/continuous/retention.h"
#include "commands/backup/continuous/test_folder.h"

namespace weir::backup {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using Rows = TestFolder::Rows;

const Bounds kLow{"", "m"};
const Bounds kHigh{"m", ""};

Rows Within(Rows rows, const Bounds& keys) {
  std::erase_if(rows, [&](const auto& row) { return !keys.Contains(row.first); });
  return rows;
}

// Makes random changes to its rows, and reports them as the feed would.
struct RandomStore {
  // Many differ only in how many zero bytes they end with.
  std::string Key() {
    return chance() % 50 == 0 ? ""
                              : std::to_string(chance() % 12) + std::string(chance() % 17, '\0');
  }

  absl::Status Change(ChangeSorter& sorter) {
    const std::string key = Key();
    const uint64_t kind = chance() % 100;
    if (kind < 75) {
      auto& [value, deadline] = rows[key];
      value = std::to_string(chance()) + std::string(chance() % 500, 'x');
      deadline = chance() % 2 == 0 ? 0 : 10 + chance() % 10;
      return sorter.Set({key, value, deadline});
    }
    if (kind < 94) {
      rows.erase(key);
      return sorter.Delete(key);
    }
    // Few first keys, so that some range deletes include others.
    const Bounds keys{key.substr(0, 1), Key()};
    const UnixMs expired_by = kind < 95 ? 0 : 10 + chance() % 10;
    std::erase_if(rows, [&](const auto& row) {
      const UnixMs deadline = row.second.second;
      return keys.Contains(row.first) &&
             (expired_by == 0 || (deadline != 0 && deadline <= expired_by));
    });
    return sorter.DeleteRange(keys, expired_by);
  }

  std::mt19937_64 chance;
  Rows rows;
};

TEST(BackupFolder, GivesEachPointExactlyFromABaseWhosePagesAreOfDifferentMoments) {
  for (uint64_t seed = 0; seed < 15; ++seed) {
    TestFolder backup;
    RandomStore store{std::mt19937_64(seed)};
    std::vector<Rows> pages;
    std::map<UnixMs, Rows> states;
    const std::vector<Bounds> sections = {{"3", "6"}, {"", "3"}, {"6", ""}};
    for (UnixMs point = 2; point < 9; ++point) {
      backup.AddChanges({}, point == 2 ? 1 : 2, {point - 1, point}, [&](ChangeSorter& sorter) {
        for (int count = 0; count < 150; ++count) {
          ASSERT_TRUE(store.Change(sorter).ok());
          if (count == 70 && point > 2 && pages.size() < sections.size()) {
            pages.push_back(Within(store.rows, sections[pages.size()]));
          }
        }
      });
      if (pages.size() == sections.size()) states[point] = store.rows;
    }
    backup.AddBase({}, 2, pages, states.begin()->first);

    EXPECT_TRUE(absl::IsOutOfRange(backup.Restore(states.begin()->first - 1).status()));
    for (const auto& [point, rows] : states) {
      ASSERT_TRUE(backup.Restore(point).value() == rows) << seed << " " << point;
      const Bounds part{store.Key(), store.Key()};
      ASSERT_TRUE(part.empty() || backup.Restore(point, part).value() == Within(rows, part));
    }
  }
}

// Points are whole seconds. At each, an interval's first key is set to that number.
class BackupPoints : public testing::Test, public TestFolder {
 protected:
  // The base is whole one point after `first`, unless it is not to be `finished`.
  void AddGeneration(const Bounds& keys, UnixMs first, UnixMs last, bool finished = true,
                     UnixMs follows = 0) {
    AddBase(keys, first * 1000, {{{keys.start + "-base", {"", 0}}}},
            finished ? (first + 1) * 1000 : 0, follows * 1000);
    for (UnixMs point = first + 1; point <= last; ++point) {
      AddChanges(keys, first * 1000, {(point - 1) * 1000, point * 1000}, [&](ChangeSorter& sorter) {
        EXPECT_TRUE(sorter.Set({keys.start, std::to_string(point)}).ok());
      });
    }
  }

  // The point's number, or else the complaint.
  std::string Outcome(std::optional<UnixMs> until = {}, const Bounds& keys = {}) {
    const absl::StatusOr<Rows> rows = Restore(until, keys);
    if (!rows.ok()) return std::string(rows.status().message());
    EXPECT_TRUE(rows->contains(keys.start + "-base"));
    return rows->at(keys.start).first;
  }

  static auto WholeUpTo(UnixMs point) {
    return HasSubstr("is whole up to " + FormatTime(point * 1000));
  }
  std::string Path(const std::string& name) const { return folder().File(name).path; }
  std::vector<UnixMs> Points() const { return Catalog::Read(folder())->Points({}); }
};

TEST_F(BackupPoints, TheLastUpToTheTimeIsRestored) {
  AddGeneration({}, 1, 4);
  EXPECT_EQ(Outcome(), "4");
  EXPECT_EQ(Outcome(99'000), "4");
  EXPECT_EQ(Outcome(3000), "3");
  EXPECT_EQ(Outcome(2999), "2");
  EXPECT_THAT(Outcome(1999), HasSubstr("its first is " + FormatTime(2000)));
}

TEST_F(BackupPoints, NoneIsRestoredForAMuchLaterTime) {
  AddGeneration({}, 1, 4);
  AddChanges({}, 1000, {4000, 900'000}, [](ChangeSorter&) {});
  EXPECT_EQ(Outcome(14'000), "4");
  EXPECT_THAT(Outcome(14'001), HasSubstr("give --until " + FormatTime(4000)));
  EXPECT_EQ(Outcome(), "4");
}

TEST_F(BackupPoints, ThoseAfterALeapOfTheClockAreNamedButNeverChosen) {
  AddGeneration({}, 1, 4);
  AddChanges({}, 1000, {4000, 900'000}, [](ChangeSorter&) {});
  UnixMs point = 900'000;
  for (const UnixMs second : {20, 23, 26, 60, 63, 61, 64}) {
    const auto set = [&](ChangeSorter& sorter) {
      EXPECT_TRUE(sorter.Set({"", std::to_string(second)}).ok());
    };
    AddChanges({}, 1000, {point, point + 1}, set, second * 1000);
    ++point;
  }
  EXPECT_EQ(Outcome(14'000), "4");
  // The folder would look the same if the clock had been right at first, and slow later.
  const std::map<UnixMs, UnixMs> named = {{22'999, 900'001}, {23'000, 900'002}, {36'000, 900'003}};
  for (const auto& [time, name] : named) {
    EXPECT_THAT(Outcome(time), testing::EndsWith("give --until " + FormatTime(name))) << time;
  }
  EXPECT_EQ(Outcome(900'002), "23");
  // Two gaps, a time that the clock read twice, and one that may yet get a point.
  for (const UnixMs time : {19'999, 36'001, 62'000, 65'000}) {
    EXPECT_THAT(Outcome(time), HasSubstr("has no point near")) << time;
  }
}

TEST_F(BackupPoints, AnyFileThatIsMissingCutChangedOrMisplacedIsRefused) {
  AddGeneration({}, 1, 4);
  const std::vector<std::string> files = Files();
  ASSERT_THAT(files, testing::SizeIs(6));
  // The base's record and rows, three files of changes, and the progress.
  const std::vector<UnixMs> last_whole = {0, 0, 0, 2, 3, 4};
  for (size_t index = 0; index < files.size(); ++index) {
    const std::string path = Path(files[index]);
    for (int flaw = 0; flaw < 4; ++flaw) {
      SCOPED_TRACE(path + " " + std::to_string(flaw));
      std::filesystem::rename(path, Path("good"));
      if (flaw > 0) std::filesystem::copy(Path(flaw == 1 ? files[(index + 1) % 6] : "good"), path);
      if (flaw == 2) std::filesystem::resize_file(path, std::filesystem::file_size(path) - 20);
      if (flaw == 3) std::fstream(path).seekp(41).put('?');
      if (const UnixMs point = last_whole[index]; point == 0) {
        EXPECT_THAT(Outcome(), HasSubstr("whole at no time"));
      } else {
        EXPECT_THAT(Outcome(), WholeUpTo(point));
        EXPECT_THAT(Outcome(point * 1000 + 1000), WholeUpTo(point));
        EXPECT_EQ(Outcome(point * 1000), std::to_string(point));
      }
      std::filesystem::rename(Path("good"), path);
    }
  }
}

TEST_F(BackupPoints, AnOlderBaseStandsInForOneThatIsUnfinishedOrDamaged) {
  AddGeneration({}, 1, 3);
  AddGeneration({}, 3, 5);
  AddGeneration({}, 5, 7, /*finished=*/false);
  EXPECT_EQ(Outcome(), "7");
  std::filesystem::resize_file(Path(names::BaseRows(names::Generation(names::Share({}), 3000), 1)),
                               9);
  EXPECT_EQ(Outcome(), "7");
}

TEST_F(BackupPoints, VerifyingReadsTheFilesOfAll) {
  AddClusterFile();
  const auto verify = [this](std::optional<UnixMs> until = {}) {
    return std::string(
        Verify({.path = folder().path(), .until = until}, worker_pool()).status().message());
  };
  const std::string older = names::Generation(names::Share({}), 1000);
  const std::string newer = names::Generation(names::Share({}), 3000);
  for (const std::string& name : {names::BaseRows(older, 1), names::Changes(older, {1000, 2000}),
                                  names::BaseRows(newer, 1)}) {
    AddGeneration({}, 1, 3);
    AddGeneration({}, 3, 5);
    EXPECT_EQ(verify(), "");
    std::fstream(Path(name)).seekp(41).put('?');
    EXPECT_THAT(verify(), AllOf(HasSubstr(name), HasSubstr("can still be restored")));
    EXPECT_EQ(verify(5000), "");
    std::filesystem::remove(Path(name));
    EXPECT_THAT(verify(), HasSubstr("can still be restored"));
  }
}

TEST_F(BackupPoints, VerifyingReadsTheRecordsThatOnlyASecondaryNeeds) {
  const auto verify = [this] {
    return std::string(Verify({.path = folder().path()}, worker_pool()).status().message());
  };
  for (const std::string& name :
       {std::string(names::kCluster), names::Progress(names::Share(kLow))}) {
    AddClusterFile();
    AddGeneration(kLow, 1, 3);
    AddGeneration(kHigh, 1, 3);
    EXPECT_EQ(verify(), "");
    std::fstream(Path(name)).seekp(41).put('?');
    EXPECT_THAT(verify(), HasSubstr(name));
  }
  AddGeneration(kLow, 1, 3);
  std::filesystem::remove(Path(names::kCluster));
  EXPECT_THAT(verify(), HasSubstr("writes anew"));
}

TEST_F(BackupPoints, ARecordThatCannotBeReadIsNotTakenForALostOne) {
  AddGeneration({}, 1, 3);
  const std::string share = names::Share({});
  MakeUnreadable(names::Base(names::Generation(share, 1000)));
  EXPECT_TRUE(IsFailedRead(Catalog::ListLastPoint(folder(), share, 3000).status()));
  EXPECT_TRUE(IsFailedRead(Catalog::Read(folder())->LastPointOf(share).status()));
  // It hides nothing once a later base is finished.
  AddGeneration({}, 3, 5, /*finished=*/true, /*follows=*/3);
  EXPECT_EQ(Catalog::ListLastPoint(folder(), share, 5000).value(), 5000);
  EXPECT_EQ(Catalog::Read(folder())->LastPointOf(share).value(), 5000);
  EXPECT_EQ(Outcome(), "5");
}

TEST_F(BackupPoints, AGenerationThatWasNeverRecordedHoldsNoneBack) {
  AddGeneration({}, 1, 5);
  AddBase({}, 3500, {}, /*whole_from=*/0, /*follows=*/3000);
  EXPECT_EQ(Catalog::FindReach(folder(), {}, 5000)->point, 5000);
}

TEST_F(BackupPoints, NoneLiesInAGapOfTheFeed) {
  AddGeneration({}, 1, 3);
  AddGeneration({}, 6, 8, /*finished=*/false);
  EXPECT_THAT(Outcome(), WholeUpTo(3));
  AddGeneration({}, 6, 8);
  EXPECT_EQ(Outcome(), "8");
  EXPECT_THAT(Outcome(6500), WholeUpTo(3));
}

TEST_F(BackupPoints, AllIntervalsGetTheSameOne) {
  AddGeneration(kLow, 1, 4);
  EXPECT_THAT(Outcome(), HasSubstr("lacks the keys from \"m\""));
  EXPECT_EQ(Outcome({}, kLow), "4");
  AddGeneration(kHigh, 2, 6, /*finished=*/false);
  EXPECT_THAT(Outcome(), HasSubstr("is not finished"));
  EXPECT_EQ(Outcome({}, kLow), "4");
  AddGeneration(kHigh, 2, 6);
  EXPECT_THAT(Points(), ElementsAre(3000, 4000));
  EXPECT_EQ(Outcome({}, kHigh), "4");
  EXPECT_EQ(Outcome(2000, kLow), "2");
  EXPECT_EQ(Restore()->at("m").first, "4");
}

TEST_F(BackupPoints, TheSummaryOfAPartSaysThatItIsOne) {
  AddClusterFile();
  AddGeneration({}, 1, 4);
  EXPECT_THAT(Verify({.path = folder().path(), .keys = kLow}, worker_pool()).value(),
              HasSubstr("only " + DescribeKeys(kLow)));
}

TEST_F(BackupPoints, AnIntervalThatIsFarBehindIsNamed) {
  AddGeneration(kLow, 1, 4);
  AddGeneration(kHigh, 1, 15);
  EXPECT_THAT(Outcome(), AllOf(WholeUpTo(4), HasSubstr(DescribeKeys(kLow))));
}

TEST_F(BackupPoints, APartNeedsATimeWhileTheBackupRuns) {
  AddGeneration({}, 1, 4);
  const Catalog catalog = Catalog::Read(folder()).value();
  EXPECT_TRUE(catalog.CheckSettled(kLow, kEndOfTime).ok());
  const auto lock = folder().Lock(names::Share({}));
  EXPECT_FALSE(folder().Lock(names::Share({})).ok());
  EXPECT_FALSE(catalog.CheckSettled(kLow, 4001).ok());
  EXPECT_TRUE(catalog.CheckSettled(kLow, 4000).ok());
  EXPECT_TRUE(catalog.CheckSettled(kLow, 3500).ok());
  EXPECT_TRUE(catalog.CheckSettled({}, kEndOfTime).ok());
}

TEST_F(BackupPoints, TheIntervalsMayChange) {
  AddGeneration({}, 1, 5);
  AddGeneration(kLow, 2, 20);
  AddGeneration(kHigh, 3, 20);
  for (const UnixMs point : {2, 3, 5, 6}) EXPECT_EQ(Outcome(point * 1000), std::to_string(point));
  EXPECT_EQ(Outcome(), "20");
}

TEST_F(BackupPoints, AShareReachesOnlyAsFarAsTheOthers) {
  const auto expect_reach = [this](UnixMs point, const Bounds* laggard) {
    const Catalog::Reach reach = Catalog::FindReach(folder(), kLow, 20'000).value();
    EXPECT_EQ(reach.point, point * 1000);
    EXPECT_EQ(reach.point, Catalog::Read(folder())->Points(kLow).back());
    EXPECT_EQ(reach.laggard.empty(), laggard == nullptr);
    EXPECT_THAT(reach.laggard, HasSubstr(laggard != nullptr ? names::Share(*laggard) : ""));
  };
  const Bounds all;
  AddGeneration(kLow, 1, 20);
  AddGeneration(all, 1, 3, /*finished=*/false);
  expect_reach(20, nullptr);
  AddGeneration(all, 1, 3);
  expect_reach(3, &all);
  EXPECT_THAT(Outcome({}, kLow), AllOf(WholeUpTo(3), HasSubstr("have later points")));
  AddGeneration(kHigh, 2, 6);
  expect_reach(6, &kHigh);
  ASSERT_TRUE(std::filesystem::remove(folder().File(names::Progress(names::Share(kHigh))).path));
  expect_reach(6, &kHigh);
  AddGeneration(kHigh, 6, 9, /*finished=*/false, /*follows=*/6);
  expect_reach(9, &kHigh);
  AddGeneration(kHigh, 12, 20, /*finished=*/false, /*follows=*/9);
  expect_reach(9, &kHigh);
  AddGeneration(kHigh, 12, 20, /*finished=*/true, /*follows=*/9);
  expect_reach(20, nullptr);
}

TEST_F(BackupPoints, AListingReachesOnlyAsFarAsTheFiles) {
  AddGeneration(kLow, 1, 11);
  for (UnixMs first = 1; first < 11; first += 2)
    AddGeneration(kHigh, first, first + 2, /*finished=*/first == 1, /*follows=*/first);
  const auto reach = [this] { return Catalog::FindReach(folder(), kLow, 11'000, true).value(); };
  EXPECT_EQ(reach().point, 11'000);
  const std::string high = names::Share(kHigh);
  ASSERT_TRUE(folder().Remove(names::Changes(names::Generation(high, 3000), {4000, 5000})).ok());
  EXPECT_EQ(reach().point, 4000);
  EXPECT_THAT(reach().laggard, HasSubstr(high));
  EXPECT_EQ(Catalog::ListLastPoint(folder(), high, 11'000).value(), 4000);
}

TEST_F(BackupPoints, NoneIsDroppedDuringARestore) {
  AddGeneration({}, 1, 3);
  AddGeneration({}, 3, 5);
  AddClusterFile();
  Retention retention(folder(), {}, worker_pool());
  {
    const io::FileDescriptor hold = folder().HoldForRestore();
    ASSERT_TRUE(retention.DropBefore(5000).ok());
    EXPECT_EQ(Points().front(), 2000);
  }
  ASSERT_TRUE(retention.DropBefore(5000).ok());
  EXPECT_EQ(Points().front(), 4000);
}

TEST_F(BackupPoints, ThatOfAnInterruptedRestoreIsKeptUntilItEndsOrForADay) {
  for (const bool is_resumed : {true, false}) {
    AddGeneration({}, 1, 3);
    AddGeneration({}, 3, 5);
    AddGeneration({}, 5, 7);
    const Options options{.path = folder().path(), .until = 5000};
    Source source = Source::Open(options, worker_pool()).value();
    ASSERT_TRUE(source.Check().ok());
    source.BeginLoading("new");
    source.EndLoading("another");

    Retention retention(folder(), {}, worker_pool());
    const Instant began = Now();
    for (const Instant now : {began, began + Retention::kResumeTime - 1s}) {
      ASSERT_TRUE(retention.DropBefore(7000, now).ok());
      EXPECT_EQ(Points().front(), 4000);
    }
    if (is_resumed) source.EndLoading("new");
    ASSERT_TRUE(
        retention.DropBefore(7000, is_resumed ? began : began + Retention::kResumeTime).ok());
    EXPECT_EQ(Points().front(), 6000);
    EXPECT_THAT(folder().List("").value(), ElementsAre(names::Share({})));
  }
}

TEST_F(BackupPoints, OnlyAResumedRestoreBeginsItsDayAnew) {
  for (const bool is_resumed : {true, false}) {
    AddGeneration({}, 1, 3);
    AddGeneration({}, 3, 5);
    AddClusterFile();
    const std::string mark = names::Resume("new", {}, 2000);
    ASSERT_TRUE(folder().Touch(mark).ok());
    std::filesystem::last_write_time(Path(mark), std::filesystem::last_write_time(Path(mark)) - 1h);

    Retention retention(folder(), {}, worker_pool());
    const Instant began = Now();
    ASSERT_TRUE(retention.DropBefore(5000, began).ok());
    {
      const io::FileDescriptor hold = folder().HoldForRestore();
      ASSERT_TRUE(!is_resumed || folder().Touch(mark).ok());
      ASSERT_TRUE(retention.DropBefore(5000, began + 1h).ok());
    }
    ASSERT_TRUE(retention.DropBefore(5000, began + Retention::kResumeTime).ok());
    EXPECT_EQ(Points().front(), is_resumed ? 2000 : 4000);
  }
}

TEST_F(BackupPoints, OnlyWhatNoKeptOneNeedsIsDropped) {
  AddGeneration(kLow, 1, 3);
  AddGeneration(kLow, 3, 5);
  AddGeneration(kLow, 5, 8);
  AddGeneration(kHigh, 1, 5);
  Retention retention(folder(), kLow, worker_pool());
  ASSERT_TRUE(retention.DropBefore(3999).ok());
  EXPECT_THAT(Points(), ElementsAre(2000, 3000, 4000, 5000));
  // The other interval has not come so far.
  ASSERT_TRUE(retention.DropBefore(8000).ok());
  EXPECT_THAT(Points(), ElementsAre(4000, 5000));
  EXPECT_EQ(Outcome(), "5");
}

TEST_F(BackupPoints, NoneIsDroppedWhileAnotherSharesRecordCannotBeRead) {
  AddGeneration(kLow, 1, 3);
  AddGeneration(kLow, 3, 8);
  AddGeneration(kHigh, 1, 2);
  MakeUnreadable(names::Base(names::Generation(names::Share(kHigh), 1000)));
  ASSERT_TRUE(Retention(folder(), kLow, worker_pool()).DropBefore(8000).ok());
  EXPECT_TRUE(folder().List(names::Generation(names::Share(kLow), 1000)).ok());
}

TEST_F(BackupPoints, NoneIsDroppedForABaseThatCannotBeRead) {
  AddGeneration({}, 1, 3);
  AddGeneration({}, 3, 5);
  AddGeneration({}, 5, 8);
  std::fstream(Path(names::BaseRows(names::Generation(names::Share({}), 5000), 1)))
      .seekp(41)
      .put('?');
  Retention retention(folder(), {}, worker_pool());
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(retention.DropBefore(8000).ok());
    EXPECT_EQ(Points().front(), 4000);
    EXPECT_EQ(Outcome(), "8");
  }
}

TEST_F(BackupPoints, VerifyingTellsMissingFilesFromAGapOfTheFeed) {
  AddClusterFile();
  AddGeneration({}, 1, 3);
  AddGeneration({}, 3, 5, /*finished=*/true, /*follows=*/3);
  AddGeneration({}, 7, 9, /*finished=*/true, /*follows=*/5);
  const auto passes_without = [this](const std::string& name) {
    std::filesystem::rename(Path(name), Path("away"));
    const bool passes = Verify({.path = folder().path()}, worker_pool()).ok();
    std::filesystem::rename(Path("away"), Path(name));
    return passes;
  };
  const std::string first = names::Generation(names::Share({}), 1000);
  const std::string middle = names::Generation(names::Share({}), 3000);
  EXPECT_TRUE(passes_without(first));
  for (const std::string& name : {names::Base(first), names::Changes(first, {2000, 3000}), middle,
                                  names::Base(middle), names::Changes(middle, {4000, 5000})}) {
    EXPECT_FALSE(passes_without(name)) << name;
  }
}

TEST_F(BackupPoints, AGapBeforeABaseOfVersion1CannotBeVerified) {
  AddClusterFile();
  AddGeneration({}, 1, 3);
  AddGeneration({}, 3, 5, /*finished=*/true, /*follows=*/0);
  const auto verify = [this] { return Verify({.path = folder().path()}, worker_pool()).status(); };
  EXPECT_EQ(verify(), absl::OkStatus());
  const std::string first = names::Generation(names::Share({}), 1000);
  ASSERT_TRUE(folder().Remove(names::Changes(first, {2000, 3000})).ok());
  EXPECT_THAT(std::string(verify().message()),
              testing::HasSubstr("the gap from " + FormatTime(2000) + " to " + FormatTime(3000) +
                                 " cannot be verified"));
  EXPECT_EQ(Outcome(), "5");
  ASSERT_TRUE(folder().Remove(first).ok());
  EXPECT_EQ(verify(), absl::OkStatus());
}

TEST_F(BackupPoints, AnIntervalMayBeFarBehindAlthoughTheTimesAreClose) {
  AddGeneration(kLow, 1, 4);
  AddGeneration(kHigh, 1, 6);
  const std::string name = names::Progress(names::Share(kHigh));
  ShareRecord progress = folder().Read<ShareRecord>(name).value();
  progress.recent_after = 3000;
  ASSERT_TRUE(folder().Write(name, progress).ok());
  EXPECT_EQ(Outcome(), "4");
  progress.recent_after = 4000;
  ASSERT_TRUE(folder().Write(name, progress).ok());
  EXPECT_THAT(Outcome(), WholeUpTo(4));
  EXPECT_EQ(Outcome(4000), "4");
}

TEST(BackupFolder, HasAnIdOfItsOwn) {
  TestFolder one;
  TestFolder other;
  one.AddClusterFile();
  other.AddClusterFile();
  const FolderId id = one.folder().ReadId().value();
  EXPECT_EQ(id.cluster, "cluster");
  EXPECT_NE(id.folder, other.folder().ReadId()->folder);
  std::filesystem::copy(one.folder().File(names::kCluster).path, other.folder().path(),
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(id, other.folder().ReadId().value());
}

TEST(BackupFolder, OnlyOneWriterCreatesAPoint) {
  const TestFolder backup;
  const std::string record(kBlockSizeMax + 9, 'x');
  EXPECT_TRUE(backup.folder().WriteOnce("point", "draft", Encoded(record)).ok());
  EXPECT_TRUE(absl::IsAlreadyExists(backup.folder().WriteOnce("point", "draft", "other")));
  EXPECT_TRUE(backup.folder().Read<std::string>("point").value() == record);
  EXPECT_THAT(backup.Files(), ElementsAre("point"));
}

TEST(BackupFolder, NeedsNoRightToListTheFolderAbove) {
  TestFolder above;
  const Folder folder(above.folder().File("trips").path, above.worker_pool());
  ASSERT_TRUE(folder.MakeFolder("").ok());
  std::filesystem::permissions(folder.path(), std::filesystem::perms::all);
  std::filesystem::permissions(above.folder().path(), std::filesystem::perms{0111});
  // Root may list any folder.
  constexpr uid_t kNobody = 65534;
  const int user = setfsuid(kNobody);
  EXPECT_EQ(folder.MakeFolder(""), absl::OkStatus());
  setfsuid(user);
  std::filesystem::permissions(above.folder().path(), std::filesystem::perms::owner_all);
}

TEST(BackupFolder, ReadsTimesOfRfc3339) {
  for (const char* text :
       {"2027-01-08T17:30:00.25Z", "2027-01-08t17:30:00.2509z", "2027-01-08 19:00:00.250+01:30"}) {
    EXPECT_EQ(FormatTime(ParseTime(text).value()), "2027-01-08T17:30:00.250Z");
  }
  for (const char* text : {"", "yesterday", "2027-01-08T17:30:00", "2027-02-30T17:30:00Z"}) {
    EXPECT_FALSE(ParseTime(text).ok()) << text;
  }
}

}  // namespace
}  // namespace weir::backup
