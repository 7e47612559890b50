#include "proxy/resp/connection/input_fence.h"

namespace weir::resp {
namespace {

// A round lasts two round trips more.
constexpr Duration kPause = 10ms;
// After full packets the client may have more: TCP sends in bursts, and resends after 200 ms.
constexpr Duration kLongPause = 250ms;
// By then TCP has resent all that was in flight, and sends what it has queued in full packets.
constexpr int kRoundCountMax = 8;
constexpr size_t kBulkRoundSize = 64 * kKiB;
// Four times what Linux lets a client queue by default.
constexpr size_t kQueuedSizeMax = 16 * kMiB;

bool WereFull(const io::Stream::Inflow& before, const io::Stream::Inflow& after) {
  const uint64_t room = (after.packet_count - before.packet_count) * after.packet_size_max;
  return after.packet_bytes - before.packet_bytes > room / 8 * 7;
}

// A backlog is cut where a packet or a buffer ends, which may happen to be where a command does.
bool MayBeCut(uint64_t size, const io::Stream::Inflow& inflow) {
  return size % std::max<uint64_t>(inflow.packet_size_max, 1) == 0 || size % (4 * kKiB) == 0;
}

}  // namespace

InputFence::InputFence(io::Loop& loop, const lease::LeasePeriods* lease_periods, io::Stream& stream,
                       Task on_moved)
    : loop_(loop),
      lease_periods_(lease_periods),
      stream_(stream),
      on_moved_(std::move(on_moved)),
      lease_period_(lease_periods != nullptr
                        ? lease_periods->OfConnection(stream.opened_after(), loop.ExactNow())
                        : lease::kNoLeasePeriod),
      timer_(loop, [this] { EndRound(); }) {}

void InputFence::OnReceived(std::string_view bytes) {
  received_ += bytes.size();
  if (!bytes.empty()) ends_with_line_ = bytes.back() == '\n';
  if (!IsCurrent()) BeginSearch(bytes.size());
}

InputFence::Verdict InputFence::Judge(uint64_t offset) {
  if (offset < old_end_) return Verdict::kRefuse;
  if (IsCurrent()) return Verdict::kBegin;
  BeginSearch(received_ - offset);
  return Verdict::kWait;
}

void InputFence::BeginSearch(uint64_t size) {
  if (timer_.armed()) return;
  sought_ = lease_periods_->current();
  inflow_ = stream_.Acknowledge();
  search_start_ = round_start_ = received_ + inflow_.unread;
  round_count_ = whole_round_count_ = 0;
  flowed_at_ = loop_.ExactNow();
  packets_full_ = size + inflow_.unread > inflow_.packet_size_max / 8 * 7;
  BeginRound();
}

// This turn may have begun long ago.
void InputFence::BeginRound() { timer_.At(loop_.ExactNow() + kPause + 2 * inflow_.round_trip); }

void InputFence::EndRound() {
  const Instant now = loop_.ExactNow();
  const io::Stream::Inflow before = std::exchange(inflow_, stream_.Acknowledge());
  const uint64_t arrived = received_ + inflow_.unread;
  const uint64_t start = std::exchange(round_start_, arrived);
  // Under TLS the offsets alone may stand still, or go back, while packets come.
  const uint64_t size =
      std::max(std::max(arrived, start) - start, inflow_.packet_bytes - before.packet_bytes);
  // Any unread byte may have kept the window shut, and so the client silent.
  const bool backed_up = before.unread > 0 || inflow_.unread > 0;
  if (size > 0 || backed_up) flowed_at_ = now;
  if (size > 0) {
    packets_full_ = WereFull(before, inflow_);
    ++round_count_;
    const bool is_whole = ends_with_line_ && !backed_up && !MayBeCut(size, inflow_);
    whole_round_count_ = is_whole ? whole_round_count_ + 1 : 0;
  }
  const bool overdue = size > 0 && round_count_ >= kRoundCountMax;
  const bool caught_up =
      !backed_up &&
      (packets_full_ ? now - flowed_at_ >= kLongPause || whole_round_count_ >= kRoundCountMax
                     : size == 0 || (overdue && size < kBulkRoundSize));
  if (sought_ == lease::kNoLeasePeriod || caught_up || arrived >= search_start_ + kQueuedSizeMax) {
    lease_period_ = lease_periods_->UnbrokenSince(inflow_.last_arrival) == sought_
                        ? sought_
                        : lease::kNoLeasePeriod;
    old_end_ = arrived;
  } else {
    BeginRound();
    if (inflow_.unread == 0 && !overdue) return;
    // The latest input gets no reply yet, so that a client that waits for it pauses.
    old_end_ = std::max(old_end_, inflow_.unread > 0 ? received_ : start);
  }
  on_moved_();
}

}  // namespace weir::resp
