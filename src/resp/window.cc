#include "resp/window.h"

#include <algorithm>

namespace weir::resp {
namespace {

constexpr size_t kKeptKeyCount = 512;

bool Overlaps(const Bounds& bounds, const Request& request) {
  const auto starts_below = [](std::string_view start, std::string_view end) {
    return end.empty() || start < end;
  };
  if (!request.plan.scan) {
    return request.greatest_key >= bounds.start && starts_below(request.least_key, bounds.end);
  }
  const Bounds& other = request.plan.scan->bounds;
  return starts_below(other.start, bounds.end) && starts_below(bounds.start, other.end);
}

}  // namespace

Request& Window::Push(std::unique_ptr<Request> request) {
  request->number = end_number_++;
  if (request->plan.scan) {
    FollowOverlaps(*request);
    scans_.push_back(request.get());
  } else if (!request->plan.empty()) {
    FollowKeys(*request);
  }
  return *entries_.emplace_back(Entry{std::move(request)}).request;
}

std::unique_ptr<Request> Window::Pop() {
  std::unique_ptr<Request> request = std::move(entries_.front().request);
  entries_.pop_front();
  ++front_number_;
  if (request->plan.scan) scans_.erase(scans_.begin());
  for (const uint64_t hash : request->key_hashes) {
    const auto latest = latest_by_key_hash_.find(hash);
    if (latest != latest_by_key_hash_.end() && latest->second == request->number) {
      latest_by_key_hash_.erase(latest);
    }
  }
  if (entries_.empty() && latest_by_key_hash_.capacity() > kKeptKeyCount) {
    latest_by_key_hash_.rehash(0);
  }
  return request;
}

void Window::FollowKeys(Request& request) {
  std::vector<Request::Number>& predecessors = request.predecessors;
  for (const uint64_t hash : request.key_hashes) {
    Request::Number& latest = latest_by_key_hash_.try_emplace(hash, request.number).first->second;
    if (latest != request.number) predecessors.push_back(std::exchange(latest, request.number));
  }
  if (predecessors.size() > 1) {
    std::ranges::sort(predecessors);
    predecessors.erase(std::unique(predecessors.begin(), predecessors.end()), predecessors.end());
  }
  for (const Request* scan : scans_) {
    if (!scan->settled() && Overlaps(scan->plan.scan->bounds, request)) {
      predecessors.push_back(scan->number);
    }
  }
}

void Window::FollowOverlaps(Request& scan) {
  for (const auto& [earlier, load] : entries_) {
    if (!earlier->settled() && Overlaps(scan.plan.scan->bounds, *earlier)) {
      scan.predecessors.push_back(earlier->number);
    }
  }
}

}  // namespace weir::resp
