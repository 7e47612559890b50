#pragma once

#include <map>

#include "protocol/wire/inventory_calls.h"

namespace weir::quorum {

// Finds the notes that witnesses may forget: every member that any copy of the range names has
// itself come as far. A joined range has no copies, once its keys are on three others.
//
// That takes two surveys. The first may show records that are not durable yet, and a note that is
// newer than the other nodes' answers.
class SpentNotes {
 public:
  using Inventories = std::map<std::string, const wire::Inventory::Reply*>;
  using ByNode = std::map<std::string, std::vector<log::Note>>;

  // Takes the answers of all memory nodes that are not declared lost, each asked since the last
  // call.
  ByNode Find(const Inventories& inventories);

 private:
  // As of the last call.
  std::map<std::pair<RangeId, std::string>, log::Note> passed_;
  std::map<std::string, std::pair<uint64_t, uint64_t>> boot_ids_and_journal_ends_;
};

}  // namespace weir::quorum
