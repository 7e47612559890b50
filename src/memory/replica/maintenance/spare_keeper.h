#pragma once

#include "common/base/recent_peak.h"
#include "common/io/disk/recycling_disk.h"
#include "memory/replica/maintenance/disk_gate.h"
#include "memory/replica/offloader.h"

namespace weir::replica {

// Spare files are kept for the peak use of the last one or two such windows.
inline constexpr Duration kPeakWindow = 10s;

// Bounds a disk's spare files. They only fill the troughs between the recent peaks of what the
// disk's user needs, so they do not raise the peaks.
class SpareKeeper {
 public:
  SpareKeeper(io::RecyclingDisk& disk, io::Loop& loop, io::Executor& executor, DiskGate& gate)
      : disk_(disk), loop_(loop), executor_(executor), gate_(gate), offloader_(loop) {}

  // To be called often while it is active(). No spare is kept if `spare_bytes_max` is 0.
  void Look(uint64_t used_bytes, uint64_t spare_bytes_max);
  bool active() const { return keeping_ || disk_.spare_bytes() > 0; }

 private:
  void DropExcess();

  io::RecyclingDisk& disk_;
  io::Loop& loop_;
  io::Executor& executor_;
  DiskGate& gate_;
  Offloader offloader_;
  RecentPeak<uint64_t> peak_{kPeakWindow};
  bool dropping_ = false;
  bool keeping_ = false;
  uint64_t allowance_ = 0;
  uint64_t resting_slack_ = 0;  // With more excess than this, it frees without a rest.
  io::Timer rest_{loop_, [this] { DropExcess(); }};
};

}  // namespace weir::replica
