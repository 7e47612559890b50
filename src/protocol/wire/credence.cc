#include "protocol/wire/credence.h"

#include "common/base/lists.h"

namespace weir::wire {
namespace {

Bounds Hull(const Bounds& a, const Bounds& b) {
  return {std::min(a.start, b.start), a.EndsBefore(b.end) ? b.end : a.end};
}

bool LiesBelow(const Bounds& a, const Bounds& b) { return !a.end.empty() && a.end < b.start; }

}  // namespace

bool Credence::IsIndependentOf(const Credence& other) const {
  return std::ranges::find_first_of(origins, other.origins) == origins.end();
}

void Credence::AddOrigins(const std::vector<std::string>& more) {
  for (const std::string& origin : more) {
    if (!Has(origins, origin)) origins.push_back(origin);
  }
}

bool Credence::Disputes(std::string_view key) const {
  return std::ranges::any_of(disputed, [&](const Bounds& part) { return part.Contains(key); });
}

bool Credence::Disputes(const Bounds& keys) const {
  return std::ranges::any_of(disputed,
                             [&](const Bounds& part) { return !part.Intersect(keys).empty(); });
}

void Credence::Dispute(Bounds keys) {
  if (disputed.size() >= kDisputedCountMax && !Disputes(keys)) {
    keys = Hull(keys, *std::ranges::lower_bound(disputed.begin(), disputed.end() - 1, keys.start,
                                                {}, &Bounds::start));
  }
  std::erase_if(disputed, [&](const Bounds& part) {
    if (LiesBelow(part, keys) || LiesBelow(keys, part)) return false;
    keys = Hull(keys, part);
    return true;
  });
  disputed.insert(std::ranges::lower_bound(disputed, keys.start, {}, &Bounds::start), keys);
}

void Credence::Settle(const Bounds& keys) {
  std::vector<Bounds> rest;
  for (const Bounds& part : disputed) {
    if (part.start < keys.start) rest.push_back(part.Intersect({"", keys.start}));
    if (keys.EndsBefore(part.end)) rest.push_back(part.Intersect({keys.end, ""}));
  }
  if (rest.size() <= kDisputedCountMax) disputed = std::move(rest);
}

void Credence::Narrow(const Bounds& keys) {
  for (Bounds& part : disputed) part = part.Intersect(keys);
  std::erase_if(disputed, [](const Bounds& part) { return part.empty(); });
}

}  // namespace weir::wire
