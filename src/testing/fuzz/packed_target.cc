// A node copies a sorted file with packed chunks from a peer that has changed it.

#include "common/base/check.h"
#include "memory/store/file/listing.h"
#include "memory/store/test_rig.h"
#include "testing/fuzz/target.h"

namespace weir::fuzz {
namespace {

struct Sample {
  Sample() {
    store::Rig rig({.may_pack = [] { return true; }}, 0);
    const auto tree = rig.engine->NewTree({}, 1);
    for (uint64_t number = 0; number < 40; ++number) {
      rig.log.Write(*tree, store::NumberedKey(number), fmt::format("{:.<400}", number * number));
    }
    store::Flush(*tree);
    listing = ListingOf(*tree->Files());
    const store::SortedFile& file = *tree->Files()->runs[0]->files()[0];
    WEIR_CHECK(file.chunks()[0].packed());
    bytes = file.ReadVerified(0, file.ref().size()).value();
    for (size_t block = 0; block <= file.block_count(); ++block)
      starts.push_back(file.OffsetOf(block));
    starts.push_back(bytes.size());
    store::FileMeta meta;
    WEIR_CHECK(Reader(std::string_view(bytes).substr(file.ref().data_size))(meta));
    salt = meta.salt;
  }

  size_t part_count() const { return starts.size() - 1; }

  store::Listing listing;
  std::string bytes;
  std::vector<size_t> starts;  // Of each block, the metadata, and the end.
  uint64_t salt = 0;
};

const Sample& TheSample() {
  static const Sample sample;
  return sample;
}

Inputs Seeds() {
  const Sample& sample = TheSample();
  Inputs seeds;
  for (size_t part = 0; part < sample.part_count(); ++part) {
    const std::string bytes = sample.bytes.substr(
        sample.starts[part], sample.starts[part + 1] - sample.starts[part] - store::kChecksumSize);
    seeds.push_back(
        InputOf({static_cast<uint16_t>(part), bytes.substr(0, bytes.find_last_not_of('\0') + 1)}));
  }
  return seeds;
}

// The outer checksums are mended. The inner ones are not, so a value is right or is refused.
void Run(std::string_view input) {
  const Sample& sample = TheSample();
  std::string bytes = sample.bytes;
  for (const Part& part : PartsOf(input)) {
    const size_t number = part.number % sample.part_count();
    const size_t start = sample.starts[number];
    const size_t size = sample.starts[number + 1] - start;
    std::string padded(part.bytes);
    padded.resize(size);
    if (number + 1 < sample.part_count()) store::PutChecksum(padded, sample.salt + start);
    bytes.replace(start, size, padded);
  }
  store::Listing listing = sample.listing;
  store::FileRef& ref = listing.runs[0][0];
  ref.meta_checksum = Hash(std::string_view(bytes).substr(ref.data_size));

  store::Rig rig({.may_pack = [] { return true; }}, kMiB);
  const auto import = rig.engine->BeginImport(Encoded(listing)).value();
  if (!import->Add(bytes).ok()) return;
  const auto files = import->Finish();
  if (!files.ok()) return;
  const auto tree = rig.engine->OpenTree(*files, 1);
  for (uint64_t number = 0; number < 40; number += 3) {
    const auto value = store::Answer(tree->Get(store::NumberedKey(number), store::kNewest));
    WEIR_CHECK(value.ok() || absl::IsDataLoss(value.status()));
    if (value.ok() && *value) WEIR_CHECK(**value == fmt::format("{:.<400}", number * number));
    if (number == 18) rig.background.RunAll();  // That loads the chunk.
  }
  for (const bool reverse : {false, true}) {
    store::ScanAll(*tree, {}, store::kNewest, reverse).IgnoreError();
  }
  store::Complete(*tree, tree->PlanRewrite()).IgnoreError();
}

}  // namespace

Target PackedFileTarget() { return {"packed_file", 2000, Seeds, Run}; }

}  // namespace weir::fuzz
