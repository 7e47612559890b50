// At a release's level, today's code must store nothing that the release cannot read.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <fstream>

#include "client/feed/feed_cursor.h"
#include "commands/backup/continuous/folder.h"
#include "commands/backup/continuous/points.h"
#include "commands/backup/range_deletes.h"
#include "common/io/net/stream.h"
#include "control/etcd/lineage.h"
#include "memory/journal/format.h"
#include "memory/node/superblock.h"
#include "memory/replica/restart/clean_stop.h"
#include "memory/replica/restart/disk_id_file.h"
#include "memory/replica/restart/evidence_file.h"
#include "memory/replica/restart/mark_archive.h"
#include "memory/replica/restart/receipts.h"
#include "memory/replica/restart/stored.h"
#include "memory/store/engine.h"
#include "memory/store/file/listing.h"
#include "memory/store/merge/samples.h"
#include "protocol/log/range_state.h"
#include "protocol/log/removal_mark.h"
#include "protocol/log/write_coder.h"
#include "protocol/wire/operations.h"
#include "testing/fuzz/releases.h"
#include "testing/fuzz/schema.h"

namespace weir::fuzz {
namespace {

// What may be stored at one level.
class Storable {
 public:
  explicit Storable(uint32_t level) : level_(level) {
    AddLog();
    AddFiles();
    AddSteps();
    AddLaterFormats();
  }

  const Lines& lines() const { return schema_.lines; }

 private:
  template <class... Types>
  void Add() {
    (schema_.Add(Types{}), ...);
  }
  // For what is encoded by hand, and for versions.
  void Sample(std::string_view name, const std::string& bytes) {
    schema_.lines.insert(fmt::format("sample of {}: {}", name, absl::BytesToHexString(bytes)));
  }
  void Drop(const std::string& start) {
    std::erase_if(schema_.lines, [&](const std::string& line) { return line.starts_with(start); });
  }
  // An enum has all its values unless this takes one out.
  void Needs(uint32_t level, const std::string& enumerator) {
    if (level_ < level) Drop(enumerator + " = ");
  }

  log::RangeState State() const {
    log::RangeState state = log::RangeState::Found({7, {"a", "b"}, {"m"}, 1});
    state.level = level_;
    return state;
  }

  void AddLog() {
    using namespace log;
    Add<Kind, Start, Write, Mutation::Tag, Level, Time, Clear, Split, Horizon, Complete, Replicas,
        Pin, Unpin, Seal, Feed, FeedState, History, Identities, RetryTable::Image, RemovalMark,
        Descriptor>();
    schema_.Add(DeadlineSpans{0, 0});
    Sample("versions of the log", Encoded(kRecordVersion, RemovalMark::kVersion));
    Sample("mutations", Encoded(Mutation{"a"}, Mutation{"b", "1"}, Mutation{"c", "2", 300}));
    Sample("join", Encoded(Join{"end", 1, "retries", "rows", 2, 3, {}, 4}));
    Sample("range state", State().Serialize());
    Buffer writes;
    WriteCoder coder;
    for (const Write& write : {Write{1, 300, 2, "", 1}, Write{1, 301, 3}, Write{4, 5, 0, "out", 6}})
      coder.Put(writes, write);
    Sample("writes", std::string(writes.view()));
  }

  void AddFiles() {
    Add<journal::Extent, node::Superblock, control::RecoveryId>();
    Sample("frame header", std::string(BytesOf(journal::FrameHeader{})));
    Sample("extent", Encoded(journal::Extent{}));
    Sample("superblock", Encoded(node::Superblock{}));

    using namespace replica;
    Add<EntryKind, CleanStop, DiskIdFile::Record, MarkArchive::Entry, Receipt, wire::Credence>();
    Sample("versions of a node's records",
           Encoded(CleanStop::kVersion, DiskIdFile::Record::kVersion, MarkArchive::kVersion));
    Sample("checkpoint note", Encoded(CheckpointNote{"state", "records", 1, true, 2, "mark"}));

    Add<store::FileRef, store::FileStats, store::BlockEntry, store::Section, store::Cut,
        store::Sample::Tag, store::Timeline::Tick, store::Timeline::Clear>();
    Sample("meta of a sorted file", Encoded(store::FileMeta{.salt = 1, .sections = {"one"}}));
    Sample("listing", Encoded(store::Listing{.floor = 1, .pins = {2}}));
    Sample("sampled key", Encoded(store::Sample{"key", 1, 2, false, 300}));

    Add<backup::Point, backup::RangeDelete>();
    Sample("backup's share", Encoded(backup::ShareRecord{{"a", "b"}, 1, 2, "cursor", 3, 4}));
    Sample("backup's base", Encoded(backup::BaseRecord{"id", {"a", "b"}, {1}, 2, {}, 3, 4}));
  }

  // A retry may reach any owner, so the level decides what a write may ask for.
  void AddSteps() {
    const auto add = [this](const std::string& name, const std::vector<Operation>& steps) {
      if (wire::Validate(steps, level_).ok()) schema_.lines.insert("a write may have " + name);
    };
    add("several groups", {{.key = "a"}, {.key = "b"}});
    add("an addition", {{.kind = Operation::Kind::kAdd}});
    add("a bound", {{.condition = Operation::Condition::kAtLeast, .expected = "1"}});
  }

  // Each goes by the constant that the product obeys.
  void AddLaterFormats() {
    Needs(log::kWitnessLevel, "log::Kind::kWitnesses");
    Needs(log::kWitnessLevel, "replica::EntryKind::kNotes");
    if (level_ >= log::kWitnessLevel) {
      Add<log::Witnesses, log::Witness, log::Note>();
      log::RangeState state = State();
      state.witnesses = {{"w", 1}};
      Sample("range state with witnesses", state.Serialize());
    }
    if (level_ >= control::kSurvivorsLevel) {
      // Release 0.4.1 ignores `node-evidence`, which is therefore written at any level.
      Add<control::Participant, replica::EvidenceFile::Record>();
      Sample("evidence", Encoded(replica::EvidenceFile::Record{}));
    } else {
      // So is a doubt in the record of a clean stop. That release then finds it damaged, and takes
      // the stop for clean all the same.
      for (const char* start :
           {"wire::DiskDoubt ", "wire::Continuity since 14", "replica::CleanStop since 14"})
        Drop(start);
    }
    Needs(store::kPackingLevel, "store::Section::kPackedSizes");
    Needs(log::kSecondaryLevel, "log::Kind::kPhase");
    if (level_ >= log::kSecondaryLevel) {
      Add<log::Secondary>();
      log::RangeState state = State();
      state.secondary.phase.number = 1;
      Sample("range state with a phase", state.Serialize());
    }
    if (level_ < log::kDatesLevel) Drop("log::Clear since 15");
    Buffer header;
    header.Extend(log::Record::kHeaderSize);
    if (log::Record::Close(header, 1, {}, log::Kind::kWrites, {}, level_).has_dates())
      Sample("record with dates", std::string(header.view()));
    Needs(log::kTransactionsLevel, "log::Kind::kEntries");
    if (level_ >= log::kTransactionsLevel) AddTransactions();
  }

  void AddTransactions() {
    Add<log::Entry::Kind, log::Lock::Mode, log::Delivery>();
    log::RangeState state = State();
    const log::Lock lock{.key = "a", .mode = log::Lock::Mode::kAdd, .amount = 1};
    ASSERT_TRUE(state.intents.Add(Encoded(log::Intent{.id = 1, .home = "h", .locks = {lock}})));
    ASSERT_TRUE(state.deliveries.Add(Encoded(log::Delivery{.id = 2, .home = "a"})));
    Sample("range state with transactions", state.Serialize());
    Buffer entries;
    log::EntryCoder coder(log::Kind::kEntries);
    using enum log::Entry::Kind;
    for (const log::Entry::Kind kind : {kWrite, kDecide, kOpen, kClose, kForget})
      coder.Put(entries, {.kind = kind, .write = {1, 300}, .id = 2, .bodies = "bodies"});
    coder.Put(entries, {.write = {1, 301}, .sent_at = 3});
    Sample("entries", std::string(entries.view()));
    const client::FeedCursor cursor{.parts = {{{"a", "b"}, {1, 2, 3}, 4}}, .goal = "goal"};
    Sample("feed cursor inside a batch", cursor.Text());
  }

  const uint32_t level_;
  Schema schema_;
};

TEST(FrozenStorage, AReleasesLevelAllowsJustWhatTheReleaseStores) {
  for (const ReleaseRecord& release : Releases()) {
    EXPECT_EQ(Storable(release.level).lines(), release.stored)
        << "release " << release.name << " has level " << release.level
        << "; see docs/formats/changing.md";
  }
}

TEST(FrozenStorage, DISABLED_RecordTheRelease) {
  const std::filesystem::path folder = kReleased / WEIR_VERSION;
  ASSERT_TRUE(std::filesystem::create_directory(folder)) << "a release's record never changes";
  std::filesystem::copy_file(kGoldenWire, folder / "wire.txt");
  std::ofstream(folder / "numbers.txt")
      << "wire_version " << io::kWireVersion << "\nlevel " << kKnownLevel << '\n';
  std::ofstream stored(folder / "stored.txt");
  for (const Storable storable(kKnownLevel); const std::string& line : storable.lines())
    stored << line << '\n';
  EXPECT_TRUE(stored.flush());
}

}  // namespace
}  // namespace weir::fuzz
