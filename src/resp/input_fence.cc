#include "resp/input_fence.h"

namespace weir::resp {
namespace {

// A round lasts two round trips more.
constexpr Duration kPause = 10ms;
// By then TCP has left its slow start, and sends what it has queued faster than this.
constexpr int kRoundCountMax = 8;
constexpr size_t kBulkRoundSize = 64 * kKiB;
constexpr size_t kFullSizeMin = 16 * kKiB;
// Four times what Linux lets a client queue by default.
constexpr size_t kQueuedSizeMax = 16 * kMiB;

}  // namespace

InputFence::InputFence(io::Loop& loop, const lease::Terms* terms, io::Stream& stream, Task on_moved)
    : terms_(terms),
      stream_(stream),
      on_moved_(std::move(on_moved)),
      term_(terms != nullptr ? terms->UnbrokenSince(stream.opened_after()) : lease::kNoTerm),
      timer_(loop, [this] { EndRound(); }) {}

void InputFence::OnReceived(size_t size) {
  received_ += size;
  if (!IsCurrent()) BeginSearch();
}

InputFence::Verdict InputFence::Judge(uint64_t offset) {
  if (offset < old_end_) return Verdict::kRefuse;
  if (IsCurrent()) return Verdict::kBegin;
  BeginSearch();
  return Verdict::kWait;
}

void InputFence::BeginSearch() {
  if (timer_.armed()) return;
  sought_ = terms_->current();
  const io::Stream::Inflow inflow = stream_.Acknowledge();
  search_start_ = round_start_ = received_ + inflow.unread;
  round_count_ = 0;
  timer_.After(kPause + 2 * inflow.round_trip);
}

void InputFence::EndRound() {
  const io::Stream::Inflow inflow = stream_.Acknowledge();
  const uint64_t arrived = std::max(round_start_, received_ + inflow.unread);
  const uint64_t round_size = arrived - std::exchange(round_start_, arrived);
  // The client may then be silent only because the socket is full.
  const bool backed_up = inflow.unread >= kFullSizeMin;
  const bool caught_up =
      !backed_up &&
      (round_size == 0 || (++round_count_ >= kRoundCountMax && round_size < kBulkRoundSize));
  if (sought_ == lease::kNoTerm || caught_up || arrived - search_start_ >= kQueuedSizeMax) {
    term_ = sought_;
  } else {
    timer_.After(kPause + 2 * inflow.round_trip);
    if (!backed_up) return;
  }
  old_end_ = arrived;
  on_moved_();
}

}  // namespace weir::resp
