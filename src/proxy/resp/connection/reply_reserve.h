#pragma once

#include <utility>

#include "common/base/buffer.h"
#include "common/base/fifo.h"

namespace weir::resp {

// The latest replies to a long pipeline, which are kept back to be sent one by one during a stall.
//
// Its writes stay in time only while its client hears replies: see lease::Progress. Replies leave
// in order, so one slow owner or disk would make all of them late.
class ReplyReserve {
 public:
  // At six replies in a lease's length, that lasts for about four seconds. Stock tools send
  // nothing again.
  static constexpr size_t kLoadCount = 256;
  // And that for a quarter of one. Each makes a busy connection's replies wait for one more
  // command.
  static constexpr size_t kDeepCount = 16;

  Buffer& output() { return bytes_; }
  void EndReply() { ends_.Push(released_size_ + bytes_.size()); }

  size_t count() const { return ends_.size(); }
  size_t held_size() const { return bytes_.capacity(); }

  // Moves all but the last `kept_count` replies, and more if those are large. False if none moved.
  bool Release(size_t kept_count, Buffer& to) {
    const uint64_t end = released_size_ + bytes_.size();
    uint64_t cut = released_size_;
    while (!ends_.empty() && (count() > kept_count || end - cut > kSizeMax)) cut = ends_.Pop();
    const size_t size = cut - std::exchange(released_size_, cut);
    if (size == 0) return false;
    to.Append(bytes_.view().substr(0, size));
    bytes_.Consume(size);
    if (bytes_.capacity() > kCapacityMax) bytes_.Append(std::exchange(bytes_, Buffer()).view());
    return true;
  }

 private:
  static constexpr size_t kSizeMax = 16 * kKiB;
  static constexpr size_t kCapacityMax = 256 * kKiB;

  Buffer bytes_;
  uint64_t released_size_ = 0;
  Fifo<uint64_t> ends_;
};

}  // namespace weir::resp
