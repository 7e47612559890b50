#pragma once

#include <absl/functional/function_ref.h>

#include "memory/store/tree.h"

namespace weir::replica {

// Decides when a tree flushes or merges only to free space. Tombstones are too small to fill a
// memtable, and a tree that takes no more writes would keep its garbage for ever. Estimates hasten
// a flush, but none keeps a tight disk or an idle tree from getting one.
class ReclaimPolicy {
 public:
  struct Wishes {
    bool flush = false;
    bool sweep = false;
    bool later = false;  // One of them will come with time alone.
  };

  Wishes Judge(const store::TreeStats& stats, Instant now, bool disk_tight,
               absl::FunctionRef<store::HiddenBytes()> sample_hidden) {
    if (std::exchange(last_version_, stats.last_version) != stats.last_version) written_at_ = now;
    const auto track = [now](std::optional<Instant>& since, bool holds) {
      since = holds ? std::optional(since.value_or(now)) : std::nullopt;
    };
    track(filled_at_, stats.active_bytes > 0 || stats.erased_bytes > 0);
    track(erased_at_, stats.erased_bytes > 0);
    track(littered_at_, stats.garbage_bytes > Much(stats.stored_bytes));

    Wishes wishes;
    const auto from = [&](std::optional<Instant> start, Duration delay) {
      wishes.later = wishes.later || (start && now < *start + delay);
      return start && now >= *start + delay;
    };
    const bool idle = filled_at_ && from(written_at_, kIdleDelay);
    const bool overdue = from(erased_at_, kBusyDelay);
    // Sampling takes longer with each run.
    const Duration period = kSamplePeriod * (idle ? 1 : 1 + stats.run_count / kSampledRunCount);
    if ((idle || overdue) && sampled_at_ <= written_at_ && from(sampled_at_, period)) {
      hidden_ = sample_hidden();
      sampled_at_ = now;
    }
    const uint64_t bytes = stats.file_bytes + stats.immutable_bytes + stats.active_bytes;
    const uint64_t erased = std::max(stats.erased_bytes, hidden_.by_tombstones);
    wishes.flush = stats.clears_want_flush || (disk_tight && from(erased_at_, kTightDelay)) ||
                   (overdue && erased > Much(bytes)) ||
                   (idle && (erased + hidden_.by_values > bytes / kIdleShare ||
                             from(filled_at_, kUnflushedMax)));
    // One sweep may free only a part of what was erased, and the samples may miss some of it.
    const bool worthwhile = stats.garbage_bytes > stats.stored_bytes / kIdleShare;
    if (erased > Much(bytes)) emptied_at_ = now;
    if (!worthwhile && emptied_at_ && now >= *emptied_at_ + kSettlingDelay) emptied_at_.reset();
    const bool emptied = emptied_at_ && erased <= Much(bytes);
    wishes.sweep = from(littered_at_, kBusyDelay) ||
                   (worthwhile && (emptied || from(written_at_, kIdleDelay)));
    return wishes;
  }

  void OnFlush() {
    filled_at_.reset();
    erased_at_.reset();
    hidden_ = {};
  }

 private:
  static constexpr Duration kTightDelay = 250ms;
  // Under steady deletes a shorter one would take the disk from the journal.
  static constexpr Duration kBusyDelay = 15s;
  // By then the owner's floor has usually passed the last write.
  static constexpr Duration kIdleDelay = 4s;
  // A range with a write now and then must not make a file for each.
  static constexpr Duration kUnflushedMax = 30s;
  // By then flushed tombstones have made garbage, if no snapshot keeps them from it.
  static constexpr Duration kSettlingDelay = 15s;
  static constexpr Duration kSamplePeriod = 1s;
  static constexpr uint64_t kSampledRunCount = 16;
  static constexpr uint64_t kIdleShare = 10;

  // The part of so many bytes that even a busy tree frees.
  static uint64_t Much(uint64_t bytes) { return std::max<uint64_t>(bytes / 4, 4 * kMiB); }

  Position last_version_ = 0;
  Instant written_at_;
  std::optional<Instant> filled_at_;    // Since when there is something to flush.
  std::optional<Instant> erased_at_;    // Since when it has tombstones.
  std::optional<Instant> littered_at_;  // Since when much of the files is garbage.
  std::optional<Instant> emptied_at_;   // When tombstones last hid much, until that is swept.
  store::HiddenBytes hidden_;
  Instant sampled_at_;
};

}  // namespace weir::replica
