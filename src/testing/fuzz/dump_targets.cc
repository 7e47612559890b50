#include "common/base/check.h"
#include "testing/fuzz/dumps.h"
#include "testing/fuzz/sample.h"
#include "testing/fuzz/target.h"

namespace weir::fuzz {
namespace {

// A dump that has been tampered with is refused, and gives only true rows until then.
void RunDump(std::string_view input) {
  static const std::string written = WriteDump(BlocksOf(SampleRows()));
  static const Rows rows = SampleRows();
  Rows read;
  WEIR_CHECK(ReadDump(input, read).ok() == (input == written));
  WEIR_CHECK(std::ranges::includes(rows, read));
}

// Each part is a block with a checksum that holds: its size when unpacked, and its body.
void RunBlocks(std::string_view input) {
  std::vector<backup::Block> blocks;
  for (const Part& part : PartsOf(input)) {
    blocks.push_back({.rows_size = part.number});
    blocks.back().body.Append(part.bytes);
  }
  Rows read;
  if (!ReadDump(WriteDump(blocks), read).ok() || read.empty()) return;
  Rows again;
  WEIR_CHECK(ReadDump(WriteDump(BlocksOf(read)), again).ok() && again == read);
}

Inputs BlockSeeds() {
  Inputs seeds;
  for (const backup::Block& block : BlocksOf(SampleRows())) {
    seeds.push_back(InputOf({static_cast<uint16_t>(block.rows_size), block.body.view()}));
  }
  return seeds;
}

// Each part replaces a file of a backup's folder by one block whose checksums hold. Its number
// picks the file and the block's section.
void RunFolder(std::string_view input) {
  backup::TestFolder sample;
  WriteSampleBackup(sample);
  const std::vector<std::string> files = sample.Files();
  for (const Part& part : PartsOf(input)) {
    const auto file = sample.folder().Create(files[part.number % files.size()]).value();
    const auto section = static_cast<uint32_t>(part.number / files.size());
    WEIR_CHECK(part.bytes.empty() || file->Add(backup::Pack(section, part.bytes)).ok());
    WEIR_CHECK(file->Commit().ok());
  }
  const auto whole = sample.Restore();
  if (!whole.ok()) return;
  auto low = sample.Restore({}, {"", "c"});
  auto high = sample.Restore({}, {"c", ""});
  WEIR_CHECK(low.ok() && high.ok());
  low->merge(*high);
  WEIR_CHECK(low == whole);
}

Inputs FolderSeeds() {
  backup::TestFolder sample;
  WriteSampleBackup(sample);
  const std::vector<std::string> files = sample.Files();
  Inputs seeds;
  for (size_t index = 0; index < files.size(); ++index) {
    const backup::Contents::File file = sample.folder().File(files[index]);
    const auto input = backup::InputFile::Open(file.path, sample.worker_pool(), file.role);
    backup::DumpReader reader = input->ReaderAt({});
    WEIR_CHECK(reader.Start().ok());
    for (backup::Block block; reader.Next(block).value() && Decompress(block).ok();) {
      const auto number = static_cast<uint16_t>(block.section * files.size() + index);
      seeds.push_back(InputOf({number, block.body.view()}));
    }
  }
  return seeds;
}

}  // namespace

std::vector<Target> DumpTargets() {
  return {{"dump", 30'000, [] { return Inputs{WriteDump(BlocksOf(SampleRows()))}; }, RunDump},
          {"dump_blocks", 30'000, BlockSeeds, RunBlocks},
          {"backup_folder", 150, FolderSeeds, RunFolder}};
}

}  // namespace weir::fuzz
