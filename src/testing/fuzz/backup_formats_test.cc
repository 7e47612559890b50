// The golden sample of a backup's folder. See formats_test.cc.

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "commands/backup/continuous/points.h"
#include "testing/fuzz/dumps.h"

namespace weir::fuzz {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

class BackupFormats : public testing::Test, public backup::TestFolder {
 protected:
  // Each line has a file's name and its bytes.
  void WriteGolden() const {
    std::istringstream lines(
#include "testing/fuzz/golden_backup.inc"
    );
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
              FieldsAre(3000, "cursor"));
  EXPECT_THAT(folder().Read<backup::ShareRecord>(names::Progress(names::Share({}))).value(),
              FieldsAre(Bounds{}, 1000, 3000, "cursor", 7));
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
