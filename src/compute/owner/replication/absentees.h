#pragma once

#include <string>
#include <string_view>

#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// The words of an error, followed by the members that do not answer or follow the log, if any.
inline std::string NamingAbsentees(std::string_view words, const Replicator& log) {
  std::string text(words);
  std::string_view separator = "; it waits for ";
  for (const Follower& follower : log.followers()) {
    if (follower.member() && (!follower.streaming() || follower.silent()))
      text.append(std::exchange(separator, " and ")).append(follower.peer().name());
  }
  return text;
}

}  // namespace weir::owner
