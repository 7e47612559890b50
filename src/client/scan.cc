#include "client/scan.h"

#include "base/check.h"
#include "client/snapshot_id.h"
#include "wire/operations.h"

namespace weir::client {
namespace {

constexpr Status kTooLarge{Status::Code::kInvalid,
                           "an answer is limited to 64 MiB: page through the rows with a limit"};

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
      sink_(query.sink),
      unread_{interval_, wire::kLatest} {}

void Scan::Start() {
  const RouteMap::Entry& route = reads_.locator().routes().Find(interval_.start);
  if (pin_ == 0 && unlimited() && route != nullptr && !IsInside(route->range.bounds))
    return Widen();
  ReadPage();
}

Snapshot& Scan::snapshot() {
  if (!snapshot_) {
    snapshot_.emplace(reads_, static_cast<Reader&>(*this),
                      Snapshot::Scope{.interval = interval_,
                                      .reverse = reverse_,
                                      .range_count_max = unlimited() ? SIZE_MAX : 1});
  }
  return *snapshot_;
}

void Scan::ReadPage() {
  reads_.Ask(LeadingKey(unread_.bounds, reverse_),
             wire::Scan{unread_.bounds, limit_ - row_count_, reverse_, unread_.at, pin_},
             [this](const auto& result, Link* /*link*/) { OnPage(result); });
}

void Scan::OnPage(const rpc::Result<Page>& result) {
  if (result.code == rpc::Code::kExpired) return pin_ == 0 ? StartOver() : End(kSnapshotGone);
  if (!result.ok()) return End(ToStatus(result.code, result.detail));
  const Page& page = result.reply;
  rows_.clear();
  if (!wire::DecodeRows(page.rows, rows_) || rows_.size() > limit_ - row_count_) {
    return StartOver();
  }
  row_count_ += rows_.size();
  for (const Row& row : rows_) answer_size_ += row.key.size() + row.value.size();
  if (answer_size_ > kAnswerSizeMax) return End(kTooLarge);

  const bool finished = row_count_ == limit_ || (!page.rest && is_last_part_);
  if (finished && pages_.empty()) return End({}, rows_);
  kept_size_ += page.rows.size();
  if (!share_.Grow(page.rows.size())) return End(Allowance::kExhausted);
  if (!rows_.empty()) sink_ ? sink_->Add(rows_) : void(pages_.emplace_back(page.rows));
  if (finished) return Succeed();
  Continue(page);
}

void Scan::Continue(const Page& page) {
  if (pin_ == 0 && unread_.at == wire::kLatest) {
    is_last_part_ = IsInside(page.bounds);
    if (unlimited() && !is_last_part_) return Widen();
    unread_ = {interval_.Intersect(page.bounds), page.at};
  } else if (page.rest == unread_.bounds) {
    return StartOver();  // The owner made no progress.
  }
  if (page.rest) unread_.bounds = unread_.bounds.Intersect(*page.rest);
  if (page.rest && !unread_.bounds.empty()) return ReadPage();
  if (is_last_part_) return Succeed();
  ReadNextPart();
}

void Scan::StartOver() {
  if (pin_ != 0) return End({Status::Code::kBusy, "an owner sent a page that makes no sense"});
  snapshot().Retake();
}

void Scan::ReadNextPart() {
  if (!snapshot_ || parts_begun_ == snapshot_->parts().size()) return Widen();
  snapshot_->MarkRead(parts_begun_);
  unread_ = snapshot_->parts()[parts_begun_++];
  is_last_part_ = snapshot_->complete() && parts_begun_ == snapshot_->parts().size();
  ReadPage();
}

// Doubling holds at most twice the ranges that are needed, and reads each row twice on average.
void Scan::Widen() {
  if (!unlimited()) snapshot().scope().range_count_max *= 2;
  snapshot().Take();
}

void Scan::OnSnapshot(Status status) {
  if (!status.ok()) return End(status);
  share_.Shrink(std::exchange(kept_size_, 0));
  pages_.clear();
  if (sink_) sink_->Clear();
  row_count_ = answer_size_ = parts_begun_ = 0;
  ReadNextPart();
}

void Scan::Succeed() {
  rows_.clear();
  if (!sink_) rows_.reserve(row_count_);
  for (const std::string& page : pages_) WEIR_CHECK(wire::DecodeRows(page, rows_));
  End({}, rows_);
}

void Scan::End(Status status, std::span<const Row> rows) {
  const auto self = reads_.Take(*this);
  share_.Return();
  done_(status, rows);
}

}  // namespace weir::client
