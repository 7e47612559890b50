#pragma once

#include <algorithm>

#include "common/base/types.h"

namespace weir::client {

// Even a refusal costs an overloaded lane some CPU. So while a lane refuses calls, a client sends
// it only five for each four that it serves, and refuses the rest for it.
class Credit {
 public:
  void OnServed() { balance_ = std::min(balance_ + kEarned, kBalanceMax); }
  void OnRefused(Instant now) { needed_until_ = now + kCalmTime; }

  bool needed(Instant now) const { return now < needed_until_; }
  bool TrySpend() {
    if (balance_ < kPrice) return false;
    balance_ -= kPrice;
    return true;
  }

 private:
  static constexpr int kEarned = 5;
  static constexpr int kPrice = 4;
  // Answers come in bursts.
  static constexpr int kBalanceMax = 2048 * kPrice;
  static constexpr Duration kCalmTime = 100ms;

  int balance_ = kBalanceMax;
  Instant needed_until_;
};

}  // namespace weir::client
