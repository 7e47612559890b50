#include "memory/replica/feed/log_archive.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "common/base/counter.h"

namespace weir::replica {
namespace {

// A read goes through a span's records from its start.
constexpr size_t kSpanSizeMax = 32 * kKiB;
// A reader that returns at the last moment needs some time to reach every stream.
constexpr uint64_t kGraceShare = 8;
constexpr size_t kListedCountMax = 2048;
constexpr size_t kMergedCountMax = 8192;  // A millisecond of the loop.
constexpr size_t kGivenUpStreamCountMax = 32'768;

Counter damaged_files("weir_feed_log_damaged_files_total",
                      "Files of the change feed's log that were found damaged or missing");

}  // namespace

absl::Status LogArchive::Load() {
  const auto names = disk_.List();
  WEIR_TRY(names.status());
  const std::lock_guard lock(mutex_);
  for (const std::string& name : *names) {
    const std::optional<LogFile> file = LogFile::Named(name);
    if (!file) continue;
    const PieceId id = Add({*file, Phase::kStored});
    SetDue(id, pieces_.at(id), file->kept_until);
    disk_bytes_ += file->size();
  }
  return absl::OkStatus();
}

LogArchive::PieceId LogArchive::Add(Piece piece) {
  by_start_.emplace(piece.file.stream, piece.file.start, next_id_);
  pieces_.emplace(next_id_, std::move(piece));
  return next_id_++;
}

void LogArchive::Erase(PieceId id) {
  const Piece& piece = pieces_.at(id);
  if (piece.phase >= Phase::kWriting) disk_bytes_ -= piece.file.size();
  by_start_.erase({piece.file.stream, piece.file.start, id});
  unstored_.erase({piece.range, id});
  closed_.erase(id);
  damaged_.erase(id);
  pieces_.erase(id);
}

void LogArchive::GiveUp(PieceId id) {
  if (given_up_.stream_count() == kGivenUpStreamCountMax) given_up_ = {};
  // A damaged file's positions must stay missing, should its replacement be damaged too.
  if (!damaged_.contains(id)) given_up_.Add(pieces_.at(id).file);
  Erase(id);
}

std::optional<LogArchive::PieceId> LogArchive::FindNamed(const LogFile& file) const {
  const auto end = by_start_.upper_bound({file.stream, file.start, UINT64_MAX});
  for (auto it = by_start_.lower_bound({file.stream, file.start, 0}); it != end; ++it) {
    if (pieces_.at(std::get<2>(*it)).file == file) return std::get<2>(*it);
  }
  return std::nullopt;
}

void LogArchive::NoteFailure(const LogFile& file, const absl::Status& status) {
  if (!absl::IsDataLoss(status) && !absl::IsNotFound(status)) return;
  const std::lock_guard lock(mutex_);
  const std::optional<PieceId> id = FindNamed(file);
  if (!id || pieces_.at(*id).phase != Phase::kStored || !damaged_.insert(*id).second) return;
  damaged_files.Add();
  spdlog::warn("a file of the change feed no longer counts as a copy: {}",
               std::string(status.message()));
  DropReplaced(file.stream);
}

void LogArchive::DropReplaced(log::StreamId stream) {
  if (damaged_.empty()) return;
  wire::LogCoverage sound;
  for (auto it = by_start_.lower_bound({stream, 0, 0});
       it != by_start_.end() && std::get<0>(*it) == stream; ++it) {
    const Piece& piece = pieces_.at(std::get<2>(*it));
    if (piece.phase == Phase::kStored && !damaged_.contains(std::get<2>(*it)))
      sound.Add(piece.file);
  }
  for (const PieceId id : damaged_) {
    if (Piece& piece = pieces_.at(id); sound.Missing(piece.file) == 0) SetDue(id, piece, 0);
  }
}

void LogArchive::SetDue(PieceId id, Piece& piece, UnixMs due) {
  stored_.erase({std::exchange(piece.due, due), id});
  if (piece.phase == Phase::kStored) stored_.emplace(due, id);
}

LogArchive::PieceId LogArchive::Begin(RangeId range, log::StreamId stream, Position start) {
  const std::lock_guard lock(mutex_);
  return Add({.file = {stream, start, start}, .range = range});
}

void LogArchive::Append(PieceId id, std::string_view record, const pool::Block& block) {
  const std::lock_guard lock(mutex_);
  Piece& piece = pieces_.at(id);
  LogSpan* last = piece.spans.empty() ? nullptr : &piece.spans.back();
  if (last != nullptr && last->block == block && last->records.size() < kSpanSizeMax &&
      last->records.data() + last->records.size() == record.data()) {
    last->records = {last->records.data(), last->records.size() + record.size()};
  } else {
    piece.spans.push_back({piece.file.end, record, block});
  }
  piece.file.end += record.size();
}

void LogArchive::Close(PieceId id, const Bounds& keys, uint64_t retention_ms) {
  const std::lock_guard lock(mutex_);
  Piece& piece = pieces_.at(id);
  if (piece.spans.empty()) return Erase(id);
  piece.phase = Phase::kClosed;
  piece.keys = keys;
  piece.retention_ms = retention_ms;
  closed_.insert(id);
  unstored_.emplace(piece.range, id);
}

void LogArchive::Drop(log::StreamId stream, Position from) {
  const std::lock_guard lock(mutex_);
  for (auto it = by_start_.lower_bound({stream, from, 0});
       it != by_start_.end() && std::get<0>(*it) == stream;) {
    const PieceId id = std::get<2>(*it++);
    Piece& piece = pieces_.at(id);
    piece.phase == Phase::kClosed ? GiveUp(id) : SetDue(id, piece, 0);
  }
}

bool LogArchive::NeedsJournal(RangeId range, Position position) {
  const std::lock_guard lock(mutex_);
  for (auto it = unstored_.lower_bound({range, 0}); it != unstored_.end() && it->first == range;
       ++it) {
    const Position start = pieces_.at(it->second).file.start;
    if (start < position || start == wire::FeedPlace::kSealed) return true;
  }
  return false;
}

absl::StatusOr<LogFile> LogArchive::Find(const wire::FeedPlace& place, size_t size,
                                         std::vector<LogSpan>& spans) {
  const std::lock_guard lock(mutex_);
  bool may_come = false;
  std::optional<LogFile> damaged;
  for (auto it =
           std::reverse_iterator(by_start_.upper_bound({place.stream, place.position, UINT64_MAX}));
       it != by_start_.rend() && std::get<0>(*it) == place.stream; ++it) {
    const Piece& piece = pieces_.at(std::get<2>(*it));
    may_come = may_come || piece.phase == Phase::kOpen;
    if (piece.file.end <= place.position || (piece.phase != Phase::kStored && piece.spans.empty()))
      continue;
    if (damaged_.contains(std::get<2>(*it))) {
      damaged = piece.file;
      continue;
    }
    if (!piece.spans.empty()) {
      spans.assign(
          std::prev(std::ranges::upper_bound(piece.spans, place.position, {}, &LogSpan::start)),
          std::ranges::lower_bound(piece.spans, place.position + size, {}, &LogSpan::start));
    }
    return piece.file;
  }
  if (damaged) return *damaged;
  return may_come ? absl::UnavailableError("its copy has not come that far")
                  : absl::NotFoundError("it does not keep that part of the log");
}

absl::StatusOr<Changes> LogArchive::Read(const wire::ReadFeed& read) {
  const size_t size = std::clamp<size_t>(read.to - read.from.position, 1, wire::ReadFeed::kSizeMax);
  std::vector<LogSpan> spans;
  const absl::StatusOr<LogFile> file = Find(read.from, size, spans);
  WEIR_TRY(file.status());
  if (!spans.empty()) {
    std::vector<std::string_view> runs(spans.size());
    std::ranges::transform(spans, runs.begin(), &LogSpan::records);
    return FindChanges(read, runs);
  }
  const absl::StatusOr<std::string> records = file->Read(disk_, read.from.position, size);
  NoteFailure(*file, records.status());
  WEIR_TRY(records.status());
  const std::string_view run = *records;
  return FindChanges(read, {&run, 1});
}

std::vector<LogArchive::PieceId> LogArchive::EndedPieces() {
  const std::lock_guard lock(mutex_);
  std::vector<PieceId> ended;
  for (const auto& [id, piece] : pieces_) {
    if (piece.phase != Phase::kOpen) ended.push_back(id);
  }
  return ended;
}

absl::Status LogArchive::Purge(const Bounds& keys, const std::vector<PieceId>& ended) {
  absl::Status result;
  for (const PieceId id : ended) {
    std::unique_lock lock(mutex_);
    auto found = pieces_.find(id);
    if (found == pieces_.end()) continue;
    Bounds named = found->second.keys;
    if (const LogFile file = found->second.file; found->second.phase == Phase::kStored) {
      lock.unlock();
      named = file.ReadKeys(disk_).value_or(Bounds{});
      lock.lock();
      found = pieces_.find(id);
    }
    if (found == pieces_.end() || named.Intersect(keys).empty()) continue;
    Piece& piece = found->second;
    if (piece.phase == Phase::kClosed) {
      GiveUp(id);
    } else if (piece.phase == Phase::kStored) {
      piece.phase = Phase::kRemoving;
      SetDue(id, piece, 0);
      lock.unlock();
      WEIR_TRY(Remove(id));
    } else {
      result = absl::UnavailableError("a file of the change feed is being written or removed");
    }
  }
  return result;
}

wire::ListLogFiles::Reply LogArchive::List(PieceId after, bool merged) {
  const size_t count_max = merged ? kMergedCountMax : kListedCountMax;
  std::unique_lock lock(mutex_);
  wire::ListLogFiles::Reply page{.has_unstored = !unstored_.empty()};
  std::vector<wire::LogExtent>& excused = page.excused.value;
  for (auto it = pieces_.upper_bound(after); it != pieces_.end() && page.extents.size() < count_max;
       ++it) {
    const auto& [id, piece] = *it;
    if (piece.phase == Phase::kStored) {
      (damaged_.contains(id) ? page.damaged.value : page.extents).push_back(piece.file);
    } else if (piece.phase == Phase::kOpen) {
      excused.push_back({piece.file.stream, piece.file.start, wire::FeedPlace::kSealed});
    } else if (piece.phase == Phase::kRemoving || unstored_.contains({piece.range, id})) {
      excused.push_back(piece.file);
    }
    page.last = id;
  }
  // They come last, so that they include what has gone since the listing began.
  if (page.extents.empty()) std::ranges::copy(given_up_.Extents(), std::back_inserter(excused));
  lock.unlock();
  if (!merged) return page;
  wire::LogCoverage coverage;
  for (const wire::LogExtent& extent : page.extents) coverage.Add(extent);
  // An empty page would end the listing.
  if (coverage.stream_count() > 0) page.extents = coverage.Extents();
  return page;
}

absl::StatusOr<io::SectorBuffer> LogArchive::ReadSectors(const LogFile& file, uint64_t first) {
  absl::StatusOr<io::SectorBuffer> sectors = file.ReadSectors(disk_, first);
  NoteFailure(file, sectors.status());
  return sectors;
}

uint64_t LogArchive::ScrubNext() {
  std::unique_lock lock(mutex_);
  const auto next =
      std::find_if(pieces_.lower_bound(scrubbed_to_.first), pieces_.end(),
                   [](const auto& one) { return one.second.phase == Phase::kStored; });
  if (next == pieces_.end()) {
    scrubbed_to_ = {};
    return 0;
  }
  const PieceId id = next->first;
  const LogFile file = next->second.file;
  const uint64_t first = id == scrubbed_to_.first ? scrubbed_to_.second : 0;
  lock.unlock();
  const absl::StatusOr<io::SectorBuffer> sectors = ReadSectors(file, first);
  const uint64_t size = sectors.ok() ? sectors->size() : 0;
  lock.lock();
  scrubbed_to_ = {size > 0 ? id : id + 1, size > 0 ? first + size / io::kSectorSize : 0};
  return size;
}

std::optional<LogArchive::PieceId> LogArchive::BeginCopy(LogFile& file) {
  const std::lock_guard lock(mutex_);
  for (; const std::optional<PieceId> same = FindNamed(file); ++file.kept_until) {
    if (!damaged_.contains(*same)) return std::nullopt;
  }
  disk_bytes_ += file.size();
  return Add({.file = file, .phase = Phase::kWriting, .due = file.kept_until});
}

std::optional<LogArchive::Unwritten> LogArchive::TakeUnwritten(UnixMs now) {
  const std::lock_guard lock(mutex_);
  if (closed_.empty()) return std::nullopt;
  const PieceId id = closed_.extract(closed_.begin()).value();
  Piece& piece = pieces_.at(id);
  piece.phase = Phase::kWriting;
  piece.due = piece.file.kept_until = now + piece.retention_ms + piece.retention_ms / kGraceShare;
  disk_bytes_ += piece.file.size();
  return Unwritten{id, piece.file, piece.spans, piece.keys};
}

void LogArchive::EndWrite(PieceId id, bool stored) {
  std::vector<LogSpan> spans;  // Freed without the lock.
  const std::lock_guard lock(mutex_);
  Piece& piece = pieces_.at(id);
  spans.swap(piece.spans);
  if (!stored) return Erase(id);
  piece.phase = Phase::kStored;
  piece.keys = {};
  unstored_.erase({piece.range, id});
  SetDue(id, piece, piece.due);
  DropReplaced(piece.file.stream);
}

std::optional<std::pair<LogArchive::PieceId, LogFile>> LogArchive::TakeOldest(UnixMs time) {
  const std::lock_guard lock(mutex_);
  if (stored_.empty() || stored_.begin()->first > time) return std::nullopt;
  const PieceId id = stored_.extract(stored_.begin()).value().second;
  Piece& piece = pieces_.at(id);
  piece.phase = Phase::kRemoving;
  return std::pair(id, piece.file);
}

absl::Status LogArchive::Remove(PieceId id) {
  std::unique_lock lock(mutex_);
  Piece& piece = pieces_.at(id);
  const std::string name = piece.file.name();
  lock.unlock();
  absl::Status status = disk_.RemoveLarge(name);
  lock.lock();
  if (status.ok() || absl::IsNotFound(status)) {
    GiveUp(id);
    return absl::OkStatus();
  }
  // Only a purge or a lack of room tries again.
  piece.phase = Phase::kStored;
  SetDue(id, piece, UINT64_MAX);
  return status;
}

}  // namespace weir::replica
