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

SpentNotes::ByNode SpentNotes::Find(const Inventories& inventories) {
  bool is_durable = true;
  for (const auto& [node, before] : std::exchange(boot_ids_and_journal_ends_, {})) {
    const auto now = inventories.find(node);
    is_durable = is_durable && now != inventories.end() &&
                 now->second->continuity.boot_id() == before.first &&
                 now->second->notes.value.journal_durable_end >= before.second;
  }
  std::map<RangeId, Copies> noted;
  for (const auto& [node, inventory] : inventories) {
    boot_ids_and_journal_ends_[node] = {inventory->continuity.boot_id(),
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
  const auto passed_before = std::exchange(passed_, {});
  ByNode spent;
  for (const auto& [node, inventory] : inventories) {
    for (const log::Note& note : inventory->notes.value.kept) {
      if (!AllHavePassed(noted.at(note.range), note)) continue;
      passed_[{note.range, node}] = note;
      const auto before = passed_before.find({note.range, node});
      if (is_durable && before != passed_before.end() && before->second == note) {
        spent[node].push_back(note);
      }
    }
  }
  return spent;
}

}  // namespace weir::quorum
