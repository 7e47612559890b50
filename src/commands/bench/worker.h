#pragma once

#include <absl/status/status.h>

#include <atomic>
#include <deque>
#include <memory>

#include "commands/bench/books.h"
#include "commands/bench/load.h"
#include "commands/bench/schedule.h"
#include "commands/bench/settings.h"
#include "commands/bench/tally.h"
#include "weir/client.h"

namespace weir::bench {

// One thread's share of a run. Its phases are run one at a time, and end early once `stop` is set.
// Meanwhile other threads may read its SharedNumbers.
class Worker final : private Driver::Listener {
 public:
  // Only transfers have `books`.
  Worker(const Settings& settings, RunId run, uint32_t thread, std::unique_ptr<Client> client,
         Books* books, const std::atomic<bool>& stop);

  // Writes, reads or deletes every live key in a closed loop, trying again until each succeeds.
  absl::Status RunPass(Kind kind);
  // The warm-up, and from `start` on the timed run.
  void Run(Instant start);

  uint64_t live_count() const { return load_->live_count(); }
  int64_t passed_count() const { return passed_count_; }
  const Tally& tally() const { return tally_; }
  const WrongAnswers& wrong() const { return load_->wrong(); }
  // How far the timed run got.
  Duration offered_for() const { return offered_for_; }

 private:
  absl::Status PassOver(Kind kind);
  void RunOpenLoop(Schedule& schedule, Instant end);
  void RunClosedLoop(Schedule& schedule, Instant begin, Instant end);
  void Offer(Kind kind, Instant due, Instant now);
  void AwaitLastAnswers();
  void OnAnswer(const Request& request, const Status& status, size_t size, Instant now) override;
  void OnPassAnswer(const Request& request, const Status& status);

  const Settings& settings_;
  const std::atomic<bool>& stop_;
  double phase_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Load> load_;

  Instant start_;
  Tally tally_;
  Duration offered_for_{};

  bool in_pass_ = false;
  SharedNumber passed_count_;
  std::deque<Request> retries_;  // At most what was in flight, and the run's failed deletes.
  Instant resume_at_;
  absl::Status pass_failure_;
};

}  // namespace weir::bench
