#include "memory/store/merge/run_writer.h"

#include <ranges>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace weir::store {
namespace {

constexpr size_t kCheckedCount = 32;
constexpr size_t kTrustedCount = 224;

}  // namespace

absl::Status RunWriter::Add(const Record& record, Position newer) {
  const bool is_new = !in_key_ || record.key.size() != key_.view().size() ||
                      SharedPrefixSize(record.key, key_.view()) < record.key.size();
  if (is_new) {
    WEIR_TRY(EndKey());
    if (file_ && file_->full()) WEIR_TRY(EndFile());
    in_key_ = true;
    key_.Set(record.key);
    hash_.reset();
    written_ = false;
    newer_ = newer;
  }
  has_one_version_ = is_new;
  const Timeline& timeline = *setting_.timeline;
  const Position end = std::min(std::exchange(newer_, record.version), timeline.ClearedAt(record));
  if (!Sees(setting_.retention, record.version, end)) return absl::OkStatus();
  const Position expired = timeline.ExpiredAt(record.deadline);
  // Of tombstones with no value between them, the oldest says it all.
  if (!record.value || (expired < end && !Sees(setting_.retention, record.version, expired))) {
    tombstone_ = record.version;
    return absl::OkStatus();
  }
  if (tombstone_)
    WEIR_TRY(Write({key_.view(), std::nullopt, *std::exchange(tombstone_, std::nullopt)}));
  return Write(record);
}

void RunWriter::ExpectTombstone(std::string_view key) const {
  if (setting_.older_runs.empty() || held_count_ >= kCheckedCount) return;
  const Run::Probe probe = setting_.older_runs[likely_run_]->ProbeFor(key);
  if (probe.file == nullptr) return;
  const uint64_t hash = Hash(key);
  PrefetchLine(&probe.LineFor(hash));
  PrefetchLine(&probe.LineFor(GroupHash(key, hash)));
}

absl::Status RunWriter::FinishFile() {
  WEIR_TRY(EndKey());
  return file_ ? EndFile() : absl::OkStatus();
}

absl::Status RunWriter::EndKey() {
  in_key_ = false;
  if (!tombstone_) return absl::OkStatus();
  const Record record{key_.view(), std::nullopt, *std::exchange(tombstone_, std::nullopt)};
  return KeepsTombstone() ? Write(record, !written_) : absl::OkStatus();
}

absl::Status RunWriter::Write(const Record& record, bool bare_tombstone) {
  if (!file_) {
    file_.emplace(folder_, setting_.seed, setting_.demand);
    file_->Expect(std::min<uint64_t>(expected_bytes_ - std::min(expected_bytes_, finished_bytes_),
                                     folder_.options.file_size));
  }
  const bool new_key = !std::exchange(written_, true);
  const uint64_t before = file_->stats().record_bytes;
  WEIR_TRY(file_->Add(record, KeyHash(), new_key));
  if (new_key) {
    const uint64_t bytes = file_->stats().record_bytes - before;
    sampler_.Offer({record.key, record.version, bytes, bare_tombstone, record.deadline}, KeyHash());
  }
  return absl::OkStatus();
}

absl::Status RunWriter::EndFile() {
  FileStats& stats = file_->stats();
  stats.samples = sampler_.Take();
  stats.floor = setting_.retention.floor;
  stats.cleared_to = std::max(stats.version_min,
                              std::min(Lowest(setting_.retention), setting_.timeline->version()));
  stats.pin_count = CountPinsBelow(setting_.retention, stats.version_max);
  absl::StatusOr<FilePtr> file = file_->Finish();
  WEIR_TRY(file.status());
  finished_bytes_ += file_->disk_bytes();
  file_.reset();
  files_.push_back(*std::move(file));
  return absl::OkStatus();
}

uint64_t RunWriter::KeyHash() {
  if (!hash_) hash_ = Hash(key_.view());
  return *hash_;
}

bool RunWriter::KeepsTombstone() {
  if (!setting_.trusts_tombstones || !has_one_version_) return OlderMayHold();
  const bool is_held = held_count_ >= kCheckedCount || OlderMayHold();
  held_count_ = is_held ? (held_count_ + 1) % (kCheckedCount + kTrustedCount) : 0;
  return is_held;
}

// Keys that are deleted together are usually of one age. So it looks ever further to both sides of
// the run that held the last.
bool RunWriter::OlderMayHold() {
  const std::vector<RunPtr>& runs = setting_.older_runs;
  const std::string_view key = key_.view();
  if (runs.empty()) return false;
  const uint64_t group_hash = GroupHash(key, KeyHash());
  const auto holds = [&](size_t run) {
    if (run >= runs.size() || !runs[run]->FileFor(key).MayHold(KeyHash(), group_hash)) return false;
    likely_run_ = run;
    return true;
  };
  for (size_t distance = 0; distance < runs.size(); ++distance) {
    if (holds(likely_run_ + distance) || holds(likely_run_ - distance - 1)) return true;
  }
  return false;
}

}  // namespace weir::store
