#include "memory/replica/maintenance/spare_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace weir::replica {
namespace {

constexpr uint64_t kDropSize = 4 * kMiB;

}  // namespace

void SpareKeeper::Look(uint64_t used_bytes, uint64_t spare_bytes_max) {
  allowance_ = std::min(peak_.With(used_bytes, loop_.now()) - used_bytes, spare_bytes_max);
  keeping_ = spare_bytes_max > 0;
  disk_.SetKeeping(keeping_);
  DropExcess();
}

// A discard can cost the device as much as a write, so it waits its turn like a step of a merge.
void SpareKeeper::DropExcess() {
  if (disk_.spare_bytes() <= allowance_ || std::exchange(dropping_, true)) return;
  gate_.Pass(DiskGate::kMerge, [this] {
    gate_.OnStepBegun(DiskGate::kMerge);
    offloader_.Run(
        executor_, [this] { return disk_.FreeSome(kDropSize); },
        [this](const absl::Status& status) {
          if (!status.ok()) spdlog::warn("a spare file stays: {}", std::string(status.message()));
          gate_.OnStepEnded(DiskGate::kMerge);
          dropping_ = false;
          DropExcess();
        });
  });
}

}  // namespace weir::replica
