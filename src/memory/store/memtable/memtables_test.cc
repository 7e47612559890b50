#include <gtest/gtest.h>

#include <map>
#include <random>

#include "memory/store/test_rig.h"

namespace weir::store {
namespace {

// The index links entries, and scans deal them into stretches, only as reads come. The parameter is
// the mean number of writes between two reads.
class LazyIndexTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LazyIndexTest, ReadsAgreeWithAMapHoweverRarelyTheyCome) {
  constexpr uint64_t kGroupCount = 9000;
  Rig rig;
  const auto tree = rig.engine->NewTree({}, 1);
  std::mt19937_64 random(GetParam());
  std::map<std::string, std::vector<Position>> versions;
  const auto key_of = [](uint64_t group, uint64_t field) {
    return fmt::format("{{{}}}{}", group, field);
  };
  std::unique_ptr<Job> flush;
  for (Position version = 1; version <= 110'000; ++version) {
    const std::string written =
        key_of(version % 16 == 0 ? 0 : random() % kGroupCount, random() % 3);
    rig.log.Write(*tree, written, std::to_string(version));
    versions[written].push_back(version);
    if (version == 70'001 || version == 75'002 || version == 100'003) {
      tree->Rotate();
      flush = tree->PlanFlush();
    }
    if (version % 5000 == 4000) {
      ASSERT_TRUE(Complete(*tree, std::exchange(flush, nullptr)).ok());
    }
    if (random() % GetParam() != 0) continue;

    const uint64_t group = random() % 64 == 0 ? 0 : random() % kGroupCount;
    const Position at =
        version - (random() % 2 == 0 ? 0 : random() % std::min<Position>(version, 40'000));
    Rows expected;
    for (uint64_t field = 0; field < 3; ++field) {
      const std::string key = key_of(group, field);
      const auto later = std::ranges::upper_bound(versions[key], at);
      std::optional<std::string> value;
      if (later != versions[key].begin()) value = std::to_string(later[-1]);
      ASSERT_EQ(Answer(tree->Get(key, at)).value(), value) << key << " at " << at;
      if (value) expected.emplace_back(key, *value);
    }
    ASSERT_EQ(ScanAll(*tree, {key_of(group, 0), key_of(group, 9)}, at).value(), expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Gaps, LazyIndexTest, testing::Values(8, 100, 1000));

}  // namespace
}  // namespace weir::store
