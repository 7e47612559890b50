#pragma once

#include "protocol/log/record.h"

namespace weir::log {

// Stands in for the outcome of an erase that reports whether its key was there, which it was if it
// was at that position. A later write with the same client and number, and no mutation, replaces
// it.
struct OpenOutcome {
  // Differs from the first byte of all other outcomes.
  static constexpr uint8_t kMark = 6;

  static bool Marks(std::string_view outcomes) { return outcomes.starts_with(kMark); }
  static std::optional<OpenOutcome> Parse(std::string_view outcomes) {
    OpenOutcome open;
    return Marks(outcomes) && Decode(outcomes.substr(1), open) ? std::optional(open) : std::nullopt;
  }
  void EncodeTo(Buffer& out) const { Encode(out, kMark, *this); }

  // Whether it falls to the owner of those keys to replace it.
  bool IsFor(const Bounds& keys) const { return position != 0 && keys.Contains(key); }

  Epoch epoch = 0;        // Of the owner that named the position.
  Position position = 0;  // 0 if the outcome can no longer be found out.
  std::string_view key;
  WEIR_FIELDS(epoch, position, key)
};

}  // namespace weir::log
