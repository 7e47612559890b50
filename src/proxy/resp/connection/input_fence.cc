#include "proxy/resp/connection/input_fence.h"

#include <algorithm>

#include "common/io/net/input_dates.h"

namespace weir::resp {
namespace {

using Dates = io::InputDates;

// By then TCP has resent all that was in flight, and sends what it has queued in full packets.
constexpr int kRoundCountMax = 8;
constexpr size_t kBulkRoundSize = 64 * kKiB;
constexpr Duration kMarkSpacing = 1ms;
constexpr size_t kMarkCountMax = 256;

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
      found_(lease_period_),
      timer_(loop, [this] { EndRound(); }) {}

void InputFence::OnReceived(std::string_view bytes, uint64_t judged) {
  if (lease_periods_ == nullptr) return;
  if (received_ >= old_end_) lease_period_ = found_;
  DropMarksBefore(judged);
  AddMark({received_, {stream_.input_sent_after(), lease_period_}});
  received_ += bytes.size();
  if (!bytes.empty()) ends_with_line_ = bytes.back() == '\n';
  if (!IsCurrent()) BeginSearch(bytes.size());
}

// Input without a mark of its own counts as having come with the last.
void InputFence::AddMark(Mark mark) {
  if (!marks_.empty() && marks_.back().birth.lease_period == mark.birth.lease_period &&
      std::chrono::abs(mark.birth.at - marks_.back().birth.at) < kMarkSpacing) {
    marks_.back().birth.at = std::min(marks_.back().birth.at, mark.birth.at);
    return;
  }
  if (marks_.size() == kMarkCountMax) {
    for (size_t kept = 0; kept < kMarkCountMax / 2; ++kept) {
      const Instant at = std::min(marks_[2 * kept].birth.at, marks_[2 * kept + 1].birth.at);
      marks_[kept] = marks_[2 * kept];
      marks_[kept].birth.at = at;
    }
    marks_.resize(kMarkCountMax / 2);
  }
  marks_.push_back(mark);
}

void InputFence::DropMarksBefore(uint64_t offset) {
  if (marks_.size() < 2 || marks_[1].start > offset) return;
  marks_.erase(marks_.begin(), std::ranges::upper_bound(marks_, offset, {}, &Mark::start) - 1);
}

// Its client cannot have given up before it had sent the last byte.
InputFence::Verdict InputFence::Judge(uint64_t start, uint64_t end, lease::Birth& birth) {
  if (lease_periods_ == nullptr) return Verdict::kBegin;
  if (timer_.armed() && end > old_end_) return Verdict::kWait;
  const lease::LeasePeriod current = lease_periods_->current();
  if (current == lease::kNoLeasePeriod) {
    if (end <= refused_end_) return Verdict::kRefuse;
    BeginSearch(0);
    return Verdict::kWait;
  }
  DropMarksBefore(start);
  birth = marks_.front().birth;
  if (marks_.size() > 1 && marks_[1].start < end)
    birth.at = (std::ranges::lower_bound(marks_, end, {}, &Mark::start) - 1)->birth.at;
  return birth.lease_period == current || lease_periods_->ExpiryOf(birth.lease_period)
             ? Verdict::kBegin
             : Verdict::kRefuse;
}

void InputFence::BeginSearch(uint64_t size) {
  if (timer_.armed()) return;
  sought_ = lease_periods_->current();
  old_end_ = std::max(old_end_, received_ - size);
  inflow_ = stream_.Acknowledge();
  search_start_ = round_start_ = received_ + inflow_.unread;
  round_count_ = whole_round_count_ = 0;
  flowed_at_ = loop_.ExactNow();
  packets_full_ = size + inflow_.unread > inflow_.packet_size_max / 8 * 7;
  BeginRound();
}

// This turn may have begun long ago.
void InputFence::BeginRound() {
  timer_.At(loop_.ExactNow() + Dates::kPause + 2 * inflow_.round_trip);
}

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
  if (lease_periods_->current() == lease::kNoLeasePeriod && !lease_periods_->HasJustLapsed(now))
    refused_end_ = arrived;
  const bool overdue = size > 0 && round_count_ >= kRoundCountMax;
  const bool caught_up =
      !backed_up &&
      (packets_full_ ? now - flowed_at_ >= Dates::kLongPause || whole_round_count_ >= kRoundCountMax
                     : size == 0 || (overdue && size < kBulkRoundSize));
  if (sought_ == lease::kNoLeasePeriod || caught_up ||
      arrived >= search_start_ + Dates::kQueuedSizeMax) {
    if (sought_ != lease::kNoLeasePeriod &&
        sought_ == lease_periods_->UnbrokenSince(inflow_.last_arrival)) {
      found_ = sought_;
    }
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
