// Today's code must read what earlier releases stored, and leave alone what later ones will.
// The samples here and in golden*.inc are never to be changed: a new version adds its own.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "client/reads/snapshot_id.h"
#include "commands/local/cluster_file.h"
#include "common/base/hash.h"
#include "common/io/disk/temporary_folder.h"
#include "control/etcd/records.h"
#include "memory/journal/format.h"
#include "memory/node/superblock.h"
#include "memory/store/file/listing.h"
#include "testing/fuzz/dumps.h"
#include "testing/fuzz/sample.h"

namespace weir::fuzz {
namespace {

using testing::HasSubstr;

constexpr std::string_view kAdvice = "use a newer release";
constexpr size_t kContentsOffset = 24;  // In a small file.
const std::string kCheckpoint = "range-0000000000000007";

// Each line has a file's name and size, an offset, and the bytes there. All else is zeros.
Files FilesOf(const char* text) {
  std::istringstream lines(text);
  Files files;
  std::string name;
  std::string hex;
  for (size_t size = 0, offset = 0; lines >> name >> size >> offset >> hex;) {
    files[name].resize(size);
    files[name].replace(offset, hex.size() / 2, absl::HexStringToBytes(hex));
  }
  return files;
}

Files Golden() {
  return FilesOf(
#include "testing/fuzz/golden.inc"
  );
}

// Of release 0.2.
Files GoldenWithDeadlines() {
  return FilesOf(
#include "testing/fuzz/golden_deadlines.inc"
  );
}

// Of release 0.6: a sorted file with a packed chunk, and a checkpoint.
Files GoldenPacked() {
  return FilesOf(
#include "testing/fuzz/golden_packed.inc"
  );
}

store::Rows PackedRows() {
  store::Rows rows;
  for (int i = 0; i < 30; ++i) rows.emplace_back(store::NumberedKey(i), fmt::format("{:.<400}", i));
  return rows;
}

void Print(const Files& files) {
  for (const auto& [name, contents] : files) {
    for (const Span& span : SpansOf({{name, contents}})) {
      fmt::print("{} {} {} {}\n", name, contents.size(), span.offset,
                 absl::BytesToHexString(span.bytes));
    }
    if (contents.find_first_not_of('\0') == std::string::npos) {
      fmt::print("{} {} 0 00\n", name, contents.size());
    }
  }
}

// Both make the sample of a new version.
TEST(Formats, DISABLED_PrintGoldenPacked) {
  store::Rig rig({.may_pack = [] { return true; }});
  const auto tree = rig.engine->NewTree({}, 1);
  for (const auto& [key, value] : PackedRows()) rig.log.Write(*tree, key, value);
  store::Flush(*tree);
  ASSERT_TRUE(rig.engine->Save(kSampleRange, {tree->Files()}).ok());
  Print(FilesOn(*rig.disk));
}

TEST(Formats, DISABLED_PrintGolden) {
  using enum log::Kind;
  StoredNode node({});
  const Descriptor range{kSampleRange, {"", "m"}, {"memory-0"}};
  node.replica(kSampleRange).Fence({.range = kSampleRange, .epoch = 1, .found = range});
  const auto log = [&](log::Kind kind, const auto&... body) {
    node.Log(kSampleRange, kind, Encoded(body...));
  };
  uint64_t number = 0;
  const auto put = [&](std::string_view key, UnixMs deadline) {
    log(kWrites, log::Write{5, ++number, 0, "", 1}, log::Mutation{key, key, deadline});
  };
  log(kStart, log::Start{1});
  log(kLevel, log::Level{1});
  put("a", 0);
  put("b", 1000);
  put("c", 2000);
  put("d", 3000);
  put("e", 0);
  put("f", 0);
  log(kPin, log::Pin{77, node.replica(kSampleRange).contents()->applied(), {"", "m"}, 1, 60'000});
  log(kTime, log::Time{1000});
  log(kClear, log::Write{5, ++number}, Bounds{"e", "f"});
  node.Flush(kSampleRange);
  // The rest is only in the journal.
  Buffer rows;
  PutRow(rows, "n", "n", 5000);
  PutRow(rows, "o", "o", 0);
  log(kStart, log::Start{2});
  log(kJoin, log::Join{"", 0, Encoded(log::RetryTable::Image{}), rows.view(), 8, 900});
  put("g", 4000);
  log(kTime, log::Time{2000});
  log(kClear, log::Write{5, ++number}, Bounds{"f", "g"});
  log(kComplete, log::Complete{});
  node.Run(2ms);

  Files files = node.files();
  backup::DumpWriter writer([&](std::string_view bytes) {
    files["dump"] += bytes;
    return absl::OkStatus();
  });
  ASSERT_TRUE(writer.Start(1).ok() && writer.Add(backup::Pack(0, rows.view())).ok() &&
              writer.End().ok());
  Print(files);
}

TEST(Formats, ReadsTheGoldenFolder) {
  StoredNode node(Golden());
  ASSERT_EQ(node.started(), absl::OkStatus());
  ASSERT_EQ(node.ranges(), (std::vector{kSampleRange, kSampleChild}));
  Rows rows = node.Read(kSampleRange).value();
  rows.merge(node.Read(kSampleChild).value());
  EXPECT_EQ(rows, SampleRows());

  replica::Replica& lower = node.replica(kSampleRange);
  EXPECT_EQ(lower.standing(), wire::Standing::kRestarted);
  EXPECT_EQ(lower.promised(), 2);
  const log::RangeState& state = lower.contents()->state();
  EXPECT_EQ(state.range,
            (Descriptor{7, {"", "t/m"}, {"memory-0", "memory-1", "memory-2", "memory-3"}}));
  EXPECT_EQ(state.history.epoch(), 2);
  EXPECT_EQ(state.history.splits.size(), 1);
  EXPECT_TRUE(state.identities.founders.empty() && state.erased);
  EXPECT_EQ(state.retries.horizon(), 3);
  EXPECT_TRUE(state.retries.Find(5, 15));
  ASSERT_NE(state.FindPin(77), nullptr);
  const auto pinned =
      store::Answer(lower.contents()->tree().Get("t/c", state.FindPin(77)->position));
  EXPECT_THAT(pinned.value().value(), testing::StartsWith("t/c"));

  const auto removal_mark =
      log::RemovalMark::Parse(node.replica(kSampleFreed).removal_mark()).value();
  EXPECT_EQ(removal_mark.rank(), log::Rank(4, 900));
  EXPECT_EQ(removal_mark.replicas.size(), 3);
}

TEST(Formats, ReadsTheGoldenRecordOfAnEraseWithAnOpenOutcome) {
  const std::string bytes = absl::HexStringToBytes(
      "f627001b5ff3f4e82c0100000000000040000000030200000000000000000000"
      "0500000000000000290000000000000000080602ac02036b657901036b657900");
  const log::Record record = log::Record::Peek(bytes).value();
  log::RangeState state;
  ASSERT_TRUE(record.Follows(kSampleRange, {300, 9}) && state.Apply(record));
  EXPECT_EQ(log::RangeState::Parse(state.Serialize())->retries.Find(5, 41),
            absl::HexStringToBytes("0602ac02036b6579"));
}

TEST(Formats, ReadsTheGoldenFolderWithDeadlinesAndClears) {
  StoredNode node(GoldenWithDeadlines());
  ASSERT_EQ(node.ranges(), std::vector{kSampleRange});
  EXPECT_EQ(node.Read(kSampleRange).value(),
            (Rows{{"a", "a"}, {"d", "d"}, {"g", "g"}, {"n", "n"}, {"o", "o"}}));
  replica::Contents& contents = *node.replica(kSampleRange).contents();
  const log::RangeState& state = contents.state();
  EXPECT_EQ(std::tuple(state.level, state.time, state.deadline_min, state.deadline_max),
            std::tuple(1U, 2000U, 1000U, 5000U));
  EXPECT_EQ(store::ScanAll(contents.tree(), {"", "m"}, state.FindPin(77)->position)->size(), 6);

  node.Log(kSampleRange, log::Kind::kTime, Encoded(log::Time{4999}));
  EXPECT_EQ(node.Read(kSampleRange).value(), (Rows{{"a", "a"}, {"n", "n"}, {"o", "o"}}));
  node.Log(kSampleRange, log::Kind::kTime, Encoded(log::Time{5000}));
  EXPECT_EQ(node.Read(kSampleRange).value(), (Rows{{"a", "a"}, {"o", "o"}}));
}

TEST(Formats, ReadsTheGoldenPackedFile) {
  auto disk = std::make_unique<io::MemoryDisk>();
  Fill(*disk, GoldenPacked());
  store::Rig rig;
  rig.Reopen(std::move(disk));
  const auto tree = rig.engine->OpenTree(rig.recovered.at(0).checkpoint.files, 1);
  EXPECT_TRUE(tree->Files()->runs.at(0)->files()[0]->chunks()[0].packed());
  EXPECT_EQ(store::ScanAll(*tree).value(), PackedRows());
}

TEST(Formats, ReadsTheGoldenDumpWithDeadlines) {
  const std::string dump = GoldenWithDeadlines().at("dump");
  backup::DumpReader reader(backup::InputFrom(dump));
  backup::Block block;
  ASSERT_TRUE(reader.Start().ok() && reader.Next(block).value());
  EXPECT_THAT(
      backup::Unpack(block).value(),
      testing::ElementsAre(testing::FieldsAre("n", "n", 5000), testing::FieldsAre("o", "o", 0)));
  EXPECT_FALSE(reader.Next(block).value());
}

TEST(Formats, ReadsTheGoldenSwapRecordAndTheStateAfterIt) {
  log::RangeState state = log::RangeState::Found({7, {}, {"a", "b", "c"}});
  Buffer bytes;
  bytes.Extend(log::Record::kHeaderSize);
  bytes.Append(absl::HexStringToBytes("040161016301620164"));
  ASSERT_TRUE(state.Apply(log::Record::Close(bytes, 7, state.history.end, log::Kind{15}, {})));
  state = log::RangeState::Parse(state.Serialize()).value();
  EXPECT_FALSE(state.erased);
  EXPECT_TRUE(state.votes().IsQuorum(std::vector<std::string>{"a", "c"}));
  EXPECT_FALSE(state.votes().IsQuorum(std::vector<std::string>{"a", "b"}));
}

TEST(Formats, ReadsTheGoldenRangeStateOfVersion4AndAnIdentityRecord) {
  const std::string stored = absl::HexStringToBytes(
      "040701610001016d000101050900000000000000000000000000000000000001016d010000000000"
      "0000030000000000000001016d010000000000000002000000000000000000000001");
  log::RangeState state = log::RangeState::Parse(stored).value();
  EXPECT_EQ(state.range, (Descriptor{7, {"a", ""}, {"m"}}));
  EXPECT_EQ(state.history.rank(), log::Rank(1, 9));
  EXPECT_EQ(state.identities, (log::Identities{{{"m", 1, 3}}, {{"m", 1, 2}}}));
  EXPECT_TRUE(state.erased);

  Buffer bytes;
  bytes.Extend(log::Record::kHeaderSize);
  bytes.Append(absl::HexStringToBytes("016d04000000000000000500000000000000"));
  ASSERT_TRUE(state.Apply(log::Record::Close(bytes, 7, state.history.end, log::Kind{11}, {})));
  EXPECT_EQ(state.identities.latest, (std::vector<log::Identity>{{"m", 4, 5}}));
}

TEST(Formats, ReadsTheGoldenDumpIdentityAndSnapshotId) {
  Rows rows;
  EXPECT_EQ(ReadDump(Golden().at("dump"), rows), absl::OkStatus());
  EXPECT_EQ(rows, SampleRows());

  io::MemoryDisk disk;
  Fill(disk, Golden());
  EXPECT_EQ(node::LoadSuperblock(disk, "folder").value().cluster_id, "cluster-id");

  client::SnapshotId id;
  EXPECT_TRUE(id.Parse("s1CQAAAAAAAAABYQF6kWOOPg").ok());
  EXPECT_EQ(id.number, 9);
  EXPECT_EQ(id.interval, (Bounds{"a", "z"}));
}

TEST(Formats, ReadsTheGoldenKeysOfEtcdAndNoNewerOnes) {
  const std::string range =
      R"("id":"0000000000000007","start_hex":"61","end_hex":"","replicas":["m"],"joined":3)";
  const std::pair<std::string, std::string> keys[] = {
      {"cluster", R"("id":"c","ack":"disk","state":"formed","first_range":{)" + range + "}"},
      {"members/m",
       R"("name":"m","role":"memory","address":"h:1","metrics":"h:2","lanes":2,"zone":"z")"},
      {"ranges/0000000000000007",
       range + R"(,"epoch":4,"owner":{"node":"c","lane":1,"address":"h:3"})"},
      {"live/m", R"("node":"m")"},
      {"planner", R"("node":"c")"},
      {"pins/61", R"("node":"c")"},
      {"drains/m", R"("node":"m")"}};
  control::ClusterState state;
  for (const auto& [key, fields] : keys) {
    EXPECT_EQ(state.Apply("/weir/" + key, R"({"version":1,)" + fields + "}", 8), absl::OkStatus());
    EXPECT_THAT(state.Apply("/weir/" + key, R"({"version":2})", 0).ToString(), HasSubstr(kAdvice));
  }
  const Descriptor descriptor{7, {"a", ""}, {"m"}, 3};
  EXPECT_TRUE(state.record->id == "c" && state.record->ack_disk && state.record->formed);
  EXPECT_EQ(state.record->first_range, descriptor);
  EXPECT_EQ(state.members["m"], (control::Member{"m", control::Role::kMemory, "h:1", "", "h:2", 2,
                                                 "z", false, "0.1.0", 6}));
  EXPECT_EQ(state.routes[7], (Route{descriptor, 4, {"c", 1, "h:3"}}));
  EXPECT_TRUE(state.leases["m"] == 8 && state.planner == "c");
  EXPECT_TRUE(state.IsAssigned({"a", "b"}) && state.IsDraining("m"));
}

TEST(Formats, ReadsTheGoldenClusterFileAndNoNewerOne) {
  const io::TemporaryFolder folder;
  std::ofstream(local::ClusterFile(folder.path())) << R"({"version": 1, "etcd_token": "t",
      "settings": {"compute": "1", "memory": "3", "etcd": "1", "base-port": "7000", "ack": "disk"},
      "nodes": [{"name": "etcd-0", "role": "etcd", "argv": []},
                {"name": "memory-0", "role": "memory", "argv": []},
                {"name": "compute-0", "role": "compute", "pid": 9, "argv": ["weir"]}]})";
  const local::Layout layout = local::LoadLayout(folder.path()).value();
  EXPECT_EQ(layout.RespAddress(layout.nodes.at(2)), "127.0.0.1:7000");
  EXPECT_EQ(layout.nodes.at(2).pid, 9);

  std::ofstream(local::ClusterFile(folder.path())) << R"({"version": 2})";
  EXPECT_THAT(local::LoadLayout(folder.path()).status().ToString(), HasSubstr(kAdvice));
}

// Where a memory node's files state a version.
std::vector<std::pair<std::string, size_t>> VersionPlaces(const Files& files) {
  const std::string_view checkpoint = files.at(kCheckpoint);
  store::Listing listing;
  std::string_view note;
  std::string_view state;
  uint8_t version = 0;
  WEIR_CHECK(Reader(checkpoint.substr(kContentsOffset))(listing, note) &&
             Reader(note)(version, state));
  const std::string sorted = "sorted-0000000000000002";
  std::vector<std::pair<std::string, size_t>> places = {
      {"extent", 12},
      {"extent", kContentsOffset},
      {kCheckpoint, 12},
      {kCheckpoint, kContentsOffset},
      {kCheckpoint, note.data() - checkpoint.data()},
      {kCheckpoint, state.data() - checkpoint.data()},
      {sorted, files.at(sorted).size() - io::kSectorSize}};
  for (const Span& span : SpansOf(files)) {
    if (span.file.starts_with("journal-") && span.offset % io::kSectorSize == 0 &&
        Load<uint32_t>(&span.bytes[16]) == journal::kFormatVersion) {
      places.emplace_back(span.file, span.offset + 16);
    }
  }
  return places;
}

TEST(Formats, ANodeDoesNotStartOnANewerVersionAndChangesNothing) {
  const Files original = WriteSample();
  for (const auto& [name, offset] : VersionPlaces(original)) {
    SCOPED_TRACE(fmt::format("{} at {}", name, offset));
    Files files = original;
    ++files.at(name)[offset];
    MendChecksums(files, original);
    files["range-copy-0000000000000007"] = files.at(kCheckpoint);
    files["node-stopped-cleanly"] = "";
    const StoredNode node(files);
    EXPECT_THAT(node.started().ToString(), HasSubstr(kAdvice));
    EXPECT_TRUE(node.files() == files);
  }
}

TEST(Formats, ANewerRecordTakesItsReplicaOutOfServiceAndIsKept) {
  for (const size_t offset : {20, 21}) {  // Of its version and of its kind.
    std::optional<StoredNode> node(WriteSample());
    const log::Point end = node->replica(kSampleRange).contents()->tail().end();
    Buffer bytes;
    bytes.Extend(log::Record::kHeaderSize);
    log::Record::Close(bytes, kSampleRange, end, log::Kind::kComplete, {});
    bytes.data()[offset] = 100;
    Save(bytes.data(), Hash(bytes.view().substr(sizeof(uint64_t)), kSampleRange ^ end.checksum));
    ASSERT_EQ(node->replica(kSampleRange).AddFetched(bytes.view()), absl::OkStatus());
    for (Epoch epoch = 3; epoch < 6; ++epoch) {
      node->Flush(kSampleRange);
      node.emplace(node->files());
      replica::Replica& replica = node->replica(kSampleRange);
      EXPECT_FALSE(replica.Fence({.range = kSampleRange, .epoch = epoch}).granted);
      EXPECT_THAT(replica.failure(), HasSubstr(kAdvice));
      EXPECT_EQ(replica.standing(), wire::Standing::kRestarted);
    }
  }
}

TEST(Formats, ANewerIdentityIsRefused) {
  io::MemoryDisk disk;
  ASSERT_TRUE(io::SaveSmallFile(disk, "node-identity", "\x03 anything").ok());
  EXPECT_THAT(node::LoadSuperblock(disk, "folder").status().ToString(), HasSubstr(kAdvice));
}

}  // namespace
}  // namespace weir::fuzz
