#include "proxy/resp/connection/window.h"

#include <algorithm>
#include <ranges>

namespace weir::resp {
namespace {

constexpr size_t kKeptKeyCount = 512;
constexpr ptrdiff_t kWarmCountMax = 768;
constexpr size_t kSweepSizeMin = 6;

bool Overlaps(const Bounds& bounds, const PendingReply& pending_reply) {
  const auto starts_below = [](std::string_view start, std::string_view end) {
    return end.empty() || start < end;
  };
  if (!pending_reply.is_scan()) {
    return pending_reply.greatest_key() >= bounds.start &&
           starts_below(pending_reply.least_key(), bounds.end);
  }
  const Bounds& other = pending_reply.request->plan.scan->bounds;
  return starts_below(other.start, bounds.end) && starts_below(bounds.start, other.end);
}

}  // namespace

PendingReply& Window::Push(std::unique_ptr<PendingReply> pending_reply) {
  pending_reply->number = end_number_++;
  if (pending_reply->is_scan()) {
    FollowOverlaps(*pending_reply, pending_reply->request->plan.scan->bounds);
    scans_.push_back(pending_reply.get());
  } else if (pending_reply->request && pending_reply->request->is_long()) {
    Bounds keys{std::string(pending_reply->least_key()),
                std::string(pending_reply->greatest_key()) + '\0'};
    FollowOverlaps(*pending_reply, keys);
    long_ones_.emplace_back(pending_reply.get(), std::move(keys));
  } else if (pending_reply->request) {
    FollowKeys(*pending_reply);
  }
  return *pending_replies_.emplace_back(std::move(pending_reply));
}

std::unique_ptr<PendingReply> Window::Pop() {
  std::unique_ptr<PendingReply> pending_reply = std::move(pending_replies_.front());
  pending_replies_.pop_front();
  ++front_number_;
  if (pending_reply->is_scan()) scans_.erase(scans_.begin());
  if (!long_ones_.empty() && long_ones_.front().first == pending_reply.get())
    long_ones_.erase(long_ones_.begin());
  if (pending_replies_.empty() && latest_by_key_hash_.capacity() > kKeptKeyCount) {
    decltype(latest_by_key_hash_)().swap(latest_by_key_hash_);
  }
  return pending_reply;
}

void Window::Warm() const {
  for (const auto& pending_reply : pending_replies_ | std::views::take(kWarmCountMax)) {
    __builtin_prefetch(&pending_reply->reply);
    __builtin_prefetch(&pending_reply->arrived);
  }
}

void Window::Sweep() {
  absl::erase_if(latest_by_key_hash_,
                 [this](const auto& entry) { return entry.second < front_number_; });
  sweep_size_ = std::max(
      {kSweepSizeMin, 3 * latest_by_key_hash_.size(), std::min(sweep_size_, kKeptKeyCount / 2)});
}

void Window::FollowKeys(PendingReply& pending_reply) {
  auto& predecessors = pending_reply.predecessors;
  if (latest_by_key_hash_.size() >= sweep_size_) Sweep();
  for (const uint64_t hash : pending_reply.request->key_hashes) {
    const auto [entry, is_new] = latest_by_key_hash_.try_emplace(hash, pending_reply.number);
    if (is_new) continue;
    const PendingReply::Number latest = std::exchange(entry->second, pending_reply.number);
    if (latest != pending_reply.number && latest >= front_number_) predecessors.push_back(latest);
  }
  if (predecessors.size() > 1) {
    std::ranges::sort(predecessors);
    predecessors.erase(std::unique(predecessors.begin(), predecessors.end()), predecessors.end());
  }
  for (const PendingReply* scan : scans_) {
    if (!scan->settled() && Overlaps(scan->request->plan.scan->bounds, pending_reply)) {
      predecessors.push_back(scan->number);
    }
  }
  for (const auto& [earlier, keys] : long_ones_) {
    if (!earlier->settled() && Overlaps(keys, pending_reply))
      predecessors.push_back(earlier->number);
  }
}

void Window::FollowOverlaps(PendingReply& later, const Bounds& keys) {
  for (const auto& earlier : pending_replies_) {
    if (!earlier->settled() && Overlaps(keys, *earlier)) {
      later.predecessors.push_back(earlier->number);
    }
  }
}

}  // namespace weir::resp
