#include "memory/replica/clock/saved_time.h"

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/format_version.h"
#include "protocol/wire/clock_calls.h"

namespace weir::replica {
namespace {

constexpr uint8_t kVersion = 1;
const std::string kFileName = "node-time";

struct Stored {
  uint8_t version = kVersion;
  Fixed64 time;
  uint64_t run = 0;
  std::string_view machine_boot;
  uint64_t uptime = 0;

  void PutTo(Writer& out) const {
    out(version, time);
    if (run != 0 || !machine_boot.empty()) out(run);
    if (!machine_boot.empty()) out(machine_boot, uptime);
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    return in(version, time) && (in.done() || in(run)) && (in.done() || in(machine_boot, uptime));
  }
};

}  // namespace

absl::StatusOr<std::optional<SavedTime>> LoadSteadyTime(io::Disk& disk, uint64_t last_run,
                                                        std::string_view machine_boot) {
  const absl::StatusOr<std::string> contents = io::LoadSmallFile(disk, kFileName);
  if (absl::IsNotFound(contents.status()) || absl::IsDataLoss(contents.status())) {
    return std::nullopt;
  }
  WEIR_TRY(contents.status());
  WEIR_TRY(CheckLeadingVersion(kFileName, *contents, kVersion));
  Stored stored;
  if (!Decode(*contents, stored) || stored.time.value > wire::ReadClock::Reply::kTimeMax ||
      (stored.run != 0 && stored.run < last_run)) {
    return std::nullopt;
  }
  SavedTime saved{Duration(stored.time.value)};
  if (!machine_boot.empty() && stored.machine_boot == machine_boot && stored.uptime <= INT64_MAX)
    saved.uptime = Duration(stored.uptime);
  return saved;
}

absl::Status SaveSteadyTime(io::Disk& disk, const SavedTime& saved, uint32_t level, uint64_t run,
                            std::string_view machine_boot) {
  Stored stored{.time = static_cast<uint64_t>(saved.time.count()),
                .run = level < kSavedTimeLevel ? run : 0};
  if (saved.uptime && level >= kSavedUptimeLevel) {
    stored.machine_boot = machine_boot;
    stored.uptime = saved.uptime->count();
  }
  return io::SaveSmallFile(disk, kFileName, Encoded(stored));
}

}  // namespace weir::replica
