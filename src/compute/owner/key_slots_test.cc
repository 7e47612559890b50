#include "compute/owner/key_slots.h"

#include <gtest/gtest.h>

namespace weir::owner {
namespace {

// All in one slot.
KeySlots::Key KeyNumber(uint32_t number) { return number << 16; }

TEST(KeySlots, OneOtherKeysWriteIsNotPending) {
  KeySlots slots;
  slots.AddPending(KeyNumber(1), 7);
  EXPECT_FALSE(slots.HasPendingNotBy(KeyNumber(2), 9));
  slots.AddPending(KeyNumber(2), 9);
  EXPECT_TRUE(slots.HasPendingNotBy(KeyNumber(1), 9));
}

}  // namespace
}  // namespace weir::owner
