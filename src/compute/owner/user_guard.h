#pragma once

#include "common/io/loop/loop.h"
#include "common/io/security/users.h"
#include "common/rpc/server.h"

namespace weir::owner {

// A write in doubt must be settled even if its user has lost the right to it, so it may be
// withdrawn. But its range then remembers that, and forgets other clients if it remembers too many.
// So a lane takes only so many of those.
class ForbiddenWithdrawals {
 public:
  explicit ForbiddenWithdrawals(const io::Loop& loop) : loop_(loop) {}

  bool TakeOne();
  const io::Loop& loop() const { return loop_; }

 private:
  const io::Loop& loop_;
  Instant period_end_ = Instant::min();
  size_t count_ = 0;
};

// Holds a connection to its user's keys. It denies any call for which it has no rule.
rpc::Guard GuardFor(io::Login login, ForbiddenWithdrawals& of_lane);

}  // namespace weir::owner
