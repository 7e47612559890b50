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

}  // namespace

std::vector<Target> DumpTargets() {
  return {{"dump", 30'000, [] { return Inputs{WriteDump(BlocksOf(SampleRows()))}; }, RunDump},
          {"dump_blocks", 30'000, BlockSeeds, RunBlocks}};
}

}  // namespace weir::fuzz
