#include "memory/replica/maintenance/disk_budget.h"

#include <cmath>

namespace weir::replica {
namespace {

using Seconds = std::chrono::duration<double>;

// Of the live bytes. With the files' overhead and the merges under way, all stays under 1.6.
constexpr double kGarbageShare = 0.25;
constexpr double kJournalShare = 0.1;

// A smaller journal would make flushes too frequent or too small to be worth their syncs.
constexpr Seconds kJournalTime = 1s;
constexpr double kJournalBytesPerTree = 512 * kKiB;
constexpr double kJournalBytesMin = 4 * kMiB;
constexpr double kJournalLagMin = 128 * kKiB;
// Its oldest and newest files are partly unused, and one is spare.
constexpr double kJournalSlack = 1.25;

// Where that time's writes are this much of the live bytes, no effort could keep the disk near
// them. If they also keep the disk busy, the node rather saves writes: fully from twice as much on.
constexpr double kHopelessShare = 0.2;
constexpr double kBusyBytes = 32 * kMiB;
constexpr double kRelaxedJournalFactor = 16;
constexpr double kRelaxedGarbageShare = 1;
// Any busy node has this much journal, fully from half as many writes again. It spares a small
// store most of its flushes, and is short enough to be overwritten while a device's cache still
// holds it.
constexpr double kBusyJournalBytes = 256 * kMiB;

constexpr Seconds kRateWindow = 250ms;
constexpr Seconds kRateHalfLife = 4s;

// Shares of the limit.
constexpr double kJournalShareMax = 1.0 / 8;
constexpr double kDeleteReserve = 1.0 / 16;
constexpr double kReopeningRoom = 1.0 / 64;

// Left to the file system, to checkpoints and to other programs.
constexpr double kDeviceMarginShare = 1.0 / 16;
constexpr double kDeviceMarginMax = kGiB;

}  // namespace

void DiskBudget::SetCapacity(double all, double journal) {
  capacity_ = all;
  journal_capacity_ = journal;
}

const DiskBudget::Verdict& DiskBudget::Assess(const Usage& usage, Instant now) {
  const double limit =
      std::min(static_cast<double>(options_.disk_limit),
               capacity_ - std::min(capacity_ * kDeviceMarginShare, kDeviceMarginMax));
  const double live = usage.stored_bytes - usage.garbage_bytes;

  const auto journal_size = static_cast<double>(options_.journal_size);
  const double journal_max =
      std::min({journal_size, limit * kJournalShareMax, journal_capacity_ / 2});
  const double at_rest = std::max({live * kJournalShare, kJournalBytesMin,
                                   kJournalBytesPerTree * static_cast<double>(usage.tree_count)});
  const double recent = RecentWrites(usage.journal_end, now) * usage.journal_expansion;
  const double relaxed =
      std::clamp(recent / std::max(live * kHopelessShare, kBusyBytes) - 1, 0.0, 1.0);
  const double busy = std::clamp(2 * (recent / kBusyBytes - 1), 0.0, 1.0);
  const double journal = std::min(std::max({at_rest, busy * kBusyJournalBytes,
                                            recent * std::lerp(1, kRelaxedJournalFactor, relaxed)}),
                                  journal_max);
  const double garbage = live * std::lerp(kGarbageShare, kRelaxedGarbageShare, relaxed);
  const double lag =
      std::max(journal / usage.journal_expansion, std::min(journal_size, kJournalLagMin));

  // It leaves out what comes and goes with a merge, so that merging does not stop writes.
  const double spare = limit * (1 - kDeleteReserve) - kJournalSlack * journal_max -
                       usage.stored_bytes - usage.unsaved_bytes - usage.largest_merge_bytes;
  const double taken = usage.disk_bytes + usage.unsaved_bytes;
  const double for_writes = std::min(spare, limit * (1 - kDeleteReserve) - taken);
  const bool full = for_writes <= (verdict_.full ? limit * kReopeningRoom : 0);
  const bool tight = for_writes <= limit * kDeleteReserve;
  verdict_ = {.journal_bytes = static_cast<uint64_t>(journal),
              .journal_lag_max = static_cast<uint64_t>(lag),
              .garbage_bytes_max = full ? 0 : std::min(garbage, (spare + usage.garbage_bytes) / 2),
              .limit = limit,
              .put_room = for_writes,
              .room = limit - taken,
              .device_room = capacity_ - taken,
              .easy_room = limit * (1 - 2 * kDeleteReserve) - taken,
              .write_rate = recent / kJournalTime.count(),
              .tight = tight,
              .full = full,
              .drifting = full || recent > at_rest};
  return verdict_;
}

// What kJournalTime brings at the present rate. It rises at once and falls slowly.
double DiskBudget::RecentWrites(journal::Offset end, Instant now) {
  if (!window_offset_) {
    window_offset_ = end;
    window_start_ = now;
  }
  const Seconds elapsed = now - window_start_;
  const double writes =
      static_cast<double>(end - *window_offset_) * (kJournalTime / std::max(elapsed, kRateWindow));
  if (elapsed >= kRateWindow) {
    recent_writes_ *= std::exp2(-elapsed / kRateHalfLife);
    window_offset_ = end;
    window_start_ = now;
  }
  return recent_writes_ = std::max(recent_writes_, writes);
}

}  // namespace weir::replica
