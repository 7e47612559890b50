#include "commands/bench/workload.h"

#include <algorithm>

namespace weir::bench {
namespace {

constexpr uint32_t kHotKeys = 4;  // In all; but every thread needs one of its own.
constexpr int kDrawCountMax = 8;
// Of the keys, and of the operations outside the surge.
constexpr double kQuietShare = 0.01;
// Lies in the middle of the other ids, and so inside one of their ranges.
constexpr const char* kSurgePrefix = "7777-";

// As long as a key would stay until it is deleted.
std::chrono::milliseconds TimeToLive(const Shape& shape) {
  if (!shape.expiring) return 0ms;
  const double seconds = static_cast<double>(shape.keys) / (shape.rate * shape.new_share);
  return std::max(2000ms, std::chrono::milliseconds(static_cast<int64_t>(1000 * seconds)));
}

// Lasts through some twenty seconds in which one key's delete cannot end.
uint64_t LingeringKeys(const Settings& settings) {
  constexpr double kMost = 1 << 22;
  if (settings.closed_loop) return kMost;
  return std::clamp(10 * settings.shape.rate / settings.all_threads(), 1024.0, kMost);
}

// A key's writes share a connection, so a limited pipeline needs enough keys to carry their rate.
uint32_t HotKeys(const Settings& settings, uint32_t index) {
  constexpr double kMost = 1024;
  const Shape& shape = settings.shape;
  if (shape.hot_share == 0) return 0;
  const uint32_t threads = settings.all_threads();
  const double in_flight = settings.closed_loop ? static_cast<double>(settings.window)
                                                : shape.rate / threads * (4 * kWriteWaitMax / 1.0s);
  const double needed = shape.pipeline > 0 ? shape.hot_share * in_flight / shape.pipeline : 0;
  return std::max((kHotKeys + index) / threads, 1 + static_cast<uint32_t>(std::min(needed, kMost)));
}

}  // namespace

Workload::Workload(const Settings& settings, RunId run, uint32_t thread)
    : shape_(settings.shape), random_(Scramble(run.seed + thread)) {
  const uint32_t threads = settings.all_threads();
  const uint32_t index = (settings.part - 1) * settings.threads + thread;
  Trips::Options options = {
      .origin = run.seed + 2 * thread * Trips::kOriginSpacing,
      .epoch_s = run.epoch_s,
      .live_keys = (shape_.keys + index) / threads,
      .hot_keys = HotKeys(settings, index),
      .lingering_keys = LingeringKeys(settings),
      .ttl = TimeToLive(shape_),
  };
  populations_.emplace_back(shape_, options);
  if (shape_.surge_share == 0) return;

  options.origin += Trips::kOriginSpacing;
  options.id_prefix = kSurgePrefix;
  options.live_keys =
      std::max<uint64_t>(options.live_keys * kQuietShare, kLiveTripsMin * shape_.trip_keys);
  options.hot_keys = 0;
  populations_.emplace_back(shape_, options);
}

bool Workload::Issue(Kind kind, Instant due, bool surging, Driver& driver) {
  Trips& trips = PickPopulation(surging);
  Request request = {.kind = kind, .trips = &trips, .due = due};
  if (kind == kLookup) {
    request.key = PickLookup(trips);
  } else if (kind == kScan) {
    const bool recent = random_.Below(2) == 0;
    request.key =
        trips.InWholeTrip(recent ? trips.PickRecent(random_) : trips.PickUniform(random_));
    request.reverse = random_.Below(4) == 0;
  } else {
    const double draw = random_.Fraction() - shape_.new_share;
    if (draw < 0) return IssueNewKey(trips, due, driver);
    request.key = draw < HotShare(trips) ? trips.PickHot(random_) : PickStatus(trips);
  }
  driver.Issue(request);
  return true;
}

Trips& Workload::PickPopulation(bool surging) {
  if (shape_.surge_share == 0) return populations_.front();
  const double share = surging ? shape_.surge_share : kQuietShare;
  return random_.Fraction() < share ? populations_.back() : populations_.front();
}

KeyNumber Workload::PickLookup(Trips& trips) {
  double draw = random_.Fraction();
  const auto within = [&draw](double share) { return (draw -= share) < 0; };
  if (within(shape_.uniform_share)) return trips.PickUniform(random_);
  if (within(HotShare(trips))) return trips.PickHot(random_);
  if (within(shape_.deleted_share)) return trips.PickDeleted(random_);
  if (within(shape_.unwritten_share)) return Trips::PickUnwritten(random_);
  return trips.PickRecent(random_);
}

// A pool does not order writes, so its users seldom have two of one key in flight.
KeyNumber Workload::PickStatus(Trips& trips) {
  for (int left = shape_.pipeline > 0 ? kDrawCountMax : 1;;) {
    const KeyNumber key = trips.PickRecentStatus(random_);
    if (--left == 0 || trips.checker().AtRest(trips.SlotOf(key))) return key;
  }
}

bool Workload::IssueNewKey(Trips& trips, Instant due, Driver& driver) {
  if (!undeleted_.empty()) {
    undeleted_.front().due = due;
    driver.Issue(undeleted_.front());
    undeleted_.pop_front();
  }
  if (!trips.Advance()) return false;
  trips.OnNewKey(due);
  driver.Issue({.kind = kWrite, .trips = &trips, .key = trips.newest(), .due = due});
  if (trips.TtlOf(trips.last_deleted()) > 0ms) return true;
  driver.Issue({.kind = kDelete, .trips = &trips, .key = trips.last_deleted(), .due = due});
  return true;
}

}  // namespace weir::bench
