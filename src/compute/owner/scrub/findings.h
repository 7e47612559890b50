#pragma once

#include <span>

#include "protocol/wire/digest_calls.h"

namespace weir::owner {

// What the digests of one page show of each of their copies, in the same order. Empty if they show
// nothing, as only one witness has answered and a member is missing.
//
// A digest is right if all members have it, or if it is the only one that two independent copies
// have. A copy that was filled from another adds nothing to that one's word.
std::vector<wire::JudgeRows::Finding> WeighDigests(std::span<const wire::Digest::Reply> digests,
                                                   size_t member_count);

}  // namespace weir::owner
