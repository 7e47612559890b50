#include "testing/sim/checks/loss_copies.h"

#include "memory/replica/replica.h"

namespace weir::sim {
namespace {

std::optional<std::string> Read(replica::Contents& contents, const std::string& key,
                                bool with_unapplied) {
  std::optional<std::string> value;
  log::RangeState state = contents.state();
  if (state.range.bounds.Contains(key)) {
    const store::Lookup found = contents.tree().Get(key, store::kNewest);
    value = found.cold ? found.cold->Run().value_or(store::ColdLookup::Step{}).value : found.value;
  }
  if (!with_unapplied) return value;
  const std::string unapplied = contents.Copy(contents.applied(), contents.end());
  for (std::string_view rest = unapplied; const auto record = log::Record::Peek(rest);) {
    rest.remove_prefix(record->bytes().size());
    std::ignore = state.Apply(*record, [&](const log::Mutation& change) {
      if (change.key == key) value = change.value;
    });
  }
  return value;
}

}  // namespace

std::vector<std::string> ReadAllCopies(const Cluster& cluster, const std::string& key) {
  std::vector<std::pair<replica::Contents*, Epoch>> copies;
  Epoch latest = 0;
  for (const auto& node : cluster.memories) {
    if (node->service() == nullptr) continue;
    std::vector<RangeId> held;
    node->service()->VisitReplicas(std::nullopt, [&](const Descriptor& range, Epoch,
                                                     const LaneId&) { held.push_back(range.id); });
    for (const RangeId range : held) {
      replica::Contents* contents = node->service()->Find(range)->contents();
      if (contents == nullptr) continue;
      const log::RangeState end = contents->OutlineAtEnd();
      if (!contents->state().range.bounds.Contains(key) && !end.range.bounds.Contains(key))
        continue;
      copies.emplace_back(contents, end.history.epoch());
      latest = std::max(latest, end.history.epoch());
    }
  }
  std::vector<std::string> values;
  for (const auto& [contents, epoch] : copies) {
    if (const auto value = Read(*contents, key, epoch == latest)) values.push_back(*value);
  }
  return values;
}

}  // namespace weir::sim
