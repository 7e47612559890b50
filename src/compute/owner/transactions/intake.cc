#include "compute/owner/transactions/intake.h"

#include <algorithm>
#include <utility>

#include "common/base/counter.h"

namespace weir::owner {
namespace {

// A span allows for the round trips of a transaction, and for so much waiting in all its queues.
constexpr int kRoundTripCount = 4;
constexpr Duration kQueueTime = 25ms;
constexpr Duration kSpanMax = 1s;
constexpr size_t kSpareCount = 64;
// Each that gets its votes slowly vouches for so many old ones: a queue of that many spans.
constexpr size_t kSlowSpanCount = 4;
// The usual time is about the mean of so many.
constexpr int kSampleCount = 64;

Counter queued("weir_owner_transactions_queued_total",
               "Transactions across groups that waited to begin, as enough were under way");

}  // namespace

bool Intake::Passes(Duration commit_time) {
  span_ = std::min(kQueueTime + kRoundTripCount * commit_time, kSpanMax);
  if (!waiters_.empty() || !HasRoom()) return false;
  overload_.Observe(loop_.now(), 0ns);
  return true;
}

void Intake::Wait(const void* range, Done done) {
  queued.Add();
  waiters_.Push({range, loop_.now(), std::move(done)});
  turn_end_.Schedule();
}

void Intake::Drop(const void* range) {
  for (Fifo<Waiter> all = std::exchange(waiters_, {}); !all.empty();) {
    Waiter waiter = all.Pop();
    waiter.range == range ? waiter.done(Verdict::kDropped) : waiters_.Push(std::move(waiter));
  }
}

Intake::Ticket Intake::Begin() {
  AdvancePeriods();
  ++under_way_;
  ++present_.under_way;
  return {this, Leave{loop_.now(), period_}};
}

bool Intake::HasRoom() {
  AdvancePeriods();
  const Duration left = period_start_ + span_ - loop_.now();
  const size_t young = present_.under_way + last_.under_way * left / span_;
  const size_t old_max = kSlowSpanCount * std::max(present_.voted_slowly, last_.voted_slowly);
  return std::min(under_way_, young + old_max) <
         kSpareCount + std::max(present_.ended, last_.ended);
}

void Intake::AdvancePeriods() {
  const int64_t count = std::min<int64_t>((loop_.now() - period_start_) / span_, 2);
  for (int64_t i = 0; i < count; ++i) {
    last_ = std::exchange(present_, {});
    ++period_;
    period_start_ = loop_.now();
  }
}

void Intake::NoteVotes(Instant began) {
  AdvancePeriods();
  if (loop_.now() - began >= span_) ++present_.voted_slowly;
}

void Intake::End(Instant began, uint64_t period) {
  AdvancePeriods();
  --under_way_;
  ++present_.ended;
  if (period + 1 >= period_) {
    --(period == period_ ? present_ : last_).under_way;
    usual_time_ += (loop_.now() - began - usual_time_) / kSampleCount;
  }
  if (!waiters_.empty()) turn_end_.Schedule();
}

void Intake::Serve() {
  const Instant now = loop_.now();
  while (!waiters_.empty() && HasRoom()) {
    Waiter waiter = waiters_.Pop();
    const bool sheds = overload_.Refuses(now, now - waiter.since, rpc::Overload::Kind::kWrite);
    waiter.done(sheds ? Verdict::kShed : Verdict::kBegin);
  }
  if (!waiters_.empty()) timer_.Within(span_ / 4);
}

}  // namespace weir::owner
