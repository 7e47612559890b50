#include "memory/replica/maintenance/spare_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/io/disk/discard.h"

namespace weir::replica {

void SpareKeeper::Look(uint64_t used_bytes, uint64_t spare_bytes_max) {
  allowance_ = std::min(peak_.With(used_bytes, loop_.now()) - used_bytes, spare_bytes_max);
  resting_slack_ = std::min(used_bytes / 16, spare_bytes_max - allowance_);
  keeping_ = spare_bytes_max > 0;
  disk_.SetKeeping(keeping_);
  DropExcess();
}

// A discard can cost the device as much as a write, so it waits its turn like a step of a merge.
void SpareKeeper::DropExcess() {
  const uint64_t slack = rest_.armed() ? resting_slack_ : 0;
  if (disk_.spare_bytes() <= allowance_ + slack || std::exchange(dropping_, true)) return;
  gate_.Pass(DiskGate::kMerge, [this] {
    gate_.OnStepBegun(DiskGate::kMerge);
    offloader_.Run(
        executor_, [this] { return disk_.FreeSome(io::kDiscardSize); },
        [this, began = loop_.now()](const absl::Status& status) {
          if (!status.ok()) spdlog::warn("a spare file stays: {}", std::string(status.message()));
          gate_.OnStepEnded(DiskGate::kMerge);
          dropping_ = false;
          rest_.After(io::RestAfterDiscard(loop_.now() - began));
          DropExcess();
        });
  });
}

}  // namespace weir::replica
