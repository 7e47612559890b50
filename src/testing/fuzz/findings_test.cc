// What fuzzing has found.

#include <gmock/gmock.h>

#include "memory/store/file/listing.h"
#include "protocol/wire/replica_calls.h"
#include "testing/fuzz/sample.h"
#include "testing/fuzz/tour.h"

namespace weir::fuzz {
namespace {

using testing::HasSubstr;

// The sample with the first occurrence of some bytes in a file replaced, and its checksums mended.
Files Edited(const std::string& name, const std::string& from, const std::string& to) {
  const Files original = WriteSample();
  Files files = original;
  files.at(name).replace(files.at(name).find(from), from.size(), to);
  MendChecksums(files, original);
  return files;
}

// `weir recover --accept-loss` logs such a split, and the planner may then join the two ranges.
TEST(Findings, KeysThatWereGivenUpCanBeJoinedAgainAndStayDead) {
  for (const bool restart : {false, true}) {
    std::optional<StoredNode> node(WriteSample());
    node->Log(kSampleChild, log::Kind::kSplit, Encoded(log::Split{"t/o"}));
    node->Flush(kSampleChild);
    if (restart) node.emplace(node->files());
    ASSERT_TRUE(node->started().ok());
    node->Log(kSampleChild, log::Kind::kJoin,
              Encoded(log::Join{.retries = Encoded(log::RetryTable::Image{})}));
    EXPECT_THAT(node->Read(kSampleChild).value(), testing::ElementsAre(testing::Key("t/n")));
    EXPECT_EQ(node->ranges(), (std::vector{kSampleRange, kSampleChild}));
  }
}

TEST(Findings, ARangeCannotBeItsOwnChild) {
  StoredNode node(WriteSample());
  node.Log(kSampleRange, log::Kind::kSplit, Encoded(log::Split{"t/c", kSampleRange}));
  EXPECT_EQ(node.ranges(), std::vector{kSampleChild});
}

TEST(Findings, AWriteThatIsLoggedTwiceKeepsItsFirstOutcome) {
  log::RetryTable table;
  table.Add({.client = 1, .number = 5, .outcomes = "first"});
  table.Add({.client = 1, .number = 5, .outcomes = "second"});
  EXPECT_EQ(table.Find(1, 5), "first");
}

TEST(Findings, AScanOfKeysOutOfOrderEnds) {
  StoredNode node(Edited("sorted-0000000000000001", "\2c", "\2A"));
  EXPECT_THAT(node.Read(kSampleRange).status().ToString(), HasSubstr("out of order"));
}

TEST(Findings, AMergeSurvivesAKeyThatItsFileDoesNotCover) {
  // The last record's key has one byte.
  StoredNode node(Edited("sorted-0000000000000002", "\x03\xb2\x09\xe7", "\x01\xb2\x09\xe7"));
  node.Log(kSampleRange, log::Kind::kUnpin, Encoded(log::Unpin{77}));
  replica::Contents& contents = *node.replica(kSampleRange).contents();
  node.replica(kSampleRange).Absorb({contents.end(), contents.end()});
  node.Flush(kSampleRange);
  std::unique_ptr<store::Job> sweep = contents.tree().PlanSweep();
  ASSERT_NE(sweep, nullptr);
  EXPECT_NO_THROW(store::Complete(contents.tree(), std::move(sweep)).IgnoreError());
}

TEST(Findings, ACheckpointMustAgreeWithItselfAndWithItsName) {
  const std::string name = "range-0000000000000007";
  EXPECT_THAT(StoredNode(Edited(name, "t/m", "t/b")).started().ToString(), HasSubstr("malformed"));
  Files files = WriteSample();
  files[name] = files.at("range-0000000000000008");
  EXPECT_THAT(StoredNode(files).started().ToString(), HasSubstr("another range's"));
}

TEST(Findings, AJournalCannotFoundARangeUnderAnothersId) {
  StoredNode node({});
  const std::string range = Encoded(Descriptor{kSampleChild});
  node.replica(kSampleRange)
      .Replay(0, {kSampleRange, static_cast<uint8_t>(replica::EntryKind::kFound), range});
  EXPECT_EQ(node.replica(kSampleRange).contents(), nullptr);
}

TEST(Findings, TheJournalsFirstFramesAreMissedThoughItsExtentIsLostToo) {
  Files files = WriteSample();
  files.erase("extent");
  EXPECT_EQ(StoredNode(files).replica(kSampleRange).standing(), wire::Standing::kRestarted);
  std::string& journal = files.at("journal-0000000000000001");
  const size_t last_frame = journal.find_last_not_of('\0') / io::kSectorSize * io::kSectorSize;
  std::fill_n(journal.begin(), last_frame, '\0');
  EXPECT_EQ(StoredNode(files).replica(kSampleRange).standing(), wire::Standing::kForgetful);
}

TEST(Findings, APeersCheckpointMustAgreeWithItself) {
  bool tampered = false;
  const TourReport report = Tour([&](Passage passage, std::string& frame) {
    uint64_t call = 0;
    rpc::Code code{};
    wire::FetchCheckpoint::Reply reply;
    store::Listing listing;
    if (tampered || passage.service != io::Service::kReplica || !Decode(frame, call, code, reply) ||
        !Decode(reply.listing, listing)) {
      return;
    }
    tampered = true;
    listing.bounds.end = listing.bounds.end.empty() ? "b" : "";
    reply.listing = Encoded(listing);
    frame = Encoded(call, code, reply);
  });
  EXPECT_TRUE(tampered && report.recovered);
}

}  // namespace
}  // namespace weir::fuzz
