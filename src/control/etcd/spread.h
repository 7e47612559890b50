#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "protocol/topology/route.h"

namespace weir::control {

// An operator's word that a load may come to the keys with a prefix, and that those go on with
// characters that are drawn evenly from an alphabet.
struct Spread {
  std::string prefix;
  std::string alphabet;  // In the order of bytes. At least two, each once.

  bool operator==(const Spread&) const = default;

  // The alphabet is given as for `tr`, such as 0-9a-f.
  static absl::StatusOr<Spread> Parse(std::string prefix, std::string_view alphabet);
  bool IsValid() const;

  Bounds bounds() const;
  // The part of that load below the key, and within the bounds.
  double PartBelow(std::string_view key) const;
  double PartIn(const Bounds& bounds) const;
  // The shortest key that has that part below it, to within `error`.
  std::string KeyAt(double part, double error) const;
};

}  // namespace weir::control
