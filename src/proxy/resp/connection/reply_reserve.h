#pragma once

#include "common/base/buffer.h"
#include "common/base/fifo.h"

namespace weir::resp {

// The latest replies to a bulk load, which are kept back to be sent one by one during a stall.
//
// A load's writes stay in time only while its client hears replies: see lease::Progress. A slow
// disk may well let no write commit for longer than that, and stock tools send nothing again.
class ReplyReserve {
 public:
  // At three replies in a lease's length, that lasts for about four seconds.
  static constexpr size_t kCount = 128;

  Buffer& output() { return bytes_; }
  void EndReply() { ends_.Push(released_size_ + bytes_.size()); }

  size_t count() const { return ends_.size(); }
  size_t size() const { return bytes_.size(); }

  // Moves all but the last `kept_count` replies, and more if those are large. False if none moved.
  bool Release(size_t kept_count, Buffer& to) {
    const uint64_t end = released_size_ + bytes_.size();
    uint64_t cut = released_size_;
    while (!ends_.empty() && (count() > kept_count || end - cut > kSizeMax)) cut = ends_.Pop();
    const size_t size = cut - std::exchange(released_size_, cut);
    if (size == 0) return false;
    to.Append(bytes_.view().substr(0, size));
    bytes_.Consume(size);
    return true;
  }

 private:
  static constexpr size_t kSizeMax = 16 * kKiB;

  Buffer bytes_;
  uint64_t released_size_ = 0;
  Fifo<uint64_t> ends_;
};

}  // namespace weir::resp
