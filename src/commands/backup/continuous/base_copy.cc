#include "commands/backup/continuous/base_copy.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "common/base/units.h"

namespace weir::backup {
namespace {

// So much work is lost if the process is killed, and that since the last point.
constexpr Duration kFileTime = 5s;

Counter base_bytes("weir_backup_base_bytes_total", "Bytes of rows that were copied into bases.");

}  // namespace

class BaseCopy::Job {
 public:
  explicit Job(BaseCopy& copy) : copy_(copy), session_(copy.setting_.target, copy.worker_pool_) {}

  absl::Status Run() {
    for (size_t index = 0; (index = copy_.next_section_++) < copy_.sections_.size();) {
      WEIR_TRY(session_.ReadMarked(copy_.sections_[index], [&](const Session::Page& page) {
        batch_.unread[index] = page.rest;
        return Save(page);
      }));
    }
    return Commit();
  }

 private:
  absl::Status Save(const Session::Page& page) {
    if (batch_.marks.empty()) due_ = Now() + kFileTime;
    WEIR_TRY(AddMark(page.mark));
    if (!page.rows.empty()) WEIR_TRY(AddRows(page.bytes.view()));
    const Duration pause = copy_.limit_.Charge(page.bytes.size());
    if (Now() + pause >= due_) WEIR_TRY(Commit());
    return copy_.worker_pool_.Sleep(pause);
  }

  // Otherwise the log would be read once for each page.
  absl::Status AddMark(const client::FeedCursor& mark) {
    std::vector<client::FeedCursor>& marks = batch_.marks;
    if (!marks.empty() && marks.back().interval() == mark.interval()) {
      const absl::StatusOr<Session::Way> way =
          session_.FollowMark(marks.back(), mark, [this] { return copy_.setting_.points.count(); });
      WEIR_TRY(way.status());
      if (*way == Session::Way::kLeadsThere) marks.pop_back();
    }
    marks.push_back(mark);
    return absl::OkStatus();
  }

  absl::Status AddRows(std::string_view rows) {
    if (!file_) {
      batch_.file = ++copy_.last_file_;
      auto file = copy_.setting_.folder.Create(names::BaseRows(copy_.generation_, *batch_.file));
      WEIR_TRY(file.status());
      file_ = *std::move(file);
    }
    base_bytes.Add(rows.size());
    return file_->Add(Pack(0, rows));
  }

  absl::Status Commit() {
    if (const std::unique_ptr<BlockFile> file = std::move(file_)) {
      WEIR_TRY(file->Commit());
      batch_.rows_size = file->rows_size();
    }
    const std::lock_guard lock(copy_.mutex_);
    copy_.written_.push_back(std::exchange(batch_, {}));
    return absl::OkStatus();
  }

  BaseCopy& copy_;
  Session session_;
  Batch batch_;
  std::unique_ptr<BlockFile> file_;
  Instant due_;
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
    absl::StatusOr<UnixMs> read_by = Run();
    const std::lock_guard lock(mutex_);
    read_by_ = std::move(read_by);
  });
}

absl::StatusOr<UnixMs> BaseCopy::Run() {
  WEIR_TRY(worker_pool_.Run(
      std::min(setting_.job_count, sections_.size()),
      [this](size_t /*number*/) { return Job(*this).Run(); }, [] {}));
  const absl::StatusOr<Point> point = setting_.points.Take();
  WEIR_TRY(point.status());
  return point->time;
}

absl::StatusOr<bool> BaseCopy::RecordUpTo(const Point& saved, Session& session) {
  if (record_.whole_from != 0) return true;
  std::unique_lock lock(mutex_);
  WEIR_TRY(read_by_.status());
  const bool is_after_all = saved.time >= *read_by_;
  std::ranges::move(std::exchange(written_, {}), std::back_inserter(waiting_));
  lock.unlock();
  if (!is_after_all && (waiting_.empty() || blocked_at_ == saved.time)) return true;

  const absl::StatusOr<Cut> cut = Cut::Parse(saved.cursor);
  WEIR_TRY(cut.status());
  const size_t count_before = waiting_.size();
  absl::StatusOr<Session::Way> way = Session::Way::kLeadsThere;
  while (!waiting_.empty()) {
    way = FollowMarks(waiting_.front(), *cut, session);
    WEIR_TRY(way.status());
    if (*way != Session::Way::kLeadsThere) break;
    Add(waiting_.front());
    waiting_.pop_front();
  }
  if (!waiting_.empty()) blocked_at_ = saved.time;
  if (is_after_all && waiting_.empty()) record_.whole_from = saved.time;
  if (waiting_.size() < count_before || record_.whole_from != 0) WEIR_TRY(WriteRecord());
  return waiting_.empty() || (*way == Session::Way::kBeginsPast && !is_after_all);
}

absl::StatusOr<Session::Way> BaseCopy::FollowMarks(Batch& batch, const Cut& cut,
                                                   Session& session) const {
  for (; !batch.marks.empty(); batch.marks.pop_back()) {
    const client::FeedCursor& mark = batch.marks.back();
    absl::StatusOr<Session::Way> way = session.FollowMark(
        mark, cut.Narrowed(mark.interval()), [this] { return setting_.points.count(); });
    if (!way.ok() || *way != Session::Way::kLeadsThere) return way;
  }
  return Session::Way::kLeadsThere;
}

void BaseCopy::Add(const Batch& batch) {
  if (batch.file) record_.files.push_back(*batch.file);
  record_.rows_size += batch.rows_size;
  for (const auto& [index, keys] : batch.unread) unread_[index] = keys;
}

absl::Status BaseCopy::WriteRecord() {
  record_.unread.clear();
  for (const std::optional<Bounds>& keys : unread_) {
    if (keys && !keys->empty()) record_.unread.push_back(*keys);
  }
  WEIR_TRY(setting_.folder.Write(names::Base(generation_), record_));
  if (record_.whole_from != 0) {
    spdlog::info("the base is finished, with {} of rows; it serves the points from {} on",
                 FormatSize(record_.rows_size), FormatTime(record_.whole_from));
  }
  return absl::OkStatus();
}

}  // namespace weir::backup
