#include "client/writes/fork.h"

#include <algorithm>

#include "common/base/hash.h"
#include "protocol/wire/operations.h"

namespace weir::client {
namespace {

constexpr uint64_t kAllKeys = UINT64_MAX;
// More would take too much of a turn.
constexpr size_t kStepCountMax = 2048;

}  // namespace

Fork::Tags Fork::TagsOf(uint64_t party, std::string_view encoded_steps) {
  std::vector<Operation> steps;
  if (!wire::DecodeOperations(encoded_steps, steps, kStepCountMax) || steps.empty() ||
      steps.front().kind == Operation::Kind::kEraseRange) {
    return {kAllKeys};
  }
  Tags tags = {party};
  for (const Operation& step : steps) tags.push_back(Hash(step.key));
  return tags;
}

std::optional<Fork::Branch> Fork::BranchFor(const Tags& tags) const {
  std::optional<Branch> oldest = BranchBefore(kAllKeys, UINT64_MAX);
  for (const uint64_t tag : tags) {
    const std::optional<Branch> branch = BranchBefore(tag, UINT64_MAX);
    if (branch && (!oldest || branch < oldest)) oldest = branch;
  }
  return oldest;
}

void Fork::Add(Serial serial, Branch branch, Tags tags) {
  for (const uint64_t tag : tags) by_tag_.try_emplace({tag, serial}, branch);
  members_.try_emplace(serial, Member{branch, std::move(tags)});
}

void Fork::Remove(Serial serial) {
  for (const uint64_t tag : members_.at(serial).tags) by_tag_.erase({tag, serial});
  members_.erase(serial);
}

// One that has been sent awaits none, so only the last write with each tag matters.
bool Fork::AwaitsOtherBranch(Serial serial) const {
  const auto own = members_.find(serial);
  const Branch branch = own->second.branch;
  if (own->second.tags.front() == kAllKeys) {
    return std::any_of(members_.begin(), own,
                       [&](const auto& earlier) { return earlier.second.branch != branch; });
  }
  const auto is_elsewhere = [&](uint64_t tag) {
    return BranchBefore(tag, serial).value_or(branch) != branch;
  };
  return is_elsewhere(kAllKeys) || std::ranges::any_of(own->second.tags, is_elsewhere);
}

std::optional<Fork::Branch> Fork::BranchBefore(uint64_t tag, Serial serial) const {
  const auto next = by_tag_.lower_bound({tag, serial});
  if (next == by_tag_.begin() || std::prev(next)->first.first != tag) return std::nullopt;
  return std::prev(next)->second;
}

}  // namespace weir::client
