// The golden sample of a backup's folder. See formats_test.cc.

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "commands/backup/continuous/ages.h"
#include "commands/backup/continuous/points.h"
#include "testing/fuzz/dumps.h"

namespace weir::fuzz {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

// Each line has a file's name and its bytes.
constexpr const char* kVersion1 =
#include "testing/fuzz/golden_backup.inc"
    ;
// The records that have changed since.
constexpr const char* kVersion2 =
#include "testing/fuzz/golden_backup_2.inc"
    ;

class BackupFormats : public testing::Test, public backup::TestFolder {
 protected:
  void WriteGolden(const char* files = kVersion1) const {
    std::istringstream lines(files);
    for (std::string name, hex; lines >> name >> hex;) {
      const std::filesystem::path path = folder().File(name).path;
      std::filesystem::create_directories(path.parent_path());
      std::ofstream(path) << absl::HexStringToBytes(hex);
    }
  }
};

TEST_F(BackupFormats, DISABLED_PrintGolden) {
  WriteSampleBackup(*this);
  ASSERT_TRUE(folder().MakeFolder(backup::names::kPoints).ok());
  ASSERT_TRUE(folder().Write(backup::names::PointAfter(2000), backup::Point{3000, "cursor"}).ok());
  namespace names = backup::names;
  const std::string share = names::Share({});
  ASSERT_TRUE(folder().Write(names::kCluster, std::string("cluster")).ok());
  const backup::ShareRecord progress{{}, 1000, 3000, "cursor", 7, 1000};
  ASSERT_TRUE(folder().Write(names::Progress(share), progress).ok());
  const backup::BaseRecord base{"cluster", {}, {1}, 0, {}, 2000, 500};
  ASSERT_TRUE(folder().Write(names::Base(names::Generation(share, 1000)), base).ok());
  backup::Ages ages(folder(), share);
  ASSERT_TRUE(ages.Note(2000, Instant{}).ok() && ages.Note(3000, Instant{} + 1min).ok());
  for (const std::string& name : Files()) {
    std::ostringstream bytes;
    bytes << std::ifstream(folder().File(name).path).rdbuf();
    fmt::print("{} {}\n", name, absl::BytesToHexString(bytes.str()));
  }
}

TEST_F(BackupFormats, ReadsTheGoldenFolder) {
  WriteGolden();
  Rows rows = {{"d", {"4", 0}}, {"e", {std::string(99, '5'), 9000}}};
  EXPECT_EQ(Restore().value(), rows);
  rows.insert({{"b", {"2", 2500}}, {"c", {"3", 0}}});
  EXPECT_EQ(Restore(2000).value(), rows);

  namespace names = backup::names;
  EXPECT_THAT(folder().Read<backup::Point>(names::PointAfter(2000)).value(),
              FieldsAre(3000, "cursor", std::nullopt));
  EXPECT_THAT(folder().Read<backup::ShareRecord>(names::Progress(names::Share({}))).value(),
              FieldsAre(Bounds{}, 1000, 3000, "cursor", 7, 0, /*is_version_1=*/true));
}

TEST_F(BackupFormats, ReadsTheGoldenRecordsOfVersion2BesideOlderFiles) {
  WriteGolden();
  const Rows rows = Restore().value();
  WriteGolden(kVersion2);
  EXPECT_EQ(Restore().value(), rows);

  namespace names = backup::names;
  const std::string share = names::Share({});
  EXPECT_EQ(folder().Read<std::string>(names::kCluster).value(), "cluster");
  EXPECT_EQ(folder().Read<backup::ShareRecord>(names::Progress(share))->recent_after, 1000);
  EXPECT_EQ(folder().Read<backup::BaseRecord>(names::Base(names::Generation(share, 1000)))->follows,
            500);
  EXPECT_EQ(backup::Ages(folder(), share).LastOlderThan(1min), 2000);
}

TEST_F(BackupFormats, NamesANewerVersion) {
  WriteGolden();
  for (const std::string& name : Files()) {
    if (name.starts_with(backup::names::kPoints)) continue;
    WriteGolden();
    std::fstream(folder().File(name).path).seekp(8).put(backup::kFolderFormat.version + 1);
    EXPECT_THAT(std::string(Restore().status().message()), HasSubstr("use a newer release"))
        << name;
  }
}

}  // namespace
}  // namespace weir::fuzz
