#include "testing/fuzz/releases.h"

#include <gmock/gmock.h>

#include "common/io/net/stream.h"

namespace weir::fuzz {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ReleaseRecord Named(std::string_view name) {
  for (ReleaseRecord& release : Releases()) {
    if (release.name == name) return release;
  }
  return {};
}

TEST(Releases, TodaysWireSuitsEachOfThem) {
  const std::vector<ReleaseRecord> releases = Releases();
  ASSERT_FALSE(releases.empty());
  EXPECT_EQ(releases.front().wire_version, io::kWireVersionMin);
  for (const ReleaseRecord& release : releases) {
    EXPECT_THAT(WireConflicts(release, io::kWireVersion, LinesOf(kGoldenWire)), IsEmpty())
        << "release " << release.name << " speaks version " << release.wire_version
        << "; see docs/formats/changing.md";
  }
}

TEST(Releases, ThisOneIsRecordedUnlessTheChangelogCallsItUnreleased) {
  EXPECT_NE(Named(WEIR_VERSION).name.empty(),
            !LinesOf(kSource / "../CHANGELOG.md").contains("## " WEIR_VERSION " (unreleased)"))
      << "see docs/formats/changing.md";
}

class WireRules : public testing::Test {
 protected:
  Lines After(uint16_t version, const std::string& added, const std::string& removed = "") const {
    Lines wire = release_.wire;
    wire.insert(added);
    wire.erase(removed);
    return WireConflicts(release_, version, wire);
  }

  const ReleaseRecord release_{
      .wire_version = 14,
      .wire = {"wire::Hold { key: bytes; }", "wire::OwnerCall::kHold = 4",
               "wire::Hold since 14 { party: fixed64; }", "rpc::Code::kOk = 0"}};
};

TEST_F(WireRules, OnlyANewVersionMayAddFieldsAndCalls) {
  for (const std::string line : {"wire::Hold since 15 { listed: bytes; }", "wire::Drain { }",
                                 "wire::OwnerCall::kIntentBatch = 52"}) {
    EXPECT_THAT(After(14, line), ElementsAre("adds " + line));
    EXPECT_THAT(After(15, line), IsEmpty());
  }
}

TEST_F(WireRules, NoVersionMayChangeWhatTheReleaseReads) {
  for (const std::string line : {"wire::Hold since 14 { listed: bytes; }", "rpc::Code::kNew = 1"})
    EXPECT_THAT(After(15, line), ElementsAre("adds " + line));
  EXPECT_THAT(After(15, "wire::Hold { key: u64; }", "wire::Hold { key: bytes; }"),
              ElementsAre("adds wire::Hold { key: u64; }", "lacks wire::Hold { key: bytes; }"));
}

}  // namespace
}  // namespace weir::fuzz
