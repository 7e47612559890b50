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
  WEIR_FIELDS(version, time)
};

}  // namespace

absl::StatusOr<std::optional<Duration>> LoadSteadyTime(io::Disk& disk) {
  const absl::StatusOr<std::string> contents = io::LoadSmallFile(disk, kFileName);
  if (absl::IsNotFound(contents.status()) || absl::IsDataLoss(contents.status())) {
    return std::nullopt;
  }
  WEIR_TRY(contents.status());
  WEIR_TRY(CheckLeadingVersion(kFileName, *contents, kVersion));
  Stored stored;
  if (!Decode(*contents, stored) || stored.time.value > wire::ReadClock::Reply::kTimeMax) {
    return std::nullopt;
  }
  return Duration(stored.time.value);
}

absl::Status SaveSteadyTime(io::Disk& disk, Duration time) {
  return io::SaveSmallFile(disk, kFileName,
                           Encoded(Stored{.time = static_cast<uint64_t>(time.count())}));
}

}  // namespace weir::replica
