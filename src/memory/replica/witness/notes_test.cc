#include "memory/replica/witness/notes.h"

#include <gtest/gtest.h>

#include "memory/replica/restart/stored.h"

namespace weir::replica {
namespace {

// The encoded samples are never to be changed.
TEST(Notes, AReplayKeepsTheHighestOfEachRange) {
  using namespace std::string_view_literals;
  static_assert(static_cast<uint8_t>(EntryKind::kNotes) == 10);
  Notes notes;
  notes.Replay("\2\7\0\0\0\0\0\0\0\3\x10\x09\0\0\0\0\0\0\0\1\x20"sv);
  notes.Replay("\2\7\0\0\0\0\0\0\0\2\x7f\x09\0\0\0\0\0\0\0\1\x21"sv);
  EXPECT_FALSE(notes.lost_some());
  notes.Replay("\2\7"sv);
  EXPECT_TRUE(notes.lost_some());
  EXPECT_EQ(notes.All(), (std::vector<log::Note>{{7, 3, 0x10}, {9, 1, 0x21}}));
}

}  // namespace
}  // namespace weir::replica
