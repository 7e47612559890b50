#include "client/feed/feed_cursor.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace weir::client {
namespace {

FeedCursor Sample() {
  return {.parts = {{{"a", "am"}, {9, 100, 2}, 1}, {{"am", "z"}, {11, 300}, 4}}, .next = 1};
}

// Users and backups store cursors, so this text is never to be changed.
TEST(FeedCursorTest, ReadsTheGoldenCursor) {
  FeedCursor cursor;
  ASSERT_TRUE(cursor.Parse("f1AWEBegEJAAAAAAAAAGQCAQEBbQsAAAAAAAAArAIABAfLbaKLAqWW").ok());
  ASSERT_EQ(cursor.parts.size(), 2);
  EXPECT_EQ(cursor.next, 1);
  for (size_t i = 0; i < 2; ++i) {
    EXPECT_EQ(cursor.parts[i].keys, Sample().parts[i].keys);
    EXPECT_EQ(cursor.parts[i].place, Sample().parts[i].place);
    EXPECT_EQ(cursor.parts[i].since, Sample().parts[i].since);
  }
}

// Nor is this one.
TEST(FeedCursorTest, ReadsAndWritesTheGoldenCursorWithMarks) {
  const std::string golden =
      "f2AWEBegEJAAAAAAAAAGQCAAAAAAAAAAABAQFtCwAAAAAAAACsAgCId2ZVRDMiEQS9HTlN35HpFw";
  FeedCursor marked = Sample();
  marked.parts[1].place.mark = 0x1122334455667788;
  EXPECT_EQ(marked.Text(), golden);
  FeedCursor cursor;
  ASSERT_TRUE(cursor.Parse(golden).ok());
  EXPECT_EQ(cursor.parts.at(1).place, marked.parts[1].place);
}

TEST(FeedCursorTest, ReadsAndWritesTheGoldenCursorInsideABatch) {
  const std::string golden =
      "f3AWEBegEGZjJnb2FsCQAAAAAAAABkAgAAAAAAAAAAAQEBbQsAAAAAAAAArAIAAAAAAAAAAAAEOzbxEXtk_qg";
  FeedCursor inside = Sample();
  inside.goal = "f2goal";
  EXPECT_EQ(inside.Text(), golden);
  FeedCursor cursor;
  ASSERT_TRUE(cursor.Parse(golden).ok());
  EXPECT_EQ(cursor.goal, inside.goal);
  EXPECT_EQ(cursor.parts.at(1).place, inside.parts[1].place);
}

TEST(FeedCursorTest, RefusesOneThatIsCutShortOrMistyped) {
  const std::string text = Sample().Text();
  for (size_t i = 0; i + 1 < text.size(); ++i) {
    std::string mistyped = text;
    mistyped[i] = text[i] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(FeedCursor().Parse(mistyped).ok()) << i;
    EXPECT_FALSE(FeedCursor().Parse(text.substr(0, i)).ok()) << i;
  }
}

TEST(FeedCursorTest, RefusesImpossibleFieldsBehindARightChecksum) {
  const auto parses = [](auto change) {
    FeedCursor cursor = Sample();
    change(cursor);
    return FeedCursor().Parse(cursor.Text()).ok();
  };
  EXPECT_TRUE(parses([](FeedCursor& /*cursor*/) {}));
  EXPECT_FALSE(parses([](FeedCursor& cursor) { cursor.next = 2; }));
  EXPECT_FALSE(parses([](FeedCursor& cursor) { cursor.parts[1].keys.start = "a"; }));
  EXPECT_FALSE(parses([](FeedCursor& cursor) { cursor.parts[1].keys.start = "zz"; }));
  EXPECT_FALSE(parses([](FeedCursor& cursor) { cursor.parts[0].place.stream = 0; }));
  EXPECT_FALSE(parses([](FeedCursor& cursor) { cursor.parts[0].place.position = UINT64_MAX; }));
}

TEST(FeedCursorTest, ThreeThousandRangesTakeUnderAHundredKilobytesBesideTheirMarks) {
  FeedCursor cursor;
  const auto key = [](uint64_t i) { return fmt::format("ledger/{{trip:{:012}}}", i * 400'009); };
  for (uint64_t i = 0; i < 3000; ++i) {
    cursor.parts.push_back({{key(i), key(i + 1)}, {~i, 100 * kGiB}, 100});
  }
  EXPECT_LT(cursor.Text().size(), 100 * kKiB + 3000 * sizeof(Fixed64) * 4 / 3);
}

}  // namespace
}  // namespace weir::client
