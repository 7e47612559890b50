#include "common/rpc/meter.h"

#include <algorithm>

namespace weir::rpc {
namespace {

constexpr size_t kOwedSizeMax = 4 * kMiB;
constexpr size_t kChargeMin = 1 * kKiB;
constexpr size_t kLargeReplySize = 1 * kMiB;
constexpr size_t kWaitingSizeMax = 8 * kMiB;
constexpr Duration kPatience = 1s;
constexpr size_t kTurnCallCountMax = 4096;

// Calls that are stuck on one range must not shut out the others, so charges lapse. Large replies
// may merely be slow, and more of them would make that worse.
Duration EraLength(size_t reply_size) { return reply_size < kLargeReplySize / 2 ? 20ms : 200ms; }

}  // namespace

Meter::Charge Meter::Admit(std::string_view call) {
  if (waiting_.empty()) {
    if (HasRoom()) return TakeCharge();
    era_end_ = loop_.now() + EraLength(reply_size_);
    timer_.Within(0ns);
  }
  if (waiting_.size() >= kWaitingSizeMax) {
    host_.Refuse(call);
    return {};
  }
  const Header header{loop_.now() + kPatience, call.size()};
  Buffer& out = waiting_.Back();
  std::memcpy(out.Extend(sizeof header), &header, sizeof header);
  out.Append(call);
  return {};
}

void Meter::Settle(Charge charge, size_t reply_size) {
  if (charge.era == era_) charged_ -= std::min<size_t>(charged_, charge.size);
  if (reply_size > 0) reply_size_ = (3 * reply_size_ + reply_size) / 4;
  answered_ |= reply_size > 0;
  OnDrained();
}

bool Meter::HasRoom() const { return charged_ + host_.unsent() < kOwedSizeMax; }

Meter::Charge Meter::TakeCharge() {
  const size_t size = std::max(reply_size_, kChargeMin);
  charged_ += size;
  return {static_cast<uint32_t>(size), era_};
}

void Meter::Review() {
  if (loop_.now() >= era_end_) {
    // The calls may be slow because their replies are large.
    if (!answered_) reply_size_ = kLargeReplySize;
    ++era_;
    charged_ = 0;
    era_end_ = loop_.now() + EraLength(reply_size_);
  }
  for (size_t count = 0; !waiting_.empty(); ++count) {
    if (count == kTurnCallCountMax) return timer_.Within(0ns);
    Header header{};
    std::memcpy(&header, waiting_.front().data(), sizeof header);
    const std::string_view call = waiting_.front().substr(sizeof header, header.size);
    if (loop_.now() >= header.deadline) {
      host_.Refuse(call);
    } else if (!HasRoom()) {
      return timer_.NoLaterThan(era_end_);
    } else if (!host_.Begin(call, TakeCharge())) {
      return;
    }
    waiting_.Consume(sizeof header + header.size);
  }
  waiting_ = ByteQueue();
}

}  // namespace weir::rpc
