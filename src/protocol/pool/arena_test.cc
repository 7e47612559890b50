#include "protocol/pool/arena.h"

#include <gtest/gtest.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <map>
#include <random>
#include <thread>
#include <vector>

#include "common/io/disk/disk.h"

namespace weir::pool {
namespace {

using enum Arena::Use;

class AnyArena : public testing::TestWithParam<bool> {
 protected:
  std::unique_ptr<Arena> arena_ =
      Arena::Create({.budget = 24 * kMiB, .log_budget = 16 * kMiB, .prefault = GetParam()});
};
INSTANTIATE_TEST_SUITE_P(, AnyArena, testing::Bool(),
                         [](const auto& kind) { return kind.param ? "Prefaulted" : "Heap"; });

TEST_P(AnyArena, RoundsAndAligns) {
  for (const auto& [asked, given] :
       std::map<size_t, size_t>{{0, 4096}, {4096, 4096}, {4097, 8192}, {9 * kMiB, 16 * kMiB}}) {
    const Block block = arena_->Allocate(asked, kLog);
    EXPECT_EQ(block->size(), given);
    EXPECT_EQ(arena_->used(kLog), given);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(block->data()) % io::kSectorSize, 0);
  }
  EXPECT_EQ(arena_->Allocate(SIZE_MAX, kLog), nullptr);
}

TEST_P(AnyArena, EachUseHasItsOwnBudgetUntilTheLastPointerGoes) {
  Block log = arena_->Allocate(16 * kMiB, kLog);
  Block reader = log;
  log.reset();
  EXPECT_EQ(arena_->Allocate(1, kLog), nullptr);
  EXPECT_NE(arena_->Allocate(8 * kMiB, kFiles), nullptr);
  EXPECT_EQ(arena_->Allocate(8 * kMiB + 1, kFiles), nullptr);
  reader.reset();
  EXPECT_NE(arena_->Allocate(16 * kMiB, kLog), nullptr);
}

TEST_P(AnyArena, ThreadsNeverShareABlock) {
  const auto churn = [this](char mark) {
    std::mt19937 random(mark);
    std::vector<Block> held(16);
    for (int round = 0; round < 2000; ++round) {
      Block& block = held[random() % held.size()];
      if (block) {
        ASSERT_EQ(std::string(block->size(), mark), std::string_view(block->data(), block->size()));
      }
      block = arena_->Allocate(4096 << random() % 5, kLog);
      ASSERT_NE(block, nullptr);
      std::ranges::fill(*block, mark);
    }
  };
  {
    const std::jthread threads[] = {std::jthread(churn, 'a'), std::jthread(churn, 'b'),
                                    std::jthread(churn, 'c')};
  }
  EXPECT_EQ(arena_->used(kLog), 0);
}

size_t ResidentBytes(std::span<char> bytes) {
  std::vector<unsigned char> pages(bytes.size() / 4096);
  EXPECT_EQ(mincore(bytes.data(), bytes.size(), pages.data()), 0);
  return 4096 * std::ranges::count_if(pages, [](unsigned char page) { return page & 1; });
}

template <class Condition>
bool Eventually(Condition condition) {
  for (int attempt = 0; attempt < 3000; ++attempt) {
    if (condition()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

TEST(PrefaultedArena, BlocksComeResident) {
  const auto arena = Arena::Create({.budget = 16 * kGiB, .log_budget = 8 * kGiB, .prefault = true});
  std::vector<Block> held;
  EXPECT_TRUE(Eventually([&] {
    held.push_back(arena->Allocate(2 * kMiB, kLog));
    return held.size() > 8 && ResidentBytes(*held.back()) == 2 * kMiB;
  }));
}

TEST(PrefaultedArena, FragmentsCostNeitherBudgetNorResidentMemory) {
  constexpr size_t kBudget = 64 * kMiB;
  const auto arena = Arena::Create({.budget = kBudget, .log_budget = kBudget, .prefault = true});
  std::vector<Block> held;
  std::vector<std::span<char>> ever_used;
  const auto fill = [&](size_t size) {
    while (const Block block = arena->Allocate(size, kLog)) {
      std::ranges::fill(*block, 1);
      ever_used.push_back(*block);
      held.push_back(block);
    }
    EXPECT_GT(arena->used(kLog), kBudget - size);
  };
  fill(64 * kKiB);
  // One survivor in each MiB leaves no room for a block of that size.
  std::erase_if(held, [](const Block& block) {
    return reinterpret_cast<uintptr_t>(block->data()) % kMiB != 0;
  });
  fill(kMiB);
  EXPECT_TRUE(Eventually([&] {
    size_t resident = 0;
    for (const std::span<char> bytes : ever_used) resident += ResidentBytes(bytes);
    return resident <= kBudget + 8 * kMiB;
  }));
  for (const Block& block : held) ASSERT_EQ(block->front() + block->back(), 2);
}

TEST(PrefaultedArena, FreeMemoryGivesWayToTheHeap) {
  constexpr size_t kBudget = 64 * kMiB;
  const auto arena = Arena::Create({.budget = kBudget, .log_budget = kBudget, .prefault = true});
  std::vector<Block> held;
  std::vector<std::span<char>> ever_used;
  while (const Block block = arena->Allocate(kMiB, kLog)) {
    std::ranges::fill(*block, 1);
    ever_used.push_back(*block);
    held.push_back(block);
  }
  held.clear();
  arena->CountHeap(kLog, 40 * kMiB);
  EXPECT_TRUE(Eventually([&] {
    size_t resident = 0;
    for (const std::span<char> bytes : ever_used) resident += ResidentBytes(bytes);
    return resident <= 32 * kMiB;
  }));
}

TEST(PrefaultedArena, IndexesOfAnySizeOverlapNeitherEachOtherNorBlocks) {
  const auto arena = Arena::Create({.prefault = true});
  std::mt19937_64 random(1);
  std::vector<std::optional<std::pmr::string>> indexes(64);
  std::vector<Block> blocks(indexes.size());
  for (size_t round = 0; round < 2000; ++round) {
    const size_t place = random() % indexes.size();
    const auto own = static_cast<char>(place);
    if (indexes[place]) {
      ASSERT_EQ(indexes[place]->find_first_not_of(own), std::string::npos);
      ASSERT_EQ(std::ranges::count(*blocks[place], own), std::ssize(*blocks[place]));
    }
    indexes[place].emplace(random() % (256 * kKiB), own, arena->index_memory());
    blocks[place] = arena->Allocate(1 + random() % (64 * kKiB), kFiles);
    std::ranges::fill(*blocks[place], own);
  }
  blocks.clear();
  EXPECT_EQ(arena->used(kFiles), 0);
}

TEST(PrefaultedArena, PoisonsFreedBlocks) {
  const auto arena = Arena::Create({.prefault = true, .poison = true});
  Block block = arena->Allocate(4096, kFiles);
  const std::span<char> stale = *block;
  std::ranges::fill(stale, 'x');
  block.reset();
#ifdef __SANITIZE_ADDRESS__
  EXPECT_TRUE(__asan_address_is_poisoned(stale.data()));
#else
  EXPECT_EQ(std::ranges::count(stale, 'x'), 0);
#endif
}

}  // namespace
}  // namespace weir::pool
