#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "protocol/wire/inventory_calls.h"

namespace weir::quorum {

// Finds the notes that witnesses may forget: every member that any copy of the range names has
// itself come as far.
//
// That takes two surveys. The first may show records that are not durable yet, and a note that is
// newer than the other nodes' answers.
//
// A joined range has no copies, once its keys are on three others. One of its members may never
// have heard of the seal, so its notes stay until etcd's marks cover the other members' burials.
class SpentNotes {
 public:
  using Inventories = std::map<std::string, const wire::Inventory::Reply*>;
  using ByNode = std::map<std::string, std::vector<log::Note>>;

  // Takes the answers of all memory nodes that are not declared lost, each asked since the last
  // call. `marked_end` says how much of a node's journal its mark in etcd covers.
  ByNode Find(const Inventories& inventories,
              absl::FunctionRef<uint64_t(const std::string& node)> marked_end);
  // Then another survey should follow soon, as a drain may be waiting.
  bool awaits_marks() const { return !buried_.notes.empty(); }

 private:
  // Notes that one survey showed to be spent, if the journals keep what it saw.
  struct Candidates {
    std::map<std::pair<RangeId, std::string>, log::Note> notes;
    std::map<std::string, std::pair<uint64_t, uint64_t>> boot_ids_and_journal_ends;

    // Whether none of the nodes has restarted or gone, and each has reached its journal's end.
    bool Reached(const Inventories& inventories,
                 absl::FunctionRef<uint64_t(const std::string& node)> end_of) const;
    bool Has(const std::string& node, const log::Note& note) const;
  };

  Candidates passed_;  // As of the last call.
  Candidates buried_;  // Likewise, or of an earlier one whose marks have yet to come.
};

}  // namespace weir::quorum
