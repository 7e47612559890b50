#include "memory/replica/node.h"

#include "memory/replica/replica.h"

namespace weir::replica {

pool::Block HeapBlock(size_t size) {
  struct Storage {
    std::string bytes;
    std::span<char> span;
  };
  const auto storage = std::make_shared<Storage>();
  storage->bytes.resize(size);
  storage->span = storage->bytes;
  return {storage, &storage->span};
}

Node::Node(const Environment& outside, const Options& settings)
    : environment(outside),
      options(settings),
      seed(outside.call_loops.front()->Random()),
      regions(pool::Regions::Create(seed)) {}

Node::~Node() = default;

Replica& Node::Obtain(RangeId range) {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<Replica>& replica = replicas_[range];
  if (replica == nullptr) {
    replica = std::make_unique<Replica>(*this, range);
    if (const auto entry = mark_archive.Find(range)) replica->Restore(*entry);
    awake_[range] = replica.get();
    awake_count_ = awake_.size();
  }
  return *replica;
}

Replica* Node::Find(RangeId range) {
  std::unique_lock lock(mutex_);
  if (const auto found = replicas_.find(range); found != replicas_.end())
    return found->second.get();
  lock.unlock();
  return mark_archive.Find(range) ? &Obtain(range) : nullptr;
}

std::vector<Replica*> Node::All() {
  const std::lock_guard lock(mutex_);
  std::vector<Replica*> all;
  all.reserve(awake_.size());
  for (const auto& [range, replica] : awake_) all.push_back(replica);
  return all;
}

std::map<RangeId, std::string> Node::RecentRemovalMarks() {
  const std::lock_guard lock(mutex_);
  return {recent_removal_marks_.rbegin(), recent_removal_marks_.rend()};
}

void Node::SetResting(Replica& replica, bool resting) {
  const std::lock_guard lock(mutex_);
  if (resting) {
    awake_.erase(replica.id());
    if (const auto entry = replica.ArchiveEntry())
      unarchived_.emplace(entry->replay_from, replica.id());
    if (replica.forgotten())
      recent_removal_marks_.emplace_back(replica.id(), replica.removal_mark());
    if (recent_removal_marks_.size() > kRecentRemovalMarkCountMax)
      recent_removal_marks_.pop_front();
  } else {
    awake_[replica.id()] = &replica;
  }
  awake_count_ = awake_.size();
}

std::vector<Replica*> Node::MarksToArchive() {
  const std::lock_guard lock(mutex_);
  std::vector<Replica*> oldest;
  if (unarchived_.size() <= options.recent_mark_count * 3 / 2) return oldest;
  while (unarchived_.size() > options.recent_mark_count && oldest.size() < kArchiveBatchSizeMax) {
    oldest.push_back(replicas_.at(unarchived_.extract(unarchived_.begin()).value().second).get());
  }
  return oldest;
}

Instant Node::BookCopy(Instant now, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const Instant start = std::max(copies_booked_until_, now);
  copies_booked_until_ = start + Duration(1s) * bytes / options.copy_bytes_per_second;
  return start;
}

uint64_t Node::log_bytes() const {
  return environment.arena.used(pool::Arena::Use::kLog) + engine->memtable_heap_bytes();
}

double Node::log_pressure() const {
  return static_cast<double>(log_bytes()) /
         static_cast<double>(environment.arena.budget(pool::Arena::Use::kLog));
}

double Node::unsaved_log_pressure() const {
  const auto budget = static_cast<double>(environment.arena.budget(pool::Arena::Use::kLog));
  return std::max(log_pressure() - static_cast<double>(saved_log_bytes) / budget, 0.0);
}

}  // namespace weir::replica
