#include "compute/owner/key_slots.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <utility>

namespace weir::owner {
namespace {

constexpr Instant kStart = Instant() + 1h;

// All in one slot.
KeySlots::Key KeyNumber(uint32_t number) { return number << 16; }

TEST(KeySlots, NoUseIsMissedHoweverKeysAndSendersShareASlot) {
  std::mt19937_64 random(1);
  KeySlots slots;
  std::map<std::pair<KeySlots::Key, Sender>, Instant> last_uses;
  Instant now = kStart;
  for (int step = 0; step < 50'000; ++step) {
    now += Duration(random() % (uint64_t{1} << random() % 42));
    const KeySlots::Key key = KeyNumber(random() % 3);
    const Sender sender = random() % 3;
    for (const auto& [use, time] : last_uses) {
      if (use.first != key || (use.second == sender && sender != kNobody)) continue;
      ASSERT_GE(slots.UseOf(key).LastNotBy(sender), time);
    }
    slots.NoteUse(key, last_uses[{key, sender}] = now, sender);
  }
}

TEST(KeySlots, OneOtherKeyIsNoUse) {
  KeySlots slots;
  slots.NoteUse(KeyNumber(1), kStart, 7);
  slots.AddPending(KeyNumber(1), 7);
  EXPECT_EQ(slots.UseOf(KeyNumber(2)).LastNotBy(9), Instant::min());
  EXPECT_FALSE(slots.HasPendingNotBy(KeyNumber(2), 9));
  slots.NoteUse(KeyNumber(2), kStart + 1s, 9);
  slots.AddPending(KeyNumber(2), 9);
  EXPECT_EQ(slots.UseOf(KeyNumber(2)).LastNotBy(9), Instant::min());
  EXPECT_TRUE(slots.HasPendingNotBy(KeyNumber(1), 9));
}

TEST(KeySlots, ASendersOwnUsesDoNotMoveAnothersOn) {
  KeySlots slots;
  slots.NoteUse(KeyNumber(1), kStart, 7);
  for (uint32_t step = 1; step < 10'000; ++step)
    slots.NoteUse(KeyNumber(step % 3), kStart + step * 1001ns, 9);
  EXPECT_LT(slots.UseOf(KeyNumber(1)).LastNotBy(9), kStart + 20us);
}

}  // namespace
}  // namespace weir::owner
