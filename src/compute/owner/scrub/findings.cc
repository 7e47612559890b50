#include "compute/owner/scrub/findings.h"

#include <set>

namespace weir::owner {

std::vector<wire::JudgeRows::Finding> WeighDigests(std::span<const wire::Digest::Reply> digests,
                                                   size_t member_count) {
  using enum wire::JudgeRows::Finding;
  std::set<uint64_t> sums;
  std::set<uint64_t> witnessed;
  for (const wire::Digest::Reply& one : digests) {
    sums.insert(one.sum);
    for (const wire::Digest::Reply& other : digests) {
      if (&one != &other && one.sum == other.sum && one.credence.IsIndependentOf(other.credence)) {
        witnessed.insert(one.sum);
      }
    }
  }
  if (sums.size() == 1 && digests.size() >= member_count) witnessed = sums;
  std::vector<wire::JudgeRows::Finding> findings;
  for (const wire::Digest::Reply& digest : digests) {
    if (witnessed.size() == 1) {
      findings.push_back(witnessed.contains(digest.sum) ? kConfirmed : kOutvoted);
    } else if (sums.size() > 1) {
      findings.push_back(kDisputed);
    }
  }
  return findings;
}

}  // namespace weir::owner
