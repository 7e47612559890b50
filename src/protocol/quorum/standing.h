#pragma once

#include "protocol/log/history.h"
#include "protocol/log/identities.h"
#include "protocol/topology/votes.h"
#include "protocol/wire/continuity.h"
#include "protocol/wire/inventory_calls.h"

namespace weir::quorum {

// What a memory node says of its copy of one range.
struct Copy {
  wire::Standing standing = wire::Standing::kEmpty;
  // It is empty, and knows that it may not always have been.
  bool forgotten = false;
  wire::Continuity continuity;
  // Of its log. An empty copy has no replicas.
  log::Rank rank;
  std::vector<std::string> replicas;
  log::Identities identities;
  Epoch previous_promise = 0;  // Before the fence that it answers.
  bool swapping = false;

  Votes votes() const { return {replicas, swapping}; }
};

// How far the node's word on the range counts, given the best log that is known. Never kEmpty.
//
// The one rule is that a word counts only as far as the log knows who speaks it:
//   - A vote counts only from a boot id that the log names, or one that resumed from it.
//     Any other voter's reply is outdated, or comes from a disk that was rolled back.
//   - A node that holds nothing has lost nothing if its disk id is older than the range. It is then
//     a member whose log is empty, and a voter if its boot id is that old too.
//   - Missing evidence counts against it. If it has since started without any, it is unvouched.
wire::Standing Judge(std::string_view node, const Copy& copy, const log::Identities& identities);

}  // namespace weir::quorum
