#include "memory/store/file_set.h"

#include "common/base/check.h"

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

Run::Run(uint64_t rank, std::vector<FilePtr> files, Cut cut)
    : files_(std::move(files)), rank_(rank), cut_(std::move(cut)) {
  std::vector<std::string_view> starts;
  for (size_t i = 1; i < files_.size(); ++i) starts.emplace_back(files_[i]->first_key());
  starts_ = KeyIndex(starts);
  if (files_.size() == 1 && cut_.key.empty()) {
    sole_file_ = files_.front().get();
    sole_filter_ = sole_file_->filter().lines();
  }
}

Run::Probe Run::ProbeFor(std::string_view key, uint64_t hash) const {
  if (sole_file_ == nullptr && !cut_.Spares(key)) return {};
  const SortedFile* file = sole_file_ != nullptr ? sole_file_ : &FileFor(key);
  const auto lines = sole_file_ != nullptr ? sole_filter_ : file->filter().lines();
  return {file, &lines[Filter::LineOf(hash, lines.size())]};
}

bool Run::damaged() const {
  return std::ranges::any_of(files_, [](const FilePtr& file) { return file->stored().damaged(); });
}

void FileSet::Add(uint64_t rank, std::vector<FilePtr> files, Cut cut) {
  cut.Lower(bounds.end);
  const Bounds alive = cut.Clip(bounds);
  std::erase_if(files, [&](const FilePtr& file) { return !file->Overlaps(alive); });
  if (files.empty() || alive.empty()) return;
  if (cut.Spares(files.back()->last_key())) cut = {};
  const auto older =
      std::ranges::find_if(runs, [&](const auto& run) { return run->rank() < rank; });
  runs.insert(older, std::make_shared<Run>(rank, std::move(files), std::move(cut)));
}

double ShareInside(const SortedFile& file, const Bounds& bounds) {
  const auto [first, end] = file.BlocksIn(bounds);
  if (end - first == file.block_count()) return 1;
  return static_cast<double>(file.OffsetOf(end) - file.OffsetOf(first)) /
         static_cast<double>(file.ref().data_size);
}

RunSearch::RunSearch(const FileSet& files, std::string_view key, uint64_t hash) : hash_(hash) {
  for (const RunPtr& run : files.runs) {
    const Run::Probe probe = run->ProbeFor(key, hash);
    if (probe.file != nullptr) probes_.push_back(probe);
  }
  for (const Run::Probe& probe : probes_) PrefetchLine(probe.line);
}

const SortedFile* RunSearch::Candidate() {
  while (next_ < probes_.size() && !probes_[next_].line->MayContain(hash_)) ++next_;
  return next_ < probes_.size() ? probes_[next_].file : nullptr;
}

absl::Status RunSearch::Find(std::string_view key, Position at, BlockReader& reader,
                             Record& found) {
  for (; Candidate() != nullptr; ++next_) {
    const SortedFile& file = *probes_[next_].file;
    if (!file.MayHold(key, hash_)) continue;
    const size_t number = file.BlockFor(key, at);
    // A key outside the file leads to one of its ends. Others are spared the comparisons.
    if ((number == 0 || number + 1 == file.block_count()) &&
        (key < file.first_key() || key > file.last_key())) {
      continue;
    }
    BlockView block;
    WEIR_TRY(reader.Read(file, number, block));
    if (const std::optional<Record> record = block.Find(key, hash_, at)) {
      found = *record;
      break;
    }
    ++false_match_count_;
  }
  return absl::OkStatus();
}

}  // namespace weir::store
