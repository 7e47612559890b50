#include "testing/sim/checks/loss_copies.h"

#include "memory/replica/replica.h"

namespace weir::sim {
namespace {

std::optional<std::string> Read(replica::Contents& contents, const std::string& key, Position end) {
  std::optional<std::string> value;
  log::RangeState state = contents.state();
  if (state.range.bounds.Contains(key)) {
    const store::Lookup found = contents.tree().Get(key, store::kNewest);
    value = found.cold ? found.cold->Run().value_or(store::ColdLookup::Step{}).value : found.value;
  }
  if (end <= contents.applied()) return value;
  const std::string unapplied = contents.Copy(contents.applied(), end);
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
  std::vector<std::pair<replica::Contents*, log::History>> copies;
  log::History latest;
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
      copies.emplace_back(contents, end.history);
      if (end.history.epoch() > latest.epoch()) latest = end.history;
    }
  }
  std::vector<std::string> values;
  for (const auto& [contents, history] : copies) {
    const Position end =
        history.epoch() == latest.epoch() ? contents->end() : log::CommonPrefix(history, latest);
    if (const auto value = Read(*contents, key, end)) values.push_back(*value);
  }
  return values;
}

}  // namespace weir::sim
