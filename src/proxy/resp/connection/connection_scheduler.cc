#include "proxy/resp/connection/connection_scheduler.h"

#include <algorithm>

namespace weir::resp {
namespace {

// A turn has a round for the connections that input came for, and one for each queue. A
// write takes several turns, so they must be short.
constexpr size_t kRoundEffortMax = 1152;
// While nobody queues, the first round takes all that gathers between two paced turns.
constexpr size_t kCalmEffortMax = 4096;
constexpr size_t kModestEffort = 64;
constexpr size_t kSharedEffortMax = 256;
constexpr size_t kLoneEffortMax = 1024;
constexpr size_t kVisitEffort = 32;  // Its system calls.

constexpr size_t kLaneLoadMax = 4 * kMiB;
constexpr size_t kModestLoad = 32 * kKiB;
constexpr size_t kGrantSize = 128 * kKiB;
// The load may be stuck on a range that is away. That must not stop work on the others.
constexpr Duration kStandstillMax = 10ms;

// The turns of a lane that has work are closer together than this.
constexpr Duration kStallMin = 30ms;

constexpr size_t kUnknownValueSize = 256 * kKiB;
constexpr Duration kFirstValueLifetime = 100ms;

}  // namespace

ConnectionScheduler::Member::~Member() {
  for_turn_.Leave();
  for_room_.Leave();
}

void ConnectionScheduler::Member::Place::Take(std::list<Member*>& in, Member& member) {
  if (queue != nullptr) return;
  queue = &in;
  entry = in.insert(in.end(), &member);
}

void ConnectionScheduler::Member::Place::Leave() {
  if (queue != nullptr) std::exchange(queue, nullptr)->erase(entry);
}

ConnectionScheduler::Visit::Visit(ConnectionScheduler& connection_scheduler, Member& member)
    : connection_scheduler_(connection_scheduler), member_(member) {
  if (connection_scheduler.round_ != connection_scheduler.loop_.now())
    connection_scheduler.BeginRound();
  const bool is_calm = connection_scheduler.awaiting_turn_.empty();
  effort_max_ = connection_scheduler.effort_ >= (is_calm ? kCalmEffortMax : kRoundEffortMax)
                    ? kModestEffort
                : is_calm ? kLoneEffortMax
                          : kSharedEffortMax;
  checked_effort_ = kModestEffort;
  connection_scheduler.effort_ += kVisitEffort;
}

// The loop gives the answers only a share of each turn. If more commands were begun than that
// finishes, all windows would fill with answers that wait to be read.
bool ConnectionScheduler::Visit::CheckTime() {
  checked_effort_ = std::min(effort_ + kModestEffort, effort_max_);
  if (effort_ < effort_max_ && !connection_scheduler_.loop_.ShareIsUsed()) return true;
  connection_scheduler_.Call(member_);
  return false;
}

bool ConnectionScheduler::Visit::HasTimeForLongStep() {
  if (!connection_scheduler_.resting_) return true;
  connection_scheduler_.Call(member_);
  return false;
}

void ConnectionScheduler::Visit::CountLongStep() {
  connection_scheduler_.resting_ = true;
  connection_scheduler_.rest_timer_.At(connection_scheduler_.loop_.ExactNow());
}

bool ConnectionScheduler::Visit::AdmitsLarge(size_t own_load, size_t load) {
  if (connection_scheduler_.granted_ > 0) {
    connection_scheduler_.granted_ -= std::min(connection_scheduler_.granted_, load);
    return true;
  }
  if (own_load + load <= kModestLoad) return true;
  if (connection_scheduler_.awaiting_room_.empty()) {
    if (connection_scheduler_.HasRoom()) return true;
    connection_scheduler_.last_movement_ = connection_scheduler_.loop_.now();
    connection_scheduler_.timer_.Within(kStandstillMax);
  }
  member_.for_room_.Take(connection_scheduler_.awaiting_room_, member_);
  return false;
}

void ConnectionScheduler::Call(Member& member) {
  member.for_turn_.Take(awaiting_turn_, member);
  timer_.Within(0ns);
}

bool ConnectionScheduler::HasRoom() const { return load_ < kLaneLoadMax; }

void ConnectionScheduler::RemoveLargeLoad(size_t load) {
  load_ -= load;
  if (awaiting_room_.empty()) return;
  if (load > kModestLoad) last_movement_ = loop_.now();
  if (HasRoom()) timer_.Within(0ns);
}

size_t ConnectionScheduler::first_value_size() const {
  return loop_.now() < first_value_expiry_ ? first_value_size_ : kUnknownValueSize;
}

void ConnectionScheduler::NoteFirstValue(size_t size) {
  first_value_size_ = std::max({kModestLoad, first_value_size() / 4 * 3, size});
  first_value_expiry_ = loop_.now() + kFirstValueLifetime;
}

// Ever later as the load grows, or a store that is merely slow would be given more without end.
Instant ConnectionScheduler::StandstillEnd() const {
  const auto excess = static_cast<int64_t>(std::max<size_t>(load_ / kLaneLoadMax, 1));
  return last_movement_ + excess * excess * kStandstillMax;
}

void ConnectionScheduler::BeginRound() {
  // Replies leave in order, so all wait for the slowest, which takes about ten turns of lanes.
  loop_.HalveSpacing();
  if (loop_.now() > loop_.previous_turn() + kStallMin) ++backlogs_.stall_count;
  round_ = loop_.now();
  effort_ = 0;
}

void ConnectionScheduler::Serve() {
  BeginRound();
  const auto has_room = [this] { return HasRoom() || loop_.now() >= StandstillEnd(); };
  while (!awaiting_room_.empty() && has_room() && effort_ < kRoundEffortMax) {
    Member& member = *awaiting_room_.front();
    member.for_room_.Leave();
    last_movement_ = loop_.now();
    granted_ = kGrantSize;
    member.OnCalled();
    granted_ = 0;
  }
  BeginRound();
  while (!awaiting_turn_.empty() && effort_ < kRoundEffortMax) {
    Member& member = *awaiting_turn_.front();
    member.for_turn_.Leave();
    member.OnCalled();
    if (loop_.ShareIsUsed()) break;
  }
  if (!awaiting_turn_.empty()) timer_.Within(0ns);
  // Or a paced loop would sleep between turns, however long the queue is.
  if (!awaiting_turn_.empty() || (!awaiting_room_.empty() && has_room())) loop_.NoteInputLeft();
  if (!awaiting_room_.empty()) timer_.NoLaterThan(has_room() ? round_ : StandstillEnd());
}

}  // namespace weir::resp
