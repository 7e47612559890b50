// What nodes do when a share of their memory is used up.

#include "common/io/net/test_peer.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using enum Status::Code;
using Kind = Operation::Kind;

const std::string kLarge(50 * kKiB, 'v');

Operation Put(std::string_view key, std::string_view value) {
  return {.kind = Kind::kPut, .key = key, .value = value};
}

Operation Swap(std::string_view key) {
  return {.kind = Kind::kPut, .key = key, .value = kLarge, .report = Operation::Report::kValue};
}

Settings OneRange(const owner::Shares& shares, size_t index_memory_size = SIZE_MAX) {
  return {.compute_count = 1,
          .compute_lanes = 1,
          .memory_count = 3,
          .memory_lanes = 1,
          .lease_timeout = 20ms,
          .owner = {.shares = shares},
          .replica = {.memtable_size = 64 * kKiB,
                      .journal_size = 4 * kMiB,
                      .index_memory_size = index_memory_size},
          .arena = {.budget = 8 * kMiB, .log_budget = 4 * kMiB}};
}

using Memory = Scenario;

TEST_F(Memory, ResultsThatFillTheirShareStopOnlyWritesThatReturnValuesAndAreThenForgotten) {
  Scene range(OneRange({.results = 4 * kLarge.size()}));
  range.Pass(1s);
  ASSERT_EQ(range.Write({Put("k", kLarge)}), kOk);
  ASSERT_EQ(range.Write({Swap("k")}), kOk);
  ASSERT_EQ(range.Write({Swap("k")}), kOk);
  EXPECT_EQ(range.Write({Swap("k")}), kBusy);
  EXPECT_EQ(range.Write({Put("other", kLarge)}), kOk);
  range.Pass(51s);
  EXPECT_EQ(range.Write({Swap("k")}), kOk);
}

TEST_F(Memory, ValuesThatDoNotFitRefuseTheirWriteAndAreGivenBack) {
  Scene range(OneRange({.reads = 3 * kLarge.size()}));
  range.Pass(1s);
  for (const char* key : {"{g}a", "{g}b", "{g}c"}) ASSERT_EQ(range.Write({Put(key, kLarge)}), kOk);
  EXPECT_EQ(range.Write({Swap("{g}a"), Swap("{g}b"), Swap("{g}c")}), kBusy);
  EXPECT_EQ(range.Write({Swap("{g}a"), Swap("{g}b")}), kOk);
}

TEST_F(Memory, ATransactionMayLookAtMoreKeysThanTheLaneCanReadAtOnce) {
  Scene range(OneRange({.reads = kMiB}));
  range.Pass(1s);
  std::vector<std::string> keys(3000);
  std::vector<Operation> steps;
  for (std::string& key : keys) {
    key = "{g}" + std::to_string(steps.size());
    steps.push_back({.kind = Kind::kErase, .key = key, .report = Operation::Report::kPresence});
  }
  EXPECT_EQ(range.Write(steps), kOk);
}

TEST_F(Memory, IndexesThatOutgrowTheirShareStopPutsButNotDeletes) {
  Scene range(OneRange({}, /*index_memory_size=*/8 * kKiB));
  range.Pass(1s);
  std::vector<std::string> keys;
  while (keys.size() < 100 &&
         range.Write({Put(keys.emplace_back(std::to_string(keys.size())), kLarge)}) == kOk) {
    range.Pass(10ms);
  }
  EXPECT_LT(keys.size(), 100);
  EXPECT_TRUE(range.memory(0).service()->Find(1)->Summary().pool_full ||
              range.memory(1).service()->Find(1)->Summary().pool_full);
  for (const std::string& key : keys) {
    EXPECT_EQ(range.Write({{.kind = Kind::kErase, .key = key}}), kOk);
  }
  range.Pass(30s);
  EXPECT_EQ(range.Write({Put("again", kLarge)}), kOk);
}

// The writes during each copy of the files are more than the source's pool can keep.
TEST_F(Memory, ACopyCatchesUpUnderLoadThoughItsSourceCannotKeepTheLog) {
  Settings settings = OneRange({});
  settings.replica.copy_bytes_per_second = 256 * kKiB;
  settings.arena = {.budget = 2 * kMiB, .log_budget = kMiB};
  Scene range(settings);
  size_t count = 0;
  const auto write = [&] {
    range.Write({Put(std::to_string(count++ % 200), kLarge.substr(0, 4 * kKiB))});
    range.Pass(2ms);
  };
  range.memory(2).Kill();
  while (count < 400) write();
  range.memory(2).Start();
  for (const Duration end = range.now() + 30s; !range.Votes(2, 1) && range.now() < end;) write();
  EXPECT_TRUE(range.Votes(2, 1));
}

// Nor can the owner, so every round that is paced would end too late.
TEST_F(Memory, ACopyThatTheWritesOutranIsNoLongerPaced) {
  Settings settings = OneRange({});
  settings.owner.window_bytes_max = 128 * kKiB;
  settings.replica.copy_bytes_per_second = 256 * kKiB;
  settings.arena = {.budget = 2 * kMiB, .log_budget = kMiB};
  Scene range(settings);
  size_t count = 0;
  const auto write = [&] {
    range.Write({Put(std::to_string(count++ % 200), kLarge.substr(0, 4 * kKiB))});
    range.Pass(2ms);
  };
  range.memory(2).Kill();
  while (count < 400) write();
  range.memory(2).Start();
  for (const Duration end = range.now() + 20s; !range.Votes(2, 1) && range.now() < end;) write();
  EXPECT_TRUE(range.Votes(2, 1));
}

// Even at full speed the files take some seconds, and the source keeps the log for part of one.
TEST_F(Memory, ACopyThatTheWritesOutranNeedsOnlyOneMoreCheckpoint) {
  const auto imports = [] { return io::CounterValue("weir_replica_imports_total"); };
  Settings settings = OneRange({});
  settings.physics.byte_time_ns = 300;
  settings.owner.window_bytes_max = 128 * kKiB;
  settings.arena = {.budget = 2 * kMiB, .log_budget = 512 * kKiB};
  Scene range(settings);
  constexpr size_t kKeyCount = 1000;
  size_t count = 0;
  const auto key = [](size_t number) { return std::to_string(number * 151 % kKeyCount); };
  const auto value = [](size_t number) { return fmt::format("{:8192}", number); };
  const auto write = [&] {
    range.Put(key(count), value(count));
    ++count;
    range.Pass(4ms);
  };
  range.memory(2).Kill();
  while (count < kKeyCount) write();
  const uint64_t imports_before = imports();
  range.memory(2).Start();
  for (const Duration end = range.now() + 60s; !range.Votes(2, 1) && range.now() < end;) write();
  ASSERT_TRUE(range.Votes(2, 1));
  EXPECT_EQ(imports() - imports_before, 2);

  range.Pass(1s);
  store::Tree& tree = range.memory(2).service()->Find(1)->contents()->tree();
  for (size_t number = count - kKeyCount; number < count; ++number) {
    const std::string name = key(number);
    const store::Lookup found = tree.Get(name, store::kNewest);
    ASSERT_TRUE((found.cold ? found.cold->Run().value().value : found.value) == value(number))
        << number;
  }
}

// These writes are so fast that a few grants are paced while a flush is late, with or without an
// absence. That takes half the pool in memtables, where each value takes twice its size.
TEST_F(Memory, LogThatIsKeptForAnAbsentNodeNeitherPacesWritesNorForcesFlushes) {
  const auto flushes = [] { return io::CounterValue("weir_store_flushes_total"); };
  const auto paced = [] { return io::CounterValue("weir_replica_grants_paced_total"); };
  const auto flush_count = [&](bool absent) {
    Settings settings = OneRange({});
    settings.replica.memtable_size = 512 * kKiB;
    settings.arena = {.budget = 2 * kMiB, .log_budget = kMiB};
    uint64_t paced_so_far = paced();
    uint64_t paced_without_cause = 0;
    Scene range(settings);
    range.Pass(1s);
    if (absent) range.memory(2).Kill();
    for (size_t index = 0; index < (absent ? 2 : 3); ++index) {
      // After each turn of the node's loop. A flush frees its memtables a few turns before its log.
      range.memory(index).set_watch([&, index, full_at = Duration()]() mutable {
        const store::TreeStats tree =
            range.memory(index).service()->Find(1)->contents()->tree().Stats();
        if (tree.active_bytes + tree.immutable_bytes >= 256 * kKiB) full_at = range.now();
        const uint64_t count = paced() - std::exchange(paced_so_far, paced());
        if (range.now() > full_at + 10ms) paced_without_cause += count;
      });
    }
    const uint64_t flushes_before = flushes();
    for (size_t count = 0; count < 500; ++count) {
      EXPECT_EQ(range.Write({Put(std::to_string(count), kLarge.substr(0, 8 * kKiB))}), kOk);
    }
    EXPECT_EQ(paced_without_cause, 0) << absent;
    return flushes() - flushes_before;
  };
  EXPECT_LE(flush_count(/*absent=*/true), flush_count(/*absent=*/false));
}

}  // namespace
}  // namespace weir::sim
