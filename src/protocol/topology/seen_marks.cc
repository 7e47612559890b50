#include "protocol/topology/seen_marks.h"

#include <algorithm>

namespace weir {
namespace {

constexpr size_t kProcessCountMax = 64;

bool Holds(const std::deque<uint64_t>& list, uint64_t number) {
  return std::ranges::find(list, number) != list.end();
}

void Add(std::deque<uint64_t>& list, uint64_t number) {
  list.push_back(number);
  if (list.size() > kProcessCountMax) list.pop_front();
}

}  // namespace

void SeenMarks::Past::Succeed(const Beginning& next) {
  const bool went_back =
      next.boot_id != 0 && next.pair_id == latest.pair_id && next.journal_end < marked_end;
  if (went_back) boot_ids_since.clear();
  if (went_back || !boot_ids_since.empty()) Add(boot_ids_since, next.boot_id);
  Add(starts, next.start);
  latest = next;
  marked_end = 0;
}

void SeenMarks::NoteMark(const std::string& node, const Beginning& process, uint64_t durable_end) {
  const std::lock_guard lock(mutex_);
  Past& past = by_node_[node];
  if (process.start > past.latest.start && !Holds(past.starts, process.start))
    past.Succeed(process);
  if (process == past.latest) past.marked_end = std::max(past.marked_end, durable_end);
}

void SeenMarks::NoteRunning(const std::string& node, const Beginning& process) {
  const std::lock_guard lock(mutex_);
  Past& past = by_node_[node];
  if (process.boot_id != 0 && !Holds(past.starts, process.start)) past.Succeed(process);
}

uint64_t SeenMarks::MarkedEnd(const std::string& node) const {
  const std::lock_guard lock(mutex_);
  const auto past = by_node_.find(node);
  return past != by_node_.end() ? past->second.marked_end : 0;
}

bool SeenMarks::WentBackSince(const std::string& node, uint64_t boot_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_node_.find(node);
  if (found == by_node_.end()) return false;
  const std::deque<uint64_t>& since = found->second.boot_ids_since;
  return !since.empty() && !Holds(since, boot_id);
}

}  // namespace weir
