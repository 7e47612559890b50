#include "testing/fuzz/dumps.h"

#include "protocol/wire/operations.h"

namespace weir::fuzz {

std::vector<backup::Block> BlocksOf(const Rows& rows) {
  std::vector<backup::Block> blocks;
  for (auto row = rows.begin(); row != rows.end();) {
    Buffer encoded;
    for (int i = 0; i < 2 && row != rows.end(); ++i, ++row) {
      wire::EncodeRow(encoded, {row->first, row->second});
    }
    blocks.push_back(backup::Pack(/*section=*/0, encoded.view()));
  }
  return blocks;
}

std::string WriteDump(const std::vector<backup::Block>& blocks) {
  std::string dump;
  backup::DumpWriter writer([&](std::string_view bytes) {
    dump += bytes;
    return absl::OkStatus();
  });
  WEIR_CHECK(writer.Start(/*taken_at=*/1).ok());
  for (const backup::Block& block : blocks) WEIR_CHECK(writer.Add(block).ok());
  WEIR_CHECK(writer.End().ok());
  return dump;
}

absl::Status ReadDump(std::string_view dump, Rows& rows) {
  backup::DumpReader reader(backup::InputFrom(dump));
  WEIR_TRY(reader.Start().status());
  for (backup::Block block;;) {
    const absl::StatusOr<bool> more = reader.Next(block);
    if (!more.ok() || !*more) return more.status();
    const absl::StatusOr<std::vector<wire::StoredRow>> unpacked = backup::Unpack(block);
    WEIR_TRY(unpacked.status());
    for (const wire::StoredRow& row : *unpacked) rows.emplace(row.key, row.value);
  }
}

void WriteSampleBackup(backup::TestFolder& folder) {
  folder.AddBase({}, 1000,
                 {{{"a", {"1", 0}}, {"b", {"2", 2500}}, {"c", {"3", 0}}, {"d", {"4", 0}}}}, 2000);
  folder.AddChanges({}, 1000, {1000, 2000}, [](backup::ChangeSorter& sorter) {
    WEIR_CHECK(sorter.Set({"e", std::string(99, '5'), 9000}).ok() && sorter.Delete("a").ok());
  });
  folder.AddChanges({}, 1000, {2000, 3000}, [](backup::ChangeSorter& sorter) {
    WEIR_CHECK(sorter.DeleteRange({"c", "d"}).ok() && sorter.DeleteRange({}, 2900).ok());
  });
}

}  // namespace weir::fuzz
