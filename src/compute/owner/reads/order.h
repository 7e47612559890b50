#pragma once

// An owner's part in protocol/wire/ordered_calls.h.

#include "compute/owner/replication/replicator.h"
#include "protocol/wire/ordered_calls.h"

namespace weir::owner {

// What a lookup's client asks of its place in the log.
struct LookupOrder {
  enum class Stamp : uint8_t {
    kAlways,
    kUnlessPassed,  // By a marked write that is logged while the lookup is at a replica.
    kNever,         // It may have been passed already.
  };

  wire::Issue issue;  // Of no client if nothing is asked.
  bool at_end = false;
  bool is_passed = false;
};

// Whether the log has all those writes of the client, and each as a blind one.
bool HasBlindWrites(const Replicator& log, uint64_t client, std::string_view numbers);

bool FollowsHeldWrite(const KeyUses& uses, uint64_t client, std::string_view numbers);

// Whether the log may have a marked write of that party and key which was issued later.
inline bool MayBePassed(const Replicator& log, wire::Issue issue, uint64_t party, uint64_t hash) {
  return log.retries().MayHaveLongAbove(issue.client, issue.number, [&](std::string_view outcomes) {
    return wire::Mark::Take(outcomes).tag == wire::Mark::TagOf(issue.client + party, hash);
  });
}

// The record's last write of the key, if it has any.
std::optional<log::Mutation> LastWriteIn(const log::Record& record, std::string_view key);

}  // namespace weir::owner
