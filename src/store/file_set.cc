#include "store/file_set.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"

namespace weir::store {

bool Allows(const Retention& retention, Position at) {
  return at >= retention.floor || std::ranges::binary_search(retention.pins, at);
}

Retention Intersect(const Retention& a, const Retention& b) {
  Retention both{.floor = std::max(a.floor, b.floor)};
  std::ranges::set_union(a.pins, b.pins, std::back_inserter(both.pins));
  both.pins.erase(std::unique(both.pins.begin(), both.pins.end()), both.pins.end());
  std::erase_if(both.pins, [&](Position pin) {
    return pin >= both.floor || !Allows(a, pin) || !Allows(b, pin);
  });
  return both;
}

size_t CountPinsBelow(const Retention& retention, Position position) {
  return std::ranges::lower_bound(retention.pins, position) - retention.pins.begin();
}

Run::Run(uint64_t rank, std::vector<FilePtr> files) : files_(std::move(files)), rank_(rank) {
  std::vector<std::string_view> starts;
  for (size_t i = 1; i < files_.size(); ++i) starts.emplace_back(files_[i]->first_key());
  starts_ = KeyIndex(starts);
}

void FileSet::Add(uint64_t rank, std::vector<FilePtr> files) {
  std::erase_if(files, [&](const FilePtr& file) { return !file->Overlaps(bounds); });
  if (files.empty()) return;
  const auto older =
      std::ranges::find_if(runs, [&](const auto& run) { return run->rank() < rank; });
  runs.insert(older, std::make_shared<Run>(rank, std::move(files)));
}

double ShareInside(const SortedFile& file, const Bounds& bounds) {
  const auto [first, end] = file.BlocksIn(bounds);
  return static_cast<double>(end - first) / static_cast<double>(file.block_count());
}

absl::Status FindInRuns(std::span<const RunPtr>& runs, std::string_view key, uint64_t hash,
                        Position at, BlockReader& reader, std::optional<std::string_view>& value) {
  // The filters' cache misses overlap.
  absl::InlinedVector<const SortedFile*, 32> files;
  for (const RunPtr& run : runs) {
    files.push_back(&run->FileFor(key));
    files.back()->filter().Prefetch(hash);
  }
  for (const SortedFile* file : files) {
    if (file->filter().MayContain(hash)) {
      BlockView block;
      WEIR_TRY(reader.Read(*file, file->BlockFor(key, at), block));
      if (const std::optional<Record> record = block.Find(key, hash, at)) {
        value = record->value;
        break;
      }
    }
    runs = runs.subspan(1);
  }
  return absl::OkStatus();
}

}  // namespace weir::store
