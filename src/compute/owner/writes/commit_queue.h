#pragma once

#include <utility>

#include "common/io/loop/loop.h"
#include "common/rpc/overload.h"

namespace weir::owner {

// The queue between a range's log and its replicas' disks. The owner sees only the whole time that
// a commit takes, so it tolerates much of that. Once the queue is overloaded, the time in it is
// taken to be what a commit needs beyond the quickest of the last seconds.
//
// So that those include a commit that met no queue, all overloaded ranges let their queues run
// empty every few seconds, at the same times of the wall clock.
class CommitQueue {
 public:
  // A disk that is overloaded still keeps up between its flushes.
  static constexpr Duration kCalmTime = 5s;

  void OnCommit(Instant now, Duration delay) {
    if (now >= span_end_) {
      quickest_before_ = std::exchange(quickest_, delay);
      span_end_ = now + kSpan;
    }
    quickest_ = std::min(quickest_, delay);
    delay_ = delay;
    wait_ = delay - std::min(quickest_, quickest_before_);
    overload_.Observe(now, overloaded(now) ? wait_ : delay);
  }

  bool overloaded(Instant now) const { return overload_.active(now); }
  // For each write that arrives while it is.
  bool Sheds(const io::Loop& loop, bool exempt) {
    if (!exempt && wait_ > kTarget / 2 && Duration(loop.WallTime()) % kSpan < delay_ + kTarget)
      return true;
    return overload_.Sheds(loop.now(), exempt ? 0ns : wait_, rpc::Overload::Kind::kWrite);
  }
  // The writes that wait to enter it are being refused, as the disks are behind.
  void OnOverflow(Instant now) { overload_.Activate(now); }

 private:
  static constexpr Duration kTarget = 20ms;
  static constexpr Duration kSpan = 2s;

  rpc::Overload overload_{{.tolerated = 250ms, .target = kTarget, .calm = kCalmTime}};
  Duration delay_{};
  Duration wait_{};
  Instant span_end_;
  Duration quickest_ = Duration::max();
  Duration quickest_before_ = Duration::max();
};

}  // namespace weir::owner
