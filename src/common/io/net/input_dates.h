#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "common/base/fifo.h"
#include "common/base/types.h"

namespace weir::io {

// Tells for each read of a TCP socket a time before which the peer had sent none of its bytes,
// unless the network has delayed them. That is when the socket was last known to be empty.
//
// An empty socket proves nothing after this side may have held the peer back, by a full window or
// by a handshake: what the peer or a relay has queued meanwhile is still to come, at any pace. So
// the date stands until the peer has caught up, or until more has come than sockets can queue.
//
// Without TCP_NODELAY, the peer's kernel also holds a small packet back until the one before is
// acknowledged. So until that has had time to work, new input is as old as the last packet.
class InputDates {
 public:
  // Four times what Linux lets a socket queue by default.
  static constexpr size_t kQueuedSizeMax = 16 * kMiB;
  // A peer that has more to send pauses for less than this and two round trips.
  static constexpr Duration kPause = 10ms;
  // Or than this, after full packets: TCP sends in bursts, and resends after 200 ms.
  static constexpr Duration kLongPause = 250ms;

  // What the kernel says.
  struct Flow {
    size_t unread = 0;
    size_t packet_size_max = 0;
    Duration round_trip{};
  };
  using AskKernel = absl::FunctionRef<Flow()>;

  explicit InputDates(Instant opened_after) : since_(opened_after), sent_after_(opened_after) {}

  // Of the bytes of the last read.
  Instant sent_after() const { return sent_after_; }

  bool is_held() const { return held_until_ != Instant::min(); }

  // The peer has had to wait until now.
  void OnHeldBack(Instant now, const Flow& flow);
  // The same for a handshake, behind which whole messages wait.
  void OnHandshake(Instant now, const Flow& flow);
  // A packet has left that acknowledges all that was read.
  void OnAcknowledged(Instant now, Duration round_trip);
  // All that had arrived by then has been read.
  void OnEmpty(Instant time);
  // The same, and the input has shown by its messages that the peer has no queue.
  void OnEmptyAfterMessage(Instant time);
  // Between `began` and `ended`. `emptied` if it took all that there was. Its last packet had
  // `arrived` then.
  void OnRead(size_t size, bool emptied, Instant arrived, Instant began, Instant ended,
              AskKernel ask);

 private:
  // The input from that offset on was sent after that time.
  struct Mark {
    uint64_t start = 0;
    Instant time;
  };

  Instant last_arrival_;                  // That packet took along all that was held back.
  Instant since_;                         // The date of the next byte.
  Instant released_at_ = Instant::min();  // What waited for an acknowledgment has come by then.
  Instant sent_after_;
  uint64_t read_size_ = 0;
  size_t run_size_ = 0;  // Read since the socket was last empty.
  // An empty socket counts only from the latest of these times on.
  Instant held_until_ = Instant::min();
  Instant full_until_ = Instant::min();
  Instant handshake_until_ = Instant::min();
  Fifo<Mark> marks_;
};

}  // namespace weir::io
