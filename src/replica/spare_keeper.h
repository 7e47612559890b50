#pragma once

#include <array>

#include "io/recycling_disk.h"
#include "replica/disk_gate.h"
#include "replica/offloader.h"

namespace weir::replica {

// The highest value of the last 10 to 20 seconds.
class RecentPeak {
 public:
  uint64_t With(uint64_t value, Instant now);

 private:
  std::array<uint64_t, 2> peaks_ = {};  // In this window and the one before.
  Instant window_end_;
};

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
  RecentPeak peak_;
  bool dropping_ = false;
  bool keeping_ = false;
  uint64_t allowance_ = 0;
};

}  // namespace weir::replica
