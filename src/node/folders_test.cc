#include "node/folders.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "io/temporary_folder.h"
#include "node/journal_mark.h"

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

  // As far as a start gets before it recovers.
  void Adopt(const std::string& data, const std::string& journal) const {
    auto folders = Open(data, journal);
    ASSERT_TRUE(folders.ok()) << folders.status();
    ASSERT_TRUE(folders->Adopt("cluster").ok());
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

  std::string Refusal(const std::string& data, const std::string& journal) const {
    const auto before = Files();
    const absl::Status status = Open(data, journal).status();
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
  ASSERT_TRUE(Open("other-cluster", "")->Adopt("other").ok());
  ASSERT_TRUE(Folders::Open(Path("other-node"), "", "memory-1")->Adopt("cluster").ok());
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
  EXPECT_THAT(waiting->Adopt("cluster").ToString(), HasSubstr("mounted late"));
  waiting = absl::CancelledError();
  EXPECT_EQ(Open("data", "")->pair_id(), pair_id);
}

TEST_F(FoldersTest, WritesADamagedIdAnew) {
  Use("data", "fast");
  Use("other", "");
  Touch("data/files/node-pair");
  Adopt("data", "fast");
  Touch("fast/journal/node-pair");
  Adopt("data", "fast");
  EXPECT_THAT(Refusal("other", "fast"), HasSubstr("not written together"));
  EXPECT_THAT(Refusal("data", "other"), HasSubstr("not written together"));
}

TEST_F(FoldersTest, RefusesAHalfFromBeforeThePairWasMade) {
  Use("data", "fast");
  fs::create_directory(Path("data/journal"));
  Touch("data/journal/extent");
  EXPECT_THAT(Refusal("data", ""), HasSubstr("not written together"));
}

TEST_F(FoldersTest, RefusesAHalfThatHasMissedARunOfTheOther) {
  Use("data", "fast");
  for (const uint64_t run : {5, 6}) {  // The first copies have no number.
    fs::copy(Path("data"), Path("old-data"), fs::copy_options::recursive);
    fs::copy(Path("fast"), Path("old-fast"), fs::copy_options::recursive);
    ASSERT_TRUE(Open("data", "fast")->SaveRun(run).ok());
    EXPECT_THAT(Refusal("old-data", "fast"), HasSubstr(Path("old-data/disk-replaced")));
    EXPECT_THAT(Refusal("data", "old-fast"), HasSubstr(Path("old-fast/disk-replaced")));
    Adopt("old-data", "old-fast");
    fs::remove_all(Path("old-data"));
    fs::remove_all(Path("old-fast"));
  }
  fs::remove(Path("fast/journal/node-run"));
  Adopt("data", "fast");
}

TEST_F(FoldersTest, RefusesAHalfThatMissedARunOfAnEarlierRelease) {
  Use("data", "fast");
  for (const uint64_t run : {5, 6}) {
    if (run == 6) fs::copy(Path("fast"), Path("old-fast"), fs::copy_options::recursive);
    ASSERT_TRUE(Open("data", "fast")->SaveRun(run).ok());
    fs::remove(Path("data/files/node-shared-run"));
    fs::remove(Path("fast/journal/node-shared-run"));
  }
  EXPECT_THAT(Refusal("data", "old-fast"), HasSubstr("is older than"));

  // This fails the saving between the two halves.
  fs::create_directory(Path("fast/journal/.node-run.tmp"));
  ASSERT_FALSE(Open("data", "fast")->SaveRun(7).ok());
  Adopt("data", "fast");
}

TEST_F(FoldersTest, GoesOnAfterACrashAmidTheFirstStartOnAReplacedDisk) {
  Use("data", "fast");
  ASSERT_TRUE(Open("data", "fast")->SaveRun(5).ok());
  fs::remove_all(Path("fast/journal"));
  Touch("fast/disk-replaced");
  Use("data", "fast");
  Adopt("data", "fast");
}

TEST_F(FoldersTest, GoesOnAfterACrashAmidTheSavingOfARun) {
  Use("data", "fast");
  ASSERT_TRUE(Open("data", "fast")->SaveRun(5).ok());
  fs::create_directory(Path("next"));
  for (const char* root : {"data", "fast"})
    fs::copy(Path(root), Path("next/") + root, fs::copy_options::recursive);
  ASSERT_TRUE(Open("next/data", "next/fast")->SaveRun(6).ok());
  for (const char* file : {"data/files/node-run", "fast/journal/node-run",
                           "data/files/node-shared-run", "fast/journal/node-shared-run"}) {
    fs::rename(Path("next/") + file, Path(file));
    Adopt("data", "fast");
  }
}

TEST_F(FoldersTest, TheRunIsThatOfTheOlderHalfUnlessItIsDamaged) {
  Use("data", "fast");
  ASSERT_TRUE(Open("data", "fast")->SaveRun(5).ok());
  fs::copy(Path("data"), Path("old-data"), fs::copy_options::recursive);
  fs::copy(Path("fast"), Path("old-fast"), fs::copy_options::recursive);
  ASSERT_TRUE(Open("data", "fast")->SaveRun(6).ok());
  EXPECT_EQ(Open("data", "fast")->run(), 6);
  Touch("old-data/disk-replaced");
  Touch("old-fast/disk-replaced");
  EXPECT_EQ(Open("old-data", "fast")->run(), 5);
  EXPECT_EQ(Open("data", "old-fast")->run(), 5);
  fs::remove(Path("old-fast/journal/node-run"));
  EXPECT_EQ(Open("data", "old-fast")->run(), 0);
  Touch("data/files/node-run");
  EXPECT_EQ(Open("data", "fast")->run(), 6);
  Touch("fast/journal/node-run");
  EXPECT_EQ(Open("data", "fast")->run(), 0);
}

TEST_F(FoldersTest, OnlyFoldersThatWereUsedWithoutIdsInheritAMarkWithoutOne) {
  const auto inherits = [&] {
    Use("data", "fast");
    return Open("data", "fast")->pair_id() <= JournalMark::kInheritedPairIdMax;
  };
  EXPECT_FALSE(inherits());
  Touch("data/files/node-pair");
  Touch("fast/journal/node-pair");
  EXPECT_FALSE(inherits());
  fs::remove(Path("data/files/node-pair"));
  fs::remove(Path("fast/journal/node-pair"));
  EXPECT_TRUE(inherits());
  EXPECT_TRUE(inherits());
}

TEST_F(FoldersTest, ChecksFoldersThatHaveNoIdsYet) {
  Use("data", "fast");
  fs::remove(Path("data/files/node-pair"));
  fs::remove(Path("fast/journal/node-pair"));
  EXPECT_THAT(Refusal("data", "unmounted"), HasSubstr("is empty"));
  EXPECT_THAT(Refusal("unmounted", "fast"), HasSubstr("is empty"));
  fs::remove(Path("data/files/node-life"));  // As on a node that has held no range.
  Adopt("data", "fast");
}

}  // namespace
}  // namespace weir::node
