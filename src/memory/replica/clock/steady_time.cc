#include "memory/replica/clock/steady_time.h"

#include <algorithm>
#include <vector>

namespace weir::replica {
namespace {

using wire::TimeBasis;

// Times that differ by no more than this bear each other out.
constexpr Duration kAgreement = 2s;
// The operator's word reaches the peers within this time. Until then they would undo it.
constexpr Duration kAcceptPause = 3s;

Duration LowerMedian(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times[(times.size() - 1) / 2];
}

Duration UpperMedian(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times[times.size() / 2];
}

}  // namespace

void SteadyTime::Resume(const io::Loop& loop, const std::optional<SavedTime>& saved) {
  const std::lock_guard lock(mutex_);
  started_at_ = uptime_ = loop.Uptime();
  time_ = saved ? saved->time : Duration(loop.WallTime());
  saved_ = saved ? saved->time : Duration{};
  if (saved && saved->uptime && *saved->uptime <= uptime_)
    measured_stop_ = uptime_ - *saved->uptime;
  basis_ = saved ? TimeBasis::kResumed : TimeBasis::kGuessed;
  Advance(loop);
}

void SteadyTime::ServeOn(const io::Loop& loop, rpc::Server& server) {
  server.Handle<wire::ReadClock>(
      [this, &loop, &server](rpc::ReplyTo to, const wire::ReadClock& /*request*/) {
        server.Reply(to, Read(loop));
      });
}

void SteadyTime::Advance(const io::Loop& loop) {
  wall_ = Duration(loop.WallTime());
  const Duration before = std::exchange(uptime_, loop.Uptime());
  const Duration passed = std::max(uptime_ - before, Duration{});
  // The leap may have come at the very end of that time.
  const Duration step_max = std::min(passed, kPeriod);
  time_ = std::clamp(wall_, time_ + passed - step_max, time_ + passed + step_max);
  // Not only at the start, as a time server may set the clock right a little later.
  const Duration stop_length = wall_ - (uptime_ - started_at_) - saved_;
  const Duration error = std::max(stop_length - measured_stop_.value_or(stop_length), Duration{});
  if (basis_ == TimeBasis::kResumed && stop_length <= kStopMax)
    time_ = std::max(time_, wall_ - error);
}

wire::ReadClock::Reply SteadyTime::Read(const io::Loop& loop) {
  const std::lock_guard lock(mutex_);
  Advance(loop);
  return {.wall_time = static_cast<uint64_t>(wall_.count()),
          .steady_time = static_cast<uint64_t>(time_.count()),
          .basis = {basis_},
          .starting = {starting_}};
}

wire::ClockGap SteadyTime::Gap() {
  const std::lock_guard lock(mutex_);
  const auto gap_ms = static_cast<uint64_t>(abs(wall_ - time_) / 1ms);
  return time_ < wall_ ? wire::ClockGap{.lag_ms = gap_ms} : wire::ClockGap{.lead_ms = gap_ms};
}

void SteadyTime::Follow(const io::Loop& loop, std::span<const Sample> samples, bool holds_copies) {
  const std::lock_guard lock(mutex_);
  Advance(loop);
  starting_ = false;
  TimeBasis best = basis_;
  for (const Sample& sample : samples) best = std::min(best, sample.basis);

  // The least and the most that each may show by now. A peer that lags runs twice as fast.
  std::vector<Duration> least = {wall_};
  std::vector<Duration> most = {wall_};
  bool is_borne_out = false;
  for (const Sample& sample : samples) {
    if (sample.basis != best || sample.asked < follows_from_) continue;
    least.push_back(sample.steady + (uptime_ - sample.answered));
    most.push_back(sample.steady + 2 * (uptime_ - sample.asked));
    is_borne_out = is_borne_out || abs(least.back() - wall_) <= kAgreement;
  }
  if (least.size() == 1) return;

  // The wall clock stood in for want of a better peer, so what it added is taken back.
  if (best < basis_) time_ = std::min(time_, std::max(saved_, LowerMedian(most)));
  time_ = std::max(std::min(time_, UpperMedian(most)), LowerMedian(least));
  // Between one peer and the wall clock nothing decides. A guess must not then pass for a second
  // witness, or one wrong clock would become the time of all.
  if (basis_ != TimeBasis::kGuessed || is_borne_out || least.size() > 2) basis_ = best;
  if (is_borne_out && abs(time_ - wall_) <= kAgreement &&
      (holds_copies || basis_ != TimeBasis::kGuessed)) {
    basis_ = TimeBasis::kKept;
  }
}

bool SteadyTime::Accept(const io::Loop& loop, uint64_t operators_time) {
  const std::lock_guard lock(mutex_);
  Advance(loop);
  if (operators_time > wire::ReadClock::Reply::kTimeMax ||
      abs(wall_ - Duration(operators_time)) > wire::AcceptClock::kSkewMax) {
    return false;
  }
  time_ = wall_;
  basis_ = TimeBasis::kKept;
  follows_from_ = uptime_ + kAcceptPause;
  return true;
}

void SteadyTime::SaveBy(absl::FunctionRef<void(const SavedTime&)> save) {
  const std::lock_guard turn(save_mutex_);
  std::unique_lock lock(mutex_);
  const SavedTime time{time_, uptime_};
  lock.unlock();
  save(time);
}

}  // namespace weir::replica
