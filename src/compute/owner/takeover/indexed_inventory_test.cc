#include "compute/owner/takeover/indexed_inventory.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/quorum/latest_copy.h"

namespace weir::owner {
namespace {

TEST(IndexedInventory, FindsJustTheCopiesThatALookAtEachWould) {
  std::mt19937 random(1);
  const auto end_after = [&](const std::string& start) {
    const size_t letter = (start.empty() ? 'a' : start[0]) + 1 + random() % 4;
    return random() % 30 == 0 ? "" : std::string(1, static_cast<char>(letter));
  };
  const auto draw = [&] {
    const std::string start(random() % 20 == 0 ? 0 : 1, static_cast<char>('a' + random() % 20));
    return Bounds{start, end_after(start)};
  };
  for (int round = 0; round < 2000; ++round) {
    std::vector<wire::ReplicaSummary> copies(random() % 12);
    std::vector<const wire::ReplicaSummary*> expected;
    const Bounds keys = draw();
    for (wire::ReplicaSummary& copy : copies) {
      const std::string start = (copy.route.range.bounds = draw()).start;
      if (random() % 3 == 0) copy.pending = {.bounds = {start, end_after(start)}};
      if (random() % 3 == 0) copy.join_end = end_after(start);
      if (!quorum::KeysOf(copy).Intersect(keys).empty() ||
          !copy.logged().bounds.Intersect(keys).empty()) {
        expected.push_back(&copy);
      }
    }
    ASSERT_EQ(IndexedInventory(copies).CopiesOf(keys), expected);
  }
}

}  // namespace
}  // namespace weir::owner
