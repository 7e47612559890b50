#include "client/reads/freeze_gate.h"

#include <bit>

namespace weir::client {
namespace {

constexpr Duration kPatience = 3s;
// Batches are usually closer together than this, so a longer gap was the program's own pause.
constexpr Duration kGapMax = 100ms;
// A longer batch was this thread's own stall, and owners have long thawed.
constexpr Duration kLengthMax = 16ms;
// A drain takes commits, and the transactions that it has held back need as long again.
constexpr Duration kDrainedLengthMax = 128ms;
// In lengths of a batch.
constexpr int kPeriod = 4;
constexpr int kCalm = 16;
// What may join a batch's first snapshot, however many ranges that has.
constexpr size_t kFurtherRangeCountMax = 512;

}  // namespace

void FreezeGate::Enter(size_t range_count, Admit admit) {
  AdvanceClock();
  waiters_.push_back({range_count, clock_ + kPatience, std::move(admit)});
  if (inside_count_ == 0 && !timer_.armed()) Schedule();
}

void FreezeGate::Leave() {
  if (--inside_count_ > 0) return;
  ended_ = loop_.now();
  began_ = std::max(began_, ended_ - (NeedsDrain() ? kDrainedLengthMax : kLengthMax));
  usual_length_ += (ended_ - began_ - usual_length_) / 8;
  if (!waiters_.empty()) Schedule();
}

void FreezeGate::AdvanceClock() {
  clock_ += std::min(loop_.now() - std::exchange(clock_advanced_, loop_.now()), kGapMax);
}

void FreezeGate::Schedule() {
  if (loop_.now() >= ended_ + kCalm * usual_length_) return timer_.After(0ns);
  // Powers of two, so that clients with different periods still meet.
  const uint64_t period = std::bit_ceil<uint64_t>((kPeriod * usual_length_).count());
  const Duration rest = std::max(ended_ + (ended_ - began_) - loop_.now(), 0ns);
  timer_.After(rest + Duration(period - (loop_.WallTime() + rest.count()) % period));
}

void FreezeGate::Open() {
  AdvanceClock();
  std::list<Waiter> refused;
  while (!waiters_.empty() && waiters_.front().deadline <= clock_) {
    refused.splice(refused.end(), waiters_, waiters_.begin());
  }
  std::list<Waiter> batch;
  size_t room = kFurtherRangeCountMax;
  for (auto next = waiters_.begin(); next != waiters_.end() && room > 1;) {
    const auto waiter = next++;
    if (!batch.empty() && waiter->range_count > room) continue;
    if (!batch.empty()) room -= waiter->range_count;
    batch.splice(batch.end(), waiters_, waiter);
  }
  inside_count_ = batch.size();
  if (!batch.empty()) began_ = loop_.now();
  for (Waiter& waiter : batch) waiter.admit(true);
  for (Waiter& waiter : refused) waiter.admit(false);
}

}  // namespace weir::client
