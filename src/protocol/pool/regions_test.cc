#include "protocol/pool/regions.h"

#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "common/base/codec.h"
#include "protocol/pool/verb_batch.h"
#include "protocol/pool/verb_format.h"

namespace weir::pool {
namespace {

bool Live(Regions& regions, Handle handle) {
  return regions.Access(handle, [](Region&) {});
}

TEST(Regions, AHandleIsNeverIssuedTwice) {
  const auto regions = Regions::Create(1);
  std::set<Handle> dead = {0};
  for (int round = 0; round < 3; ++round) {
    std::vector<Handle> live(1500);
    for (Handle& handle : live) handle = regions->Register(std::make_shared<Region>());
    for (const Handle handle : dead) {
      ASSERT_FALSE(Live(*regions, handle));
      regions->Revoke(handle);
    }
    for (const Handle handle : live) {
      ASSERT_TRUE(Live(*regions, handle));
      ASSERT_TRUE(dead.insert(handle).second);
      regions->Revoke(handle);
    }
  }
}

TEST(Regions, HandlesOfAnEarlierStartAreDead) {
  const auto before = Regions::Create(1);
  const auto after = Regions::Create(2);
  std::vector<Handle> old_handles(2000);
  for (Handle& handle : old_handles) {
    handle = before->Register(std::make_shared<Region>());
    after->Register(std::make_shared<Region>());
  }
  for (const Handle handle : old_handles) ASSERT_FALSE(Live(*after, handle));
}

TEST(Regions, RevokingReleasesTheRegion) {
  const auto regions = Regions::Create(1);
  const auto region = std::make_shared<Region>();
  regions->Revoke(regions->Register(region));
  EXPECT_EQ(region.use_count(), 1);
}

TEST(Regions, TwoHandlesOfOneRegionExcludeEachOther) {
  const auto regions = Regions::Create(1);
  const auto region = std::make_shared<Region>();
  int count = 0;
  const auto add = [&] {
    const Handle handle = regions->Register(region);
    for (int i = 0; i < 50000; ++i) regions->Access(handle, [&](Region&) { ++count; });
  };
  std::thread other(add);
  add();
  other.join();
  EXPECT_EQ(count, 100000);
}

TEST(Regions, NoWriteLandsAfterARevocation) {
  const auto arena = Arena::Create({});
  const auto regions = Regions::Create(1);
  const std::string record(64, 'r');
  for (int round = 0; round < 200; ++round) {
    size_t appended = 0;  // Unguarded on purpose: TSan checks that Revoke() orders the accesses.
    const auto region = std::make_shared<Region>();
    region->block = arena->Allocate(256 * kKiB, Arena::Use::kLog);
    region->on_append = [&](const Block&, std::string_view bytes) { appended += bytes.size(); };
    const Handle handle = regions->Register(region);
    size_t confirmed = 0;
    std::thread owner([&] {
      for (;; confirmed += record.size()) {
        Buffer result;
        const std::string verb = Encoded(Verb::kWrite, Fixed64(handle), confirmed, record);
        ExecuteBatch(*regions, Encoded(kVerbFormatVersion, verb, false), Instant(), result);
        if (!result.empty()) return;
      }
    });
    while (region->filled == 0) std::this_thread::yield();
    EXPECT_EQ(region->block->front(), 'r');
    regions->Revoke(handle);
    const size_t appended_at_fence = appended;
    std::ranges::fill(*region->block, 'n');
    owner.join();
    ASSERT_EQ(appended_at_fence, confirmed);
    ASSERT_EQ(region->filled, confirmed);
    ASSERT_EQ(std::string_view(region->block->data(), region->block->size()).find('r'), SIZE_MAX);
  }
}

}  // namespace
}  // namespace weir::pool
