#include "proxy/resp/connection/window.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace weir::resp {
namespace {

// Of keys and of large replies: what an idle connection keeps room for.
constexpr size_t kKeptCount = 64;
// The tags may all have to be made anew after so many scans.
constexpr uint64_t kPrefixPeriod = 16;
// Tags are compared so many at a time, without a branch.
constexpr size_t kTagStride = 32;

}  // namespace

Window::Keys Window::Keys::Of(const Request& request) {
  if (!request.plan.scan) return {request.least_key, request.greatest_key};
  const Bounds& bounds = request.plan.scan->bounds;
  return {bounds.start, bounds.end, /*includes_bound=*/false};
}

size_t Window::Keys::SharedSize() const {
  return std::ranges::mismatch(least, bound).in1 - least.begin();
}

Slot& Window::Push(const Request& request, Numbers& predecessors) {
  Tag tag = kSettled;
  if (!request.plan.empty()) {
    const Keys keys = Keys::Of(request);
    if (request.plan.scan || request.is_long()) {
      ChoosePrefixSize(keys);
      tag = TagOf(keys);
      FollowOverlaps(keys, tag, predecessors);
      std::erase_if(spans_, [this](const Span& span) { return IsSettled(span.number); });
      spans_.push_back({end_number(), tag});
    } else {
      tag = TagOf(keys);
      FollowKeys(request, predecessors);
      for (const Span& span : spans_) {
        if (span.tag == tag || span.tag == kAnyKeys || tag == kAnyKeys)
          FollowIfOverlapping(span.number, keys, predecessors);
      }
    }
  }
  tags_.Push() = tag;
  Slot& slot = slots_.Push();
  slot.key_at = bytes_.end();
  slot.command = request.command;
  slot.protocol = request.protocol;
  if (request.plan.empty()) return slot;
  slot.kind = request.kind;
  slot.planned = true;
  slot.watches = request.plan.watches && !request.plan.is_exec;
  slot.follows = !predecessors.empty();
  slot.simple = request.is_simple();
  if (!slot.simple) return slot;
  slot.shape = request.plan.parts.front().shape;
  slot.key_size = request.least_key.size();
  Buffer& room = bytes_.RoomFor(slot.key_size);
  slot.key_at = bytes_.end();
  room.Append(request.least_key);
  return slot;
}

void Window::Pop() {
  if (!spans_.empty() && spans_.front().number == front_number()) spans_.erase(spans_.begin());
  slots_.Pop();
  tags_.Pop();
  if (!empty()) return bytes_.DropBefore(at(front_number()).key_at);
  bytes_.Clear();
  tags_.Trim();
  if (keys_.capacity() > kKeptCount) keys_ = KeyIndex();
  if (large_replies_.capacity() > kKeptCount) DropLargeReplies();
}

void Window::KeepReply(Number number, Buffer& reply) {
  if (reply.size() <= kSmallReplySize) {
    WriteSmallReply(at(number), reply.size(), [&](Buffer& out) { out.Append(reply.view()); });
    return reply.Clear();
  }
  at(number).reply = Slot::Reply::kLarge;
  large_reply_size_ += reply.size();
  WEIR_CHECK(large_replies_.emplace(number, std::move(reply)).second);
}

void Window::CopyReply(Number from, Number to) {
  const Slot& source = at(from);
  WEIR_CHECK(LeastKeyOf(source) == LeastKeyOf(at(to)));
  if (source.reply == Slot::Reply::kSmall) {
    return WriteSmallReply(at(to), source.reply_size,
                           [&](Buffer& out) { out.Append(SmallReplyOf(source)); });
  }
  at(to).reply = source.reply;
  if (source.reply != Slot::Reply::kLarge) return;
  Buffer copy;
  copy.Append(large_replies_.at(from).view());
  KeepReply(to, copy);
}

Buffer Window::TakeLargeReply(Number number) {
  Buffer reply = std::move(large_replies_.extract(number).mapped());
  large_reply_size_ -= reply.size();
  return reply;
}

void Window::DropLargeReplies() {
  for (const auto& [number, reply] : std::exchange(large_replies_, {}))
    at(number).reply = Slot::Reply::kNone;
  large_reply_size_ = 0;
}

Window::Keys Window::KeysOf(const Slot& slot) const {
  return slot.simple ? Keys{LeastKeyOf(slot), LeastKeyOf(slot)} : Keys::Of(*slot.request);
}

Window::Tag Window::TagOf(const Keys& keys) const {
  if (prefix_size_ == 0) return kAnyKeys;
  const bool is_one_key = keys.includes_bound && keys.least.data() == keys.bound.data() &&
                          keys.least.size() == keys.bound.size();
  if (!is_one_key && keys.SharedSize() < prefix_size_) return kAnyKeys;
  return std::max<Tag>(Hash(keys.least.substr(0, prefix_size_), seed_), kSettled + 1);
}

void Window::ChoosePrefixSize(const Keys& span) {
  next_prefix_size_ = std::min(next_prefix_size_, span.SharedSize());
  if (span_count_++ % kPrefixPeriod != 0) return;
  const size_t size = std::exchange(next_prefix_size_, SIZE_MAX);
  if (std::exchange(prefix_size_, size) == size) return;
  for (Number number = front_number(); number < end_number(); ++number) {
    if (!IsSettled(number)) tags_[number] = TagOf(KeysOf(at(number)));
  }
  for (Span& each : spans_) each.tag = tags_[each.number];
}

void Window::FollowKeys(const Request& request, Numbers& predecessors) {
  const Number number = end_number();
  const auto own = static_cast<uint32_t>(number);
  const auto number_of = [&](uint32_t command) { return number - uint32_t{own - command}; };
  const auto is_settled = [&](uint32_t other) {
    return other != own && IsSettled(number_of(other));
  };
  for (const Operation& step : request.plan.steps) {
    const uint32_t latest = keys_.Add(Hash(step.key, seed_), own, is_settled);
    if (latest != own && !is_settled(latest)) predecessors.push_back(number_of(latest));
  }
  if (predecessors.size() < 2) return;
  std::ranges::sort(predecessors);
  predecessors.erase(std::unique(predecessors.begin(), predecessors.end()), predecessors.end());
}

void Window::FollowIfOverlapping(Number earlier, const Keys& keys, Numbers& predecessors) const {
  if (!IsSettled(earlier) && keys.Overlaps(KeysOf(at(earlier)))) predecessors.push_back(earlier);
}

void Window::FollowOverlaps(const Keys& keys, Tag tag, Numbers& predecessors) const {
  const auto matches = [tag](Tag other) {
    return tag == kAnyKeys ? other != kSettled : other == tag || other == kAnyKeys;
  };
  Number number = front_number();
  for (std::span<const Tag> rest : tags_.runs()) {
    while (!rest.empty()) {
      const std::span<const Tag> stride = rest.first(std::min(rest.size(), kTagStride));
      Tag match_count = stride.size() < kTagStride ? 1 : 0;
      if (match_count == 0) {
        for (size_t index = 0; index < kTagStride; ++index)
          match_count += matches(stride[index]) ? 1 : 0;
      }
      for (size_t index = 0; match_count > 0 && index < stride.size(); ++index) {
        if (matches(stride[index])) FollowIfOverlapping(number + index, keys, predecessors);
      }
      number += stride.size();
      rest = rest.subspan(stride.size());
    }
  }
}

}  // namespace weir::resp
