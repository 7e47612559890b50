#include "memory/store/file/block.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <isa-l/crc64.h>

#include <random>
#include <set>

#include "memory/store/tree.h"

namespace weir::store {
namespace {

constexpr uint64_t kSeed = 7;

std::string Build(const std::vector<Record>& records) {
  std::string block(64 * kKiB, '?');
  BlockBuilder builder;
  builder.Start(block.data());
  std::string_view last;
  for (const Record& record : records) {
    const size_t shared_size = SharedPrefixSize(std::exchange(last, record.key), record.key);
    const size_t foreseen = builder.SizeWith(record, shared_size);
    builder.Add(record, shared_size, Hash(record.key));
    EXPECT_EQ(builder.size(), RoundUp(foreseen, kBlockAlignment));
  }
  block.resize(builder.size());
  builder.Finish(block.size(), kSeed);
  return block;
}

std::vector<std::string> Keys(size_t count) {
  std::vector<std::string> keys(count);
  for (size_t i = 0; i < count; ++i) keys[i] = fmt::format("key{:02}", i);
  return keys;
}

auto FieldsOf(const Record& record) {
  return std::tuple(record.key, record.value, record.version, record.deadline);
}

void ExpectHolds(std::string_view bytes, const std::vector<Record>& records) {
  ASSERT_TRUE(VerifyBlock(bytes, kSeed));
  const BlockView block(bytes);
  ASSERT_EQ(block.count(), records.size());
  BlockCursor cursor;
  cursor.Enter(block);
  for (size_t slot = records.size(); slot-- > 0;) {
    const Record& record = records[slot];
    cursor.MoveTo(slot);
    EXPECT_EQ(FieldsOf(cursor.record()), FieldsOf(record));
    EXPECT_TRUE(!cursor.AtNewest() || (slot > 0 && records[slot - 1].key != record.key));
    EXPECT_EQ(cursor.LowerBound(record.key, record.version), slot);
    EXPECT_EQ(FieldsOf(cursor.record()), FieldsOf(record));
    EXPECT_EQ(FieldsOf(block.Find(record.key, Hash(record.key), record.version).value()),
              FieldsOf(record));
    EXPECT_FALSE(block.Find(std::string(record.key) + '!', Hash(record.key), kNewest));
  }
  EXPECT_EQ(cursor.LowerBound("~", kNewest), records.size());
}

TEST(BlockTest, HoldsKeysThatShareAnyPrefix) {
  std::mt19937 random(1);
  const std::string values = "0123456789" + std::string(90, 'v');
  for (size_t round = 1; round < 100; ++round) {
    std::set<std::string> keys;
    for (std::string key; keys.size() < round; keys.insert(key)) {
      key.resize(random() % (key.size() + 1));
      for (size_t count = random() % 80 >> random() % 6; count > 0; --count)
        key += "ab"[random() % 2];
    }
    std::vector<Record> records;
    for (const std::string& key : keys) {
      for (Position version = 1 + random() % 3; version > 0; --version) {
        Record& record = records.emplace_back(key, std::nullopt, version << round % 60);
        if (random() % 4 == 0) continue;
        record.value = std::string_view(values).substr(random() % 10, random() % 80);
        record.deadline = random() % 2 * random();
      }
    }
    ExpectHolds(Build(records), records);
  }
}

// The sample is never to be changed.
TEST(BlockTest, ReadsTheGoldenBlock) {
  const std::vector<std::string> keys = Keys(17);
  std::vector<Record> records = {{keys[0], std::nullopt, 300}};
  for (const std::string& key : keys) records.push_back({key, &key[4], 5});
  records.back().deadline = 1000;
  const std::string block = absl::HexStringToBytes(
      "303132333435363738393031323334353600000000000500ac02006b65793030000205050102050431010205"
      "0432010205043301020504340102050435010205043601020504370102050438010205043902020503313001"
      "02050431010205043201020504330102050434050205006b6579313581400205e80704366600000011000f00"
      "c7c74ca050a3cbbf25f78519f2cf38b2ef161280bd6e40d5826fabd5");
  ExpectHolds(block, records);
}

TEST(BlockTest, WhatPassesTheCheckLiesInsideTheBlock) {
  const std::vector<std::string> keys = Keys(20);
  std::vector<Record> records;
  records.reserve(keys.size());
  for (const std::string& key : keys) records.push_back({key, "v", 5});
  const std::string sound = Build(records);
  const size_t covered = sound.size() - sizeof(uint64_t);
  for (size_t change = 0; change < covered * 256; ++change) {
    std::string bytes = sound;
    bytes[change / 256] = static_cast<char>(change);
    Save(&bytes[covered],
         crc64_ecma_refl(kSeed, reinterpret_cast<uint8_t*>(bytes.data()), covered));
    if (!VerifyBlock(bytes, kSeed)) continue;
    BlockCursor cursor;
    cursor.Enter(BlockView(bytes));
    for (size_t slot = 0; slot < cursor.count(); ++slot) {
      cursor.MoveTo(slot);
      const std::string_view value = cursor.record().value.value_or(bytes);
      ASSERT_LE(std::to_address(value.end()), std::to_address(bytes.cend())) << change;
      ASSERT_LT(cursor.record().key.size(), bytes.size()) << change;
    }
  }
}

}  // namespace
}  // namespace weir::store
