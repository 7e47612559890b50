#pragma once

#include <vector>

#include "memory/store/record.h"

namespace weir::store {

inline constexpr size_t kSampleCountMax = 64;

// The newest record of one of a file's keys, which stands for others in estimates of garbage.
struct Sample {
  std::string_view key;
  Position version = 0;
  uint64_t bytes = 0;      // That it stands for.
  bool tombstone = false;  // With nothing under it in this file.
  UnixMs deadline = 0;

  // Without its value.
  Record record() const { return {key, std::nullopt, version, deadline}; }

  enum class Tag : uint8_t { kValue, kTombstone, kValueWithDeadline };

  void PutTo(Writer& out) const {
    out(key, version, bytes);
    deadline != 0 ? out(Tag::kValueWithDeadline, deadline) : out(tombstone);
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    Tag tag{};
    if (!in(key, version, bytes, tag) || tag > Tag::kValueWithDeadline) return false;
    tombstone = tag == Tag::kTombstone;
    deadline = 0;
    return tag != Tag::kValueWithDeadline || in(deadline);
  }
};

// Draws a file's samples. A record's chance grows with its size (priority sampling).
class Sampler {
 public:
  void Offer(const Sample& record, uint64_t hash) {
    ++offered_count_;
    offered_bytes_ += record.bytes;
    const double draw = (static_cast<uint32_t>(hash) + 1.0) * 0x1p-32;
    if (Weight(record) > threshold_ * draw) Keep(record, Weight(record) / draw);
  }
  // One Sample after another. It starts afresh.
  std::string Take();

 private:
  struct Drawn {
    double priority;
    size_t key_offset;  // In `keys_`. The sample's own key has only its size right.
    Sample sample;
  };

  // Tombstones are small, but die for other reasons than values, so they need their own share.
  static double Favour(const Sample& sample) { return sample.tombstone ? 8 : 1; }
  static double Weight(const Sample& sample) {
    return static_cast<double>(sample.bytes) * Favour(sample);
  }
  void Keep(const Sample& record, double priority);
  // Keeps those of the highest priority.
  void TrimTo(size_t count);
  std::string_view KeyOf(const Drawn& drawn) const {
    return keys_.view().substr(drawn.key_offset, drawn.sample.key.size());
  }

  std::vector<Drawn> drawn_;
  Buffer keys_;
  double threshold_ = 0;  // The highest priority that was not kept.
  size_t offered_count_ = 0;
  size_t offered_bytes_ = 0;
};

}  // namespace weir::store
