#include "commands/backup/continuous/recorder.h"

#include <spdlog/spdlog.h>

#include "commands/backup/continuous/cut.h"
#include "common/base/counter.h"
#include "common/base/units.h"

namespace weir::backup {
namespace {

// A restore reads all changes since the base, and a base costs a read of all keys.
constexpr uint64_t kChangesPerBase = 4;
constexpr uint64_t kSmallBaseSize = 64 * kMiB;
// More evens out busy ranges, and fewer makes longer sorted runs.
constexpr size_t kStretchesPerJob = 4;
// Shares that are stopped within this time of each other save each other's last points.
constexpr Duration kLingerTime = 2s;
constexpr Duration kWarningPeriod = 1min;
// A share looks for its files again after this many times as long as that took.
constexpr int kRestPerListing = 100;

Counter change_bytes("weir_backup_change_bytes_total", "Bytes of changes that were saved.");
Counter gaps("weir_backup_gaps_total", "Times that the feed no longer had the changes to save.");

// Joins neighbours until there are that many at most.
std::vector<Bounds> Stretches(const std::vector<Bounds>& ranges, size_t count_max) {
  const size_t count = std::min(ranges.size(), count_max);
  std::vector<Bounds> stretches(count);
  for (size_t index = 0; index < count; ++index) {
    stretches[index] = {ranges[index * ranges.size() / count].start,
                        ranges[(index + 1) * ranges.size() / count - 1].end};
  }
  return stretches;
}

// Of a point from before this process, only its time tells. That can only add to the lag.
Instant InstantOfInherited(UnixMs point) {
  const UnixMs now = WallTime();
  return Now() - 1ms * static_cast<int64_t>(point == 0 ? 0 : now - std::min(now, point));
}

}  // namespace

Recorder::Recorder(const Folder& folder, const Target& target, const Options& options,
                   Points& points, WorkerPool& worker_pool, UnixMs whole_until)
    : folder_(folder),
      target_(target),
      options_(options),
      points_(points),
      worker_pool_(worker_pool),
      share_(names::Share(options.keys)),
      whole_until_(whole_until),
      reach_{whole_until},
      reached_at_(InstantOfInherited(whole_until)),
      ages_(folder, share_) {
  while (sessions_.size() < target.ReaderCount(options.jobs)) {
    sessions_.emplace_back(target, worker_pool);
    sorters_.emplace_back();
  }
}

absl::Status Recorder::Run(absl::FunctionRef<bool()> is_stopping) {
  NoteReach();
  WEIR_TRY(Resume());
  for (Instant lingers_until = Instant::max();;) {
    WEIR_TRY(RecordBase());
    const BaseRecord& base = base_->record();
    const bool is_whole = base.whole_from != 0 && record_.point >= base.whole_from;
    if (is_whole) WEIR_TRY(NoteWhole());
    const absl::StatusOr<bool> has_lost = HasLostFiles();
    if (!has_lost.ok()) {
      // The file may be whole or not. A base that leaves no gap serves in either case.
      const std::string why(has_lost.status().message());
      spdlog::warn("cannot check the folder's files: {}", why);
      if (is_whole && !is_stopping()) {
        WEIR_TRY(StartGeneration({record_.point, record_.cursor}, why));
        continue;
      }
    } else if (*has_lost) {
      spdlog::warn("files have gone, so the latest points wait for a new base");
      if (is_whole) {
        WEIR_TRY(StartAnew("some of the folder's files are missing"));
        continue;
      }
    }
    if (is_whole && !is_stopping()) WEIR_TRY(RenewBaseIfDue(base));
    // Asked first, as one may save the point and end at any moment.
    const absl::StatusOr<bool> goes_on = has_saved_last() ? folder_.AnyShareRuns(share_) : true;
    WEIR_TRY(goes_on.status());
    if (reach_.point != whole_until_) NoteReach();
    if (!*goes_on) return absl::OkStatus();
    if (!has_taken_last() && is_stopping()) {
      const absl::StatusOr<Point> point = points_.Take();
      WEIR_TRY(point.status());
      last_ = point->time;
      lingers_until = Now() + kLingerTime;
    }
    const bool may_end = Now() >= lingers_until && !folder_.IsLastPointAnnounced();
    const absl::StatusOr<std::optional<Point>> found = points_.After(record_.point);
    WEIR_TRY(found.status());
    const std::optional<Point>& next = *found;
    if (!next && can_restore_last() && may_end) return absl::OkStatus();
    WEIR_TRY(next ? AdvanceTo(*next) : worker_pool_.Sleep(kTickPeriod));
  }
}

absl::Status Recorder::Resume() {
  absl::StatusOr<ShareRecord> record = folder_.Read<ShareRecord>(names::Progress(share_));
  if (absl::IsNotFound(record.status())) return StartAnew("the folder has none of these keys");
  absl::StatusOr<BaseRecord> base = BaseRecord{};
  if (record.ok()) {
    record_ = *record;
    WEIR_TRY(RemoveUnrecordedGenerations());
    base = folder_.Read<BaseRecord>(names::Base(Generation()));
  }
  const absl::Status flaw = record.ok() ? base.status() : record.status();
  if (IsDamage(flaw) || absl::IsNotFound(flaw)) return StartAnew(std::string(flaw.message()));
  WEIR_TRY(flaw);
  if (base->whole_from != 0 && record_.point >= base->whole_from && record_.point > whole_until_) {
    return StartAnew("some of the folder's files are missing");
  }

  spdlog::info("carrying on from {}", FormatTime(record_.point));
  WEIR_TRY(CopyBase(*std::move(base)));
  return points_.Take().status();
}

// A process may have ended between a generation's first record and the progress that names it.
absl::Status Recorder::RemoveUnrecordedGenerations() {
  const auto generations = folder_.ListTimes(share_, names::ParseGeneration);
  WEIR_TRY(generations.status());
  for (const UnixMs start : *generations) {
    if (start <= record_.generation) continue;
    const std::string generation = names::Generation(share_, start);
    const auto changes = folder_.List(generation);
    WEIR_TRY(changes.status());
    if (std::ranges::none_of(*changes, [](const std::string& name) {
          return names::ParseChanges(name).has_value();
        })) {
      WEIR_TRY(folder_.Remove(generation));
    }
  }
  return absl::OkStatus();
}

absl::Status Recorder::StartAnew(std::string_view reason) {
  base_.reset();
  const absl::StatusOr<Point> point = points_.Take();
  WEIR_TRY(point.status());
  return StartGeneration(*point, reason);
}

absl::Status Recorder::StartGeneration(const Point& point, std::string_view reason) {
  spdlog::info("starting a new base at {}: {}", FormatTime(point.time), reason);
  const absl::StatusOr<Cut> cut = Cut::Parse(point.cursor);
  WEIR_TRY(cut.status());
  const UnixMs follows = record_.point != 0 ? record_.point : whole_until_;
  record_.keys = options_.keys;
  record_.generation = point.time;
  record_.changes_size = 0;
  BaseRecord base{.cluster_id = target_.cluster_id,
                  .keys = options_.keys,
                  .unread = cut->RangesOf(options_.keys),
                  .follows = follows};
  WEIR_TRY(folder_.MakeFolder(Generation()));
  WEIR_TRY(folder_.Write(names::Base(Generation()), base));
  WEIR_TRY(SaveProgress(point));
  return CopyBase(std::move(base));
}

// By default, all shares together read as fast as a dump.
absl::Status Recorder::CopyBase(BaseRecord base) {
  base_.reset();
  WEIR_TRY(folder_.RemoveLeftOvers(Generation(), base));
  const absl::StatusOr<Cut> cut = Cut::Parse(record_.cursor);
  WEIR_TRY(cut.status());
  const uint64_t rate =
      options_.rate.value_or(kDumpRatePerMemoryNode * target_.memory_node_count *
                             cut->RangesOf(options_.keys).size() / cut->RangesOf({}).size());
  base_ = std::make_unique<BaseCopy>(
      BaseCopy::Setting{folder_, target_, points_, sessions_.size(), rate}, Generation(),
      std::move(base));
  return absl::OkStatus();
}

absl::Status Recorder::RecordBase() {
  const absl::StatusOr<bool> counts =
      base_->RecordUpTo({record_.point, record_.cursor}, sessions_.front());
  if (!counts.ok() || *counts) return counts.status();
  spdlog::warn("the feed does not lead from the base's latest pages to {}, so they are read again",
               FormatTime(record_.point));
  return CopyBase(base_->record());
}

absl::Status Recorder::AdvanceTo(const Point& point) {
  const absl::StatusOr<bool> saved = SaveChanges(point);
  WEIR_TRY(saved.status());
  if (!*saved) {
    gaps.Add();
    spdlog::warn(
        "the feed has EXPIRED: the cluster no longer has all changes since {}. No later point can "
        "be restored until a new base is finished",
        FormatTime(record_.point));
    return StartAnew("the feed has expired");
  }
  const bool was_whole = whole_until_ == record_.point;
  WEIR_TRY(SaveProgress(point));
  return was_whole ? NoteWhole() : absl::OkStatus();
}

absl::Status Recorder::NoteWhole() {
  if (std::exchange(whole_until_, record_.point) == record_.point) return absl::OkStatus();
  NoteReach();
  return ages_.Note(record_.point, Now());
}

absl::StatusOr<bool> Recorder::HasLostFiles() {
  const Instant began = Now();
  if (began < next_listing_) return false;
  const absl::StatusOr<UnixMs> last = Catalog::ListLastPoint(folder_, share_, whole_until_);
  next_listing_ = began + std::max(Points::kPeriod, kRestPerListing * (Now() - began));
  WEIR_TRY(last.status());
  return std::exchange(whole_until_, *last) != *last;
}

// Trouble with the files of others must not stop this share.
void Recorder::NoteReach() {
  const absl::StatusOr<Catalog::Reach> reach =
      Catalog::FindReach(folder_, options_.keys, whole_until_, /*lists=*/has_taken_last());
  if (reach.ok()) {
    if (reach->point < reach_.point)
      reached_at_ = std::min(reached_at_.load(), InstantOfInherited(reach->point));
    reached_at_ = points_.LastAbsent(reach->point).value_or(reached_at_);
    reach_ = *reach;
  } else {
    reach_.laggard = fmt::format("some keys ({})", std::string(reach.status().message()));
  }
  if (reach_.laggard.empty() || lag() <= Catalog::kLossMax || Now() < next_warning_) return;
  next_warning_ = Now() + kWarningPeriod;
  spdlog::warn("the latest points cannot be restored, as {}", BlameLaggard());
}

std::string Recorder::BlameLaggard() const {
  if (reach_.laggard.empty()) return "some of its files are damaged or missing";
  return fmt::format(
      "the backup of {} is behind, or has lost files. See that it runs, or remove its folder if it "
      "is not wanted",
      reach_.laggard);
}

absl::Status Recorder::SaveProgress(const Point& point) {
  const absl::StatusOr<UnixMs> recent_after = points_.RecentAfter(point.time, Catalog::kLossMax);
  WEIR_TRY(recent_after.status());
  record_.recent_after = *recent_after;
  record_.point = point.time;
  record_.cursor = point.cursor;
  return folder_.Write(names::Progress(share_), record_);
}

// False if the feed no longer has them.
absl::StatusOr<bool> Recorder::SaveChanges(const Point& point) {
  const auto file =
      folder_.Create(names::Changes(Generation(), {record_.point, point.time}), point.clock);
  WEIR_TRY(file.status());
  const absl::StatusOr<Cut> from = Cut::Parse(record_.cursor);
  WEIR_TRY(from.status());
  const absl::StatusOr<Cut> to = Cut::Parse(point.cursor);
  WEIR_TRY(to.status());
  const std::vector<Bounds> stretches =
      Stretches(from->RangesOf(options_.keys), kStretchesPerJob * sessions_.size());
  std::atomic<size_t> next = 0;
  std::atomic<bool> expired = false;
  const auto work = [&](size_t job) {
    ChangeSorter& sorter = sorters_[job];
    sorter.WriteTo(**file);
    for (size_t index = 0; !expired && (index = next++) < stretches.size();) {
      const absl::StatusOr<bool> read = from->ReadUpTo(*to, stretches[index], sessions_[job],
                                                       sorter, [this] { return points_.count(); });
      WEIR_TRY(read.status());
      if (!*read) expired = true;
      WEIR_TRY(sorter.Flush());
    }
    return absl::OkStatus();
  };
  WEIR_TRY(worker_pool_.Run(std::min(sessions_.size(), stretches.size()), work, [] {}));
  if (expired) return false;
  WEIR_TRY((*file)->Commit());
  record_.changes_size += (*file)->rows_size();
  change_bytes.Add((*file)->rows_size());
  return true;
}

absl::Status Recorder::RenewBaseIfDue(const BaseRecord& base) {
  const bool is_old = 1ms * (record_.point - record_.generation) >= options_.base_period ||
                      ages_.LastOlderThan(options_.base_period) >= record_.generation;
  if (!is_old &&
      record_.changes_size < kChangesPerBase * std::max(base.rows_size, kSmallBaseSize)) {
    return absl::OkStatus();
  }
  return StartGeneration(
      {record_.point, record_.cursor},
      is_old ? "--base-period has passed"
             : FormatSize(record_.changes_size) + " have changed since the last one");
}

}  // namespace weir::backup
