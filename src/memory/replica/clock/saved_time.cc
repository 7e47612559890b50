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

  void PutTo(Writer& out) const { run == 0 ? out(version, time) : out(version, time, run); }
  [[nodiscard]] bool GetFrom(Reader& in) { return in(version, time) && (in.done() || in(run)); }
};

}  // namespace

absl::StatusOr<std::optional<Duration>> LoadSteadyTime(io::Disk& disk, uint64_t last_run) {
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
  return Duration(stored.time.value);
}

absl::Status SaveSteadyTime(io::Disk& disk, Duration time, uint32_t level, uint64_t run) {
  const Stored stored{.time = static_cast<uint64_t>(time.count()),
                      .run = level < kSavedTimeLevel ? run : 0};
  return io::SaveSmallFile(disk, kFileName, Encoded(stored));
}

}  // namespace weir::replica
