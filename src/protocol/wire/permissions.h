#pragma once

// What a user needs for each kind of operation. Each function says why not, or nothing if they may.

#include "common/io/security/user.h"
#include "protocol/wire/operations.h"

namespace weir::wire {

using Denial = std::optional<std::string>;

// Whether a key is present, and its size, is known to its readers and to its writers.
Denial DenyPresence(const io::User& user, std::string_view key);
Denial DenyRead(const io::User& user, std::string_view key);
Denial DenyRead(const io::User& user, const Bounds& interval);
Denial DenyWrite(const io::User& user, const Bounds& interval);
// For some steps of a transaction.
Denial DenySteps(const io::User& user, std::span<const Operation> steps);
// For all of them. `now` only tells whether a guarded user's receipt has expired already.
Denial DenyTransaction(const io::User& user, std::span<const Operation> steps, UnixMs now);

// For one that has been permitted.
void LogRangeDelete(std::string_view user, std::string_view origin, std::string_view start,
                    std::string_view end);

}  // namespace weir::wire
