#pragma once

#include <optional>

#include "common/base/fetch_ahead.h"
#include "compute/owner/replication/replicator.h"
#include "compute/owner/replies.h"
#include "compute/owner/wait_queue.h"

namespace weir::owner {

// The answers to a range's logged writes, which wait for their commits. Nothing can refuse such a
// write any more: it succeeds, or ends as kUncertain.
//
// They wait in runs: the writes of one turn that have one mark.
class Acknowledgments {
 public:
  Acknowledgments(io::Loop& loop, Replies& replies)
      : loop_(loop), replies_(replies), runs_(loop, Replicator::kPatience, [this](Instant&) {
          PopRun([this](Item to, std::string_view) { replies_.Fail(to, rpc::Code::kUncertain); });
        }) {}

  void Add(Position mark, Item to, std::string_view outcomes) {
    const bool begins_run = runs_.empty() || mark != last_mark_ || loop_.now() != last_turn_;
    if (begins_run) runs_.Add(last_mark_ = mark, last_turn_ = loop_.now());
    char* const room = writes_.Extend(kHeadSize);
    Save(room, to);
    Save(room + sizeof to, static_cast<uint32_t>(outcomes.size()) | (begins_run ? kBeginsRun : 0));
    writes_.Append(outcomes);
    PrefetchAhead(room);
  }

  // Returns when the last of those that it has answered was added.
  std::optional<Instant> Release(Position commit) {
    std::optional<Instant> newest;
    runs_.Release(commit, [&](Instant since) {
      PopRun([this](Item to, std::string_view outcomes) { replies_.Succeed(to, outcomes); });
      newest = since;
    });
    return newest;
  }
  void GiveUpAll() { runs_.GiveUpAll(); }

 private:
  static constexpr size_t kHeadSize = sizeof(Item) + sizeof(uint32_t);
  static constexpr uint32_t kBeginsRun = uint32_t{1} << 31;
  static constexpr size_t kKeptSize = 64 * kKiB;

  template <class Answer>
  void PopRun(Answer answer) {
    const std::string_view bytes = writes_.view();
    PrefetchHead(bytes);
    size_t used = 0;
    while (used < bytes.size()) {
      const auto word = Load<uint32_t>(bytes.data() + used + sizeof(Item));
      if (used > 0 && (word & kBeginsRun) != 0) break;
      const std::string_view outcomes = bytes.substr(used + kHeadSize, word & ~kBeginsRun);
      answer(Load<Item>(bytes.data() + used), outcomes);
      used += kHeadSize + outcomes.size();
    }
    writes_.Consume(used);
    // A range that is never without such writes must give back the room of large outcomes too.
    if (writes_.capacity() <= kKeptSize + 8 * writes_.size()) return;
    const Buffer large = std::exchange(writes_, {});
    writes_.Append(large.view());
  }

  io::Loop& loop_;
  Replies& replies_;
  WaitQueue<Instant> runs_;
  Position last_mark_ = 0;
  Instant last_turn_;
  Buffer writes_;  // Each an item, the size of its outcomes, and those.
};

}  // namespace weir::owner
