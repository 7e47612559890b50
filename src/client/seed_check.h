#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "client/link.h"

namespace weir::client {

// For a client that was not told its cluster. The first seed to answer decides which cluster the
// handshakes accept, and may be a stranger that was given a dead node's address. So the other seeds
// are heard before it is believed. One that refuses the client has no say. Nor has one that stays
// silent until its connection times out, or for a moment if more seeds have answered than not.
class SeedCheck {
 public:
  enum class Verdict : uint8_t { kOpen, kPassed, kMixed };

  SeedCheck(io::Loop& loop, const std::vector<Link*>& seeds)
      : loop_(loop), unheard_(seeds.begin(), seeds.end()) {}

  // Takes in how a probe ended, after the link has.
  Verdict Note(const Link& seed, rpc::Code code);
  // A seed has answered, and waits for the others. That lasts for seconds at most.
  bool waiting() const { return first_answer_.has_value(); }

 private:
  io::Loop& loop_;
  std::vector<const Link*> unheard_;
  absl::flat_hash_set<const Link*> answered_;
  std::optional<Instant> first_answer_;
};

}  // namespace weir::client
