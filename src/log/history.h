#pragma once

#include <utility>
#include <vector>

#include "log/record.h"

namespace weir::log {

// Which owner wrote which part of a log. An epoch has one writer, so two logs that share a term
// are equal up to where the shorter one's term ends.
struct History {
  struct Term {
    Epoch epoch = 0;
    Position start = 0;
    WEIR_FIELDS(epoch, start)

    bool operator==(const Term&) const = default;
  };

  std::vector<Term> terms;  // Oldest first. Empty only for a replica that holds nothing.
  Point end;
  WEIR_FIELDS(terms, end)

  Epoch epoch() const { return terms.empty() ? 0 : terms.back().epoch; }
  // Of the logs of a fenced majority, the one of the highest rank holds every committed record.
  std::pair<Epoch, Position> rank() const { return {epoch(), end.position}; }

  // Old terms are dropped, but never the last one that is known to have committed. A replica that
  // shares no term with this log therefore holds nothing that a majority does not.
  void Begin(Term term, Position commit);
};

// How far the two logs are known to be equal; 0 if they share no term.
Position CommonPrefix(const History& a, const History& b);

}  // namespace weir::log
