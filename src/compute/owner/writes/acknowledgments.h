#pragma once

#include <optional>

#include "compute/owner/replication/replicator.h"
#include "compute/owner/replies.h"
#include "compute/owner/wait_queue.h"

namespace weir::owner {

// The answers to a range's logged writes, which wait for their commits. Nothing can refuse such a
// write any more: it succeeds, or ends as kUncertain.
class Acknowledgments {
 public:
  Acknowledgments(io::Loop& loop, Replies& replies)
      : loop_(loop), replies_(replies), queue_(loop, Replicator::kPatience, [this](Entry& write) {
          replies_.Fail(write.to, rpc::Code::kUncertain);
          Drop(write);
        }) {}

  void Add(Position mark, Item to, std::string_view outcomes) {
    queue_.Add(mark, {to, loop_.now(), outcomes.size()});
    outcomes_.Append(outcomes);
  }

  // Returns when the last of those that it has answered was added.
  std::optional<Instant> Release(Position commit) {
    std::optional<Instant> newest;
    queue_.Release(commit, [&](const Entry& write) {
      replies_.Succeed(write.to, outcomes_.view().substr(0, write.outcomes_size));
      Drop(write);
      newest = write.since;
    });
    return newest;
  }
  void GiveUpAll() { queue_.GiveUpAll(); }

 private:
  static constexpr size_t kKeptSize = 4 * kKiB;

  struct Entry {
    Item to;
    Instant since;
    size_t outcomes_size = 0;
  };

  void Drop(const Entry& write) {
    if (write.outcomes_size == 0) return;
    outcomes_.Consume(write.outcomes_size);
    // A range that is never without outcomes must give back the room of large ones too.
    if (outcomes_.capacity() <= kKeptSize + 8 * outcomes_.size()) return;
    const Buffer large = std::exchange(outcomes_, {});
    outcomes_.Append(large.view());
  }

  io::Loop& loop_;
  Replies& replies_;
  WaitQueue<Entry> queue_;
  Buffer outcomes_;  // In the order of the queue.
};

}  // namespace weir::owner
