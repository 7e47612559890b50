#include "memory/replica/restart/parallel_replay.h"

#include <absl/container/flat_hash_map.h>

#include <condition_variable>

#include "memory/replica/replica.h"

namespace weir::replica {
namespace {

constexpr size_t kBatchSizeMax = 16 * kMiB;
constexpr size_t kBatchesPerJournalMin = 64;
constexpr size_t kThreadsPerLane = 4;

}  // namespace

class ParallelReplay::Batch {
 public:
  void Add(journal::Offset offset, const journal::Entry& entry) {
    const auto [place, is_new] = places_.try_emplace(entry.range, parts_.size());
    if (is_new) parts_.push_back({.range = entry.range});
    Part& part = parts_[place->second];
    part.entries.push_back({offset, static_cast<uint32_t>(entry.bytes.size()), entry.kind});
    part.bytes += entry.bytes;
    size_ += entry.bytes.size() + sizeof(Header);
  }

  size_t size() const { return size_; }
  size_t part_count() const { return parts_.size(); }

  // Thread-safe once nothing more is added. It uses the node only if there is work left.
  void Work(Node* node) {
    std::unique_lock lock(mutex_);
    while (begun_count_ < parts_.size()) {
      Part part = std::move(parts_[begun_count_++]);
      lock.unlock();
      Replay(node->Obtain(part.range), part);
      lock.lock();
      if (++ended_count_ == parts_.size()) ended_.notify_all();
    }
  }

  void Finish(Node& node) {
    Work(&node);
    std::unique_lock lock(mutex_);
    ended_.wait(lock, [this] { return ended_count_ == parts_.size(); });
  }

 private:
  struct Header {
    journal::Offset offset;
    uint32_t size;
    uint8_t kind;
  };
  struct Part {
    RangeId range = 0;
    std::vector<Header> entries;
    std::string bytes;
  };

  static void Replay(Replica& replica, const Part& part) {
    const std::lock_guard lock(replica);
    std::string_view bytes = part.bytes;
    for (const auto& [offset, size, kind] : part.entries) {
      replica.Replay(offset, {part.range, kind, bytes.substr(0, size)});
      bytes.remove_prefix(size);
    }
  }

  absl::flat_hash_map<RangeId, size_t> places_;  // In `parts_`.
  std::vector<Part> parts_;
  size_t size_ = 0;

  std::mutex mutex_;
  std::condition_variable ended_;
  size_t begun_count_ = 0;
  size_t ended_count_ = 0;
};

ParallelReplay::ParallelReplay(Node& node) : node_(node) {}

void ParallelReplay::Add(journal::Offset offset, const journal::Entry& entry) {
  if (!independent_.contains(entry.range)) {
    Finish();
    Replica& replica = node_.Obtain(entry.range);
    replica.Replay(offset, entry);
    if (replica.contents() != nullptr || !replica.removal_mark().empty()) {
      independent_.insert(entry.range);
    }
    return;
  }
  if (!gathering_) gathering_ = std::make_shared<Batch>();
  gathering_->Add(offset, entry);
  const size_t size_max = node_.options.journal_size / kBatchesPerJournalMin;
  if (gathering_->size() >= std::min(size_max, kBatchSizeMax)) Launch();
}

void ParallelReplay::Launch() {
  if (running_) running_->Finish(node_);
  running_ = std::move(gathering_);
  const size_t thread_count = kThreadsPerLane * node_.environment.call_loops.size();
  for (size_t i = std::min(thread_count, running_->part_count()); i > 0; --i) {
    node_.environment.readers.Submit([batch = running_, node = &node_] { batch->Work(node); });
  }
}

void ParallelReplay::Finish() {
  for (std::shared_ptr<Batch>* batch : {&running_, &gathering_}) {
    if (*batch) std::exchange(*batch, nullptr)->Finish(node_);
  }
}

}  // namespace weir::replica
