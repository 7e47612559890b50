#pragma once

#include <list>

#include "compute/owner/transactions/locks.h"
#include "protocol/wire/owner_calls.h"

namespace weir::owner {

// The holds that wait until no transaction across groups has their keys of one range locked, and
// the drains that then keep them so. See wire::Drain.
class LockWaits {
 public:
  // With kOk, no key is locked during the call. Otherwise the code is that of the hold's answer.
  using Done = absl::AnyInvocable<void(rpc::Code)>;

  LockWaits(io::Loop& loop, Locks& locks) : loop_(loop), locks_(locks) {}

  // It points into the hold.
  static Demand KeysOf(const wire::Hold& hold);

  // `done` never runs inside this. The drain may be none.
  void Await(Demand keys, const wire::Drain& drain, Done done);
  void EndDrain(uint64_t id);

 private:
  struct Wait {
    uint64_t drain = 0;
    Instant began;
    Done done;  // Null once it has run.
    Locks::Ticket ticket;
    std::optional<io::Timer> lapse;
  };
  using Place = std::list<Wait>::iterator;

  void OnWoken(Place wait, bool is_free);
  void End(Place wait, rpc::Code code);

  io::Loop& loop_;
  Locks& locks_;
  std::list<Wait> waits_;
};

}  // namespace weir::owner
