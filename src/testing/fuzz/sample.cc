#include "testing/fuzz/sample.h"

#include <absl/strings/str_replace.h>
#include <isa-l/crc64.h>

#include "common/base/hash.h"
#include "memory/journal/format.h"
#include "memory/store/file/file_format.h"

namespace weir::fuzz {
namespace {

using io::kSectorSize;

// Long enough for a few to fill a block.
std::string Long(std::string value) { return value.append(1200, '\0'); }

void MendJournal(std::string& file, uint64_t number) {
  for (size_t at = 0; at + kSectorSize <= file.size(); at += kSectorSize) {
    const auto header = Load<journal::FrameHeader>(&file[at]);
    if (header.stamp != journal::FrameStamp(number, at)) continue;
    const size_t size = journal::FrameSize(header.entries_size);
    if (size > file.size() - at) continue;
    const std::string contents =
        journal::GatherFrame(std::string_view(file).substr(at), header.entries_size);
    journal::FrameBuilder frame(&file[at], header);
    frame.AddEncoded(std::string_view(contents).substr(sizeof header));
    frame.Finish();
  }
}

// The sample's metadata take one sector.
std::string_view MetaOf(std::string_view file) { return file.substr(file.size() - kSectorSize); }

void MendBlocks(std::string& file) {
  store::FileMeta meta;
  if (!Reader(MetaOf(file))(meta)) return;
  size_t at = 0;
  std::ignore = DecodeEach<store::BlockEntry>(meta.blocks, [&](const store::BlockEntry& block) {
    if (block.size < sizeof(uint64_t) || at + block.size > file.size() - kSectorSize) return;
    const size_t covered = block.size - sizeof(uint64_t);
    Save(&file[at + covered],
         crc64_ecma_refl(meta.salt + at, reinterpret_cast<uint8_t*>(&file[at]), covered));
    at += block.size;
  });
}

// Its contents may have grown or shrunk, which is told by where the zeros begin.
void MendSmallFile(std::string& file, std::string_view original) {
  constexpr size_t kHeaderSize = 24;
  constexpr size_t kSizeOffset = 16;
  const uint64_t size = Load<uint64_t>(&file[kSizeOffset]) + file.find_last_not_of('\0') -
                        original.find_last_not_of('\0');
  Save(&file[kSizeOffset], size);
  const std::string covered = file.substr(0, kHeaderSize + std::min(size, file.size()));
  Save(file.data(), Hash(covered.substr(sizeof(uint64_t))));
}

}  // namespace

Files WriteSample() {
  StoredNode node({});
  const Descriptor range{kSampleRange, {}, {"memory-0", "memory-1", "memory-2"}};
  node.replica(kSampleRange).Fence({.range = kSampleRange, .epoch = 1, .found = range});
  const auto log = [&](log::Kind kind, const auto& body) {
    node.Log(kSampleRange, kind, Encoded(body));
  };
  log(log::Kind::kStart, log::Start{1});
  for (const char* key : {"t/a", "t/b{g}1", "t/b{g}2", "t/c", "t/n", "t/o"}) {
    node.Write(kSampleRange, key, Long(key));
  }
  node.Flush(kSampleRange);
  const Position pinned = node.replica(kSampleRange).contents()->applied();
  log(log::Kind::kPin, log::Pin{77, pinned, {"t/a", "t/z"}, 1'000'000, 60'000});
  for (char digit = '1'; digit <= '8'; ++digit) node.Write(kSampleRange, "t/d", Long({digit}));
  node.Write(kSampleRange, "t/c", std::nullopt);
  log(log::Kind::kSplit, log::Split{"t/m", kSampleChild});
  node.Flush(kSampleRange);
  node.Flush(kSampleChild);
  const log::RemovalMark removal_mark{.epoch = 4, .commit = 900, .replicas = range.replicas};
  WEIR_CHECK(node.replica(kSampleFreed).Discard(Encoded(removal_mark), [](bool /*durable*/) {}));
  node.Run(20ms);
  node.node().engine->ScrubNext(/*save_place=*/true);

  // The rest is only in the journal.
  node.replica(kSampleRange).Fence({.range = kSampleRange, .epoch = 2});
  log(log::Kind::kStart, log::Start{2});
  log(log::Kind::kComplete, log::Complete{});
  log(log::Kind::kHorizon, log::Horizon{3});
  log(log::Kind::kReplicas, log::Replicas{{"memory-0", "memory-1", "memory-2", "memory-3"}});
  node.Write(kSampleRange, "t/a", "new");
  node.Run(1ms);
  node.Write(kSampleChild, "t/o", std::nullopt);
  node.Write(kSampleChild, "t/p", "last");
  node.Run(1ms);
  return node.files();
}

Rows SampleRows() {
  return {{"t/a", "new"},     {"t/b{g}1", Long("t/b{g}1")}, {"t/b{g}2", Long("t/b{g}2")},
          {"t/d", Long("8")}, {"t/n", Long("t/n")},         {"t/p", "last"}};
}

std::vector<Span> SpansOf(const Files& files) {
  const std::string gap(80, '\0');
  std::vector<Span> spans;
  for (const auto& [name, contents] : files) {
    for (size_t at = 0; (at = contents.find_first_not_of('\0', at)) != std::string::npos;) {
      spans.push_back({name, at, contents.substr(at, contents.find(gap, at) - at)});
      at += spans.back().bytes.size();
    }
  }
  return spans;
}

void MendChecksums(Files& files, const Files& original) {
  std::vector<std::pair<std::string, std::string>> hashes;
  for (auto& [name, contents] : files) {
    if (const auto number = journal::ParseFileName(name)) MendJournal(contents, *number);
    if (!name.starts_with("sorted-")) continue;
    MendBlocks(contents);
    hashes.emplace_back(Encoded(Fixed64(Hash(MetaOf(original.at(name))))),
                        Encoded(Fixed64(Hash(MetaOf(contents)))));
  }
  for (auto& [name, contents] : files) {
    if (name.starts_with("sorted-") || journal::ParseFileName(name)) continue;
    absl::StrReplaceAll(hashes, &contents);
    MendSmallFile(contents, original.at(name));
  }
}

}  // namespace weir::fuzz
