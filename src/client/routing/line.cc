#include "client/routing/line.h"

#include "common/base/counter.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {
namespace {

constexpr Duration kWaitForAnswer = 8ms;
constexpr Duration kWaitForPing = 4ms;
// For an answer that left before the spare's, and was overtaken.
constexpr Duration kWaitForStraggler = 1ms;
// Bounds what is sent twice, should the silence have another cause.
constexpr Duration kRest = 250ms;
// A large call can keep a healthy connection silent while it travels.
constexpr Duration kRestAfterBulk = 1s;
// So can a flood of calls that are sent again. A busy lane refuses for good those in doubt.
constexpr Duration kRestAfterBusy = 1s;
// After a spare that was not needed.
constexpr Duration kRestAfterAlarmMin = 500ms;
constexpr Duration kRestAfterAlarmMax = 16s;

Counter spares("weir_client_spare_connections_total",
               "Second connections opened to an owner that was silent.");
Counter replaced("weir_client_stuck_connections_total",
                 "Connections to owners that were replaced, because a second one was answered.");

io::Endpoint OnOtherConnection(io::Endpoint endpoint) {
  endpoint.connection ^= 1;
  return endpoint;
}

}  // namespace

Line::Line(io::Loop& loop, const io::Endpoint& endpoint, Task on_replaced)
    : loop_(loop),
      on_replaced_(std::move(on_replaced)),
      connections_{{{{loop, endpoint}}, {{loop, OnOtherConnection(endpoint)}}}},
      replace_timer_(loop, [this] { Replace(); }) {}

void Line::OnBusy() { busy_until_ = loop_.now() + kRestAfterBusy; }

void Line::Watch(Duration elapsed, Duration owed_for) {
  if (stage_ == Stage::kIdle || !Stuck()) {
    if (stage_ == Stage::kTryingSpare) DropSpare();
    return Enter(waiting() > 0 && caller().connected() ? Stage::kWaiting : Stage::kIdle);
  }
  stage_length_ += elapsed;
  if (!MayAct()) return;
  const Duration round_trip = quickest_ * 3 / 2;
  if (stage_ == Stage::kWaiting) {
    if (stage_length_ < std::max({kWaitForAnswer, round_trip, owed_for / 2})) return;
    Enter(Stage::kPinged);
    Ping();
  } else if (stage_ == Stage::kPinged && stage_length_ >= std::max(kWaitForPing, round_trip)) {
    Enter(Stage::kTryingSpare);
    spares.Add();
    // A lane sends all of a turn's answers before it reads more, so by the time that it answers the
    // second of these, it has answered the ping on the other connection if it had that.
    PingSpare(2);
  }
}

bool Line::Stuck() const {
  return waiting() > 0 && caller().connected() && caller().received_size() == received_size_;
}

// A lane that answers late is overloaded or far away, and another connection would not help.
bool Line::MayAct() const {
  return last_delay_ <= wire::LaneTotals::kLateAfter &&
         loop_.now() >= std::max(rests_until_, busy_until_) &&
         loop_.now() >= caller().last_bulk_sent() + kRestAfterBulk;
}

void Line::DropSpare() {
  spare_->caller.Reset();
  const bool recurs = loop_.now() < rests_until_ + rest_;
  rest_ = recurs ? std::min(2 * rest_, kRestAfterAlarmMax) : kRestAfterAlarmMin;
  rests_until_ = loop_.now() + rest_;
}

void Line::Enter(Stage stage) {
  stage_ = stage;
  stage_length_ = 0ns;
  received_size_ = caller().received_size();
  replace_timer_.Cancel();
}

void Line::Ping() {
  Aside(wire::Ping{}, [this, sent = loop_.now()](const auto& result) {
    if (rpc::IsReply(result.code)) OnAnswered(loop_.now() - sent);
  });
}

void Line::PingSpare(int count) {
  if (count == 0) return replace_timer_.After(kWaitForStraggler);
  Aside(*spare_, wire::Ping{}, [this, count](const auto& result) {
    if (rpc::IsReply(result.code)) PingSpare(count - 1);
  });
}

void Line::Replace() {
  if (!Stuck() || !spare_->caller.connected()) return;
  replaced.Add();
  rests_until_ = loop_.now() + kRest;
  std::swap(main_, spare_);
  Enter(Stage::kIdle);
  spare_->caller.Reset();
  on_replaced_();
}

}  // namespace weir::client
