// Released programs speak the wire that golden_wire.txt describes, so it may only grow.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <regex>

#include "client/feed/feed_cursor.h"
#include "client/reads/snapshot_id.h"
#include "common/io/net/bundle.h"
#include "common/io/security/handshake.h"
#include "common/rpc/caller.h"
#include "common/rpc/server.h"
#include "common/rpc/test_loop.h"
#include "protocol/pool/queue_pair.h"
#include "protocol/pool/verb_format.h"
#include "protocol/wire/batches.h"
#include "protocol/wire/clock_calls.h"
#include "protocol/wire/digest_calls.h"
#include "protocol/wire/feed_calls.h"
#include "protocol/wire/intent_calls.h"
#include "protocol/wire/inventory_calls.h"
#include "protocol/wire/lease_messages.h"
#include "protocol/wire/load_calls.h"
#include "protocol/wire/mark_calls.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/ordered_calls.h"
#include "protocol/wire/owner_calls.h"
#include "protocol/wire/purge_calls.h"
#include "protocol/wire/replica_calls.h"
#include "protocol/wire/secondary_calls.h"
#include "protocol/wire/snapshot_number.h"
#include "protocol/wire/standby_calls.h"
#include "protocol/wire/summons_calls.h"
#include "protocol/wire/use_calls.h"
#include "protocol/wire/witness_calls.h"
#include "testing/fuzz/releases.h"
#include "testing/fuzz/schema.h"

namespace weir::fuzz {
namespace {

Lines Messages() {
  using namespace wire;
  Schema schema;
  schema.AddMessages<Digest, JudgeRows, NoteComparison>();
  schema.AddMessages<OpenFeed, PollFeed, ReadFeed, ReadLog, ListLogFiles, CopyLogFile,
                     FetchLogFile>();
  schema.AddMessages<Inventory, MiddleKey, WriteOff, RaiseLevel>();
  schema.AddMessages<Hello, Beat, Claim, Doubt, Alarm, Served, Renewal, Renewed, Echo, Nudge,
                     Vacancy>();
  schema.AddMessages<Write, Extend, Vouch, Get, Scan, Hold, Release, HoldLane, ReleaseLane, Pin,
                     Unpin, Renew, Ping, Roster, Cursor, Take, Split, Join, Reconfigure, Evict,
                     Confirm, HotKeys, Report>();
  schema.AddMessages<WriteBatch, GetBatch, LookupBatch, IntentBatch>();
  schema.AddMessages<OrderedGet>();
  schema.AddMessages<PreparePurge, Purge>();
  schema.AddMessages<EnterPhase, LoadRows>();
  schema.AddMessages<AwaitLoad, SampleLoad>();
  schema.AddMessages<Fence, Sync, Discard, Bury, Verify, Grant, Advance, ReadClock, AcceptClock,
                     CountClears, Lookup, ReadRows, FetchLog, FetchCheckpoint, FetchFile,
                     FetchRows>();
  schema.AddMessages<Cover, AwaitMoves, Attend, Summon>();
  schema.AddMessages<RecallCommit, RecallUses, LeaveMark, CheckMarks, TrustDisks, Testify>();
  schema.AddMessages<TakeNotes, FenceWitness, FreeNotes>();
  schema.Add(IntentCall::Kind{});
  schema.Add(Vote{});
  schema.Add(Vote::Key{});
  schema.Add(rpc::Code{});
  schema.Add(io::Service{});
  schema.Add(io::Bundle::Kind{});
  schema.Add(pool::Verb{});
  schema.Add(pool::VerbStatus{});
  schema.Add(pool::ReplyKind{});
  schema.Add(Operation::Kind{});
  schema.Add(Operation::Condition{});
  schema.Add(Operation::Report{});
  schema.Add(Operation::Expiry{});
  schema.Add(Change::Kind{});
  schema.Add(Failure{});
  return schema.lines;
}

// The rest is encoded by hand, so it has samples.

std::string Greeting() {
  const io::Credentials credentials{.is_client = true, .user = "user"};
  credentials.cluster->Adopt("cluster");
  const io::Purpose purpose{io::Service::kLease, 7, "node"};
  std::string opening =
      io::Handshake(io::Handshake::Side::kCaller, credentials, purpose, {9, 10}).opening();
  return opening.erase(8, 32);  // Its nonce.
}

struct Tap final : io::Stream::Receiver {
  void Start(std::unique_ptr<io::Stream> given) { (stream = std::move(given))->Start(*this); }
  size_t OnData(std::string_view bytes) override {
    heard += bytes;
    return bytes.size();
  }
  void OnClose(const absl::Status& /*reason*/) override {}

  std::unique_ptr<io::Stream> stream;
  std::string heard;
};

struct Wiretap {
  Wiretap() {
    loop.listeners["tap"] = [this](auto stream) { tap.Start(std::move(stream)); };
  }
  std::string Heard() {
    loop.RunFor(10ms);
    return tap.heard;
  }

  rpc::TestLoop loop;
  Tap tap;
};

std::string CallFrames() {
  Wiretap wiretap;
  rpc::Caller caller(wiretap.loop, {"tap"});
  caller.Call(wire::Ping{}, [](const auto& /*result*/) {});
  caller.Call(wire::Roster{}, [](const auto& /*result*/) {}, nullptr, rpc::Sheddable::kYes);
  return wiretap.Heard();
}

std::string ReplyFrames() {
  Wiretap wiretap;
  rpc::Server server;
  server.Handle<wire::Ping>(
      [&](rpc::ReplyTo to, auto& /*call*/) { server.Reply(to, rpc::Done{}); });
  server.Handle<wire::Roster>(
      [&](rpc::ReplyTo to, auto& /*call*/) { server.Fail(to, rpc::Code::kBusy, "why"); });
  wiretap.loop.listeners["node"] = [&](auto stream) { server.Accept(std::move(stream)); };
  wiretap.tap.Start(wiretap.loop.Dial({"node"}));
  wiretap.tap.stream->Output().Append(CallFrames());
  return wiretap.Heard();
}

std::string Verbs(Duration age = 0ns, uint16_t wire_version = io::kWireVersion) {
  struct Deaf final : pool::QueuePair::Listener {
    void OnCompletion(const pool::Completion& /*completion*/) override {}
    void OnBroken() override {}
  } listener;
  Wiretap wiretap;
  wiretap.loop.wire_version = wire_version;
  const auto verbs = pool::ConnectQueuePair(wiretap.loop, {"tap"}, listener);
  verbs->Read(1, 0, 0, {});  // So that the handshake ends.
  wiretap.Heard();
  wiretap.tap.heard.clear();
  verbs->Backdate(age);
  verbs->Read(1, 2, 3, {});
  verbs->Write(4, 5, "bytes", {});
  verbs->CompareAndSwap(6, 7, 8, 9, {});
  verbs->Flush();
  return wiretap.Heard();
}

Lines Samples() {
  std::map<std::string, Buffer> samples;
  samples["greeting"].Append(Greeting());
  io::AppendBundle({io::Bundle::Kind::kOpen, 2, 3, "body"}, io::BodyChecksum::kOn,
                   samples["bundle"]);
  samples["calls"].Append(CallFrames());
  samples["replies"].Append(ReplyFrames());
  samples["verbs"].Append(Verbs());
  samples["backdated verbs"].Append(Verbs(300ms));
  wire::EncodeOperation(samples["plain step"], {Operation::Kind::kPut, "key", "value"});
  wire::EncodeOperation(
      samples["full step"],
      {Operation::Kind::kAppend, "key", "value", Operation::Condition::kEquals, "old",
       Operation::Report::kPart, Operation::Expiry::kAt, 300, -1, 2, -3, 4});
  wire::EncodeOutcome(samples["plain outcome"], {.applied = true});
  wire::EncodeOutcome(samples["full outcome"], {false, true, "old", 1, -2, "new", 5, 300, 4});
  wire::EncodeFailure(samples["failure"], wire::Failure::kCheck, 2);
  wire::ItemWriter<wire::WriteBatch::Item> writes;
  writes.Add({300, 2, 1, "first", 4, 500, 6, true, true, true});
  writes.Add({299, 1, 0, "second", 4, 500});
  samples["batch of writes"].Append(writes.bytes());
  wire::ItemWriter<wire::GetBatch::Item> gets;
  gets.Add({"first", 1, {2, 300}, true, true});
  gets.Add({"second", 1});
  samples["batch of gets"].Append(gets.bytes());
  wire::ItemWriter<wire::LookupBatch::Item> lookups;
  lookups.Add({"key", 300, true, true});
  samples["batch of lookups"].Append(lookups.bytes());
  for (uint8_t kind = 0; kind < 3; ++kind) {
    Encode(samples["intent calls"],
           wire::IntentCall{wire::IntentCall::Kind{kind}, 1, "steps", "key", 300, 2, 3, 4, 5, 6});
  }
  Encode(samples["answers"], wire::Answer{100}, wire::Answer{1, rpc::Code::kBusy, "why"});
  samples["refusal"].Append(wire::kRefusedOutcomes);
  wire::EncodeRow(samples["rows"], {"a", "1"});
  wire::EncodeRow(samples["rows"], {"b", "2", 300});
  samples["salted snapshot id"].Append(
      client::SnapshotId{wire::SnapshotNumber(7, {"a", "b"}), {"a", "b"}, 7}.Text());
  samples["snapshot id"].Append(client::SnapshotId{7, {"a", "b"}}.Text());
  const client::FeedCursor cursor{{{{"a", "ab"}, {1, 2, 3}, 4}, {{"ab", "c"}, {5, 6, 7}, 8}}, 1};
  samples["feed cursor"].Append(cursor.Text());
  for (uint8_t kind = 0; kind < 4; ++kind) {
    const Change change{.kind = Change::Kind{kind},
                        .key = "key",
                        .value = "value",
                        .end = "end",
                        .expires_at_ms = 300};
    Encode(samples["changes"], wire::FeedEntry{change, kind % 2 == 0, 1, 2});
  }
  Lines lines;
  for (const auto& [name, bytes] : samples) {
    lines.insert(
        fmt::format("sample of {}: {}", name, absl::BytesToHexString(std::string(bytes.view()))));
  }
  return lines;
}

Lines Today() {
  Lines lines = Messages();
  lines.merge(Samples());
  return lines;
}

TEST(FrozenWire, NoMessageHasChanged) {
  const Lines golden = LinesOf(kGoldenWire);
  const Lines today = Today();
  for (const std::string& line : golden) {
    EXPECT_TRUE(today.contains(line)) << "old programs need this; see docs/formats/changing.md:\n"
                                      << line;
  }
  for (const std::string& line : today)
    EXPECT_TRUE(golden.contains(line)) << "this is new:\n" << line;
}

TEST(FrozenWire, AReleaseGetsOnlyTheVerbsThatItKnows) {
  for (const ReleaseRecord& release : Releases()) {
    const std::string bytes = absl::BytesToHexString(Verbs(300ms, release.wire_version));
    EXPECT_THAT(release.wire, testing::Contains(testing::EndsWith("verbs: " + bytes)))
        << release.name;
  }
}

TEST(FrozenWire, NoMessageIsLeftOut) {
  const std::regex declaration(R"( kType = (.*);)");
  const Lines messages = Messages();
  size_t count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(kSource / "protocol/wire")) {
    for (const std::string& line : LinesOf(entry)) {
      std::smatch type;
      if (!std::regex_search(line, type, declaration)) continue;
      ++count;
      EXPECT_THAT(messages,
                  testing::Contains(testing::ContainsRegex(" is wire::" + type.str(1) + "( |$)")));
    }
  }
  EXPECT_THAT(messages, testing::Contains(testing::HasSubstr(" is ")).Times(count));
}

TEST(FrozenWire, DISABLED_Record) {
  std::ofstream file(kGoldenWire);
  for (const std::string& line : Today()) file << line << '\n';
  EXPECT_TRUE(file.flush());
}

}  // namespace
}  // namespace weir::fuzz
