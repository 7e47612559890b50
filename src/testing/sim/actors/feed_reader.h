#pragma once

#include "client/reads/lasting_snapshot.h"
#include "testing/sim/checks/check_feed.h"
#include "testing/sim/checks/recorder.h"
#include "testing/sim/world/nodes.h"
#include "weir/store.h"

namespace weir::sim {

// Keeps a copy of an interval from a snapshot and the change feed, with pages and absences of any
// length. Now and then it reads up to another snapshot, whose rows must then equal its own.
class FeedReader final : public Node {
 public:
  // `may_expire` says whether the faults so far may have cost the feed its log.
  FeedReader(Network& network, const Settings& settings, const Recorder& recorder,
             std::function<bool()> may_expire);

  // It compares once more, judges all that it got against the history, and is then done.
  void Finish();
  bool done() const { return done_; }
  const std::string& last_failure() const { return last_failure_; }

 private:
  struct Kept {
    std::string value;
    std::optional<int64_t> deadline;  // A scan does not tell it.
    bool may_be_gone = false;
  };

  // Opens snapshots as a dump does.
  struct Opener {
    Opener(Loop& loop, const std::vector<std::string>& addresses)
        : dispatcher(loop, addresses), reads(loop, dispatcher) {}

    client::Allowance allowance;
    client::Dispatcher dispatcher;
    client::Reads reads;
  };

  std::vector<std::string> Addresses() const;
  void Step();
  void Pause();
  // False if the call has failed. It has then seen to what comes next.
  bool GoesOn(Status status);
  void OpenSnapshot();
  void OpenCursor();
  void Read(const std::optional<std::string>& until);
  void OnPage(const FeedPage& page, uint64_t limit);
  void Apply(const Change& change);
  void Keep(const std::string& key, std::string_view value, std::optional<int64_t> deadline);
  void ScanSnapshot(const std::string& cursor);
  void Compare(std::span<const Row> rows);
  Chance& chance() { return world().chance(); }

  const Recorder& recorder_;
  const History& history_ = recorder_.history();
  const std::function<bool()> may_expire_;
  const Duration absence_max_;
  const uint64_t comparison_odds_;
  Loop& loop_;
  io::Timer timer_;
  std::unique_ptr<Store> store_;
  std::optional<Opener> opener_;  // Once wrong clocks have had a snapshot refused.

  std::string snapshot_;  // Empty unless one is in use.
  std::string cursor_;    // Empty until it has its first rows.
  std::map<std::string, Kept, std::less<>> rows_;
  FeedHistory got_;
  bool is_between_batches_ = true;
  bool finishing_ = false;
  bool is_last_snapshot_ = false;
  bool done_ = false;
  std::string last_failure_;
};

}  // namespace weir::sim
