#include "store/rebuild.h"

#include "base/check.h"
#include "store/run_cursor.h"

namespace weir::store {
namespace {

struct Row {
  std::string_view key;
  std::string_view value;
  Position version = 0;
  WEIR_FIELDS(key, value, version)
};

struct AliveCursor : RunCursor {
  explicit AliveCursor(const Run& run) : RunCursor(run.files(), Access::kSalvage), cut(run.cut()) {}

  bool alive() const { return valid() && cut.Spares(record().key); }

  const Cut& cut;
};

// Merges the runs' keys, up to the first that damage may hide.
class Salvager {
 public:
  Salvager(const FileSet& files, const Bounds& interval) : interval_(interval) {
    for (const RunPtr& run : files.runs) {
      if (run->cut().Spares(interval.start)) cursors_.emplace_back(std::in_place, *run);
    }
  }

  absl::StatusOr<Salvage> Read(Position version_max) {
    for (std::optional<AliveCursor>& cursor : cursors_) {
      WEIR_TRY(Moved(cursor, cursor->Seek(interval_.start, kNewest), interval_.start));
    }
    if (salvage_.next == interval_.start) return damage_;
    size_t passed = 0;
    while (const Record* newest = Least()) {
      const std::string key(newest->key);
      if (passed >= kChunkSize) {
        salvage_.next = key;
        break;
      }
      if (newest->value && newest->version <= version_max) {
        Encode(rows_, Row{key, *newest->value, newest->version});
      }
      for (std::optional<AliveCursor>& cursor : cursors_) {
        while (cursor && cursor->alive() && cursor->record().key == key) {
          passed += BlockBuilder::UsualSize(cursor->record());
          if (const absl::Status status = cursor->Next(); !status.ok()) {
            WEIR_TRY(Moved(cursor, status, key + '\0'));
          }
        }
      }
    }
    salvage_.rows = rows_.view();
    return std::move(salvage_);
  }

 private:
  // The cursor was on its way to `wanted` or a later key.
  absl::Status Moved(std::optional<AliveCursor>& cursor, const absl::Status& status,
                     const std::string& wanted) {
    if (!absl::IsDataLoss(status)) return status;
    damage_ = status;
    const std::string hidden = std::max(cursor->BlockStart(), wanted);
    if (Readable(hidden) && cursor->cut.Spares(hidden)) salvage_.next = hidden;
    cursor.reset();
    return absl::OkStatus();
  }

  bool Readable(std::string_view key) const {
    return interval_.Contains(key) && (!salvage_.next || key < *salvage_.next);
  }

  // The newest record of the next key; null at the end.
  const Record* Least() const {
    const Record* least = nullptr;
    for (const std::optional<AliveCursor>& cursor : cursors_) {
      if (!cursor || !cursor->alive()) continue;
      if (least == nullptr || cursor->record().key < least->key) least = &cursor->record();
    }
    return least != nullptr && Readable(least->key) ? least : nullptr;
  }

  const Bounds& interval_;
  std::deque<std::optional<AliveCursor>> cursors_;  // Newest first.
  absl::Status damage_;
  Buffer rows_;
  Salvage salvage_;
};

}  // namespace

absl::StatusOr<Salvage> ReadSalvage(const FileSet& files, const Bounds& interval,
                                    Position version_max) {
  return Salvager(files, interval).Read(version_max);
}

RunRebuild::RunRebuild(Folder& folder, std::shared_ptr<const FileSet> files, Position position,
                       RunWriter::Setting setting)
    : folder_(folder),
      files_(std::move(files)),
      version_max_(position),
      position_(position),
      rest_(files_->bounds),
      writer_(std::make_unique<RunWriter>(folder, std::move(setting))) {}

absl::StatusOr<uint64_t> RunRebuild::AddOwn() {
  const absl::StatusOr<Salvage> salvage = ReadSalvage(*files_, *rest_, version_max_);
  WEIR_TRY(salvage.status());
  return Add(*salvage, version_max_);
}

absl::StatusOr<uint64_t> RunRebuild::Add(const Salvage& salvage, Position position) {
  const Bounds covered{rest_->start, salvage.next.value_or(rest_->end)};
  bool sound = position >= version_max_ &&
               (!salvage.next || (*salvage.next > rest_->start && rest_->Contains(*salvage.next)));
  std::vector<Row> rows;
  const bool decoded = DecodeEach<Row>(salvage.rows, [&](const Row& row) {
    sound = sound && covered.Contains(row.key) && row.version <= version_max_ &&
            (rows.empty() || rows.back().key < row.key);
    rows.push_back(row);
  });
  if (!decoded || !sound) return absl::DataLossError("The salvaged rows are malformed");

  for (const Row& row : rows) WEIR_TRY(writer_->Add({row.key, row.value, row.version}));
  position_ = std::max(position_, position);
  if (salvage.next) {
    rest_->start = *salvage.next;
  } else {
    WEIR_TRY(writer_->FinishFile());
    rest_.reset();
  }
  return salvage.rows.size();
}

Change RunRebuild::TakeChange() {
  WEIR_CHECK(!rest_);
  return {.rank_max = files_->runs.front()->rank(),
          .retention = {.floor = position_},
          .files = std::move(writer_->files())};
}

}  // namespace weir::store
