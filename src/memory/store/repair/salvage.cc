#include "memory/store/repair/salvage.h"

#include <ranges>

#include "common/base/check.h"
#include "memory/store/scan/run_cursor.h"

namespace weir::store {
namespace {

// Beyond this, one key's versions are sent only for pins, and beyond twice as much not at all.
constexpr size_t kVersionsSizeMax = 4 * kMiB;

struct RunReader {
  RunReader(const Run& run, Position older_max)
      : cursor(run.files(), Access::kSalvage), cut(run.cut()), older_max(older_max) {}

  // Null at the end, and after damage.
  const Record* record() const {
    return !stopped && cursor.valid() && cut.Spares(cursor.record().key) ? &cursor.record()
                                                                         : nullptr;
  }
  bool MayHide(std::string_view key) const {
    return in_doubt && cut.Spares(key) && cursor.file().MayHold(key);
  }

  RunCursor cursor;
  const Cut& cut;
  const Position older_max;  // The highest version in older runs. All its own are above that.
  bool stopped = false;
  bool in_doubt = false;  // It has stopped at the interval's start.
};

// Merges the runs' keys.
class Salvager {
 public:
  Salvager(const FileSet& files, const SalvageQuery& query)
      : query_(query), timeline_(*files.timeline) {
    salvage_.served = salvage_.allowed = Intersect(files.retention, query.retention);
    Position older_max = 0;
    for (const RunPtr& run : std::views::reverse(files.runs)) {
      if (run->cut().Spares(query.interval.start)) runs_.emplace_front(*run, older_max);
      for (const FilePtr& file : run->files()) {
        older_max = std::max(older_max, file->stats().version_max);
      }
    }
  }

  absl::StatusOr<std::string> Read() {
    const std::string& start = query_.interval.start;
    for (RunReader& run : runs_) WEIR_TRY(Moved(run, run.cursor.Seek(start, kNewest), start));
    while (const Record* least = Least()) {
      const std::string key(least->key);
      if (passed_ >= kChunkSize) {
        salvage_.next = key;
        break;
      }
      WEIR_TRY(TakeKey(key));
    }
    salvage_.keys = keys_.view();
    return Encoded(salvage_);
  }

 private:
  absl::Status TakeKey(const std::string& key) {
    Buffer versions;
    Position newer = kNewest;
    bool sure = true;
    for (RunReader& run : runs_) {
      for (const Record* record; (record = run.record()) && record->key == key;) {
        passed_ += BlockBuilder::UsualSize(*record);
        if (record->version <= query_.version_max) {
          LimitVersions(versions.size(), newer);
          // The requester may have forgotten a clear that has nothing left to hide there.
          if (Sees(salvage_.served, record->version,
                   std::min(newer, timeline_.ClearedAt(*record)))) {
            Encode(versions, SalvagedVersion{record->version, record->value, record->deadline});
          }
        }
        newer = record->version;
        WEIR_TRY(Moved(run, run.cursor.Next(), key));
      }
      sure = sure && !(run.MayHide(key) && Sees(salvage_.served, run.older_max + 1, newer));
    }
    // Beside damage, it is news that a key is surely absent.
    if (Reaches(key) && (!versions.empty() || !salvage_.doubts.empty())) {
      Encode(keys_, SalvagedKey{key, sure, versions.view()});
    }
    return absl::OkStatus();
  }

  void LimitVersions(size_t size, Position newer) {
    Retention& served = salvage_.served;
    if (size >= kVersionsSizeMax) served.floor = std::max(served.floor, newer);
    if (size >= 2 * kVersionsSizeMax) {
      std::erase_if(served.pins, [&](Position pin) { return pin < newer; });
    }
  }

  // The run's cursor was on its way to a version of `wanted`, or to a later key.
  absl::Status Moved(RunReader& run, const absl::Status& status, const std::string& wanted) {
    if (!absl::IsDataLoss(status)) return status;
    run.stopped = true;
    std::string end = std::max(run.cursor.BlockStart(), wanted);
    if (!run.cut.Spares(end)) return absl::OkStatus();
    if (end == query_.interval.start) {
      end = run.cursor.BlockEnd();
      if (end <= query_.interval.start) return status;
      const SortedFile& file = run.cursor.file();
      run.in_doubt = true;
      salvage_.doubts.push_back(
          {run.older_max, file.stands_in() ? kNewest : file.stats().version_max});
    }
    if (Reaches(end)) salvage_.next = end;
    return absl::OkStatus();
  }

  bool Reaches(std::string_view key) const {
    return query_.interval.Contains(key) && (!salvage_.next || key < *salvage_.next);
  }

  // A record of the next key; null at the end.
  const Record* Least() const {
    const Record* least = nullptr;
    for (const RunReader& run : runs_) {
      const Record* record = run.record();
      if (record != nullptr && (least == nullptr || record->key < least->key)) least = record;
    }
    return least != nullptr && Reaches(least->key) ? least : nullptr;
  }

  const SalvageQuery& query_;
  const Timeline& timeline_;
  std::deque<RunReader> runs_;  // Newest first.
  size_t passed_ = 0;
  Buffer keys_;
  Salvage salvage_;
};

}  // namespace

absl::StatusOr<std::string> ReadSalvage(const FileSet& files, const SalvageQuery& query) {
  return Salvager(files, query).Read();
}

}  // namespace weir::store
