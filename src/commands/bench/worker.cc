#include "commands/bench/worker.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <thread>

#include "commands/bench/transfers.h"
#include "common/base/keys.h"

namespace weir::bench {
namespace {

// Answers are read between batches, even while catching up. A batch must be worth a send on each
// of dozens of connections, or a thread that fell behind would stay there.
constexpr size_t kBatchMax = 2048;
constexpr Duration kPollMax = 10ms;
// Waits do not matter outside the timed run, and few threads must keep the whole store busy.
constexpr size_t kPassWindows = 4;
constexpr Duration kRetryPause = 5ms;
// Longer than a client waits for an owner, so that a write it is about to refuse is not unknown.
constexpr Duration kPatienceWhenStopped = 3s;
constexpr size_t kMessageSizeMax = 300;

}  // namespace

Worker::Worker(const Settings& settings, RunId run, uint32_t thread, std::unique_ptr<Client> client,
               Books* books, const std::atomic<bool>& stop)
    : settings_(settings),
      stop_(stop),
      phase_((thread + (settings.part - 0.5) / settings.parts) / settings.threads),
      client_(std::move(client)),
      load_(books != nullptr ? MakeTransferLoad(settings, run, thread, *client_, *this, *books)
                             : MakeTripLoad(settings, run, thread, *client_, *this)),
      tally_((settings.duration + settings.patience) / 1s + 2) {}

absl::Status Worker::RunPass(Kind kind) {
  in_pass_ = true;
  passed_count_.Set(0);
  retries_.clear();
  if (kind == kDelete) retries_.swap(load_->undeleted());
  absl::Status status = PassOver(kind);
  load_->Abandon();
  in_pass_ = false;
  return status;
}

absl::Status Worker::PassOver(Kind kind) {
  pass_failure_ = absl::UnavailableError("no answer");
  Instant progress_at = Now();
  uint64_t next = 0;
  while (next < live_count() || !retries_.empty() || load_->backlog() > 0) {
    if (stop_) return absl::CancelledError("interrupted");
    if (absl::IsInvalidArgument(pass_failure_)) return pass_failure_;
    const Instant now = Now();
    if (now - progress_at > settings_.patience) return pass_failure_;

    while (now >= resume_at_ && load_->backlog() < kPassWindows * settings_.window) {
      if (!retries_.empty()) {
        load_->IssueInPass(retries_.front());
        retries_.pop_front();
      } else if (next < live_count()) {
        load_->IssueInPass(load_->ForLiveKey(kind, next++));
      } else {
        break;
      }
    }
    const int64_t count_before = passed_count_;
    load_->Poll(kRetryPause);
    if (passed_count_ != count_before) progress_at = Now();
  }
  return absl::OkStatus();
}

void Worker::Run(Instant start) {
  start_ = start;
  const Instant begin = start - settings_.warm_up;
  const Instant end = start + settings_.duration;
  Schedule schedule(settings_.shape, settings_.shape.rate / settings_.all_threads(), begin, phase_);
  if (settings_.closed_loop) {
    RunClosedLoop(schedule, begin, end);
  } else {
    RunOpenLoop(schedule, end);
  }
  offered_for_ = stop_ ? std::clamp<Duration>(Now() - start, 0s, settings_.duration) : end - start;
  AwaitLastAnswers();
}

void Worker::RunOpenLoop(Schedule& schedule, Instant end) {
  Instant next_tick;
  while (!stop_ && schedule.due() < end) {
    const Instant now = Now();
    const Instant limit = std::min(now, end - 1ns);
    if (schedule.due() <= limit) {
      next_tick = now + *settings_.tick;
      if (now >= start_) tally_.Reached(std::max(schedule.due(), start_) - start_, now - start_);
    }
    for (size_t i = 0; i < kBatchMax && schedule.due() <= limit; ++i, schedule.Step()) {
      Offer(schedule.kind(), schedule.due(), now);
    }
    if (schedule.due() >= next_tick) {
      load_->Poll(std::clamp<Duration>(schedule.due() - Now(), 0s, kPollMax));
    } else {
      load_->Poll(0s);
      if (schedule.due() <= now) continue;
      std::this_thread::sleep_until(next_tick);
      // Otherwise the answers that came meanwhile would wait while the next batch is issued.
      load_->Poll(0s);
    }
  }
}

// The schedule gives only the mix.
void Worker::RunClosedLoop(Schedule& schedule, Instant begin, Instant end) {
  for (Instant now = Now(); !stop_ && now < end; now = Now()) {
    const auto has_room = [&] { return now >= begin && load_->backlog() < settings_.window; };
    for (size_t i = 0; i < kBatchMax && has_room(); ++i, schedule.Step()) {
      Offer(schedule.kind(), now, now);
    }
    load_->Poll(has_room() ? 0ms : 1ms);
  }
}

void Worker::Offer(Kind kind, Instant due, Instant now) {
  const Duration tripled = 3 * (due - start_);
  const bool surging = tripled >= settings_.duration && tripled < 2 * settings_.duration;
  const bool possible = settings_.closed_loop || (load_->backlog() < settings_.backlog &&
                                                  now - due < settings_.lateness_max);
  if (possible && load_->Issue(kind, due, surging)) return;
  if (due >= start_) tally_.Unissued(kind, now - start_);
}

void Worker::AwaitLastAnswers() {
  const Instant since = Now();
  while (load_->backlog() > 0 &&
         Now() - since < (stop_ ? kPatienceWhenStopped : settings_.patience)) {
    load_->Poll(kPollMax);
  }
  const Duration now = Now() - start_;
  for (const Request& request : load_->Abandon()) {
    if (request.due >= start_) tally_.Unanswered(request.kind, request.due - start_, now);
  }
}

void Worker::OnAnswer(const Request& request, const Status& status, size_t size, Instant now) {
  if (in_pass_) return OnPassAnswer(request, status);
  if (request.kind == kDelete && !status.ok()) load_->undeleted().push_back(request);
  if (request.due < start_) return;
  const bool is_declined = status.code == Status::Code::kCheckFailed;
  if (is_declined) ++tally_.declined;
  tally_.Answered(request.kind, request.due - start_, now - start_,
                  is_declined ? Status() : status);
  if (status.ok()) tally_.written_bytes += size;
}

void Worker::OnPassAnswer(const Request& request, const Status& status) {
  if (status.ok()) return passed_count_.Add();
  retries_.push_back(request);
  resume_at_ = Now() + kRetryPause;
  const std::string message =
      absl::CHexEscape(std::string(status.message.substr(0, kMessageSizeMax)));
  const bool lasts = status.code == Status::Code::kInvalid || status.code == Status::Code::kDenied;
  pass_failure_ = lasts ? absl::InvalidArgumentError(message) : absl::UnavailableError(message);
}

}  // namespace weir::bench
