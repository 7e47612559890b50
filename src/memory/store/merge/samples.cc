#include "memory/store/merge/samples.h"

namespace weir::store {
namespace {

// Samples stay in memory, so a small file gets fewer.
constexpr size_t kKeysPerSample = 128;
constexpr size_t kBytesPerSample = 128 * kKiB;
constexpr size_t kSampleCountMin = 16;
constexpr size_t kDrawnCountMax = 4 * kSampleCountMax;

}  // namespace

std::string Sampler::Take() {
  const size_t count = std::max(
      {offered_count_ / kKeysPerSample, offered_bytes_ / kBytesPerSample, kSampleCountMin});
  TrimTo(std::min(count, kSampleCountMax));
  Buffer encoded;
  for (Drawn& drawn : drawn_) {
    Sample& sample = drawn.sample;
    sample.key = KeyOf(drawn);
    sample.bytes = std::max(sample.bytes, static_cast<uint64_t>(threshold_ / Favour(sample)));
    Encode(encoded, sample);
  }
  *this = {};
  return std::string(encoded.view());
}

void Sampler::Keep(const Sample& record, double priority) {
  drawn_.reserve(kDrawnCountMax);
  drawn_.push_back({priority, keys_.size(), record});
  keys_.Append(record.key);
  if (drawn_.size() == kDrawnCountMax) TrimTo(kSampleCountMax);
}

void Sampler::TrimTo(size_t count) {
  if (drawn_.size() <= count) return;
  std::ranges::nth_element(drawn_, drawn_.begin() + count, std::greater(), &Drawn::priority);
  threshold_ = drawn_[count].priority;
  drawn_.resize(count);
  Buffer keys;
  keys.Reserve(keys_.size());
  for (Drawn& drawn : drawn_) {
    const std::string_view key = KeyOf(drawn);
    drawn.key_offset = keys.size();
    keys.Append(key);
  }
  keys_ = std::move(keys);
}

}  // namespace weir::store
