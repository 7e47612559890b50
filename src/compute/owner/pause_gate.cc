#include "compute/owner/pause_gate.h"

#include <ranges>

#include "common/base/counter.h"

namespace weir::owner {
namespace {

constexpr Duration kDelayPeriod = 3ms;
constexpr Duration kPatience = 250ms;

Counter held("weir_owner_requests_held_for_clocks_total",
             "Requests that waited for a round trip to rule out a pause of their owner");

}  // namespace

PauseGate::PauseGate(io::Loop& loop, rpc::Server& server, lease::LeasePeriods& lease_periods,
                     size_t& held_size, size_t held_size_max)
    : loop_(loop),
      server_(server),
      lease_periods_(lease_periods),
      held_size_(held_size),
      held_size_max_(held_size_max) {}

bool PauseGate::Passes(rpc::ReplyTo to, Keys keys, Use use) {
  if (resumed_ != nullptr && resumed_->session == to.session && resumed_->call == to.call)
    return true;
  const auto meets = [&](const Slot& slot) {
    return slot.place_count > 0 ||
           (use == Use::kLeasedWrite && slot.used_at >= lease_periods_.confirmed());
  };
  if (use == Use::kReadPastWrite ||
      (keys == Keys::kAll ? meets(any_) : meets(SlotOf(keys)) || meets(SlotOf(Keys::kAll)))) {
    return false;
  }
  NoteUse(keys);
  return true;
}

// The turn's own time will not do: a pause may have come since.
void PauseGate::NoteUse(Keys keys) { any_.used_at = SlotOf(keys).used_at = loop_.ExactNow(); }

PauseGate::Place PauseGate::Enter(Keys keys) {
  CountPlace(keys, +1);
  return {this, Leave{keys}};
}

void PauseGate::CountPlace(Keys keys, int change) {
  SlotOf(keys).place_count += change;
  any_.place_count += change;
}

void PauseGate::Hold(Held request) {
  if (held_size_ >= held_size_max_) {
    return server_.Fail(request.to, rpc::Code::kRetry, "too many requests wait at the owner");
  }
  held.Add();
  held_size_ += request.size;
  request.since = loop_.ExactNow();
  if (held_.empty()) delay_timer_.After(kDelayPeriod);
  held_.Push(std::move(request));
  question_.Schedule();
}

PauseGate::Held PauseGate::Pop() {
  held_size_ -= held_.front().size;
  return held_.Pop();
}

void PauseGate::AwaitConfirmation() {
  if (held_.empty() || std::exchange(awaiting_, true)) return;
  lease_periods_.AfterConfirming(held_.front().since, loop_, lifetime_.Guard([this] {
    awaiting_ = false;
    Release();
    AwaitConfirmation();
  }));
}

void PauseGate::Release() {
  const Instant confirmed = lease_periods_.confirmed();
  while (!held_.empty() && held_.front().since < confirmed) {
    Held request = Pop();
    resumed_ = &request.to;
    request.resume();
    resumed_ = nullptr;
  }
}

// Only verbs show that this lane is deposed or stuck, and a request that is held posts none.
void PauseGate::OnDelay() {
  Release();
  const Instant now = loop_.now();
  const Instant confirmed = lease_periods_.confirmed();
  if (std::exchange(confirmed_, confirmed) != confirmed) progress_at_ = now;
  const auto is_hopeless = [&](const Held& request) {
    return now - std::max(request.since, progress_at_) >= kPatience;
  };
  const auto is_served = [this](const Held& request) {
    return request.range == 0 || probe_(request.range);
  };
  const auto is_late = [now](const Held& request) { return now - request.since >= kDelayPeriod; };
  while (!held_.empty() && is_late(held_.front()) &&
         (is_hopeless(held_.front()) || !is_served(held_.front()))) {
    server_.Fail(Pop().to, rpc::Code::kRetry, "the node is out of touch with the memory nodes");
  }
  for (const Held& request : held_.items() | std::views::take_while(is_late)) is_served(request);
  if (!held_.empty()) delay_timer_.After(kDelayPeriod);
}

}  // namespace weir::owner
