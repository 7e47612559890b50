#pragma once

#include <list>

#include "compute/owner/feed/log_search.h"

namespace weir::owner {

// One range's part in the change feed. It has the log kept while there are readers, and finds what
// they ask for.
//
// No clock is compared with another: the time without a reader is counted down in the log, so a
// take-over can only make a stream last longer.
class RangeFeed {
 public:
  RangeFeed(Lane& lane, Replicator& log);

  // Answers an OpenFeed, whose position has been checked.
  void Open(rpc::ReplyTo to, Position position, bool is_pinned);
  void Serve(rpc::ReplyTo to, const wire::ReadFeed& request);
  // For a PollFeed. The second is false if the log cannot be kept just now.
  void NoteReader();
  bool PrepareForSnapshot();
  // The mark of that place in its own stream, or 0 if a record follows.
  uint64_t MarkIfLast(Position position) const;

  // Answers all that is waiting.
  void Abort();

  Replicator& log() { return log_; }
  std::weak_ptr<const void> watch() const { return lifetime_.watch(); }

 private:
  using OnFound = absl::AnyInvocable<void(const wire::ReadFeed::Reply&)>;

  struct Read {
    rpc::ReplyTo to;
    Quota::Charge memory;
    std::optional<LogSearch> search;
  };

  const log::FeedState& state() const { return log_.state().feed; }
  bool may_log() const {
    return log_.serving() && log_.state().sealed == 0 && log_.quorum_keeps_up() &&
           !log_.state().secondary.follows();
  }
  // False if that needs a record, and none can be logged now.
  bool KeepFor(Duration time);
  void StartTimer();
  void CountDown();
  // Whether the reader's stream is known to come after the one in which it is to stop.
  bool IsPastUntil(const wire::ReadFeed& request) const;
  void ServeAtEnd(rpc::ReplyTo to, const wire::ReadFeed& request);
  void ServeChanges(rpc::ReplyTo to, const wire::ReadFeed& request, bool is_confirmed);
  // These two answer any failure themselves. `held_size` is of what `found` keeps meanwhile.
  void Search(rpc::ReplyTo to, wire::ReadFeed request, size_t held_size, OnFound found);
  // Requires that a record starts there. `next` is then that place with its mark.
  void SearchMark(rpc::ReplyTo to, const wire::FeedPlace& place, size_t held_size, OnFound found);
  // `then` runs only if the range is still served here.
  void OnceConfirmed(rpc::ReplyTo to, Task then);
  // The same, once all that was logged so far has committed.
  void OnceCommitted(rpc::ReplyTo to, Task then);
  // `why` must last.
  void Expire(rpc::ReplyTo to, std::string_view why);

  Lane& lane_;
  Replicator& log_;
  bool had_reader_ = false;  // Since the timer was started.
  uint64_t timer_ms_ = 0;
  io::Timer timer_;
  std::string last_source_;  // The memory node that last had what was asked for.
  std::list<Read> reads_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
