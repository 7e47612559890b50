#include "common/io/net/input_dates.h"

#include <algorithm>

namespace weir::io {
namespace {

// Less fills no window. The kernel does not say whether more has.
constexpr size_t kSmallSize = 16 * kKiB;
constexpr size_t kMarkSpacing = 256 * kKiB;

}  // namespace

void InputDates::OnHeldBack(Instant now, const Flow& flow) {
  held_until_ = now + kLongPause + 2 * flow.round_trip;
}

void InputDates::OnHandshake(Instant now, const Flow& flow) {
  handshake_until_ = now + kPause + 2 * flow.round_trip;
}

void InputDates::OnAcknowledged(Instant now, Duration round_trip) {
  released_at_ = std::min(released_at_, now + kPause + 2 * round_trip);
}

void InputDates::OnEmptyAfterMessage(Instant time) {
  if (time >= std::max(full_until_, handshake_until_)) held_until_ = time;
  OnEmpty(time);
}

void InputDates::OnEmpty(Instant time) {
  run_size_ = 0;
  if (time < std::max({held_until_, full_until_, handshake_until_})) return;
  since_ = std::max(since_, time >= released_at_ ? time : std::min(time, last_arrival_));
  held_until_ = full_until_ = Instant::min();
  while (!marks_.empty()) marks_.Pop();
}

void InputDates::OnRead(size_t size, bool emptied, Instant arrived, Instant began, Instant ended,
                        AskKernel ask) {
  while (!marks_.empty() && marks_.front().start <= read_size_)
    since_ = std::max(since_, marks_.Pop().time);
  sent_after_ = since_;
  last_arrival_ = arrived;
  released_at_ = Instant::max();
  read_size_ += size;
  run_size_ += size;
  if (run_size_ >= kSmallSize || is_held()) {
    const Flow flow = ask();
    OnHeldBack(ended, flow);
    const bool ends_full = run_size_ % std::max<size_t>(flow.packet_size_max, 1) == 0;
    full_until_ = ends_full ? ended + kLongPause : Instant::min();
    const uint64_t beyond = read_size_ + flow.unread + kQueuedSizeMax;
    if (marks_.empty() || beyond >= marks_.back().start + kMarkSpacing)
      marks_.Push({beyond, began});
  }
  if (emptied) OnEmpty(began);
}

}  // namespace weir::io
