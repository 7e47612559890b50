#include "proxy/resp/connection/window.h"

#include <algorithm>
#include <bit>
#include <new>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace weir::resp {
namespace {

// What an idle connection keeps.
constexpr size_t kKeptCount = 32;
constexpr size_t kKeptSize = 8 * kKiB;
constexpr Duration kTrimPeriod = 100ms;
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
  Tag tag = kNoKeys;
  if (!request.plan.empty()) {
    const Keys keys = Keys::Of(request);
    if (request.plan.scan || request.is_long()) {
      ChoosePrefixSize(keys);
      tag = TagOf(keys);
      FollowOverlaps(keys, tag, predecessors);
      std::erase_if(spans_, [this](const Span& span) { return at(span.number).settled(); });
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
  // Pop() has left nothing to destroy here, and reading the place would miss the cache.
  new (&slot) Slot();
  slot.key_at = end_offset();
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
  bytes_.Append(request.least_key);
  return slot;
}

void Window::Pop() {
  const Number number = front_number();
  at(number).request.reset();
  keys_.Remove(number);
  if (!spans_.empty() && spans_.front().number == number) spans_.erase(spans_.begin());
  slots_.Pop();
  tags_.Pop();
  const uint32_t offset = empty() ? end_offset() : at(front_number()).key_at;
  bytes_.Consume(uint32_t{offset - std::exchange(first_offset_, offset)});
}

void Window::NotePeak() {
  peak_count_ = std::max(peak_count_, size());
  peak_key_count_ = std::max(peak_key_count_, keys_.size());
  peak_size_ = std::max(peak_size_, bytes_.size());
  if (!trim_timer_.armed() && IsLarge()) trim_timer_.After(kTrimPeriod);
}

bool Window::IsLarge() const {
  return std::max({slots_.capacity(), keys_.capacity(), large_replies_.capacity()}) > kKeptCount ||
         bytes_.capacity() > kKeptSize;
}

// Room that is not needed is memory that nobody counts, and it makes all that is used leave the
// cache sooner.
void Window::Trim() {
  const auto room_for = [](size_t peak) { return peak == 0 ? 0 : std::bit_ceil(peak + peak / 2); };
  if (const size_t count = room_for(std::max(std::exchange(peak_count_, 0), size()));
      count < slots_.capacity()) {
    slots_.Resize(count);
    tags_.Resize(count);
  }
  if (const size_t count = room_for(std::max(std::exchange(peak_key_count_, 0), keys_.size()));
      count < keys_.capacity()) {
    keys_.Resize(count);
  }
  if (4 * std::max(std::exchange(peak_size_, 0), bytes_.size()) < bytes_.capacity()) {
    Buffer bytes;
    bytes.Append(bytes_.view());
    bytes_ = std::move(bytes);
  }
  if (large_replies_.empty()) DropLargeReplies();
  if (IsLarge()) trim_timer_.After(kTrimPeriod);
}

void Window::KeepReply(Number number, Buffer& reply) {
  if (reply.size() <= kSmallReplySize) {
    WriteSmallReply(at(number), [&](Buffer& out) { out.Append(reply.view()); });
    return reply.Clear();
  }
  at(number).reply = Slot::Reply::kLarge;
  large_reply_size_ += reply.size();
  WEIR_CHECK(large_replies_.emplace(number, std::move(reply)).second);
}

void Window::CopyReply(Number from, Number to) {
  const Slot& source = at(from);
  if (source.reply == Slot::Reply::kSmall) {
    return WriteSmallReply(at(to), [&](Buffer& out) {
      out.Reserve(source.reply_size);
      out.Append(SmallReplyOf(source));
    });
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
  return std::max<Tag>(Hash(keys.least.substr(0, prefix_size_), seed_), kNoKeys + 1);
}

void Window::ChoosePrefixSize(const Keys& span) {
  next_prefix_size_ = std::min(next_prefix_size_, span.SharedSize());
  if (span_count_++ % kPrefixPeriod != 0) return;
  const size_t size = std::exchange(next_prefix_size_, SIZE_MAX);
  if (std::exchange(prefix_size_, size) == size) return;
  for (Number number = front_number(); number < end_number(); ++number)
    tags_[number] = at(number).settled() ? kNoKeys : TagOf(KeysOf(at(number)));
  for (Span& each : spans_) each.tag = tags_[each.number];
}

void Window::FollowKeys(const Request& request, Numbers& predecessors) {
  const Number number = end_number();
  for (const Operation& step : request.plan.steps) {
    const uint16_t distance = keys_.Add(Hash(step.key, seed_), number);
    if (distance > 0 && !at(number - distance).settled()) predecessors.push_back(number - distance);
  }
  if (predecessors.size() < 2) return;
  std::ranges::sort(predecessors);
  predecessors.erase(std::unique(predecessors.begin(), predecessors.end()), predecessors.end());
}

void Window::FollowIfOverlapping(Number earlier, const Keys& keys, Numbers& predecessors) const {
  if (!at(earlier).settled() && keys.Overlaps(KeysOf(at(earlier)))) predecessors.push_back(earlier);
}

void Window::FollowOverlaps(const Keys& keys, Tag tag, Numbers& predecessors) const {
  const auto matches = [tag](Tag other) {
    return tag == kAnyKeys || other == tag || other == kAnyKeys;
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
