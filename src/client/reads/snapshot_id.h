#pragma once

#include "common/base/keys.h"
#include "weir/types.h"

namespace weir::client {

inline constexpr Status kSnapshotGone{Status::Code::kExpired,
                                      "the snapshot has been closed, or its time is up"};

// The bytes that an operation keeps for its interval.
inline size_t SizeOf(const Bounds& interval) { return interval.start.size() + interval.end.size(); }

// All that any client needs to read or close a lasting snapshot. No node keeps a list of them.
struct SnapshotId {
  Fixed64 number;  // Names its pins. Not 0.
  Bounds interval;
  Fixed64 salt;  // See wire::SnapshotNumber(). It follows those in the text, unless it is 0.
  WEIR_FIELDS(number, interval)

  // Letters, digits, '-' and '_'. It has a checksum, so that a typing error is not taken for
  // expiry.
  std::string Text() const;
  // Takes the fields from the text, or else says why not.
  [[nodiscard]] Status Parse(std::string_view text);
  // Says why not, unless a scan of these keys may read from it.
  Status Covers(const Bounds& keys) const;
};

}  // namespace weir::client
