#pragma once

#include "common/rpc/caller.h"
#include "common/rpc/overload.h"

namespace weir::client {

// The calls that a connection has yet to send. Where the network is the limit, the queue is here
// and the owner sees none. It is timed by following one byte at a time until that has left.
class SendQueue {
 public:
  // Every few milliseconds. `clock` leaves out the time in which nothing could be sent.
  // `held_for` is how long the next call has been waiting to join the queue.
  void Watch(Instant now, Duration clock, const rpc::Caller& caller, Duration held_for = {}) {
    const size_t unsent = caller.unsent();
    wait_ = std::max(wait_, clock - marked_at_);
    // Each connection counts its own bytes, so a spare might not reach the mark for hours.
    const bool replaced = std::exchange(marked_caller_, &caller) != &caller;
    if (replaced || caller.calls_size() >= mark_ + unsent) {
      wait_ = unsent == 0 ? 0ns : clock - marked_at_;
      mark_ = caller.calls_size();
      marked_at_ = clock;
    }
    held_for_ = held_for;
    overload_.Observe(now, wait());
  }

  bool overloaded(Instant now) const { return overload_.active(now); }
  // Reads do not go first here, as they are a small part of the bytes.
  bool Sheds(Instant now) { return overload_.Sheds(now, wait(), rpc::Overload::Kind::kWrite); }

 private:
  Duration wait() const { return wait_ + held_for_; }

  rpc::Overload overload_;
  Duration wait_{};
  Duration held_for_{};
  const rpc::Caller* marked_caller_ = nullptr;
  uint64_t mark_ = 0;
  Duration marked_at_{};
};

}  // namespace weir::client
