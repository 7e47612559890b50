#include "commands/bench/load.h"

namespace weir::bench {
namespace {

class TripLoad final : public Load {
 public:
  TripLoad(const Settings& settings, RunId run, uint32_t thread, Client& store,
           Driver::Listener& listener)
      : workload_(settings, run, thread), driver_(store, settings.shape, listener) {
    for (const Trips& trips : workload_.populations()) live_count_ += trips.live_count();
  }

  bool Issue(Kind kind, Instant due, bool surging) override {
    return workload_.Issue(kind, due, surging, driver_);
  }

  uint64_t live_count() const override { return live_count_; }
  Request ForLiveKey(Kind kind, uint64_t index) override {
    auto trips = workload_.populations().begin();
    for (; index >= trips->live_count(); ++trips) index -= trips->live_count();
    return {.kind = kind, .trips = &*trips, .key = trips->Live(index)};
  }
  void IssueInPass(const Request& request) override { driver_.Issue(request); }
  std::deque<Request>& undeleted() override { return workload_.undeleted(); }

  void Poll(Duration timeout) override { driver_.Poll(timeout); }
  size_t backlog() const override { return driver_.backlog(); }
  std::vector<Request> Abandon() override { return driver_.Abandon(); }
  const WrongAnswers& wrong() const override { return driver_.wrong(); }

 private:
  Workload workload_;
  Driver driver_;
  uint64_t live_count_ = 0;
};

}  // namespace

std::unique_ptr<Load> MakeTripLoad(const Settings& settings, RunId run, uint32_t thread,
                                   Client& store, Driver::Listener& listener) {
  return std::make_unique<TripLoad>(settings, run, thread, store, listener);
}

}  // namespace weir::bench
