#include "protocol/topology/seen_marks.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

// Its boot id is its start.
Beginning Process(uint64_t start, uint64_t journal_end, uint64_t pair_id = 1) {
  return {pair_id, start, start, journal_end};
}

class SeenMarksTest : public testing::Test {
 protected:
  SeenMarksTest() { seen_.NoteMark("m", Process(10, 100), 500); }

  SeenMarks seen_;
};

TEST_F(SeenMarksTest, ADiskThatWentBackStaysOldHoweverOftenItStartsAndHoweverFarItGrows) {
  seen_.NoteMark("m", Process(11, 400), 900);
  seen_.NoteMark("m", Process(12, 900), 900);
  seen_.NoteRunning("m", Process(13, 950));
  EXPECT_TRUE(seen_.WentBackSince("m", 10));
  for (const uint64_t later : {11, 12, 13}) EXPECT_FALSE(seen_.WentBackSince("m", later));
  EXPECT_FALSE(seen_.WentBackSince("other", 10));
}

TEST_F(SeenMarksTest, ItsClockMayHaveGoneBackToo) {
  seen_.NoteRunning("m", Process(5, 400));
  seen_.NoteMark("m", Process(10, 100), 500);
  EXPECT_TRUE(seen_.WentBackSince("m", 10));
  EXPECT_FALSE(seen_.WentBackSince("m", 5));
}

TEST_F(SeenMarksTest, AnEtcdThatGoesBackAloneAccusesNoDisk) {
  seen_.NoteMark("m", Process(10, 100), 200);
  seen_.NoteMark("m", Process(9, 0), 50);
  seen_.NoteRunning("m", Process(11, 500));
  EXPECT_FALSE(seen_.WentBackSince("m", 10));
}

TEST_F(SeenMarksTest, OtherFoldersAndOlderReleasesAreNotCompared) {
  seen_.NoteMark("m", Process(11, 0, /*pair_id=*/2), 50);
  seen_.NoteMark("m", {.pair_id = 2, .start = 12}, 60);
  seen_.NoteRunning("m", {});
  EXPECT_FALSE(seen_.WentBackSince("m", 10));
}

}  // namespace
}  // namespace weir
