#include "commands/bench/books.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include "commands/bench/random.h"
#include "common/base/numbers.h"

namespace weir::bench {
namespace {

// No run spends it, and the most accounts that a scan can return cannot overflow their sum.
constexpr int64_t kRichBalance = 1'000'000'000'000;
constexpr uint64_t kEmptyPeriod = 64;

}  // namespace

std::string Books::Name(uint64_t account) const {
  return fmt::format(FMT_COMPILE("{}{{{:016x}}}{:08x}"), kFirstKey, Scramble(seed_ + account),
                     static_cast<uint32_t>(seed_));
}

std::string Books::Suffix() const { return Name(0).substr(Name(0).find('}')); }

int64_t Books::OpeningBalance(uint64_t account) {
  return account % kEmptyPeriod == kEmptyPeriod - 1 ? 0 : kRichBalance;
}

void Books::Enter(const Transfer& transfer) {
  for (const auto& [account, money] : transfer) accounts_[account].entered += money;
}

void Books::Doubt(const Transfer& transfer) {
  for (const auto& [account, money] : transfer) {
    (money < 0 ? accounts_[account].doubtful_debits : accounts_[account].doubtful_credits) += money;
  }
}

std::string Books::CheckBalance(const Value& value) {
  const std::optional<int64_t> balance = value ? ParseInteger(*value) : std::nullopt;
  if (!balance) return "the balance is missing, or no number";
  return *balance < 0 ? fmt::format("the balance {} is below its floor", *balance) : "";
}

std::string Books::CheckDeclined(const Transfer& transfer) {
  return OpeningBalance(transfer.front().account) > 0 ? "a payer who has the money is declined"
                                                      : "";
}

std::string Books::CheckScan(std::span<const Row> rows) const {
  const std::string suffix = Suffix();
  uint64_t count = 0;
  uint64_t surplus = 0;
  for (const Row& row : rows) {
    if (!row.key.ends_with(suffix)) continue;
    if (std::string problem = CheckBalance(row.value); !problem.empty()) return problem;
    surplus += *ParseInteger(row.value) - OpeningBalance(count++);
  }
  if (count != account_count()) return fmt::format("{} of {} accounts", count, account_count());
  return surplus == 0 ? ""
                      : fmt::format("the balances are off by {}", static_cast<int64_t>(surplus));
}

std::string Books::Close(uint64_t account, const Value& value) {
  if (std::string problem = CheckBalance(value); !problem.empty()) return problem;
  const Account& own = accounts_[account];
  const int64_t expected = OpeningBalance(account) + own.entered;
  const int64_t excess = *ParseInteger(*value) - expected;
  if (excess < own.doubtful_debits || excess > own.doubtful_credits)
    return fmt::format("the balance is {}, but the transfers leave {}", *value, expected);
  unexplained_ += excess;
  if (++closed_count_ < account_count() || unexplained_ == 0) return "";
  return fmt::format("with this last account, the balances are off by {}", unexplained_.load());
}

}  // namespace weir::bench
