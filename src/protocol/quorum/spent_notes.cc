#include "protocol/quorum/spent_notes.h"

#include <algorithm>
#include <utility>

namespace weir::quorum {
namespace {

using Copies = std::map<std::string_view, const wire::ReplicaSummary*>;

bool AllHavePassed(const Copies& copies, const log::Note& note) {
  const auto has_passed = [&](const std::string& member) {
    const auto copy = copies.find(member);
    return copy != copies.end() && copy->second->standing == wire::Standing::kVoter &&
           std::pair(copy->second->logged_epoch, copy->second->logged_end) >= note.rank();
  };
  return std::ranges::all_of(copies, [&](const auto& copy) {
    return std::ranges::all_of(copy.second->logged().replicas, has_passed);
  });
}

}  // namespace

bool SpentNotes::Candidates::Reached(
    const Inventories& inventories,
    absl::FunctionRef<uint64_t(const std::string& node)> end_of) const {
  return std::ranges::all_of(boot_ids_and_journal_ends, [&](const auto& entry) {
    const auto& [node, before] = entry;
    const auto now = inventories.find(node);
    return now != inventories.end() && now->second->continuity.boot_id() == before.first &&
           end_of(node) >= before.second;
  });
}

bool SpentNotes::Candidates::Has(const std::string& node, const log::Note& note) const {
  const auto found = notes.find({note.range, node});
  return found != notes.end() && found->second == note;
}

SpentNotes::ByNode SpentNotes::Find(
    const Inventories& inventories,
    absl::FunctionRef<uint64_t(const std::string& node)> marked_end) {
  const bool is_durable = passed_.Reached(inventories, [&](const std::string& node) {
    return inventories.at(node)->notes.value.journal_durable_end;
  });
  const bool is_marked = buried_.Reached(inventories, marked_end);
  const bool awaits_marks = !is_marked && !buried_.notes.empty() &&
                            buried_.Reached(inventories, [](const auto&) { return UINT64_MAX; });
  Candidates passed;
  std::map<RangeId, Copies> noted;
  for (const auto& [node, inventory] : inventories) {
    passed.boot_ids_and_journal_ends[node] = {inventory->continuity.boot_id(),
                                              inventory->notes.value.journal_end};
    for (const log::Note& note : inventory->notes.value.kept) noted.try_emplace(note.range);
  }
  for (const auto& [node, inventory] : inventories) {
    for (const wire::ReplicaSummary& copy : inventory->replicas) {
      if (const auto it = noted.find(copy.route.range.id); it != noted.end()) {
        it->second[node] = &copy;
      }
    }
  }
  Candidates buried = passed;
  ByNode spent;
  for (const auto& [node, inventory] : inventories) {
    for (const log::Note& note : inventory->notes.value.kept) {
      if (!AllHavePassed(noted.at(note.range), note)) continue;
      const bool is_buried = noted.at(note.range).empty();
      (is_buried ? buried : passed).notes[{note.range, node}] = note;
      if (is_buried ? is_marked && buried_.Has(node, note)
                    : is_durable && passed_.Has(node, note)) {
        spent[node].push_back(note);
      }
    }
  }
  passed_ = std::move(passed);
  // A copy that has come back must be buried, and marked, anew.
  std::erase_if(buried_.notes,
                [&](const auto& entry) { return !buried.notes.contains(entry.first); });
  if (!awaits_marks) buried_ = std::move(buried);
  return spent;
}

}  // namespace weir::quorum
