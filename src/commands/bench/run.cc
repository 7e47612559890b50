#include "commands/bench/run.h"

#include <fmt/format.h>

#include <deque>
#include <future>
#include <random>
#include <thread>

#include "commands/bench/report.h"
#include "commands/bench/worker.h"
#include "common/base/check.h"

namespace weir::bench {
namespace {

// Time to read the nodes' totals before the timed run, which errs toward a higher cost.
constexpr Duration kScrapeLead = 50ms;
// Lets the threads finish a second before it is shown.
constexpr Duration kProgressLag = 20ms;

constexpr Duration kSettleStep = 500ms;
// Of what the nodes wrote to disk each second while loading.
constexpr double kSettledShare = 0.1;

double DiskBytes(const CostMeter& meter) { return meter.Read().Sum(kDiskBytesTotal).value_or(0); }

double UnixSeconds() { return Seconds(std::chrono::system_clock::now().time_since_epoch()); }

// Never chosen by the user: a run that met an earlier one's keys could not be checked.
RunId NewRunId(const Settings& settings) {
  std::random_device device;
  return {.seed = std::uniform_int_distribution<uint64_t>()(device),
          .epoch_s = static_cast<uint32_t>(settings.start_at.value_or(UnixSeconds()))};
}

// Runs one phase on all workers, each on a thread of its own.
class Phase {
 public:
  Phase(std::deque<Worker>& workers, const std::function<absl::Status(Worker&)>& work) {
    for (Worker& worker : workers) {
      threads_.push_back(std::async(std::launch::async, work, std::ref(worker)));
    }
  }

  bool EndsBy(Instant deadline) const {
    return std::ranges::all_of(threads_, [deadline](const auto& thread) {
      return thread.wait_until(deadline) == std::future_status::ready;
    });
  }

  absl::Status Join() {
    absl::Status status;
    for (auto& thread : threads_) status.Update(thread.get());
    return status;
  }

 private:
  std::vector<std::future<absl::Status>> threads_;
};

class Runner {
 public:
  Runner(const Settings& settings, const Surroundings& surroundings, const std::atomic<bool>& stop)
      : settings_(settings), surroundings_(surroundings), stop_(stop), result_{settings} {
    const RunId run = NewRunId(settings);
    if (settings.shape.transfers != Shape::Transfers::kNone)
      books_ = std::make_unique<Books>(run.seed, settings.shape.keys / settings.parts);
    for (uint32_t thread = 0; thread < settings.threads; ++thread) {
      workers_.emplace_back(settings, run, thread, surroundings.connect(thread), books_.get(),
                            stop);
      result_.live_keys += workers_.back().live_count();
    }
  }

  absl::StatusOr<Result> Run() && {
    const CostMeter load_meter(surroundings_.metrics);
    const Instant load_began = Now();
    WEIR_TRY(RunPass(kWrite, "load"));
    result_.load_time = Now() - load_began;
    if (!settings_.start_at) Settle(load_meter);

    const absl::StatusOr<Instant> begin = ChooseBeginning();
    WEIR_TRY(begin.status());
    RunTimed(*begin + settings_.warm_up);

    if (settings_.read_back && !stop_) {
      result_.afterwards = RunPass(kLookup, "read back");
      result_.keys_read_back = PassedCount();
    }
    if (settings_.clean_up && !stop_) result_.afterwards.Update(RunPass(kDelete, "clean up"));
    for (const Worker& worker : workers_) result_.wrong.Merge(worker.wrong());
    return std::move(result_);
  }

 private:
  absl::Status RunPass(Kind kind, std::string_view name) {
    const Instant began = Now();
    Phase phase(workers_, [kind](Worker& worker) { return worker.RunPass(kind); });
    const auto show = [&] {
      const uint64_t done = std::min(PassedCount(), result_.live_keys);
      surroundings_.progress(fmt::format("{}: {} of {} keys, {:.0f}/s", name, done,
                                         result_.live_keys, done / Seconds(Now() - began)));
    };
    while (!phase.EndsBy(Now() + 1s)) show();
    absl::Status status = phase.Join();
    if (!status.ok()) {
      return {status.code(),
              fmt::format("cannot {} the keys: {}", name, std::string(status.message()))};
    }
    show();
    return status;
  }

  // Loading at the store's peak leaves a debt of flushes and merges that the run did not cause.
  void Settle(const CostMeter& load_meter) {
    const Duration longest = std::min(settings_.settle, result_.load_time);
    if (longest < kSettleStep) return;
    const double loading_rate = DiskBytes(load_meter) / Seconds(result_.load_time);
    const Instant began = Now();
    for (bool busy = loading_rate > 0; busy && !stop_ && result_.settle_time < longest;) {
      const CostMeter meter(surroundings_.metrics);
      std::this_thread::sleep_for(kSettleStep);
      const double rate = DiskBytes(meter) / Seconds(kSettleStep);
      busy = rate > kSettledShare * loading_rate;
      result_.settle_time = Now() - began;
      surroundings_.progress(fmt::format("settle: the nodes write {:.0f} MB/s", rate / 1e6));
    }
  }

  uint64_t PassedCount() const {
    uint64_t count = 0;
    for (const Worker& worker : workers_) count += worker.passed_count();
    return count;
  }

  absl::StatusOr<Instant> ChooseBeginning() const {
    if (!settings_.start_at) return Now() + kScrapeLead;
    const double wait_s = *settings_.start_at - UnixSeconds();
    if (wait_s < 0) {
      return absl::DeadlineExceededError(fmt::format(
          "the keys were loaded {:.1f} s after --start-at; name a later time", -wait_s));
    }
    surroundings_.progress(fmt::format("starting in {:.1f} s", wait_s));
    return Now() + Duration(static_cast<int64_t>(wait_s * 1e9));
  }

  void RunTimed(Instant start) {
    result_.started_at = UnixSeconds() + Seconds(start - Now());
    Phase phase(workers_, [start](Worker& worker) {
      worker.Run(start);
      return absl::OkStatus();
    });
    while (!phase.EndsBy(std::min(Now() + 1s, start - kScrapeLead)) &&
           Now() < start - kScrapeLead) {
      if (Now() < start - settings_.warm_up) continue;
      surroundings_.progress(fmt::format("warm up: {:.0f} s to go", Seconds(start - Now())));
    }
    const CostMeter meter(surroundings_.metrics);
    for (size_t index = 0; !phase.EndsBy(start + (index + 1) * 1s + kProgressLag); ++index) {
      ShowSecond(index);
    }
    phase.Join().IgnoreError();
    result_.costs = meter.Read();
    result_.interrupted = stop_;
    for (const Worker& worker : workers_) {
      result_.tally.Merge(worker.tally());
      result_.elapsed =
          std::max({result_.elapsed, worker.offered_for(), worker.tally().last_answer});
    }
  }

  void ShowSecond(size_t index) const {
    Second second;
    int64_t wrong = 0;
    for (const Worker& worker : workers_) {
      if (index < worker.tally().timeline.size()) second.Merge(worker.tally().timeline[index]);
      wrong += worker.wrong().count;
    }
    surroundings_.progress(ProgressLine(index + 1, second, wrong));
  }

  const Settings& settings_;
  const Surroundings& surroundings_;
  const std::atomic<bool>& stop_;
  Result result_;
  std::unique_ptr<Books> books_;
  std::deque<Worker> workers_;
};

}  // namespace

absl::StatusOr<Result> Run(const Settings& settings, const Surroundings& surroundings,
                           const std::atomic<bool>& stop) {
  if (settings.start_at) {
    const double wait_s = *settings.start_at - UnixSeconds();
    const bool plausible = wait_s > 0 && wait_s < Seconds(24h);
    if (!plausible) {
      return absl::InvalidArgumentError(
          "--start-at must be within the next 24 hours, in seconds since 1970");
    }
  }
  return Runner(settings, surroundings, stop).Run();
}

}  // namespace weir::bench
