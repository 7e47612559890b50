#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "protocol/topology/route.h"

namespace weir {

struct WitnessCandidate {
  std::string node;
  std::string zone;
};

// Up to two nodes that are no members of the range, in two zones if there are two. So no zone's
// loss takes both. They are the first that qualify in an order that is the owning node's own. So
// the notes of all its ranges share a few packets. It asks about few others.
std::vector<std::string> ChooseWitnesses(const Descriptor& range, std::string_view owner,
                                         const std::vector<WitnessCandidate>& candidates,
                                         absl::FunctionRef<bool(const std::string&)> qualifies);

}  // namespace weir
