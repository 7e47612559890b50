#include "memory/store/merge/samples.h"

namespace weir::store {
namespace {

// Samples stay in memory, so a small file gets fewer.
constexpr size_t kKeysPerSample = 128;
constexpr size_t kBytesPerSample = 128 * kKiB;
constexpr size_t kSampleCountMin = 16;

}  // namespace

std::string Sampler::Take() {
  const size_t count = std::max(
      {offered_count_ / kKeysPerSample, offered_bytes_ / kBytesPerSample, kSampleCountMin});
  while (heap_.size() > count) DropLeast();
  Buffer encoded;
  for (auto& [priority, key, sample] : heap_) {
    sample.key = key;
    sample.bytes = std::max(sample.bytes, static_cast<uint64_t>(threshold_ / Favour(sample)));
    Encode(encoded, sample);
  }
  *this = {};
  return std::string(encoded.view());
}

void Sampler::Keep(const Sample& record, double priority) {
  heap_.push_back({priority, std::string(record.key), record});
  std::ranges::push_heap(heap_, std::greater(), &Drawn::priority);
  if (heap_.size() > kSampleCountMax) DropLeast();
}

void Sampler::DropLeast() {
  std::ranges::pop_heap(heap_, std::greater(), &Drawn::priority);
  threshold_ = heap_.back().priority;
  heap_.pop_back();
}

}  // namespace weir::store
