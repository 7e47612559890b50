#pragma once

#include <array>
#include <cstdint>

namespace weir::client {

// The calls in flight to one lane, by flow: one party's calls to one range.
class Flows {
 public:
  // Flows that collide are treated as one.
  using Flow = uint16_t;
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

  // A flow with less than half of an equal share is not what overloads the lane.
  bool IsModest(Flow flow) const { return uint64_t{2} * counts_[flow] * flow_count_ < total_; }

 private:
  static constexpr int kFlowBits = 10;

  uint32_t flow_count_ = 0;
  uint32_t total_ = 0;
  std::array<uint32_t, 1 << kFlowBits> counts_{};
};

}  // namespace weir::client
