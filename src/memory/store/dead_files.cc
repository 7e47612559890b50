#include "memory/store/dead_files.h"

#include <algorithm>
#include <ranges>

#include "common/base/counter.h"
#include "memory/store/merge/samples.h"

namespace weir::store {
namespace {

Counter dropped("weir_store_dropped_bytes_total",
                "Bytes of files that were freed unread, as all their keys had expired or been "
                "deleted by range.");

bool AnyFile(const FileSet& files, const Bounds& keys, auto predicate) {
  return std::ranges::any_of(files.runs, [&](const RunPtr& run) {
    const Bounds part = run->bounds().Intersect(keys);
    return !part.empty() && std::ranges::any_of(run->files(), [&](const FilePtr& file) {
      return predicate(*file) && file->Overlaps(part);
    });
  });
}

// An expired value still hides the older ones of its key. A clear hides those by itself.
bool IsDead(const SortedFile& file, const Bounds& alive, const FileSet& older, Position at) {
  const FileStats& stats = file.stats();
  const Timeline& timeline = *older.timeline;
  const Bounds keys = alive.Intersect({file.first_key(), file.last_key() + '\0'});
  const auto covers = [&](const Timeline::Clear& clear) {
    return stats.version_max < clear.version && clear.version <= at &&
           clear.keys.start <= keys.start && !clear.keys.EndsBefore(keys.end);
  };
  if (std::ranges::any_of(timeline.clears(), covers)) return true;
  return stats.expiring_count == stats.value_count &&
         timeline.ExpiredAt(stats.deadline_max) <= at &&
         !AnyFile(older, keys, [](const SortedFile&) { return true; });
}

}  // namespace

void DropDeadFiles(FileSet& files, const Retention& retention, bool may_drop_clears) {
  const std::vector<RunPtr> runs = files.runs;
  files.Remove(0, UINT64_MAX);
  files.retention = Intersect(files.retention, retention);
  for (const RunPtr& run : std::views::reverse(runs)) {
    std::vector<FilePtr> kept;
    for (const FilePtr& file : run->files()) {
      const bool is_dead = IsDead(*file, run->bounds(), files, Lowest(retention));
      is_dead ? dropped.Add(file->ref().size()) : kept.push_back(file);
    }
    if (kept.size() == run->files().size()) {
      files.Add(run);
    } else {
      files.Add(run->rank(), std::move(kept), run->cut());
    }
  }
  if (!may_drop_clears || files.timeline->clears().empty()) return;
  auto timeline = std::make_shared<Timeline>(*files.timeline);
  timeline->DropClears([&](const Timeline::Clear& clear) {
    return !AnyFile(files, clear.keys, [&](const SortedFile& file) {
      return file.stats().cleared_to < clear.version;
    });
  });
  files.timeline = std::move(timeline);
}

uint64_t EstimateEndedBytes(const FileSet& files, const Memtables& memtables,
                            const Timeline& timeline, Position at) {
  uint64_t bytes = 0;
  memtables.Sample([&](const Entry& entry, size_t count) {
    if (timeline.Hides(entry.record(), at)) bytes += count * entry.record().size();
  });
  for (const RunPtr& run : files.runs) {
    const Bounds& bounds = run->bounds();
    for (const FilePtr& file : run->files()) {
      if (timeline.clears().empty() && timeline.ExpiredAt(file->stats().deadline_min) > at)
        continue;
      Reader reader(file->stats().samples);
      for (Sample sample; reader(sample);) {
        if (timeline.Hides(sample.record(), at) && !files.timeline->Hides(sample.record(), at) &&
            bounds.Contains(sample.key)) {
          bytes += file->StoredBytes(sample.bytes);
        }
      }
    }
  }
  return bytes;
}

}  // namespace weir::store
