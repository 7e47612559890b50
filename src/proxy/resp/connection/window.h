#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "proxy/resp/connection/pending_reply.h"

namespace weir::resp {

// A connection's unanswered pending replies in order, and which of them touch the same keys.
class Window {
 public:
  // Numbers the pending reply and lists its predecessors: for each of its keys the latest pending
  // reply that names it, and every pending reply that overlaps it where either is a scan or long. A
  // false match, between hashes or with the gaps among a request's keys, only costs a wait.
  PendingReply& Push(std::unique_ptr<PendingReply> pending_reply);
  std::unique_ptr<PendingReply> Pop();

  // Requires that it has not been popped.
  PendingReply& at(PendingReply::Number number) {
    return *pending_replies_[number - front_number_];
  }
  bool IsSettled(PendingReply::Number number) {
    return number < front_number_ || at(number).settled();
  }

  // The pending reply so far behind the front, if there is one.
  const PendingReply* Peek(size_t distance) const {
    return distance < size() ? pending_replies_[distance].get() : nullptr;
  }
  PendingReply& front() { return *pending_replies_.front(); }
  bool empty() const { return pending_replies_.empty(); }
  size_t size() const { return end_number_ - front_number_; }
  template <class Visit>
  void ForEach(Visit visit) {
    for (const auto& pending_reply : pending_replies_) visit(*pending_reply);
  }
  // Fetches the first pending replies into the cache, all at once, for a turn that will answer
  // many.
  void Warm() const;
  // For a request that is about to be pushed.
  void WarmKey(uint64_t hash) const { latest_by_key_hash_.prefetch(hash); }
  size_t scan_count() const { return scans_.size(); }

 private:
  void FollowKeys(PendingReply& pending_reply);
  void FollowOverlaps(PendingReply& later, const Bounds& keys);
  void Sweep();

  std::deque<std::unique_ptr<PendingReply>> pending_replies_;
  PendingReply::Number front_number_ = 0;
  PendingReply::Number end_number_ = 0;
  // Popped pending replies stay until they are most of it: one sweep is cheaper than finding each
  // again.
  absl::flat_hash_map<uint64_t, PendingReply::Number> latest_by_key_hash_;
  size_t sweep_size_ = 0;
  std::vector<const PendingReply*> scans_;
  std::vector<std::pair<const PendingReply*, Bounds>> long_ones_;  // With the span of their keys.
};

}  // namespace weir::resp
