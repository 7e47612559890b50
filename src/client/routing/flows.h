#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>

namespace weir::client {

// The calls in flight to one lane, by flow: one party's calls to one range.
class Flows {
 public:
  static constexpr int kFlowBits = 10;

  // Flows that collide are treated as one.
  using Flow = uint16_t;
  using Set = std::bitset<1 << kFlowBits>;
  static Flow FlowOf(uint64_t party, uint64_t range) {
    return static_cast<Flow>((party ^ range) * 0x9e3779b97f4a7c15 >> (64 - kFlowBits));
  }

  void OnSent(Flow flow) {
    ++total_;
    flow_count_ += counts_[flow]++ == 0;
  }
  void OnEnded(Flow flow) {
    --total_;
    flow_count_ -= --counts_[flow] == 0;
  }

  size_t count() const { return flow_count_; }

  // A flow that has less than half of an equal share, with its next call, is not what overloads the
  // lane. Without that call, many like flows with a call or two each would be modest by chance, and
  // their calls would take twice the frames.
  bool IsModest(Flow flow) const {
    return uint64_t{2} * (counts_[flow] + 1) * flow_count_ < total_;
  }

 private:
  uint32_t flow_count_ = 0;
  uint32_t total_ = 0;
  std::array<uint32_t, 1 << kFlowBits> counts_{};
};

}  // namespace weir::client
