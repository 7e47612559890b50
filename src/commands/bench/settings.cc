#include "commands/bench/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "commands/bench/trips.h"
#include "commands/bench/values.h"
#include "common/base/check.h"
#include "weir/types.h"

namespace weir::bench {
namespace {

// Leaves a thread room to catch up. More threads would only send smaller batches, at a higher cost.
constexpr double kOperationsPerThread = 500'000;
// What an operation counts as through RESP, and there if it needs a send of its own.
constexpr double kRespWeight = 2;
constexpr double kUnbatchedWeight = 16;
constexpr double kTransferWeight = 4;
// So many bytes of a value cost as much as an operation.
constexpr double kBytesPerOperation = 2 * kKiB;
// A busy thread gains most by a long tick, and a quiet one's waits would suffer most by it.
constexpr Duration kTickMin = 200us;
constexpr Duration kTickMax = 1ms;
constexpr double kOperationsPerSForTickMax = 150'000;
constexpr uint64_t kKeysPerThreadMax = uint64_t{1} << 31;
constexpr double kRateMax = 1e9;

absl::Status Require(bool condition, const std::string& message) {
  return condition ? absl::OkStatus() : absl::InvalidArgumentError(message);
}

absl::Status Validate(const Settings& settings) {
  const Shape& shape = settings.shape;
  WEIR_TRY(Require(settings.part >= 1 && settings.part <= settings.parts && settings.parts <= 1000,
                   "--part must be I/N with 1 <= I <= N <= 1000"));
  WEIR_TRY(Require(shape.rate >= 1 && shape.rate <= kRateMax, "--rate must be from 1 to 1e9"));
  WEIR_TRY(Require(settings.duration > 0s && settings.patience > 0s,
                   "--duration and --patience must be more than 0"));
  WEIR_TRY(Require(std::max({settings.duration, settings.warm_up, settings.patience}) <= 7 * 24h,
                   "--duration, --warm-up and --patience must be at most 7 days"));
  WEIR_TRY(Require(settings.tick.value_or(0ms) <= 10ms, "--tick must be at most 10ms"));
  WEIR_TRY(Require(shape.trip_keys >= 1 && shape.trip_keys <= kTripKeysMax,
                   fmt::format("--trip-keys must be from 1 to {}", kTripKeysMax)));
  WEIR_TRY(Require(!shape.expiring || !settings.closed_loop,
                   "the shape expiring needs a rate, not a closed loop"));
  WEIR_TRY(Require(shape.connections <= 1'000'000, "--connections must be at most a million"));
  WEIR_TRY(Require(shape.batch <= shape.pipeline, "--batch needs a --pipeline that is no smaller"));
  return Require(kValueSizeMin <= shape.value_size && shape.value_size <= shape.value_size_max &&
                     shape.value_size_max <= kValueSizeMax,
                 "value sizes must be from 10 B to 1 MiB, the smaller first");
}

// Of this part, counting a scan once for each row.
double OperationsPerSecond(const Settings& settings) {
  const Shape& shape = settings.shape;
  if (shape.transfers != Shape::Transfers::kNone)
    return shape.rate / settings.parts * (kTransferWeight + shape.lookups_per_write);
  return shape.rate / settings.parts *
         (1 + shape.new_share + shape.lookups_per_write + shape.scans_per_write * shape.trip_keys);
}

Duration ChooseTick(const Settings& settings) {
  const double share = OperationsPerSecond(settings) / settings.threads / kOperationsPerSForTickMax;
  return std::max<Duration>(
      kTickMin, std::chrono::round<std::chrono::microseconds>(std::min(share, 1.0) * kTickMax));
}

uint32_t ChooseThreads(const Settings& settings, double value_size, uint32_t cores) {
  const Shape& shape = settings.shape;
  const double weight = std::max({settings.interface != "client" ? kRespWeight : 1,
                                  shape.pipeline > 0 ? kUnbatchedWeight / shape.batch : 1,
                                  value_size / kBytesPerOperation});
  const double wanted = settings.closed_loop
                            ? cores / 4.0
                            : weight * OperationsPerSecond(settings) / kOperationsPerThread;
  const uint64_t trips = shape.keys / settings.parts / shape.trip_keys;
  const double most = std::min<uint64_t>(cores / 2, trips / kLiveTripsMin);
  return std::max(std::min(std::ceil(wanted), most), 1.0);
}

}  // namespace

absl::StatusOr<Settings> Complete(Settings settings, uint32_t cores) {
  WEIR_TRY(Validate(settings));
  const Shape& shape = settings.shape;
  if (shape.batch == 0) settings.shape.batch = shape.pipeline - shape.pipeline / 2;
  const double value_size = Values(shape.value_size, shape.value_size_max).mean_size();
  if (settings.threads == 0) settings.threads = ChooseThreads(settings, value_size, cores);
  if (!settings.tick) settings.tick = ChooseTick(settings);

  const uint64_t keys_min = uint64_t{settings.all_threads()} * kLiveTripsMin * shape.trip_keys;
  WEIR_TRY(Require(shape.keys >= keys_min,
                   fmt::format("--keys must be at least {}, so that each thread has {} trips",
                               keys_min, kLiveTripsMin)));
  WEIR_TRY(Require(shape.keys / settings.all_threads() <= kKeysPerThreadMax,
                   "so many --keys need more --threads"));

  if (shape.transfers != Shape::Transfers::kNone) settings.read_back = true;
  if (settings.window == 0) settings.window = std::min(1024.0, 4 * kMiB / value_size);
  if (settings.backlog == 0) settings.backlog = std::min(262'144.0, 256 * kMiB / value_size);
  return settings;
}

}  // namespace weir::bench
