#include "store/run_writer.h"

#include <ranges>

#include "base/check.h"
#include "base/hash.h"

namespace weir::store {
namespace {

// One in this many small values is looked up in the older runs' filters, to estimate garbage.
constexpr uint64_t kShadowSampling = 16;
constexpr size_t kSampledValueSizeMax = 2 * kKiB;

}  // namespace

absl::Status RunWriter::Add(const Record& record) {
  bool visible = true;
  if (in_key_ && record.key == key_) {
    visible = Visible(record.version);
  } else {
    WEIR_TRY(EndKey());
    if (file_ && file_->size() >= folder_.options.file_size) WEIR_TRY(EndFile());
    in_key_ = true;
    key_ = record.key;
    hash_ = Hash(record.key);
    written_ = false;
  }
  newer_ = record.version;
  if (!visible) return absl::OkStatus();
  // Of tombstones with no value between them, the oldest says it all.
  if (!record.value) {
    tombstone_ = record.version;
    return absl::OkStatus();
  }
  if (tombstone_) WEIR_TRY(Write({key_, std::nullopt, *std::exchange(tombstone_, std::nullopt)}));

  const uint64_t weight = record.value->size() > kSampledValueSizeMax ? 1 : kShadowSampling;
  const bool sampled = !written_ && (weight == 1 || (hash_ >> 8) % kShadowSampling == 0);
  if (sampled) PrefetchOlder(key_, hash_, setting_.older_runs.size());
  WEIR_TRY(Write(record));
  if (const SortedFile* older = sampled ? FindOlder() : nullptr) CountShadowed(*older, weight);
  return absl::OkStatus();
}

void RunWriter::ExpectTombstone(std::string_view key) const {
  if (!setting_.older_runs.empty()) PrefetchOlder(key, Hash(key), 2);
}

absl::Status RunWriter::Cut() {
  WEIR_TRY(EndKey());
  return file_ ? EndFile() : absl::OkStatus();
}

// Whether an allowed position lies from this version up to the newer one.
bool RunWriter::Visible(Position version) const {
  const Retention& retention = setting_.retention;
  if (version >= newer_) return false;
  return newer_ > retention.floor ||
         CountPinsBelow(retention, version) != CountPinsBelow(retention, newer_);
}

absl::Status RunWriter::EndKey() {
  in_key_ = false;
  if (!tombstone_) return absl::OkStatus();
  const Record record{key_, std::nullopt, *std::exchange(tombstone_, std::nullopt)};
  const SortedFile* older = FindOlder();
  if (older == nullptr) return absl::OkStatus();
  const bool only_version = !written_;
  WEIR_TRY(Write(record));
  if (only_version) {
    file_->stats().tombstone_bytes += BlockBuilder::UsualSize(record);
    CountShadowed(*older, 1);
  }
  return absl::OkStatus();
}

absl::Status RunWriter::Write(const Record& record) {
  if (!file_) file_.emplace(folder_, setting_.seed, setting_.demand);
  return file_->Add(record, hash_, !std::exchange(written_, true));
}

absl::Status RunWriter::EndFile() {
  FileStats& stats = file_->stats();
  stats.floor = setting_.retention.floor;
  stats.pin_count = CountPinsBelow(setting_.retention, stats.version_max);
  absl::StatusOr<FilePtr> file = file_->Finish();
  WEIR_TRY(file.status());
  finished_bytes_ += file_->disk_bytes();
  file_.reset();
  files_.push_back(*std::move(file));
  return absl::OkStatus();
}

void RunWriter::PrefetchOlder(std::string_view key, uint64_t hash, size_t run_count) const {
  const std::span<const RunPtr> runs = setting_.older_runs;
  for (const RunPtr& run : runs.last(std::min(run_count, runs.size()))) {
    run->FileFor(key).filter().Prefetch(hash);
  }
}

// Oldest first, since the oldest run is the largest and so the likeliest.
const SortedFile* RunWriter::FindOlder() const {
  for (const RunPtr& run : std::views::reverse(setting_.older_runs)) {
    const SortedFile& file = run->FileFor(key_);
    if (file.filter().MayContain(hash_)) return &file;
  }
  return nullptr;
}

void RunWriter::CountShadowed(const SortedFile& older, uint64_t weight) {
  const FileStats& stats = older.stats();
  if (stats.value_count == 0) return;
  file_->stats().shadowed_bytes +=
      weight * (stats.record_bytes - stats.tombstone_bytes) / stats.value_count;
}

}  // namespace weir::store
