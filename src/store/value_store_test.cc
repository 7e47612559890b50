#include "store/value_store.h"

#include <gtest/gtest.h>

#include <random>

#include "store/test_rig.h"

namespace weir::store {
namespace {

class ValueStoreTest : public testing::TestWithParam<ValueStore::Mode> {};

TEST_P(ValueStoreTest, AgreesWithAMapThroughCollectionsAndPins) {
  Rig rig({.file_size = 16 * kKiB, .run_count_max = 6}, 0);
  const auto tree = rig.shelf->NewTree({}, 1);
  ValueStore store(*rig.disk, *rig.arena, GetParam(), 16 * kKiB);
  std::mt19937_64 random(1);
  std::map<std::string, std::string> now;
  std::map<std::string, std::string> pinned;
  Position version = 0;
  Position pin = 0;
  const auto scan = [&](Position at) {
    return store.Scan(*tree, {{}, false, at, UINT64_MAX, kGiB});
  };
  for (int round = 0; round < 200; ++round) {
    for (int i = 0; i < 200; ++i) {
      const std::string key = NumberedKey(random() % 1000);
      std::optional<std::string> value;
      if (random() % 3 != 0) value.emplace(std::to_string(version)).resize(random() % 400, 'v');
      store.Write(*tree, key, value, ++version);
      if (value) now[key] = *value;
      if (!value) now.erase(key);
      ASSERT_EQ(store.Get(*tree, key, kNewest), value);
    }
    if (round % 10 == 0) std::tie(pin, pinned) = std::pair(version, now);
    store.Retain({version, std::vector<Position>(pin < version ? 1 : 0, pin)});
    store.BeforeFlush(*tree);
    Flush(*tree);
    MergeWhileDue(*tree);
    if (round % 3 == 0) store.Collect(128 * kKiB);
    ASSERT_EQ(scan(kNewest), Rows(now.begin(), now.end()));
    ASSERT_EQ(scan(pin), Rows(pinned.begin(), pinned.end()));
  }
  EXPECT_GT(store.counts().moved_bytes, 0);
  EXPECT_LT(store.counts().disk_bytes, store.counts().first_bytes / 4);
}

INSTANTIATE_TEST_SUITE_P(Modes, ValueStoreTest,
                         testing::Values(ValueStore::Mode::kAtFlush, ValueStore::Mode::kInJournal));

}  // namespace
}  // namespace weir::store
