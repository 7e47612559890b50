#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "commands/bench/driver.h"
#include "commands/bench/workload.h"

namespace weir::bench {

// What one thread sends, and the checking of the answers. Those go on to a Driver::Listener.
class Load {
 public:
  virtual ~Load() = default;

  // For the timed run. False if it cannot be issued.
  [[nodiscard]] virtual bool Issue(Kind kind, Instant due, bool surging) = 0;

  // A pass writes, reads or deletes each of the thread's live keys.
  virtual uint64_t live_count() const = 0;
  virtual Request ForLiveKey(Kind kind, uint64_t index) = 0;
  virtual void IssueInPass(const Request& request) = 0;
  // Deletes of the timed run that failed.
  virtual std::deque<Request>& undeleted() = 0;

  // These are as in Driver.
  virtual void Poll(Duration timeout) = 0;
  virtual size_t backlog() const = 0;
  virtual std::vector<Request> Abandon() = 0;
  virtual const WrongAnswers& wrong() const = 0;
};

// That of every shape but those of transfers.
std::unique_ptr<Load> MakeTripLoad(const Settings& settings, RunId run, uint32_t thread,
                                   Client& store, Driver::Listener& listener);

}  // namespace weir::bench
