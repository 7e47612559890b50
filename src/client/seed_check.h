#pragma once

#include <optional>
#include <vector>

#include "client/link.h"

namespace weir::client {

// For a client that was not told its cluster. The first seed to answer decides which cluster the
// handshakes accept, and may be a stranger that was given a dead node's address. So the other seeds
// are heard before it is believed. One that refuses the client, or stays silent, has no say.
class SeedCheck {
 public:
  enum class Verdict : uint8_t { kOpen, kPassed, kMixed };

  SeedCheck(io::Loop& loop, const std::vector<Link*>& seeds)
      : loop_(loop), unheard_(seeds.begin(), seeds.end()) {}

  // Takes in how a probe ended, after the link has.
  Verdict Note(const Link& seed, rpc::Code code);

 private:
  io::Loop& loop_;
  std::vector<const Link*> unheard_;
  std::optional<Instant> first_answer_;
};

}  // namespace weir::client
