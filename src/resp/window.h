#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "resp/request.h"

namespace weir::resp {

// A connection's unanswered requests in order, and which of them touch the same keys.
class Window {
 public:
  // Numbers the request and lists its predecessors: for each of its keys the latest request that
  // names it, and every request that overlaps it where either is a scan. A false match, between
  // hashes or with the gaps among a request's keys, only costs a wait.
  Request& Push(std::unique_ptr<Request> request);
  std::unique_ptr<Request> Pop();

  // Requires that it has not been popped.
  Request& at(Request::Number number) { return *entries_[number - front_number_].request; }
  // What it adds to the lane's load until it is answered.
  size_t& load_of(const Request& request) { return entries_[request.number - front_number_].load; }
  bool IsSettled(Request::Number number) { return number < front_number_ || at(number).settled(); }

  Request& front() { return *entries_.front().request; }
  bool empty() const { return entries_.empty(); }
  size_t size() const { return end_number_ - front_number_; }
  template <class Visit>
  void ForEach(Visit visit) {
    for (const Entry& entry : entries_) visit(*entry.request);
  }
  size_t scan_count() const { return scans_.size(); }

 private:
  struct Entry {
    std::unique_ptr<Request> request;
    size_t load = 0;
  };

  void FollowKeys(Request& request);
  void FollowOverlaps(Request& scan);

  std::deque<Entry> entries_;
  Request::Number front_number_ = 0;
  Request::Number end_number_ = 0;
  absl::flat_hash_map<uint64_t, Request::Number> latest_by_key_hash_;
  std::vector<const Request*> scans_;
};

}  // namespace weir::resp
