#include "commands/backup/format.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include <random>

#include "common/base/check.h"
#include "protocol/wire/operations.h"

namespace weir::backup {
namespace {

using testing::HasSubstr;
using Rows = std::vector<std::pair<std::string, std::string>>;

Block BlockOf(const Rows& rows, uint32_t section = 0) {
  Buffer bytes;
  for (const auto& [key, value] : rows) wire::EncodeRow(bytes, {key, value});
  return Pack(section, bytes.view());
}

// The header, each block, and the end.
std::vector<std::string> Records(const std::vector<Rows>& blocks, uint64_t taken_at = 7) {
  std::vector<std::string> records(1);
  DumpWriter writer([&](std::string_view bytes) {
    records.back() += bytes;
    return absl::OkStatus();
  });
  EXPECT_TRUE(writer.Start(taken_at).ok());
  for (const Rows& rows : blocks) {
    records.emplace_back();
    EXPECT_TRUE(writer.Add(BlockOf(rows, records.size() % 2)).ok());
  }
  records.emplace_back();
  EXPECT_TRUE(writer.End().ok());
  return records;
}

std::string Joined(const std::vector<std::string>& records) { return absl::StrJoin(records, ""); }

absl::StatusOr<std::vector<Rows>> Read(std::string_view dump) {
  DumpReader reader(InputFrom(dump));
  WEIR_TRY(reader.Start().status());
  std::vector<Rows> blocks;
  for (Block block;;) {
    const absl::StatusOr<bool> more = reader.Next(block);
    WEIR_TRY(more.status());
    if (!*more) return blocks;
    const auto rows = Unpack(block);
    WEIR_TRY(rows.status());
    blocks.emplace_back();
    for (const wire::StoredRow& row : *rows) blocks.back().emplace_back(row.key, row.value);
  }
}

std::string Complaint(std::string_view dump) { return std::string(Read(dump).status().message()); }

TEST(SignedFile, NeedsOneOfItsKeysAndHasNoRecordFromAnotherWriting) {
  const auto write = [](std::vector<std::string> keys, uint64_t time, const char* value) {
    std::string bytes;
    const auto append = [&](std::string_view more) {
      bytes += more;
      return absl::OkStatus();
    };
    DumpWriter writer(append, {&kFolderFormat, 1, std::move(keys)});
    EXPECT_TRUE(writer.Start(time).ok() && writer.Add(BlockOf({{"a", value}})).ok());
    return bytes;
  };
  // As a load does, which comes back to a block after its check.
  const auto read = [](const std::string& checked, const std::string& later,
                       std::vector<std::string> keys) {
    const FileRole role{&kFolderFormat, 1, std::move(keys)};
    DumpReader reader(InputFrom(checked), role);
    WEIR_TRY(reader.Start().status());
    Block block;
    const std::string rest = later.substr(reader.mark().offset);
    return DumpReader(InputFrom(rest), role, reader.mark()).Next(block).status();
  };
  const std::string file = write({"old"}, 7, "1");
  EXPECT_TRUE(read(file, file, {"new", "old"}).ok());
  EXPECT_TRUE(read(file, file, {}).ok());
  EXPECT_THAT(read(file, file, {"new"}).message(), HasSubstr("not signed"));
  const std::string plain = write({}, 7, "1");
  EXPECT_THAT(read(plain, plain, {"old"}).message(), HasSubstr("not signed"));
  EXPECT_FALSE(read(file, write({"old"}, 8, "2"), {"old"}).ok());
}

std::vector<Rows> Small() {
  return {{{"", ""}, {"a", "1"}},
          {{"m", std::string(300, 'x')}, {std::string("m\0", 2), "\xff"}},
          {{"b", "2"}},
          {{"z", "3"}}};
}

TEST(DumpFormat, KeepsAnyRows) {
  std::string noise(kValueSizeMax, '\0');
  std::ranges::generate(noise, std::mt19937());
  const std::string longest(kKeySizeMax, '\xff');
  for (const auto& blocks : {Small(), {}, {{{"k", noise}, {longest, noise}}}}) {
    EXPECT_EQ(Read(Joined(Records(blocks))).value(), blocks);
  }
}

TEST(DumpFormat, CompressesOnlyWhatShrinks) {
  EXPECT_LT(BlockOf({{"k", std::string(10'000, 'x')}}).body.size(), 100);
  EXPECT_EQ(BlockOf({{"k", "v"}}).body.view(), "\1k\1v");
}

TEST(DumpFormat, RefusesEveryCut) {
  const std::string dump = Joined(Records(Small()));
  EXPECT_THAT(Complaint(""), HasSubstr("empty"));
  for (size_t size = 1; size < dump.size(); ++size) {
    EXPECT_THAT(Complaint(dump.substr(0, size)), HasSubstr("cut off")) << size;
  }
}

TEST(DumpFormat, RefusesEveryChangeOfOneByte) {
  const std::string dump = Joined(Records(Small()));
  for (size_t at = 0; at < dump.size(); ++at) {
    for (int flips = 1; flips < 256; ++flips) {
      std::string changed = dump;
      changed[at] = static_cast<char>(changed[at] ^ flips);
      ASSERT_FALSE(Read(changed).ok()) << at << " " << flips;
    }
  }
}

TEST(DumpFormat, RefusesRecordsThatAreDroppedRepeatedSwappedOrForeign) {
  const std::vector<std::string> records = Records(Small());
  const std::vector<std::string> foreign = Records(Small(), 8);
  for (size_t i = 0; i < records.size(); ++i) {
    for (const std::string& instead : {std::string(), records[i] + records[i], foreign[i]}) {
      std::vector<std::string> changed = records;
      changed[i] = instead;
      EXPECT_FALSE(Read(Joined(changed)).ok()) << i;
    }
    for (size_t j = 0; j < i; ++j) {
      std::vector<std::string> changed = records;
      std::swap(changed[i], changed[j]);
      EXPECT_FALSE(Read(Joined(changed)).ok()) << i << " " << j;
    }
  }
  EXPECT_THAT(Complaint(Joined(records) + '\0'), HasSubstr("more follows its end"));
}

TEST(DumpFormat, NamesOtherFilesAndNewerVersions) {
  EXPECT_THAT(Complaint("REDIS0011"), HasSubstr("not a Weir dump"));
  std::string dump = Joined(Records({}));
  dump[8] = kDumpFormat.version + 1;
  EXPECT_THAT(Complaint(dump), HasSubstr("newer"));
}

TEST(DumpFormat, RefusesBadRowsUnderGoodChecksums) {
  for (const Rows& rows : {Rows{{"b", ""}, {"a", ""}}, Rows{{"a", "1"}, {"a", "2"}},
                           Rows{{std::string(kKeySizeMax + 1, 'k'), ""}},
                           Rows{{"k", std::string(kValueSizeMax + 1, 'v')}}}) {
    EXPECT_THAT(Complaint(Joined(Records({rows}))), HasSubstr("malformed"));
  }
  Block block = BlockOf({{"k", std::string(1000, 'x')}});
  ++block.rows_size;
  EXPECT_FALSE(Unpack(block).ok());
}

}  // namespace
}  // namespace weir::backup
