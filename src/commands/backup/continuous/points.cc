#include "commands/backup/continuous/points.h"

#include <spdlog/spdlog.h>

#include "common/base/hash.h"

namespace weir::backup {
namespace {

// A restore needs none of the files. A process that is further behind skips some points.
constexpr size_t kKeptCount = 10min / Points::kPeriod;

}  // namespace

Points::Points(const Folder& folder, const std::string& share, UnixMs reached, const Target& target,
               WorkerPool& worker_pool)
    : folder_(folder),
      share_(share),
      reached_(reached),
      worker_pool_(worker_pool),
      session_(target, worker_pool) {}

absl::StatusOr<Point> Points::Take() {
  const std::lock_guard lock(mutex_);
  while (true) {
    absl::StatusOr<Point> point = TryToTake();
    if (!absl::IsAlreadyExists(point.status())) return point;
  }
}

absl::StatusOr<Point> Points::TryToTake() {
  const auto files = List();
  WEIR_TRY(files.status());
  UnixMs previous = 0;
  if (!files->empty()) {
    // Nobody can follow a damaged point, so it only needs to be passed.
    const absl::StatusOr<Point> newest = folder_.Read<Point>(names::PointAfter(files->back()));
    if (!IsDamage(newest.status())) WEIR_TRY(newest.status());
    previous = newest.ok() ? newest->time : std::max(WallTime(), files->back() + 1);
  }
  absl::StatusOr<std::string> cursor = session_.OpenFeed();
  WEIR_TRY(cursor.status());
  // That may have taken so long that the file which would bar this one is gone again.
  const auto files_now = List();
  WEIR_TRY(files_now.status());
  if (*files_now != *files) return absl::AlreadyExistsError("another point came first");
  Point point{std::max({WallTime(), previous + 1, reached_ + 1}), *std::move(cursor)};
  WEIR_TRY(folder_.WriteOnce(names::PointAfter(previous),
                             fmt::format("{}/draft-{}", names::kPoints, share_), Encoded(point)));
  if (point.time > WallTime() + kPeriod / 1ms) {
    spdlog::warn("the last point has the time {}, so some clock is or was wrong",
                 FormatTime(point.time));
  }
  for (size_t index = 0; index + kKeptCount < files->size(); ++index) {
    if (const UnixMs file = (*files)[index]; file != 0)
      WEIR_TRY(folder_.Remove(names::PointAfter(file)));
  }
  return point;
}

// Each point holds all writes for a moment. So the process that took the last one takes the next,
// and the others wait longer, each by a time of its own.
absl::Status Points::KeepTaking() {
  const Duration delay = 500ms + 1ms * (Hash(share_) % 1500);
  UnixMs newest = 0;
  bool is_own = true;
  for (Instant due = Now() + kPeriod;;) {
    const auto files = List();
    WEIR_TRY(files.status());
    if (!files->empty() && std::exchange(newest, files->back()) != files->back()) {
      due = Now() + kPeriod + (std::exchange(is_own, false) ? 0ms : delay);
    }
    if (Now() < due) {
      WEIR_TRY(worker_pool_.Sleep(kTickPeriod));
    } else {
      WEIR_TRY(Take().status());
      is_own = true;
    }
  }
}

absl::StatusOr<std::optional<Point>> Points::After(UnixMs time) {
  const auto files = List();
  WEIR_TRY(files.status());
  for (auto file = std::ranges::lower_bound(*files, time); file != files->end(); ++file) {
    absl::StatusOr<Point> point = folder_.Read<Point>(names::PointAfter(*file));
    if (const auto begun = folder_.ReadTime(names::PointAfter(*file)); point.ok() && begun.ok())
      point->clock = std::min<UnixMs>(point->time, *begun / 1ms + 1);
    if (!absl::IsNotFound(point.status()) && !IsDamage(point.status())) return point;
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<UnixMs>> Points::List() {
  const std::lock_guard lock(sightings_mutex_);
  const Instant began = Now();
  auto files = folder_.ListTimes(names::kPoints, names::ParsePointAfter);
  if (files.ok()) sightings_.Note(*files, began, Now());
  return files;
}

std::optional<Instant> Points::LastAbsent(UnixMs point) {
  const std::lock_guard lock(sightings_mutex_);
  return sightings_.LastAbsent(point);
}

absl::StatusOr<UnixMs> Points::RecentAfter(UnixMs point, Duration time) {
  // One that was just taken has yet to be seen.
  WEIR_TRY(List().status());
  const std::lock_guard lock(sightings_mutex_);
  return sightings_.RecentAfter(point, time);
}

uint64_t Points::count() {
  const std::lock_guard lock(sightings_mutex_);
  return sightings_.count();
}

}  // namespace weir::backup
