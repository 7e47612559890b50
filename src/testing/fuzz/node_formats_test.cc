// Samples of what a memory node stores about itself. As in formats_test.cc, they are never to be
// changed: a new version adds its own.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "control/etcd/journal_mark.h"
#include "memory/journal/format.h"
#include "memory/node/superblock.h"
#include "memory/replica/restart/clean_stop.h"
#include "memory/replica/restart/evidence_file.h"
#include "testing/fuzz/sample.h"

namespace weir::fuzz {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The files that hold these contents, given in hexadecimal.
Files SmallFiles(const Files& contents) {
  io::MemoryDisk disk;
  for (const auto& [name, hex] : contents) {
    WEIR_CHECK(io::SaveSmallFile(disk, name, absl::HexStringToBytes(hex)).ok());
  }
  return FilesOn(disk);
}

TEST(NodeFormats, ReadsTheGoldenSuperblockAndNoHigherLevel) {
  const std::string rest =
      "0163"
      "016d"
      "0900000001000000"
      "ac0205"
      "ac0204";
  io::MemoryDisk disk;
  Fill(disk, SmallFiles({{"node-identity", "0201" + rest}}));
  const node::Superblock block = node::LoadSuperblock(disk, "folder").value();
  EXPECT_TRUE(block.format_level == 1 && block.cluster_id == "c" && block.node_name == "m");
  EXPECT_EQ(block.pair_id, 0x100000009);
  EXPECT_EQ(block.generation, (node::Generation{300, 5}));
  EXPECT_EQ(block.shared, (node::Generation{300, 4}));

  Fill(disk, SmallFiles({{"node-identity", "0205" + rest + "ff"}}));
  EXPECT_THAT(node::LoadSuperblock(disk, "folder").status().ToString(),
              HasSubstr("format level 5, and this Weir knows only up to 4: use a newer release"));
}

TEST(NodeFormats, ReadsTheGoldenDiskId) {
  io::MemoryDisk disk;
  Fill(disk, SmallFiles({{"node-life",
                          "01"
                          "1100000000000000"
                          "1000000000000000"
                          "0207000000000000000800000000000000"
                          "010900000000000000"}}));
  const replica::DiskIdFile::Record record = replica::DiskIdFile(disk).Load().value();
  EXPECT_EQ(record.disk_id, 0x11);
  EXPECT_EQ(record.previous_disk_id, 0x10);
  EXPECT_THAT(record.ranges, ElementsAre(7, 8));
  EXPECT_THAT(record.lost_ranges, ElementsAre(9));
}

TEST(NodeFormats, ReadsTheGoldenArchiveAndTheDiskIdThatNamesIt) {
  io::MemoryDisk disk;
  Fill(disk, SmallFiles({{"node-life", "0211000000000000001000000000000000000005"},
                         {"node-removal-marks", "0105070000000000000003e807026162"}}));
  EXPECT_EQ(replica::DiskIdFile(disk).Load().value().archive_generation, 5);
  replica::MarkArchive archive(disk);
  ASSERT_TRUE(archive.Load().ok());
  EXPECT_EQ(archive.generation(), 5);
  EXPECT_THAT(archive.Find(7).value(), testing::FieldsAre(3, 1000, "ab"));
}

TEST(NodeFormats, ReadsTheGoldenEvidence) {
  io::MemoryDisk disk;
  Fill(disk, SmallFiles({{"node-evidence", "010209ac020705000000000000000103"}}));
  EXPECT_THAT(replica::EvidenceFile(disk).Load().value(),
              testing::FieldsAre(1, testing::FieldsAre(2, 9, 300), wire::DiskDoubt{7, 5}, true, 3));
  const std::string mark = R"({"cluster":"c","doubt":7,"durable_end":300,"version":2})";
  EXPECT_EQ(control::JournalMark::Parse("key", mark).value().doubt, 7);
}

TEST(NodeFormats, ReadsTheGoldenCleanStops) {
  io::MemoryDisk disk;
  Fill(disk, SmallFiles({{"node-stopped-cleanly",
                          "01"
                          "1100000000000000"
                          "0222000000000000002100000000000000"
                          "010700000000000000"
                          "ac02"}}));
  const replica::CleanStop stop = replica::LoadCleanStop(disk).value().value();
  EXPECT_EQ(stop.continuity.disk_id, 0x11);
  EXPECT_THAT(stop.continuity.boot_ids, ElementsAre(0x22, 0x21));
  EXPECT_EQ(stop.token(), 0x22);
  EXPECT_THAT(stop.voters, ElementsAre(7));
  EXPECT_EQ(stop.journal_end, 300);

  Fill(disk, SmallFiles({{"node-stopped-cleanly", ""}}));  // As release 0.1.0 wrote it.
  EXPECT_EQ(replica::LoadCleanStop(disk).value().value().token(), 0);
}

TEST(NodeFormats, ReadsTheGoldenExtentAndItsReceipt) {
  io::MemoryDisk disk;
  Fill(disk, SmallFiles({{"extent",
                          "03000000"
                          "12"
                          "40"
                          "1100000000000000"
                          "0700000000000000"
                          "30"}}));
  store::HeldExecutor executor;
  const auto journal = journal::Journal::Open(disk, executor, executor, {}, [](auto, auto&) {});
  ASSERT_EQ(journal.status(), absl::OkStatus());
  executor.RunAll();
  for (const journal::Offset replay_from : {0x2f, 0x30}) {
    replica::Receipts receipts;
    receipts.OnRestored(7, replay_from);
    receipts.Replay((*journal)->note());
    EXPECT_EQ(receipts.disk_id(), 0x11);
    EXPECT_EQ(receipts.MissesCheckpoint(), replay_from < 0x30);
  }
}

TEST(NodeFormats, ReadsTheGoldenMarksAndNoNewerOne) {
  const auto parse = [](const std::string& json) {
    return control::JournalMark::Parse("key", json);
  };
  const control::JournalMark first =
      parse(R"({"cluster":"c","durable_end":9,"version":1})").value();
  EXPECT_TRUE(first.cluster_id == "c" && first.durable_end == 9 && first.token == 0);
  const control::JournalMark second =
      parse(R"({"cluster":"c","durable_end":9,"token":"ff00000000000022","version":2})").value();
  EXPECT_TRUE(second.cluster_id == "c" && second.durable_end == 9);
  EXPECT_EQ(second.token, 0xff00000000000022);

  EXPECT_THAT(parse(R"({"version":3})").status().ToString(), HasSubstr("use a newer release"));
  for (const char* malformed :
       {"", "[]", R"({"version":2})", R"({"cluster":"c","durable_end":-1,"version":2})"}) {
    EXPECT_TRUE(absl::IsDataLoss(parse(malformed).status())) << malformed;
  }
}

TEST(NodeFormats, ANodeDoesNotStartOnANewerDiskIdOrCleanStopAndChangesNothing) {
  for (const char* name : {"node-life", "node-stopped-cleanly", "node-removal-marks"}) {
    Files files = SmallFiles({{name, name == std::string_view("node-life") ? "03" : "02"}});
    files.merge(WriteSample());
    const StoredNode node(files);
    EXPECT_THAT(node.started().ToString(), HasSubstr("use a newer release"));
    EXPECT_TRUE(node.files() == files);
  }
}

}  // namespace
}  // namespace weir::fuzz
