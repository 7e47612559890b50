#pragma once

#include "common/rpc/caller.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {

// A second connection to a lane, for deadlines that would pass while they queue behind writes. It
// is open only while it is needed.
class Bypass {
 public:
  explicit Bypass(io::Loop& loop) : loop_(loop), idle_timer_(loop, [this] { caller_.reset(); }) {}

  // `busy` is that of the connection with the writes.
  void Send(io::Endpoint busy, const wire::Extend& request) {
    busy.connection ^= 1;
    if (!caller_ || caller_->endpoint().connection != busy.connection ||
        caller_->waiting() >= kUnansweredCountMax) {
      caller_.emplace(loop_, busy);
    }
    caller_->Call(request, [](const auto& /*result*/) {});
    idle_timer_.After(kIdleTime);
  }

 private:
  static constexpr Duration kIdleTime = 2s;
  // Some seconds' worth.
  static constexpr size_t kUnansweredCountMax = 150;

  io::Loop& loop_;
  std::optional<rpc::Caller> caller_;
  io::Timer idle_timer_;
};

}  // namespace weir::client
