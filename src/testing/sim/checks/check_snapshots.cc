// Where the order of versions is known, each fact says that one call came before another: a read
// comes after the write that it saw and before the next one, and a call comes before all that began
// after it was done. One order of all calls exists exactly if these facts form no cycle.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "testing/sim/checks/checker.h"

namespace weir::sim {
namespace {

// Nodes are the indexes of calls, and after those one node for each tick.
class Precedence {
 public:
  explicit Precedence(const History& history) : history_(history) {
    const size_t call_count = history.calls.size();
    Tick last = 0;
    for (const Call& call : history.calls) {
      last = std::max(last, call.ended == kNever ? call.began : call.ended);
    }
    earlier_.resize(call_count + last + 1);
    for (Tick tick = 0; tick < last; ++tick) Order(call_count + tick, call_count + tick + 1);
    for (size_t index = 0; index < call_count; ++index) {
      const Call& call = history.calls[index];
      Order(call_count + call.began, index);
      if (call.ended != kNever) Order(index, call_count + call.ended);
    }
  }

  void Order(size_t first, size_t second) {
    if (first != second) earlier_[second].push_back(first);
  }

  absl::Status CheckAcyclic() const {
    // Peels off the nodes that precede nothing. Whatever stays is on a cycle or before one.
    std::vector<size_t> later_count(earlier_.size());
    for (const auto& nodes : earlier_) {
      for (const size_t node : nodes) ++later_count[node];
    }
    std::vector<size_t> peeled;
    for (size_t node = 0; node < earlier_.size(); ++node) {
      if (later_count[node] == 0) peeled.push_back(node);
    }
    for (size_t next = 0; next < peeled.size(); ++next) {
      for (const size_t node : earlier_[peeled[next]]) {
        if (--later_count[node] == 0) peeled.push_back(node);
      }
    }
    if (peeled.size() == earlier_.size()) return absl::OkStatus();
    return absl::InternalError("a snapshot is torn; each of these must come before the next:" +
                               DescribeCycle(later_count));
  }

 private:
  std::string DescribeCycle(const std::vector<size_t>& later_count) const {
    std::vector<size_t> successor(earlier_.size());
    size_t node = 0;
    for (size_t later = 0; later < earlier_.size(); ++later) {
      if (later_count[later] == 0) continue;
      node = later;
      for (const size_t earlier : earlier_[later]) successor[earlier] = later;
    }
    for (size_t step = 0; step < earlier_.size(); ++step) node = successor[node];
    std::string text;
    const size_t first = node;
    do {
      if (node < history_.calls.size()) text += "\n    " + history_.Describe(history_.calls[node]);
      node = successor[node];
    } while (node != first);
    return text;
  }

  const History& history_;
  std::vector<std::vector<size_t>> earlier_;
};

// The writes to one key that were acknowledged or seen, as indexes of calls.
struct Versions {
  bool known = true;
  std::vector<size_t> writes;
  absl::flat_hash_map<ValueId, size_t> count_up_to = {{kNoValue, 0}};
};

std::vector<Versions> FindVersions(const History& history) {
  absl::flat_hash_set<ValueId> seen;
  for (const Call& call : history.calls) {
    for (const Step& step : call.steps) seen.insert(step.old_value);
  }
  std::vector<Versions> all(history.keys.size());
  std::vector<const Call*> last_writer(history.keys.size());
  for (size_t index = 0; index < history.calls.size(); ++index) {
    const Call& call = history.calls[index];
    for (const Step& step : call.steps) {
      if (!step.writes()) continue;
      Versions& versions = all[step.key];
      const Call* last = std::exchange(last_writer[step.key], &call);
      versions.known = versions.known && step.kind == Operation::Kind::kPut &&
                       !history.deadlines.contains(step.value) &&
                       step.condition == Operation::Condition::kAlways &&
                       (step.applied || call.end != Call::End::kDone) &&
                       (last == nullptr || last->IsInLineWith(call));
      if (call.end != Call::End::kDone && !seen.contains(step.value)) continue;
      versions.writes.push_back(index);
      versions.count_up_to[step.value] = versions.writes.size();
    }
  }
  return all;
}

}  // namespace

absl::Status CheckSnapshots(const History& history) {
  Precedence precedence(history);
  const std::vector<Versions> all = FindVersions(history);
  for (const Versions& versions : all) {
    for (size_t i = 1; versions.known && i < versions.writes.size(); ++i) {
      precedence.Order(versions.writes[i - 1], versions.writes[i]);
    }
  }
  for (size_t index = 0; index < history.calls.size(); ++index) {
    if (history.calls[index].end != Call::End::kDone) continue;
    for (const Step& step : history.calls[index].steps) {
      const Versions& versions = all[step.key];
      if (!versions.known || step.report != Operation::Report::kValue) continue;
      const size_t count = versions.count_up_to.at(step.old_value);
      if (count > 0) precedence.Order(versions.writes[count - 1], index);
      if (count < versions.writes.size()) precedence.Order(index, versions.writes[count]);
    }
  }
  return precedence.CheckAcyclic();
}

}  // namespace weir::sim
