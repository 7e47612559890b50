#pragma once

#include <cmath>
#include <utility>

#include "common/io/loop/loop.h"
#include "common/rpc/overload.h"

namespace weir::owner {

// The queue between a range's log and its replicas' disks. The owner sees only the whole time that
// a commit takes, so it tolerates much of that. Once the queue is overloaded, a new write's time in
// it is taken to be what the backlog needs at the present rate, less two of the quickest commits of
// the last seconds: the one under way, and its own.
//
// So that those include a commit that met no queue, all overloaded ranges let their queues run
// empty every few seconds, at the same times of the wall clock.
class CommitQueue {
 public:
  // A disk that is overloaded still keeps up between its flushes.
  static constexpr Duration kCalmTime = 5s;

  void OnCommit(Instant now, Duration delay, uint64_t size) {
    recent_size_ *= std::exp((std::exchange(committed_at_, now) - now) / kRateTime);
    recent_size_ += static_cast<double>(size);
    if (now >= span_end_) {
      quickest_before_ = std::exchange(quickest_, delay);
      span_end_ = now + kSpan;
    }
    quickest_ = std::min(quickest_, delay);
    delay_ = delay;
    overload_.Observe(now, overloaded(now) ? delay - quickest() : delay);
  }

  Duration quickest() const { return std::min(quickest_, quickest_before_); }
  bool overloaded(Instant now) const { return overload_.active(now); }
  // For each write that arrives while it is.
  bool Sheds(const io::Loop& loop, size_t backlog) {
    const auto time = kRateTime * (static_cast<double>(backlog) / (recent_size_ + 1));
    const Duration wait = std::chrono::duration_cast<Duration>(time) - 2 * quickest();
    const bool drains = Duration(loop.WallTime()) % kSpan < delay_ + kTarget;
    if (drains && backlog > 0 && loop.now() < shed_at_ + kSpan / 4) return true;
    if (!overload_.Sheds(loop.now(), wait, rpc::Overload::Kind::kWrite)) return false;
    shed_at_ = loop.now();
    return true;
  }
  // The writes that wait to enter it are being refused, as the disks are behind.
  void OnOverflow(Instant now) { overload_.Activate(now); }

 private:
  static constexpr Duration kTarget = 20ms;
  static constexpr Duration kSpan = 2s;
  static constexpr std::chrono::duration<double> kRateTime = 250ms;

  rpc::Overload overload_{{.tolerated = 250ms, .target = kTarget, .calm = kCalmTime}};
  Duration delay_{};
  double recent_size_ = 0;  // It fades over kRateTime.
  Instant committed_at_;
  Instant shed_at_;
  Instant span_end_;
  Duration quickest_ = kSpan;
  Duration quickest_before_ = kSpan;
};

}  // namespace weir::owner
