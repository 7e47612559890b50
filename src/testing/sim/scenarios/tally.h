#pragma once

#include <optional>

#include "testing/sim/checks/history.h"

// A tally is a key that is only ever added to, by one of the steps that work out a new value from
// the old. Each addition has a bit of its own, so a value shows exactly which of them have landed.
// A wallet is a tally whose number also holds money, above those bits.
namespace weir::sim {

inline constexpr int kTallyBitCount = 48;

// A tally's ValueId has its bits, and above them the key.
inline ValueId TallyValue(KeyId key, uint64_t bits) {
  return (ValueId{key} + 1) << kTallyBitCount | bits;
}
inline bool IsTally(ValueId value) { return value >> kTallyBitCount != 0; }
inline uint64_t BitsOf(ValueId value) { return value & ((ValueId{1} << kTallyBitCount) - 1); }

inline KeyId KeyOf(ValueId tally) { return (tally >> kTallyBitCount) - 1; }

inline int64_t WalletNumber(int64_t money, ValueId additions) {
  return money * (int64_t{1} << kTallyBitCount) + static_cast<int64_t>(BitsOf(additions));
}

// The values of the writes that this one shows: itself, or a tally's additions.
std::vector<ValueId> WritesShownBy(ValueId value);

// A key's name tells the kind of step that adds to it, if it is a tally. A wallet's is kAdd.
std::string TallyName(std::string_view group, Operation::Kind kind);
std::string WalletName(std::string_view group, size_t index);
std::optional<Operation::Kind> TallyKind(std::string_view key);

// Fills in what the step needs to add that one bit. `text` must outlast it.
void ExpressAddition(uint64_t bit, Operation& step, std::string& text);
// Nothing if no additions, each made once, give these bytes.
std::optional<uint64_t> ReadTally(Operation::Kind kind, std::string_view bytes);
// Whether the addition's result follows from the old value, which it must have reported.
bool ResultIsRight(Operation::Kind kind, uint64_t bit, const Outcome& outcome);

}  // namespace weir::sim
