#pragma once

#include <deque>

#include "common/base/prefetch.h"
#include "memory/replica/node.h"
#include "memory/replica/writes/grant_pacer.h"
#include "protocol/log/record.h"
#include "protocol/wire/replica_calls.h"

namespace weir::replica {

// The segments that a replica has granted, into which its owner writes from a verb thread. Each
// WRITE must hold intact records that follow the last. It goes to the journal at once; the replica
// takes the bytes in later.
//
// The replica's lock guards all but the three that tell of news.
class Inbox {
 public:
  Inbox(Node& node, RangeId range) : node_(node), range_(range) {}

  // `on_news` runs on a verb thread when has_news() or has_much() becomes true. A sync wants size
  // 0, and always gets room for a start record.
  wire::Room Grant(const wire::Grant& request, Instant now, uint64_t unflushed_bytes, Task on_news);

  // Before a grant: where the log ends. While there are segments, it knows better.
  void FollowOn(log::Point end) {
    if (segments_.empty()) end_ = end;
  }

  bool PoolIsFull(uint64_t unflushed_bytes) const {
    return IndexesOverflow() || Strain(unflushed_bytes).pool >= 1;
  }

  // Raised before a WRITE reaches the journal, and cleared only by Drain().
  size_t news_size() const { return news_size_; }
  bool has_news() const { return news_size_ > 0; }
  bool has_much() const { return news_size_ >= kMuch; }
  // Hands over what has arrived since the last call, in order.
  void Drain(absl::FunctionRef<void(std::string_view, const pool::Block&)> take);
  // Shows the same, and leaves it.
  void Peek(absl::FunctionRef<void(std::string_view)> visit) const;

  // No more can arrive in the segments granted so far. What has arrived can still be drained.
  void Revoke();
  // Of the last verb on a segment that has been revoked.
  Instant used_at() const { return used_at_; }
  // Requires Revoke().
  void Clear();

 private:
  static constexpr size_t kMuch = 32 * kKiB;

  struct Granted {
    uint64_t number;
    wire::Segment segment;  // Once it is full, only the log keeps the block.
    std::shared_ptr<pool::Region> region;
  };

  bool Accept(std::string_view records);
  void Revoke(const wire::Segment& segment);
  bool IndexesOverflow() const;
  GrantPacer::Strain Strain(uint64_t unflushed_bytes) const;
  size_t OrdinarySize(size_t size_wanted) const;
  pool::Block Allocate(size_t size, wire::Priority priority) const;

  // What every WRITE needs lies in one cache line.
  alignas(kCacheLineSize) Node& node_;
  RangeId range_;
  std::atomic<size_t> news_size_ = 0;
  std::atomic<uint64_t> written_number_ = 0;  // Of the latest segment that has had a WRITE.
  log::Point end_;  // Of the last WRITE. While there are segments, only the verb thread uses it.
  Task on_news_;    // Likewise.

  GrantPacer pacer_;
  std::deque<Granted> segments_;
  uint64_t granted_count_ = 0;
  Instant used_at_ = Instant::min();
  size_t drained_ = 0;  // Of the first segment.
};

}  // namespace weir::replica
