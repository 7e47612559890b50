#include "commands/backup/continuous/base_copy.h"

#include <spdlog/spdlog.h>

#include "commands/backup/continuous/catalog.h"
#include "common/base/counter.h"
#include "common/base/units.h"

namespace weir::backup {
namespace {

// So much work is lost if the process is killed.
constexpr Duration kFileTime = 5s;

Counter base_bytes("weir_backup_base_bytes_total", "Bytes of rows that were copied into bases.");

}  // namespace

class BaseCopy::Job {
 public:
  explicit Job(BaseCopy& copy) : copy_(copy) {}

  absl::Status Run() {
    Session session(copy_.setting_.target, copy_.worker_pool_);
    for (size_t index = 0; (index = copy_.next_section_++) < copy_.sections_.size();) {
      WEIR_TRY(CopySection(session, index));
      unread_[index].reset();
    }
    return Commit();
  }

 private:
  // A page does not say which history it is of, but the points do. So it counts only while they are
  // being taken; if it is later undone with its history, the feed expires.
  bool HasRecentPoint() const {
    const std::optional<Instant> absent = copy_.setting_.points.LastAbsent(kEndOfTime);
    return absent && Now() - *absent <= Catalog::kLossMax;
  }

  absl::Status CopySection(Session& session, size_t index) {
    Bounds rest = copy_.sections_[index];
    const absl::Status too_late = absl::AbortedError("the page must be read again");
    const auto on_page = [&](std::string_view page, std::span<const wire::StoredRow> rows) {
      if (!HasRecentPoint()) return absl::Status(too_late);
      rest.start = std::string(rows.back().key) + '\0';
      unread_[index] = rest;
      return Save(page);
    };
    while (true) {
      while (!HasRecentPoint()) WEIR_TRY(copy_.worker_pool_.Sleep(kTickPeriod));
      absl::Status read = session.Read(rest, /*snapshot=*/0, on_page);
      if (read.ok() ? HasRecentPoint() : read != too_late) return read;
    }
  }

  absl::Status Save(std::string_view page) {
    if (!file_) {
      number_ = ++copy_.last_file_;
      auto file = copy_.setting_.folder.Create(names::BaseRows(copy_.generation_, number_));
      WEIR_TRY(file.status());
      file_ = *std::move(file);
      due_ = Now() + kFileTime;
    }
    WEIR_TRY(file_->Add(Pack(0, page)));
    base_bytes.Add(page.size());
    const Duration pause = copy_.limit_.Charge(page.size());
    if (Now() + pause >= due_) WEIR_TRY(Commit());
    return copy_.worker_pool_.Sleep(pause);
  }

  absl::Status Commit() {
    const std::unique_ptr<BlockFile> file = std::move(file_);
    if (!file) return absl::OkStatus();
    WEIR_TRY(file->Commit());

    const std::lock_guard lock(copy_.mutex_);
    BaseRecord& record = copy_.record_;
    record.files.push_back(number_);
    record.rows_size += file->rows_size();
    for (auto& [index, keys] : std::exchange(unread_, {})) copy_.unread_[index] = std::move(keys);
    record.unread.clear();
    for (const std::optional<Bounds>& keys : copy_.unread_) {
      if (keys) record.unread.push_back(*keys);
    }
    return copy_.setting_.folder.Write(names::Base(copy_.generation_), record);
  }

  BaseCopy& copy_;
  std::unique_ptr<BlockFile> file_;
  uint64_t number_ = 0;
  Instant due_;
  std::map<size_t, std::optional<Bounds>> unread_;  // Of its sections, once the file counts.
};

BaseCopy::BaseCopy(const Setting& setting, std::string generation, BaseRecord record)
    : setting_(setting),
      generation_(std::move(generation)),
      sections_(record.unread),
      last_file_(record.files.empty() ? 0 : std::ranges::max(record.files)),
      limit_(setting.rate),
      record_(std::move(record)),
      unread_(sections_.begin(), sections_.end()) {
  if (record_.whole_from != 0) return;
  thread_ = std::jthread([this] {
    const absl::Status status = Run();
    const std::lock_guard lock(mutex_);
    status_ = status;
  });
}

absl::StatusOr<BaseCopy::State> BaseCopy::state() {
  const std::lock_guard lock(mutex_);
  WEIR_TRY(status_);
  return State{record_.whole_from, record_.rows_size};
}

absl::Status BaseCopy::Run() {
  WEIR_TRY(worker_pool_.Run(
      std::min(setting_.job_count, sections_.size()),
      [this](size_t /*number*/) { return Job(*this).Run(); }, [] {}));
  // A page may show writes from after any point that exists so far.
  const absl::StatusOr<Point> point = setting_.points.Take();
  WEIR_TRY(point.status());

  const std::lock_guard lock(mutex_);
  BaseRecord finished = record_;
  finished.unread.clear();
  finished.whole_from = point->time;
  WEIR_TRY(setting_.folder.Write(names::Base(generation_), finished));
  record_ = std::move(finished);
  spdlog::info("the base is finished, with {} of rows; it serves the points from {} on",
               FormatSize(record_.rows_size), FormatTime(point->time));
  return absl::OkStatus();
}

}  // namespace weir::backup
