#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "compute/owner/transactions/locks.h"
#include "compute/owner/transactions/messenger.h"
#include "protocol/log/range_state.h"

namespace weir::owner {

// Asks the homes about a range's intents: soon about those that keep somebody waiting, and after a
// second about any. So an intent is closed even if its home has lost track of it, and requests that
// wait for each other do not do so for long.
class Inquirer final : Messenger::Listener {
 public:
  Inquirer(io::Loop& loop, Messenger& messenger, const log::RangeState& state, const Locks& locks)
      : loop_(loop), messenger_(messenger), state_(state), locks_(locks) {}

  void OnWait() { waiters_timer_.Within(kWaitMax); }
  void OnOpened() {
    if (!age_timer_.armed()) age_timer_.After(kAgePeriod);
  }
  void Stop();
  // They were open for a whole period, and may still be.
  const std::vector<log::IntentId>& stuck() const { return stuck_; }

 private:
  static constexpr Duration kWaitMax = 4ms;
  // After a look at all locks, so that those take a small part of the lane's time.
  static constexpr Duration kRestPerLock = 1us;
  static constexpr Duration kAgePeriod = 1s;

  void AskForWaiters();
  void AskAboutOld();
  void Ask(const log::Intent& intent, Rank rank);
  void OnAnswer(const Messenger::Sent& call, rpc::Code code, std::string_view body) override;

  io::Loop& loop_;
  Messenger& messenger_;
  const log::RangeState& state_;
  const Locks& locks_;
  absl::flat_hash_set<log::IntentId> asked_;  // And not yet answered.
  std::vector<log::IntentId> old_;            // Those that were open a period ago.
  std::vector<log::IntentId> stuck_;
  Instant rests_until_;
  io::Timer waiters_timer_{loop_, [this] { AskForWaiters(); }};
  io::Timer age_timer_{loop_, [this] { AskAboutOld(); }};
};

}  // namespace weir::owner
