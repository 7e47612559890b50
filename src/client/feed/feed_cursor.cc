#include "client/feed/feed_cursor.h"

#include <absl/strings/escaping.h>

#include "common/base/hash.h"
#include "protocol/wire/operations.h"

namespace weir::client {
namespace {

using wire::kBoundSizeMax;

constexpr std::string_view kPrefix = "f2";  // With the version.
constexpr std::string_view kBatchPrefix = "f3";
constexpr std::string_view kUnmarkedPrefix = "f1";
constexpr size_t kChecksumSize = sizeof(uint64_t);
// Of the parts once they are decoded. Keys are stored without the start that they share.
constexpr size_t kDecodedSizeMax = 32 * kMiB;
// Whole groups of four, which hold the longest interval.
constexpr size_t kIntervalDigitCountMax = 4 * ((2 * (kBoundSizeMax + kVarintSizeMax)) / 3 + 1);

constexpr Status kMalformed{Status::Code::kInvalid, "that is not a feed's cursor"};

Status Unpack(std::string_view text, size_t digit_count_max, std::string& bytes) {
  if (text.size() > kChecksumSize && text[0] == kPrefix[0] && text[1] > kBatchPrefix[1] &&
      text[1] <= '9') {
    return {Status::Code::kInvalid, "that cursor is from a newer release of Weir"};
  }
  const bool has_prefix = text.starts_with(kPrefix) || text.starts_with(kBatchPrefix) ||
                          text.starts_with(kUnmarkedPrefix);
  if (!has_prefix || text.size() > kDecodedSizeMax) return kMalformed;
  const std::string_view digits = text.substr(kPrefix.size(), digit_count_max);
  return absl::WebSafeBase64Unescape({digits.data(), digits.size()}, &bytes) ? Status{}
                                                                             : kMalformed;
}

std::string_view StartOf(const FeedCursor::Part& part) { return part.keys.start; }

size_t SizeOf(const FeedCursor::Part& part) {
  return sizeof(part) + part.keys.start.size() + part.keys.end.size();
}

bool GetInterval(Reader& reader, Bounds& interval) {
  return reader(interval) && !interval.empty() &&
         std::max(interval.start.size(), interval.end.size()) <= kBoundSizeMax;
}

// Of a part's first key, only what differs from the one before.
bool GetStart(Reader& reader, const std::string& previous, std::string& start) {
  size_t shared_size = 0;
  std::string_view rest;
  if (!reader(shared_size, rest) || shared_size > previous.size()) return false;
  start.reserve(shared_size + rest.size());
  start.append(previous, 0, shared_size).append(rest);
  return start.size() <= kKeySizeMax && start > previous;
}

}  // namespace

void FeedCursor::Tidy(std::string_view next_key) {
  const auto unsorted = std::ranges::is_sorted_until(parts, {}, StartOf);
  std::ranges::sort(unsorted, parts.end(), {}, StartOf);
  std::ranges::inplace_merge(parts, unsorted, {}, StartOf);
  size_t last = 0;
  for (size_t i = 1; i < parts.size(); ++i) {
    if (parts[i].place == parts[last].place) {
      parts[last].keys.end = std::move(parts[i].keys.end);
      parts[last].since = std::min(parts[last].since, parts[i].since);
    } else if (++last != i) {
      parts[last] = std::move(parts[i]);
    }
  }
  parts.resize(last + 1);
  next = IndexOf(next_key);
}

size_t FeedCursor::IndexOf(std::string_view key) const {
  const size_t above = std::ranges::upper_bound(parts, key, {}, StartOf) - parts.begin();
  return std::max<size_t>(above, 1) - 1;
}

void FeedCursor::Narrow(const Bounds& keys) {
  for (Part& part : parts) part.keys = part.keys.Intersect(keys);
  std::erase_if(parts, [](const Part& part) { return part.keys.empty(); });
  next = 0;
}

size_t FeedCursor::held_size() const {
  size_t size = goal ? goal->size() : 0;
  for (const Part& part : parts) size += SizeOf(part);
  return size;
}

std::string FeedCursor::Text() const {
  Buffer bytes;
  Encode(bytes, interval(), next);
  if (goal) Encode(bytes, *goal);
  for (size_t i = 0; i < parts.size(); ++i) {
    if (const std::string_view start = parts[i].keys.start; i > 0) {
      const size_t shared_size =
          std::ranges::mismatch(start, parts[i - 1].keys.start).in1 - start.begin();
      Encode(bytes, shared_size, start.substr(shared_size));
    }
    Encode(bytes, parts[i].place, parts[i].since);
  }
  Encode(bytes, Fixed64{Hash(bytes.view())});
  return std::string(goal ? kBatchPrefix : kPrefix) +
         absl::WebSafeBase64Escape({bytes.data(), bytes.size()});
}

Status FeedCursor::Parse(std::string_view text) {
  std::string bytes;
  if (const Status status = Unpack(text, SIZE_MAX, bytes); !status.ok()) return status;
  if (bytes.size() < kChecksumSize) return kMalformed;
  const std::string_view body(bytes.data(), bytes.size() - kChecksumSize);
  Reader reader(body);
  Bounds all;
  if (Load<uint64_t>(&bytes[body.size()]) != Hash(body) || !GetInterval(reader, all) ||
      !reader(next)) {
    return kMalformed;
  }
  goal.reset();
  if (text.starts_with(kBatchPrefix) && !reader(goal.emplace())) return kMalformed;
  parts = {{.keys = {all.start}}};
  for (size_t size = 0;;) {
    Part& part = parts.back();
    wire::FeedPlace& place = part.place;
    if (!reader(place.stream, place.position, place.write_count) ||
        (!text.starts_with(kUnmarkedPrefix) && !reader(place.mark)) || !reader(part.since) ||
        place.stream == 0 || place.position > wire::FeedPlace::kSealed) {
      return kMalformed;
    }
    if (reader.done()) break;
    if (!GetStart(reader, part.keys.start, part.keys.end) || !all.Contains(part.keys.end)) {
      return kMalformed;
    }
    size += SizeOf(part);
    if (size > kDecodedSizeMax) {
      return {Status::Code::kInvalid, "the cursor is too large: follow a narrower interval"};
    }
    parts.push_back({.keys = {part.keys.end}});
  }
  parts.back().keys.end = all.end;
  return next < parts.size() ? Status{} : kMalformed;
}

Status FeedCursor::ParseInterval(std::string_view text, Bounds& interval) {
  std::string bytes;
  if (const Status status = Unpack(text, kIntervalDigitCountMax, bytes); !status.ok())
    return status;
  Reader reader(bytes);
  return GetInterval(reader, interval) ? Status{} : kMalformed;
}

}  // namespace weir::client
