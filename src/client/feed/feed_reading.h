#pragma once

#include <deque>

#include "client/allowance.h"
#include "client/feed/feed_cursor.h"
#include "client/feed/feed_poll.h"

namespace weir::client {

// One Store::ReadFeed(). In each round it learns the heads of the streams, and reads the cursor's
// parts up to those or until the page is full. It ends with the first round that finds changes.
//
// A deposed owner may name old heads. So before it gives an empty page, it makes a last round in
// which the owners are confirmed.
//
// A transaction across groups has changes in several streams, and others lie between them. So a
// page stops before one, and the cursor enters a batch. That goes on, perhaps for many pages, up to
// a goal at which all streams stood at one instant. Only its last change ends a transaction. So
// that there is one to say so, a page leaves a batch unfinished only if it has seen a further
// change.
class FeedReading final : public Reads::Job {
 public:
  // Requires a limit above 0, and that `until` covers the cursor's interval. It is the read's own,
  // or else the cursor's goal.
  FeedReading(Reads& reads, FeedCursor cursor, std::optional<FeedCursor> until,
              const FeedRead& read, Allowance::Share share, FeedCallback done);

  void Start();

 private:
  // A wire::ReadFeed. They run side by side, but join the page in the order in which they were
  // made, so that a slow range is not crowded out.
  struct Call {
    size_t part = 0;
    size_t size_wanted = 0;
    std::optional<size_t> turn;  // Counted from the cursor's first part. None if out of turn.
    std::optional<rpc::Code> code;
    Buffer bytes;  // The encoded reply, or why there is none.
  };

  // Where `until_` came from.
  enum class Goal : uint8_t { kOfCursor, kOfCaller, kFresh };

  bool is_in_batch() const { return cursor_.goal.has_value(); }
  void OpenGoal();
  void ReadUntil(FeedCursor until);
  Position HeadOf(const FeedCursor::Part& part) const;
  std::optional<wire::FeedPlace> UntilOf(const FeedCursor::Part& part) const;
  uint64_t BacklogOf(const FeedCursor::Part& part) const;
  void ForgetDoubtfulHeads();
  // Stands in for the poll, which a read with `until` does not need otherwise.
  void CheckRights();
  bool IsTimeUp() const;
  void PollAgain();
  void BeginRound();
  void AskMore();
  void Ask(size_t part, size_t size_max, std::optional<size_t> turn = {});
  // Follows one of the request's keys from that place, and sends it only if that leads to `until`.
  void Scout(Call& call, const wire::ReadFeed& request, const wire::FeedPlace& place,
             std::vector<wire::FeedPlace> passed = {});
  void Send(Call& call, const wire::ReadFeed& request);
  void OnAnswer(Call& call, const rpc::Result<wire::ReadFeed::Reply>& result);
  void Advance();
  Status Take(const Call& call);
  // False if they are malformed. Sets `cut` to the first transaction that did not fit.
  bool AddChanges(std::string_view entries, const wire::FeedPlace& from,
                  std::optional<wire::FeedPlace>& cut);
  void EndRound();
  void EndBatch();
  void Fail(Status status);
  void End(Status status, const FeedPage& page);

  Reads& reads_;
  FeedCursor cursor_;
  std::optional<FeedCursor> until_;
  Goal goal_;
  const uint64_t limit_;
  const Instant began_;
  const Instant deadline_;
  Instant confirmed_at_ = began_;
  Allowance::Share share_;
  FeedCallback done_;
  FeedPoll poll_;
  io::Timer pause_;
  bool awaits_rights_ = false;

  // Of this round.
  bool is_last_ = false;
  size_t part_count_ = 0;    // At its start.
  size_t turn_count_ = 0;    // The parts that have had theirs.
  size_t served_count_ = 0;  // Those whose calls have joined the page.
  std::optional<size_t> busiest_;
  std::deque<Call> calls_;
  size_t taken_count_ = 0;
  size_t awaited_size_ = 0;
  std::deque<size_t> unfinished_;  // Parts that need another call.
  Status failure_;
  bool is_at_link_ = false;  // Some part is.

  std::vector<Change> changes_;  // They point into the calls.
  size_t size_ = 0;
  bool is_full_ = false;
  bool has_moved_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::client
