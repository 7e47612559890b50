#include "testing/sim/scenarios/tally.h"

#include <fmt/core.h>

#include <bit>
#include <utility>

#include "common/base/numbers.h"

namespace weir::sim {
namespace {

using Kind = Operation::Kind;

constexpr std::string_view kMark = "}tally";
constexpr std::string_view kWalletMark = "}wallet";

}  // namespace

std::vector<ValueId> WritesShownBy(ValueId value) {
  if (!IsTally(value)) return {value};
  std::vector<ValueId> additions;
  for (uint64_t bits = BitsOf(value); bits != 0; bits &= bits - 1) {
    additions.push_back(value - BitsOf(value) + (bits & -bits));
  }
  return additions;
}

std::string TallyName(std::string_view group, Kind kind) {
  return fmt::format("{}{}{}", group, kMark.substr(1), static_cast<int>(kind));
}

std::string WalletName(std::string_view group, size_t index) {
  return fmt::format("{}{}{}", group, kWalletMark.substr(1), index);
}

std::optional<Kind> TallyKind(std::string_view key) {
  if (key.find(kWalletMark) != std::string_view::npos) return Kind::kAdd;
  if (key.find(kMark) == std::string_view::npos) return std::nullopt;
  return static_cast<Kind>(key.back() - '0');
}

void ExpressAddition(uint64_t bit, Operation& step, std::string& text) {
  const int index = std::countr_zero(bit);
  if (step.kind == Kind::kIncrement) step.amount = static_cast<int64_t>(bit);
  if (step.kind == Kind::kIncrementFloat) text = fmt::format("{}.0", bit);
  if (step.kind == Kind::kAppend || step.kind == Kind::kOverwrite) {
    text = std::string(1, static_cast<char>('0' + index));
  }
  if (step.kind == Kind::kOverwrite) step.first = index;
  step.value = text;
}

std::optional<uint64_t> ReadTally(Kind kind, std::string_view bytes) {
  uint64_t bits = 0;
  if (kind == Kind::kIncrement || kind == Kind::kIncrementFloat) {
    bits = ParseInteger(bytes).value_or(0);
  } else if (kind == Kind::kAdd) {
    bits = BitsOf(ParseInteger(bytes).value_or(0));
  } else {
    for (size_t place = 0; place < bytes.size(); ++place) {
      if (kind == Kind::kOverwrite && bytes[place] == '\0') continue;
      const auto index = static_cast<size_t>(bytes[place] - '0');
      const bool is_misplaced = kind == Kind::kOverwrite && index != place;
      if (index >= kTallyBitCount || is_misplaced || (bits >> index & 1) != 0) return std::nullopt;
      bits |= uint64_t{1} << index;
    }
  }
  return bits != 0 && !IsTally(bits) ? std::optional(bits) : std::nullopt;
}

bool ResultIsRight(Kind kind, uint64_t bit, const Outcome& outcome) {
  const uint64_t old = ReadTally(kind, outcome.old_value).value_or(0);
  const auto number = static_cast<uint64_t>(outcome.number);
  if ((old & bit) != 0) return false;
  if (kind == Kind::kIncrement) return number == old + bit;
  if (kind == Kind::kIncrementFloat) return outcome.new_value == std::to_string(old + bit);
  return std::cmp_equal(
      number, kind == Kind::kAppend ? std::popcount(old + bit) : std::bit_width(old + bit));
}

}  // namespace weir::sim
