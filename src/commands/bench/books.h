#pragma once

#include <array>
#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "weir/types.h"

namespace weir::bench {

// One account's part in a transfer. Accounts are numbered from the busiest down.
struct Leg {
  uint64_t account = 0;
  int64_t money = 0;
};
// The payer, whose balance has the floor 0, the payee, and the account for the fee.
using Transfer = std::array<Leg, 3>;

// What the accounts of one run must hold. All its threads share them. The checks return what is
// wrong, or nothing.
class Books {
 public:
  static constexpr std::string_view kFirstKey = "books/";
  static constexpr std::string_view kEndKey = "books0";

  Books(uint64_t seed, uint64_t account_count) : seed_(seed), accounts_(account_count) {}

  uint64_t account_count() const { return accounts_.size(); }
  std::string Name(uint64_t account) const;
  // Some accounts open empty, so that their floors stop payments.
  static int64_t OpeningBalance(uint64_t account);

  void Enter(const Transfer& transfer);
  // One that may have been applied.
  void Doubt(const Transfer& transfer);

  // At any time.
  static std::string CheckBalance(const Value& value);
  static std::string CheckDeclined(const Transfer& transfer);
  // Takes all rows between the two keys, among which may be those of other runs.
  std::string CheckScan(std::span<const Row> rows) const;
  // Once for each account, after the last transfer.
  std::string Close(uint64_t account, const Value& value);

 private:
  struct Account {
    std::atomic<int64_t> entered = 0;
    std::atomic<int64_t> doubtful_debits = 0;
    std::atomic<int64_t> doubtful_credits = 0;
  };

  std::string Suffix() const;

  const uint64_t seed_;
  std::vector<Account> accounts_;
  std::atomic<uint64_t> closed_count_ = 0;
  std::atomic<int64_t> unexplained_ =
      0;  // Of the closed accounts, by the transfers that were entered.
};

}  // namespace weir::bench
