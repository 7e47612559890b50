#include "common/io/loop/crew.h"

#include <algorithm>
#include <thread>

#include "common/base/clock.h"
#include "common/io/loop/epoll_loop.h"
#include "common/io/net/connection_pool.h"

namespace weir::io {
namespace {

// How long a lane waits for what others are reading. Sleeping would cost more than that takes.
constexpr Duration kReadPatience = 300us;

}  // namespace

Crew::Crew(std::span<EventLoop* const> lanes) : seats_(lanes.size()) {
  for (size_t index = 0; index < lanes.size(); ++index) {
    Seat& seat = seats_[index];
    seat.lane = &EpollLoop::Of(*lanes[index]);
    seat.network_loop = std::make_unique<EpollLoop>(seat.lane->credentials());
    seat.network_loop->StartAsNetworkLoop(*seat.lane);
  }
}

Crew::~Crew() = default;

Duration Crew::AgreeOnSpacing(size_t seat, Duration wanted) {
  seats_[seat].wanted_spacing.store(wanted, std::memory_order_relaxed);
  for (const Seat& one : seats_) wanted = std::max(wanted, one.wanted_spacing.load());
  return wanted;
}

Instant Crew::Deadline(size_t seat) const {
  const EpollLoop& lane = *seats_[seat].lane;
  Instant deadline = held_since_;
  if (deadline != Instant::max()) deadline += lane.step_length_ / 2;
  for (const Seat& one : seats_) {
    deadline = std::min(deadline, one.deadline.load());
    if (one.holds_output) deadline = std::min(deadline, lane.step_end());
  }
  return deadline;
}

void Crew::HoldSends(Instant now) {
  Instant none = Instant::max();
  held_since_.compare_exchange_strong(none, now);
}

void Crew::ReleaseSends() {
  if (held_since_.exchange(Instant::max()) != Instant::max()) released_phase_ = periods_.phase();
}

void Crew::BeginTurn(size_t seat) {
  seats_[seat].in_turn = true;
  if (has_many_peers_) seats_[seat].lane->NoteManyPeers();
}

void Crew::Receive(size_t seat, bool rung) {
  EpollLoop& lane = *seats_[seat].lane;
  const auto read = [&](Seat& one) {
    const bool is_stale = one.polled_at.load() < lane.now() - lane.spacing() / 2;
    const bool may_have_input = has_many_peers_ || (rung && one.lane == &lane);
    if ((is_stale && may_have_input) || one.deadline.load() <= lane.now()) {
      Turn(one, lane, Polls::kYes);
    }
  };
  for (size_t step = 0; step < seats_.size(); ++step) read(seats_[(seat + step) % seats_.size()]);
  // The events wake it again at once, and whoever has their loop may be waiting for this very core.
  if (rung && seats_[seat].taken && lane.spacing() == 0ns && lane.inbox_.empty()) {
    std::this_thread::yield();
  }
}

// It keeps its core, since yielding could lose that for a whole slice.
void Crew::AwaitReaders() const {
  const auto is_read = [](const Seat& one) { return one.being_read.load(); };
  const Instant limit = Now() + kReadPatience;
  while (std::ranges::any_of(seats_, is_read) && Now() < limit) {
  }
}

bool Crew::IsAwaited(const Seat& seat) const {
  return seat.served_step.load() != periods_.start() &&
         (seat.in_turn || !seat.lane->inbox_.empty());
}

bool Crew::HasOutput(const Seat& seat) const {
  return !holds_sends() && (!seat.network_loop->inbox_.empty() ||
                            (seat.holds_output && seat.phase.load() != released_phase_.load()));
}

void Crew::EndTurn(size_t seat) {
  EpollLoop& lane = *seats_[seat].lane;
  seats_[seat].served_step = lane.step_start_;
  seats_[seat].in_turn = false;
  if (const Instant since = held_since_; since != Instant::max()) {
    const auto is_awaited = [this](const Seat& one) { return IsAwaited(one); };
    if (Now() - since < lane.step_length_ / 2 && std::ranges::any_of(seats_, is_awaited)) return;
    ReleaseSends();
  }
  for (size_t step = 0; step < seats_.size(); ++step) {
    Seat& one = seats_[(seat + step) % seats_.size()];
    if (HasOutput(one)) Turn(one, lane, Polls::kNo);
  }
}

void Crew::Turn(Seat& seat, EpollLoop& lane, Polls polls) {
  EpollLoop& loop = *seat.network_loop;
  while (!seat.taken.exchange(true)) {
    // Or the other lanes would not sleep until it is done.
    seat.deadline = Instant::max();
    seat.holds_output = false;
    if (polls == Polls::kYes) {
      seat.being_read = true;
      seat.polled_at = Now();
    }
    const Phase phase = released_phase_;
    if (seat.phase.exchange(phase) != phase) loop.RenewSends(phase);
    seat.deadline = loop.TurnFor(lane, std::exchange(polls, Polls::kNo) == Polls::kYes);
    seat.being_read = false;
    socket_call_count_ += std::exchange(loop.socket_call_count_, 0);
    seat.holds_output = !loop.held_.empty();
    if (loop.has_many_peers() && !has_many_peers_) has_many_peers_ = true;
    seat.taken = false;
    if (!HasOutput(seat)) return;
  }
}

void Crew::Leave(size_t seat) {
  if (++left_count_ < seats_.size()) return;
  ReleaseSends();
  released_phase_ = Phase{periods_.phase().number + 2};
  for (Seat& one : seats_) {
    Turn(one, *seats_[seat].lane, Polls::kNo);
    one.network_loop->connections().StopServing();
  }
}

}  // namespace weir::io
