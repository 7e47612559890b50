#include "compute/owner/writes/admission.h"

namespace weir::owner {
namespace {

using rpc::Code;
using wire::Shortage;

constexpr Duration kPatience = 1s;
constexpr Duration kOverloadPatience = 20ms;
constexpr Duration kGreedyPatience = 5ms;
// For so long after its last admission, a queue that waits for a grant is short of grants. After
// that its grant is merely late.
constexpr Duration kGrantGapMax = 250ms;
constexpr Duration kExpiryPeriod = 2ms;

// A range may always have this much uncommitted, however slow its commits, and so may a lane.
constexpr size_t kRangeBacklogMin = 16 * kKiB;
constexpr size_t kLaneBacklogMin = 256 * kKiB;

}  // namespace

Admission::Admission(Lane& lane, Replicator& log)
    : lane_(lane), log_(log), expiry_timer_(lane.loop, [this] { Expire(); }) {}

Admission::Applicant Admission::ApplicantOf(uint64_t party, size_t size, bool puts) const {
  using enum wire::Priority;
  const bool modest = usage_.IsModest(party, size);
  return {.party = party,
          .need = {size, !puts    ? kErase
                         : modest ? kModestPut
                                  : kPut},
          .modest = modest};
}

bool Admission::Sheds(const Applicant& applicant) {
  return commits_.overloaded(lane_.loop.now()) &&
         commits_.Sheds(lane_.loop, applicant.modest || !HasBacklog() ? 0 : log_.backlog());
}

bool Admission::Passes(const Applicant& applicant) {
  return (applicant.decided || applicant.modest || !asks_for_room_ || QueueOf(applicant).empty()) &&
         ObstacleTo(applicant) == Refusal::kNone;
}

void Admission::Wait(const Applicant& applicant, Done done) {
  Queue& queue = QueueOf(applicant);
  const bool is_first = queue.empty();
  queue.Push(applicant.party, applicant.need.size, lane_.loop.now(), {applicant, std::move(done)});
  if (!is_first) return;
  expiry_timer_.Within(kExpiryPeriod);
  AskForRoom();
}

void Admission::OnProgress() {
  if (!asks_for_room_) return;
  for (size_t stuck = 0; stuck < queues_.size(); next_queue_ = (next_queue_ + 1) % queues_.size()) {
    Queue& queue = queues_[next_queue_];
    if (queue.empty() || ObstacleTo(queue.front().applicant) != Refusal::kNone) {
      ++stuck;
    } else {
      stuck = 0;
      admitted_at_ = lane_.loop.now();
      queue.Pop().done(Code::kOk, Refusal::kNone);
    }
  }
  AskForRoom();
}

void Admission::Abort() {
  for (Queue& queue : queues_) {
    while (!queue.empty()) queue.Pop().done(Code::kRetry, Refusal::kNone);
  }
}

bool Admission::HasBacklog() const {
  return lane_.window_bytes >= kLaneBacklogMin && log_.backlog() >= kRangeBacklogMin;
}

bool Admission::IsLogFull() const {
  return log_.backlog() >= lane_.options.uncommitted_bytes_max ||
         (lane_.window_bytes > lane_.options.shares.log && HasBacklog());
}

Refusal Admission::ObstacleTo(const Applicant& applicant) {
  if (!log_.responsive()) return log_.wants_marks() ? Refusal::kEtcd : Refusal::kQuorum;
  if (!applicant.decided && IsLogFull()) return Refusal::kBacklog;
  if (log_.FindRoom(applicant.need)) return Refusal::kNone;
  switch (log_.ShortageFor(applicant.need)) {
    case Shortage::kNone:
      return Refusal::kGrant;
    case Shortage::kPace:
      return Refusal::kPace;
    case Shortage::kPool:
      return Refusal::kPool;
    default:
      return Refusal::kDisk;
  }
}

bool Admission::IsOverloaded() {
  const Instant now = lane_.loop.now();
  Instant oldest = now;
  for (Queue& queue : queues_) {
    if (queue.empty()) continue;
    if (now - admitted_at_ < kGrantGapMax || ObstacleTo(queue.front().applicant) != Refusal::kGrant)
      oldest = std::min(oldest, queue.oldest());
  }
  overload_.Observe(now, now - oldest);
  return overload_.active(now) || commits_.overloaded(now);
}

void Admission::Expire() {
  OnProgress();
  const bool overloaded = IsOverloaded();
  for (Queue& queue : queues_) {
    if (queue.empty()) continue;
    const Refusal obstacle = ObstacleTo(queue.front().applicant);
    const Instant now = lane_.loop.now();

    const bool is_full = obstacle == Refusal::kPool || obstacle == Refusal::kDisk;
    for (Waiter& waiter :
         (overloaded && (obstacle != Refusal::kGrant || now - admitted_at_ < kGrantGapMax)) ||
                 is_full
             ? queue.Expire(now, kOverloadPatience, kGreedyPatience)
             : queue.Expire(now, kPatience, kPatience)) {
      overload_.Count(now, /*refused=*/true);
      if (overloaded && (obstacle == Refusal::kBacklog || obstacle == Refusal::kPace))
        commits_.OnOverflow(now);
      waiter.done(Code::kBusy, obstacle == Refusal::kNone ? Refusal::kBacklog : obstacle);
    }
    expiry_timer_.Within(kExpiryPeriod);
  }
  AskForRoom();
}

void Admission::AskForRoom() {
  Replicator::Wants wants{};
  for (size_t i = 0; i < queues_.size(); ++i) {
    if (!queues_[i].empty()) wants[i] = queues_[i].front().applicant.need;
  }
  asks_for_room_ = wants != Replicator::Wants{};
  log_.Want(wants);
}

}  // namespace weir::owner
