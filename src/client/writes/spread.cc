#include "client/writes/spread.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/base/keys.h"
#include "protocol/wire/home_step.h"
#include "protocol/wire/operations.h"

namespace weir::client {

size_t Spread::RoomFor(std::span<const Operation> steps) {
  const auto key_size = [](const Operation& step) { return step.key.size(); };
  return wire::EncodedSizeMax(
      wire::HomeStep(std::ranges::max_element(steps, {}, key_size)->key, UINT64_MAX));
}

void Spread::Add(const Operation& step, std::string_view key) {
  const uint64_t group = Hash(GroupOf(key));
  const size_t index = std::ranges::find(groups, group) - groups.begin();
  if (index == groups.size()) {
    groups.push_back(group);
    keys.push_back(key);
  }
  if (wire::Writes(step)) last_written = index;
}

size_t Spread::ChooseHome(const Turns& turns, uint64_t party) const {
  size_t home = last_written;
  size_t longest = turns.LengthOf(party, groups[home]) + 1;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (const size_t length = turns.LengthOf(party, groups[index]); length > longest) {
      longest = length;
      home = index;
    }
  }
  return home;
}

}  // namespace weir::client
