#include "client/reads/scan.h"

#include "client/reads/snapshot_id.h"
#include "common/base/rows.h"
#include "protocol/wire/operations.h"

namespace weir::client {
namespace {

constexpr Status kTooLarge{Status::Code::kInvalid,
                           "an answer is limited to 64 MiB: page through the rows with a limit"};
// Their pages must leave room for other calls in what an owner lets one connection have
// (rpc::Meter).
constexpr size_t kAskedCountMax = 4;

// Returns a copy of the bytes, and points the rows, which lie in them, to it.
Buffer Keep(std::string_view bytes, std::span<Row> rows) {
  Buffer copy;
  copy.Append(bytes);
  for (Row& row : rows) {
    for (std::string_view* view : {&row.key, &row.value}) {
      *view = {copy.data() + (view->data() - bytes.data()), view->size()};
    }
  }
  return copy;
}

bool HasDeadlineUpTo(std::string_view rows, UnixMs time) {
  wire::StoredRow row;
  for (weir::Reader reader(rows); GetRow(reader, row.key, row.value, row.deadline);) {
    if (row.deadline != 0 && row.deadline <= time) return true;
  }
  return false;
}

}  // namespace

Scan::Scan(Reads& reads, Bounds interval, const ScanQuery& query, uint64_t pin,
           Allowance::Share share, ScanCallback done)
    : reads_(reads),
      share_(std::move(share)),
      done_(std::move(done)),
      interval_(std::move(interval)),
      limit_(query.limit),
      reverse_(query.reverse),
      pin_(pin),
      sink_(query.sink) {}

// Once the first page has come, the writes that it follows have committed.
void Scan::Start(std::unique_ptr<Precedence> precedence, wire::Stamp* read_at) {
  read_at_ = read_at;
  const RouteMap::Entry& route = reads_.locator().routes().Find(interval_.start);
  if (!precedence && pin_ == 0 && unlimited() && route != nullptr && !IsInside(route->range.bounds))
    return Widen();
  pieces_.push_back({interval_, wire::kLatest});
  Ask(pieces_.begin(), std::move(precedence));
}

bool Scan::IsEndedBy(size_t next_row_count) const {
  return next_row_count >= limit_ - row_count_ || (pieces_.size() == 1 && reaches_end_);
}

Snapshot& Scan::snapshot() {
  if (!snapshot_) {
    snapshot_.emplace(reads_, static_cast<Reader&>(*this),
                      Snapshot::Scope{.interval = interval_,
                                      .party = party_,
                                      .reverse = reverse_,
                                      .range_count_max = unlimited() ? SIZE_MAX : 1});
  }
  return *snapshot_;
}

// It reads ahead only for rows that the limit is expected to leave room for.
void Scan::AskMore() {
  if (pieces_.empty()) return Widen();
  if (snapshot_) snapshot_->MarkRead(pieces_.front().part);
  uint64_t wanted = limit_ - row_count_;
  auto piece = pieces_.begin();
  for (size_t left = reads_ahead_ ? kAskedCountMax : 1;
       left > 0 && wanted > 0 && piece != pieces_.end(); --left, ++piece) {
    if (piece->state == Piece::State::kUnread) {
      if (stride_ && reads_ahead_ && wanted > stride_->row_count()) Cut(piece);
      Ask(piece);
    }
    if (unlimited()) continue;
    const uint64_t expected = stride_ ? stride_->row_count() : wanted;
    wanted -= std::min(wanted, piece->state == Piece::State::kRead ? piece->rows.size() : expected);
  }
}

void Scan::Cut(Place piece) {
  Bounds& bounds = piece->bounds;
  const std::string key = stride_->From(reverse_ ? bounds.end : bounds.start);
  if (key == bounds.start || !bounds.Contains(key)) return;
  Bounds& rest = pieces_.insert(std::next(piece), {bounds, piece->at, piece->part})->bounds;
  (reverse_ ? bounds.start : bounds.end) = (reverse_ ? rest.end : rest.start) = key;
  piece->guessed = true;
}

void Scan::Ask(Place piece, std::unique_ptr<Precedence> precedence) {
  piece->state = Piece::State::kAsked;
  const uint64_t limit = limit_ - row_count_;
  reads_.Ask(LeadingKey(piece->bounds, reverse_),
             wire::Scan{piece->bounds, limit, reverse_, piece->at, pin_, party_},
             {.precedence = std::move(precedence)},
             reading_.Guard([this, piece, limit](const auto& result, Link* /*link*/) {
               OnPage(piece, limit, result);
             }));
}

void Scan::OnPage(Place piece, uint64_t limit, const rpc::Result<Page>& result) {
  const bool is_next = piece == pieces_.begin();
  if (!result.ok() && !is_next) {
    // It may not be needed, or may have failed for being one call too many.
    piece->state = Piece::State::kUnread;
    reads_ahead_ = false;
    return;
  }
  if (result.code == rpc::Code::kExpired) return pin_ == 0 ? StartOver() : End(kSnapshotGone);
  if (!result.ok()) return End(ToStatus(result.code, result.detail));
  const Page& page = result.reply;
  if (!wire::DecodeRows(page.rows, piece->rows) || piece->rows.size() > limit) return StartOver();
  if (snapshot_ && snapshot_->uneven() && HasDeadlineUpTo(page.rows, snapshot_->time())) {
    reading_.Renew();
    return snapshot_->AwaitClocks();
  }
  piece->state = Piece::State::kRead;
  if (read_at_ != nullptr && pin_ == 0 && piece->at == wire::kLatest && IsInside(page.bounds))
    *read_at_ = page.at;

  if (pin_ != 0 || piece->at != wire::kLatest) {
    if (page.rest == piece->bounds) return StartOver();  // The owner made no progress.
    Measure(*piece, page);
  } else if (page.rest) {
    reaches_end_ = IsInside(page.bounds);
    if (unlimited() && !reaches_end_) return Widen();
    piece->bounds = interval_.Intersect(page.bounds);
    piece->at = page.at;
  }
  if (page.rest) {
    Bounds rest = piece->bounds.Intersect(*page.rest);
    if (!rest.empty()) pieces_.insert(std::next(piece), {std::move(rest), piece->at, piece->part});
  }

  if (!is_next || !IsEndedBy(piece->rows.size())) {
    kept_size_ += page.rows.size();
    if (!share_.Grow(page.rows.size())) return End(Allowance::kExhausted);
    if (!is_next || sink_ == nullptr) piece->bytes = Keep(page.rows, piece->rows);
  }
  Deliver();
}

// Only a full page shows how far pages go. Without a stride the next piece is not cut, and so fills
// one.
void Scan::Measure(const Piece& piece, const Page& page) {
  if (page.rest && !page.rest->Intersect(page.bounds).empty()) {
    stride_.reset();
    if (piece.rows.size() >= Stride::kRowCountMin) stride_.emplace(piece.rows);
  } else if (piece.guessed && stride_ && piece.rows.size() < stride_->row_count() / 4) {
    stride_.reset();
  }
}

void Scan::Deliver() {
  for (; !pieces_.empty() && pieces_.front().state == Piece::State::kRead; pieces_.pop_front()) {
    Piece& piece = pieces_.front();
    const bool ends = IsEndedBy(piece.rows.size());
    piece.rows.resize(std::min(piece.rows.size(), limit_ - row_count_));
    row_count_ += piece.rows.size();
    for (const Row& row : piece.rows) answer_size_ += row.key.size() + row.value.size();
    if (answer_size_ > kAnswerSizeMax) return End(kTooLarge);
    if (ends && rows_.empty()) return End({}, piece.rows);
    if (sink_ == nullptr) {
      rows_.insert(rows_.end(), piece.rows.begin(), piece.rows.end());
      pages_.push_back(std::move(piece.bytes));
    } else if (!piece.rows.empty()) {
      sink_->Add(piece.rows);
    }
    if (ends) return End({}, rows_);
  }
  AskMore();
}

void Scan::StartOver() {
  if (pin_ != 0) return End({Status::Code::kBusy, "an owner sent a page that makes no sense"});
  reading_.Renew();
  snapshot().Retake();
}

// Doubling holds at most twice the ranges that are needed, and reads each row twice on average.
void Scan::Widen() {
  if (!unlimited()) snapshot().scope().range_count_max *= 2;
  snapshot().Take();
}

void Scan::OnSnapshot(Status status) {
  if (!status.ok()) return End(status);
  if (read_at_ != nullptr) *read_at_ = {};
  share_.Shrink(std::exchange(kept_size_, 0));
  pages_.clear();
  rows_.clear();
  if (sink_) sink_->Clear();
  row_count_ = answer_size_ = 0;
  pieces_.clear();
  for (const Snapshot::Part& part : snapshot_->parts()) {
    pieces_.push_back({part.bounds, part.at, pieces_.size()});
  }
  reaches_end_ = snapshot_->complete();
  AskMore();
}

void Scan::End(Status status, std::span<const Row> rows) {
  const auto self = reads_.Take(*this);
  share_.Return();
  done_(status, rows);
}

}  // namespace weir::client
