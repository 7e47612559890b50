#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "compute/owner/reads/reads.h"
#include "compute/owner/reads/recent_keys.h"

namespace weir::owner {

// The lookups of writes that queue behind their group's batch. They begin as those writes arrive,
// and the next batch takes them over. Otherwise it would begin to read only after this one's round
// trip. They ask for no bytes of values, so they hold next to no memory.
class ReadsAhead {
 public:
  using Lookups = Reads<wire::Lookup>;

  // Returns the recipient of a lookup that begins at that commit point, unless the key has one.
  Lookups::Done Add(std::string_view key, Position commit);
  // Has `done` called with the result, perhaps at once. False if the key has no lookup, or may have
  // been written since that began.
  bool HandOver(const HashedKey& key, const RecentKeys& recent_keys, Lookups::Done done);
  void Clear() { reads_.clear(); }

 private:
  struct Read {
    std::string key;
    Position commit = 0;
    std::optional<Lookups::Result> result;
    Lookups::Done done;
  };

  Read* Find(std::string_view key) const;

  std::vector<std::shared_ptr<Read>> reads_;
};

}  // namespace weir::owner
