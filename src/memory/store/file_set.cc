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

Run::Run(uint64_t rank, std::vector<FilePtr> files, Cut cut, const Bounds& alive)
    : files_(std::move(files)), rank_(rank), cut_(std::move(cut)) {
  if (files_.front()->first_key() < alive.start) bounds_.start = alive.start;
  if (!alive.Contains(files_.back()->last_key())) bounds_.end = alive.end;
  std::vector<std::string_view> starts;
  for (size_t i = 1; i < files_.size(); ++i) starts.emplace_back(files_[i]->first_key());
  starts_ = KeyIndex(starts);
  if (files_.size() == 1 && cut_.key.empty()) sole_probe_ = ProbeFor({});
}

Run::Probe Run::ProbeFor(std::string_view key) const {
  if (sole_probe_.file != nullptr || !cut_.Spares(key)) return sole_probe_;
  const SortedFile& file = FileFor(key);
  return {&file, file.filter().lines()};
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
  Add(std::make_shared<Run>(rank, std::move(files), std::move(cut), alive));
}

void FileSet::Add(RunPtr run) {
  const auto older =
      std::ranges::find_if(runs, [&](const RunPtr& other) { return other->rank() < run->rank(); });
  sole_probes.insert(sole_probes.begin() + (older - runs.begin()), run->sole_probe());
  runs.insert(older, std::move(run));
}

void FileSet::Remove(uint64_t rank_min, uint64_t rank_max) {
  std::erase_if(
      runs, [&](const RunPtr& run) { return run->rank() >= rank_min && run->rank() <= rank_max; });
  sole_probes.clear();
  for (const RunPtr& run : runs) sole_probes.push_back(run->sole_probe());
}

double ShareInside(const SortedFile& file, const Bounds& bounds) {
  const auto [first, end] = file.BlocksIn(bounds);
  if (end - first == file.block_count()) return 1;
  return static_cast<double>(file.OffsetOf(end) - file.OffsetOf(first)) /
         static_cast<double>(file.ref().data_size);
}

bool RunSearch::StepFilters(std::string_view key, PrefetchBurst& burst) {
  if (stage_ == Stage::kGroupFilter) {
    if (ProbeOf(next_, key).LineFor(group_hash_).MayContain(group_hash_)) {
      stage_ = Stage::kBlock;
      return block_search_->Step(key, burst);
    }
    stage_ = Stage::kKeyFilter;
    ++next_;
  }
  for (; next_ < fetched_end_; ++next_) {
    const Filter::Line* line = lines_[next_ % kProbedAtOnce];
    if (line == nullptr || !line->MayContain(hash_)) continue;
    const Run::Probe probe = ProbeOf(next_, key);
    burst.Add(&probe.LineFor(group_hash_));
    block_search_.emplace(*probe.file, burst);
    stage_ = Stage::kGroupFilter;
    return true;
  }
  fetched_end_ =
      std::min(next_ + (next_ == 0 ? kProbedFirst : kProbedAtOnce), files_->sole_probes.size());
  const auto later = std::span(files_->sole_probes).subspan(fetched_end_);
  PrefetchObjects(later.first(std::min(later.size(), kProbedAtOnce)));
  for (size_t run = next_; run < fetched_end_; ++run) {
    const Run::Probe probe = ProbeOf(run, key);
    lines_[run % kProbedAtOnce] = probe.file != nullptr ? &probe.LineFor(hash_) : nullptr;
    burst.Add(lines_[run % kProbedAtOnce]);
  }
  return next_ < fetched_end_;
}

bool RunSearch::Step(std::string_view key, PrefetchBurst& burst) {
  if (stage_ < Stage::kBlock) return StepFilters(key, burst);
  if (stage_ == Stage::kValue) return false;
  if (block_search_->Step(key, burst)) return true;
  const std::optional<BlockView> block = block_search_->block();
  if (block && std::exchange(stage_, Stage::kHeads) == Stage::kBlock &&
      block->PrefetchHeadsFor(hash_, burst)) {
    return true;
  }
  if (block) newest_ = block->Find(key, hash_, kNewest);
  if (newest_ && newest_->value) burst.Add(*newest_->value);
  stage_ = Stage::kValue;
  return false;
}

absl::Status RunSearch::Find(std::string_view key, Position at, BlockReader& reader,
                             Record& found) {
  if (const auto newest = std::exchange(newest_, std::nullopt); newest && newest->version <= at) {
    Chunk::Pin pin = block_search_->TakePin();
    pin->Touch();
    reader.Adopt(std::move(pin));
    found = *newest;
    return absl::OkStatus();
  }
  for (;; ++next_, stage_ = Stage::kKeyFilter) {
    for (PrefetchBurst burst; stage_ < Stage::kBlock; burst.Issue()) {
      if (!StepFilters(key, burst)) return absl::OkStatus();
    }
    const SortedFile& file = block_search_->file();
    const size_t number = block_search_->Finish(key, at);
    // A key outside the file leads to one of its ends. Others are spared the comparisons.
    if ((number == 0 || number + 1 == file.block_count()) &&
        (key < file.first_key() || key > file.last_key())) {
      continue;
    }
    if (Chunk::Pin pin = block_search_->TakePin()) reader.Adopt(std::move(pin));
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
