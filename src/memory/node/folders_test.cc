#include "memory/node/folders.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "common/base/check.h"
#include "common/io/disk/posix_disk.h"
#include "common/io/disk/temporary_folder.h"
#include "control/etcd/journal_mark.h"

namespace weir::node {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class FoldersTest : public testing::Test {
 protected:
  std::string Path(const std::string& name) const { return root_.path() + "/" + name; }
  void Touch(const std::string& name) const { std::ofstream(Path(name)) << "contents"; }

  absl::StatusOr<Folders> Open(const std::string& data, const std::string& journal) const {
    return Folders::Open(Path(data), journal.empty() ? "" : Path(journal), "memory-0");
  }

  void Save(const std::string& folder, const std::string& name, std::string_view contents) const {
    ASSERT_TRUE(io::SaveSmallFile(**io::OpenPosixDisk(Path(folder)), name, contents).ok());
  }

  // Makes every save of a half's superblock fail.
  void Block(const std::string& half) const {
    fs::remove(Path(half + "/node-identity-copy"));
    fs::create_directory(Path(half + "/.node-identity.tmp"));
  }
  void Unblock(const std::string& half) const { fs::remove(Path(half + "/.node-identity.tmp")); }

  void CopyToOld() const {
    for (const std::string root : {"data", "fast"}) {
      fs::remove_all(Path("old-" + root));
      fs::copy(Path(root), Path("old-" + root), fs::copy_options::recursive);
    }
  }

  // As far as a start gets before it records a loss.
  absl::StatusOr<Folders> Adopted(const std::string& data, const std::string& journal,
                                  const replica::Findings& findings = {}) const {
    auto folders = Open(data, journal);
    WEIR_TRY(folders.status());
    WEIR_TRY(folders->Prepare("cluster"));
    WEIR_TRY(folders->Adopt(findings));
    return folders;
  }

  void Adopt(const std::string& data, const std::string& journal,
             const replica::Findings& findings = {}) const {
    ASSERT_EQ(Adopted(data, journal, findings).status(), absl::OkStatus());
  }

  void Run(const std::string& data, const std::string& journal, uint64_t run) const {
    ASSERT_EQ(Adopted(data, journal).value().Renew(run), absl::OkStatus());
  }

  void Use(const std::string& data, const std::string& journal) const {
    Adopt(data, journal);
    Touch(data + "/files/node-life");
    Touch((journal.empty() ? data : journal) + "/journal/extent");
  }

  std::map<fs::path, fs::file_time_type> Files() const {
    std::map<fs::path, fs::file_time_type> files;
    for (const auto& entry : fs::recursive_directory_iterator(root_.path())) {
      if (entry.is_regular_file()) files[entry] = entry.last_write_time();
    }
    return files;
  }

  std::string Refusal(const std::string& data, const std::string& journal,
                      const replica::Findings& findings = {}) const {
    const auto before = Files();
    const absl::Status status = Adopted(data, journal, findings).status();
    EXPECT_EQ(Files(), before);
    return std::string(status.message());
  }

  io::TemporaryFolder root_;
};

TEST_F(FoldersTest, RefusesOneHalfWithoutTheOther) {
  Use("data", "fast");
  EXPECT_THAT(Refusal("data", "unmounted"), HasSubstr(Path("unmounted/disk-replaced")));
  EXPECT_THAT(Refusal("unmounted", "fast"), HasSubstr(Path("unmounted/disk-replaced")));
  EXPECT_THAT(Refusal("data", ""), HasSubstr(Path("data/journal is empty")));
  Adopt("data", "fast");
}

TEST_F(FoldersTest, AJournalFolderCanBeAddedOnlyWithTheJournal) {
  Use("data", "");
  EXPECT_THAT(Refusal("data", "fast"), HasSubstr(Path("fast/journal is empty")));
  fs::rename(Path("data/journal"), Path("fast/journal"));
  Adopt("data", "fast");
}

TEST_F(FoldersTest, RefusesBothHalvesOfAnotherNodeOrCluster) {
  Use("data", "");
  for (const auto& [folder, node, cluster] :
       {std::tuple{"other-cluster", "memory-0", "other"}, {"other-node", "memory-1", "cluster"}}) {
    auto folders = Folders::Open(Path(folder), "", node);
    ASSERT_TRUE(folders->Prepare(cluster).ok() && folders->Adopt({}).ok());
  }
  const auto mount = [&](const std::string& from) {
    for (const std::string half : {"/files", "/journal"}) {
      fs::remove_all(Path("data" + half));
      fs::rename(Path(from + half), Path("data" + half));
    }
  };
  mount("other-cluster");
  EXPECT_THAT(Refusal("data", ""), HasSubstr("belongs to another cluster"));
  mount("other-node");
  EXPECT_THAT(Refusal("data", ""), HasSubstr("memory-1"));
}

TEST_F(FoldersTest, RefusesFoldersThatShareTheirFilesWithACopy) {
  Use("data", "");
  fs::copy(Path("data"), Path("copy"),
           fs::copy_options::recursive | fs::copy_options::create_hard_links);
  EXPECT_THAT(Refusal("copy", ""), HasSubstr("hard link"));
  EXPECT_THAT(Refusal("data", ""), HasSubstr("hard link"));
  fs::remove_all(Path("copy"));
  fs::create_hard_link(Path("data/journal/extent"), Path("copy"));
  EXPECT_THAT(Refusal("data", ""), HasSubstr("hard link"));
  fs::remove(Path("copy"));
  Adopt("data", "");
}

TEST_F(FoldersTest, RefusesHalvesOfTwoPairs) {
  Use("data", "fast");
  Use("data-mount-point", "fast-mount-point");
  EXPECT_THAT(Refusal("data", "fast-mount-point"), HasSubstr("not written together"));
  EXPECT_THAT(Refusal("data-mount-point", "fast"), HasSubstr("not written together"));
}

TEST_F(FoldersTest, TakesAReplacedDiskOnceAndThenRefusesTheFormer) {
  Use("data", "fast");
  Touch("data/disk-replaced");
  EXPECT_THAT(Refusal("data", "new"), HasSubstr("is empty"));
  Touch("new/disk-replaced");
  Use("data", "new");
  Run("data", "new", 5);
  EXPECT_THAT(Refusal("data", "fast"), HasSubstr("not written together"));
  fs::remove_all(Path("new/journal"));
  EXPECT_THAT(Refusal("data", "new"), HasSubstr("is empty"));
}

TEST_F(FoldersTest, GoesOnAfterACrashAmidTheFirstStart) {
  Adopt("data", "fast");
  fs::remove_all(Path("fast/journal"));
  Adopt("data", "fast");
  Touch("fast/journal/extent");
  Adopt("data", "fast");
}

TEST_F(FoldersTest, LeavesADiskAloneThatIsMountedWhileTheStartWaits) {
  Use("real", "");
  const uint64_t pair_id = Open("real", "")->pair_id();
  auto waiting = Open("data", "");
  fs::rename(Path("data"), Path("mount-point"));
  fs::rename(Path("real"), Path("data"));
  EXPECT_THAT(waiting->Prepare("cluster").ToString(), HasSubstr("mounted late"));
  waiting = absl::CancelledError();
  EXPECT_EQ(Open("data", "")->pair_id(), pair_id);
}

TEST_F(FoldersTest, WritesADamagedSuperblockAnew) {
  Use("data", "fast");
  Use("other", "");
  for (const char* half : {"data/files/", "fast/journal/"}) {
    for (const size_t count : {1, 2}) {
      for (size_t copy = 0; copy < count; ++copy) Touch(half + kSuperblockFiles.at(copy));
      Run("data", "fast", 5);
    }
  }
  EXPECT_THAT(Refusal("other", "fast"), HasSubstr("not written together"));
  EXPECT_THAT(Refusal("data", "other"), HasSubstr("not written together"));
}

TEST_F(FoldersTest, RefusesAHalfFromBeforeThePairWasMade) {
  Use("data", "fast");
  fs::create_directory(Path("data/journal"));
  Touch("data/journal/extent");
  EXPECT_THAT(Refusal("data", ""), HasSubstr("not written together"));
}

TEST_F(FoldersTest, RefusesAHalfThatHasMissedAGenerationOfTheOther) {
  Use("data", "fast");
  for (const uint64_t run : {5, 6, 6}) {  // The first copies have no generation.
    CopyToOld();
    Run("data", "fast", run);
    EXPECT_THAT(Refusal("old-data", "fast"), HasSubstr(Path("old-data/disk-replaced")));
    EXPECT_THAT(Refusal("data", "old-fast"), HasSubstr(Path("old-fast/disk-replaced")));
    Adopt("old-data", "old-fast");
  }
}

TEST_F(FoldersTest, RefusesFilesThatLackACheckpointOfTheirOwnDiskId) {
  Use("data", "fast");
  EXPECT_THAT(Refusal("data", "fast", {.lacks_checkpoint = true}),
              HasSubstr("data/files is older than"));
  Touch("data/disk-replaced");
  Adopt("data", "fast", {.lacks_checkpoint = true});
}

TEST_F(FoldersTest, ADeclaredHalfIsLostUntilThatIsOnRecord) {
  Use("data", "fast");
  EXPECT_FALSE(Open("data", "fast")->lost());
  Touch("fast/disk-replaced");
  Adopt("data", "fast");
  EXPECT_TRUE(Open("data", "fast")->lost());
  Run("data", "fast", 5);
  EXPECT_FALSE(Open("data", "fast")->lost());
}

TEST_F(FoldersTest, GoesOnAfterACrashAmidTheFirstStartOnAReplacedDisk) {
  Use("data", "fast");
  Run("data", "fast", 5);
  fs::remove_all(Path("fast/journal"));
  Touch("fast/disk-replaced");
  Use("data", "fast");
  Adopt("data", "fast");
}

TEST_F(FoldersTest, GoesOnAfterACrashAmidARenewal) {
  Use("data", "fast");
  Run("data", "fast", 5);
  Block("fast/journal");
  for (const uint64_t run : {6, 7}) {
    EXPECT_FALSE(Adopted("data", "fast")->Renew(run).ok());
    EXPECT_EQ(Open("data", "fast")->run(), 5);
  }
  Unblock("fast/journal");

  // The last step is missing if the files have the new generation, but not as a shared one.
  Run("data", "fast", 8);
  auto files = io::OpenPosixDisk(Path("data/files"));
  Superblock block = LoadSuperblock(**files, "").value();
  block.shared = {5, 1};
  ASSERT_TRUE(SaveSuperblock(**files, block).ok());
  files->reset();
  EXPECT_EQ(Open("data", "fast")->run(), 8);
}

TEST_F(FoldersTest, TheRunIsThatOfTheOlderHalfUnlessItIsDamaged) {
  Use("data", "fast");
  Run("data", "fast", 5);
  CopyToOld();
  Run("data", "fast", 6);
  EXPECT_EQ(Open("data", "fast")->run(), 6);
  Touch("old-data/disk-replaced");
  Touch("old-fast/disk-replaced");
  EXPECT_EQ(Open("old-data", "fast")->run(), 5);
  EXPECT_EQ(Open("data", "old-fast")->run(), 5);
  for (const std::string& name : kSuperblockFiles) Touch("data/files/" + name);
  EXPECT_EQ(Open("data", "fast")->run(), 6);
  for (const std::string& name : kSuperblockFiles) Touch("fast/journal/" + name);
  EXPECT_EQ(Open("data", "fast")->run(), 0);
}

TEST_F(FoldersTest, NoticesAHalfThatIsEmptiedAndDoesNotLabelItAgain) {
  Use("data", "fast");
  auto folders = Adopted("data", "fast");
  fs::remove(Path("fast/journal/node-identity"));
  EXPECT_EQ(folders->CheckPresent(), absl::OkStatus());
  fs::remove(Path("fast/journal/node-identity-copy"));
  EXPECT_THAT(folders->CheckPresent().ToString(), HasSubstr("fast/journal was deleted"));
  EXPECT_FALSE(folders->Renew(5).ok());
  EXPECT_FALSE(fs::exists(Path("fast/journal/node-identity")));
}

TEST_F(FoldersTest, ARaisedLevelStaysInEachHalf) {
  Use("data", "fast");
  CopyToOld();
  {
    Folders folders = Adopted("data", "fast").value();
    ASSERT_EQ(folders.RaiseLevel(kKnownLevel + 1), absl::OkStatus());
    ASSERT_EQ(folders.Renew(5), absl::OkStatus());
    EXPECT_EQ(folders.level(), kKnownLevel + 1);
  }
  EXPECT_THAT(Refusal("data", "old-fast"), HasSubstr("has format level"));
  EXPECT_THAT(Refusal("old-data", "fast"), HasSubstr("has format level"));
}

TEST_F(FoldersTest, RefusesAHigherFormatLevel) {
  Use("data", "fast");
  Save("fast/journal", "node-identity",
       Encoded(Superblock{
           .format_level = kKnownLevel + 1, .cluster_id = "cluster", .node_name = "memory-0"}));
  EXPECT_THAT(Refusal("data", "fast"),
              HasSubstr("has format level " + std::to_string(kKnownLevel + 1)));
}

// Folders as the releases 0.1.x left them.
class MigrationTest : public FoldersTest {
 protected:
  using Numbers = std::map<std::string, uint64_t>;

  void Make(const Numbers& files, const Numbers& journal) const {
    for (const char* root : {"data", "fast"}) {
      fs::remove_all(Path(root));
      Save(root, "node-identity",
           Encoded(uint8_t{1}, std::string("cluster"), std::string("memory-0")));
    }
    for (const auto& [half, numbers] :
         {std::pair{"data/files", files}, {"fast/journal", journal}}) {
      Save(half, "contents", "");
      for (const auto& [name, number] : numbers) {
        Save(half, "node-" + name, Encoded(uint8_t{1}, Fixed64(number)));
      }
    }
  }
};

TEST_F(MigrationTest, KeepsThePairAndTheRun) {
  const Numbers numbers = {{"pair", 9}, {"run", 5}, {"shared-run", 5}};
  for (const char* damaged : {"contents", "node-pair", "node-run", "node-shared-run"}) {
    Make(numbers, numbers);
    Touch(std::string("data/files/") + damaged);
    for (int start = 0; start < 2; ++start) {
      const auto folders = Adopted("data", "fast");
      EXPECT_EQ(std::pair(folders->pair_id(), folders->run()), std::pair(9UL, 5UL)) << damaged;
    }
    EXPECT_FALSE(fs::exists(Path("fast/journal/node-pair")));
  }
}

TEST_F(MigrationTest, ComparesTheOldNumbers) {
  const Numbers current = {{"pair", 9}, {"run", 6}, {"shared-run", 6}};
  Make(current, {{"pair", 8}, {"run", 6}, {"shared-run", 6}});
  EXPECT_THAT(Refusal("data", "fast"), HasSubstr("not written together"));
  Make(current, {{"pair", 9}, {"run", 5}, {"shared-run", 5}});
  EXPECT_THAT(Refusal("data", "fast"), HasSubstr("journal is older than"));
  Make({{"pair", 9}, {"run", 5}}, {{"pair", 9}, {"run", 6}});
  EXPECT_THAT(Refusal("data", "fast"), HasSubstr("files is older than"));

  // A crash between the two numbers, and a lost file.
  Make({{"pair", 9}, {"run", 7}, {"shared-run", 6}}, current);
  EXPECT_EQ(Adopted("data", "fast")->run(), 6);
  Make(current, {{"pair", 9}, {"shared-run", 6}});
  EXPECT_EQ(Adopted("data", "fast")->run(), 0);
}

TEST_F(MigrationTest, GoesOnAfterACrashInEitherHalf) {
  for (const Numbers& numbers : {Numbers{}, Numbers{{"pair", 9}, {"run", 5}}}) {
    for (const char* half : {"data/files", "fast/journal"}) {
      Make(numbers, numbers);
      Block(half);
      ASSERT_FALSE(Adopted("data", "fast").ok());
      Unblock(half);
      EXPECT_THAT(Refusal("data", "fast", {.journal_is_short = true}), HasSubstr("seems older"));
      EXPECT_LE(Adopted("data", "fast")->pair_id(), control::JournalMark::kInheritedPairIdMax);
    }
  }
}

TEST_F(MigrationTest, OnlyFoldersThatWereUsedWithoutIdsInheritAMarkWithoutOne) {
  const auto inherits = [&] {
    Use("data", "fast");
    return Open("data", "fast")->pair_id() <= control::JournalMark::kInheritedPairIdMax;
  };
  EXPECT_FALSE(inherits());
  Make({{"pair", 9}}, {{"pair", 9}});
  Touch("data/files/node-pair");
  Touch("fast/journal/node-pair");
  EXPECT_FALSE(inherits());
  Make({}, {});
  EXPECT_TRUE(inherits());
  EXPECT_TRUE(inherits());
}

TEST_F(MigrationTest, AnEmptyHalfPassesOnlyOnANodeThatHasHeldNoRange) {
  Make({}, {});
  EXPECT_THAT(Refusal("data", "unmounted"), HasSubstr("is empty"));
  EXPECT_THAT(Refusal("unmounted", "fast"), HasSubstr("is empty"));
  fs::remove(Path("data/files/contents"));
  EXPECT_THAT(Refusal("data", "fast", {.has_ranges = true}), HasSubstr("is empty"));
  Adopt("data", "fast");
}

TEST_F(MigrationTest, ContentsThatDoNotFitNeedTheOperatorsWord) {
  for (const replica::Findings& findings : {replica::Findings{.journal_start = 1},
                                            {.checkpoints_reach = 1},
                                            {.journal_is_short = true},
                                            {.lacks_records = true},
                                            {.has_receipt = true, .other_disk_id = true}}) {
    Make({}, {});
    EXPECT_THAT(Refusal("data", "fast", findings), HasSubstr(Path("data/folders-match")));
    Touch("data/folders-match");
    EXPECT_FALSE(Adopted("data", "fast", findings)->lost());
    Run("data", "fast", 5);
    EXPECT_FALSE(fs::exists(Path("data/folders-match")));
    Adopt("data", "fast", findings);  // The generations have taken over.
  }
  Make({}, {});
  Adopt("data", "fast", {.checkpoints_reach = 1, .journal_may_lag = true});
}

TEST_F(FoldersTest, ALineageThatNamesSurvivorsTakesANewVersionAndLevel) {
  Use("data", "");
  const control::Lineage lineage{{{5, 1}, {6, 2}}, {6, 2}, {{"m", 0x0807060504030201}}};
  ASSERT_TRUE(Adopted("data", "").value().SaveLineage(lineage).ok());
  EXPECT_EQ(io::LoadSmallFile(**io::OpenPosixDisk(Path("data/files")), "node-lineage").value(),
            "\2\2\5\1\6\2\6\2\1\1m\1\2\3\4\5\6\7\10");
  EXPECT_EQ(Open("data", "").value().lineage(), lineage);
  EXPECT_EQ(Open("data", "").value().level(), control::kSurvivorsLevel);
}

TEST_F(FoldersTest, TheLineageOutlastsDamageToOneCopyAndIsNotGuessed) {
  Use("data", "");
  const control::Lineage lineage = {{{5, 1}, {6, 2}}};
  ASSERT_TRUE(Adopted("data", "").value().SaveLineage(lineage).ok());
  EXPECT_EQ(io::LoadSmallFile(**io::OpenPosixDisk(Path("data/files")), "node-lineage").value(),
            "\1\2\5\1\6\2");
  Touch("data/files/node-lineage");
  EXPECT_EQ(Open("data", "").value().lineage(), lineage);
  EXPECT_EQ(Open("data", "").value().level(), control::kLineageLevel);
  Touch("data/files/node-lineage-copy");
  EXPECT_THAT(Open("data", "").status().ToString(), HasSubstr("may hold a rival history"));
}

}  // namespace
}  // namespace weir::node
