#include "memory/replica/maintenance/job_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/io/disk/file_error.h"

namespace weir::replica {
namespace {

// Merges that fall behind their pace may make up for this much time.
constexpr Duration kPaceCredit = 20ms;
constexpr double kYieldWeight = 0.25;
constexpr Duration kShortagePause = 500ms;
constexpr Duration kWarningPeriod = 10s;

Counter postponements("weir_replica_jobs_postponed_total",
                      "Flushes, merges and checkpoints that found no room on the device");

// Blocks.
absl::StatusOr<store::Job::Progress> TakeSteps(store::Job& job, size_t count) {
  store::Job::Progress sum;
  for (; count > 0 && !sum.done; --count) {
    const absl::StatusOr<store::Job::Progress> step = job.Step();
    WEIR_TRY(step.status());
    sum = {sum.bytes + step->bytes, sum.written_bytes + step->written_bytes, step->done};
  }
  return sum;
}

}  // namespace

JobRunner::JobRunner(Node& node, io::Loop& loop, Offloader& offloader, DiskGate& gate,
                     OnChange on_change)
    : node_(node),
      loop_(loop),
      offloader_(offloader),
      gate_(gate),
      on_change_(std::move(on_change)),
      postponed_timer_(loop, [this] { RetryPostponed(); }),
      pace_timer_(loop, [this] { StepPacedMerges(); }) {}

void JobRunner::Start(Running running) {
  ++(running.is_merge ? merge_count_ : flush_count_);
  if (running.pace_max != 0) ++slow_count_;
  merge_output_bytes_ += running.output_bytes;
  sweep_bytes_ += running.sweep_bytes;
  if (running.work.job == nullptr) return Finish(running);
  running.work.job->Expect(
      running.output_bytes +
      static_cast<uint64_t>(flush_yield_ * static_cast<double>(running.log_bytes)));
  Step(std::make_unique<Running>(std::move(running)));
}

void JobRunner::Step(std::unique_ptr<Running> running) {
  const DiskGate::Kind kind = running->kind();
  Task step = [this, running = std::move(running)]() mutable { StepNow(std::move(running)); };
  gate_.Pass(kind, std::move(step));
}

void JobRunner::StepNow(std::unique_ptr<Running> running) {
  gate_.OnStepBegun(running->kind());
  store::Job* job = running->work.job.get();
  const size_t count = running->pace_max != 0 ? 1 : gate_.steps_per_pass();
  io::Executor& executor =
      running->is_merge ? node_.environment.mergers : node_.environment.flushers;
  offloader_.Run(
      executor, [job, count] { return TakeSteps(*job, count); },
      [this, running = std::move(running)](absl::StatusOr<store::Job::Progress> progress) mutable {
        gate_.OnStepEnded(running->kind());
        OnStepped(std::move(running), std::move(progress));
      });
}

void JobRunner::OnStepped(std::unique_ptr<Running> running,
                          absl::StatusOr<store::Job::Progress> progress) {
  {
    Replica& replica = *running->replica;
    const std::lock_guard lock(replica);
    if (io::IsShortage(progress.status())) {
      Release(*running);
      return Postpone(replica, progress.status(),
                      running->is_merge ? &Replica::AbandonMerge : &Replica::AbandonFlush);
    }
    if (!progress.ok()) {
      // A merge that meets damage has marked the file, which leads to a repair.
      if (!running->is_merge || !absl::IsDataLoss(progress.status()))
        replica.Fail(progress.status());
      on_change_(replica);
      running->work = {};
    }
    if (progress.ok()) running->written_bytes += progress->written_bytes;
    if (progress.ok() && progress->done && running->log_bytes >= kMiB) {
      const double yield =
          static_cast<double>(running->written_bytes) / static_cast<double>(running->log_bytes);
      flush_yield_ = std::lerp(flush_yield_, yield, kYieldWeight);
    }
    if (!progress.ok() || progress->done || replica.Outdated(running->work)) {
      return Finish(*running);
    }
  }
  if (!running->is_merge) return Step(std::move(running));
  const uint64_t written = std::min(running->output_bytes, progress->written_bytes);
  running->output_bytes -= written;
  merge_output_bytes_ -= written;
  // Its tree can have no other merge meanwhile, so it hurries once that would slow the writes.
  if (running->pace_max != 0 && node_.backlog == 0 && !node_.disk_refuses_puts()) {
    slow_timer_.After(
        Duration(1s) *
        std::max({progress->written_bytes, progress->bytes / 2, uint64_t{64 * kKiB}}) /
        running->pace_max);
    return slow_.push_back(std::move(running));
  }
  // A merge that is served from memory still takes CPU, so no step counts as free.
  const std::chrono::duration<double> cost(
      static_cast<double>(std::max<uint64_t>(progress->bytes, 64 * kKiB)) /
      merge_bytes_per_second_);
  next_merge_step_ = std::max(next_merge_step_, loop_.now() - kPaceCredit) +
                     std::chrono::duration_cast<Duration>(cost);
  paced_.push_back(std::move(running));
  StepPacedMerges();
}

void JobRunner::StepPacedMerges() {
  if (loop_.now() < next_merge_step_) return pace_timer_.At(next_merge_step_);
  for (std::unique_ptr<Running>& running : std::exchange(paced_, {})) Step(std::move(running));
}

void JobRunner::Release(const Running& running) {
  --(running.is_merge ? merge_count_ : flush_count_);
  if (running.pace_max != 0) --slow_count_;
  merge_output_bytes_ -= running.output_bytes;
  sweep_bytes_ -= running.sweep_bytes;
}

// With the replica's lock held.
void JobRunner::Finish(Running& running) {
  Release(running);
  const bool did_something = !running.is_merge || running.work.job != nullptr;
  running.is_merge ? running.replica->EndMerge(std::move(running.work))
                   : running.replica->EndFlush(std::move(running.work));
  if (did_something) on_change_(*running.replica);
}

void JobRunner::Save(Replica& replica, Replica::Saving saving) {
  store::Checkpoint checkpoint{saving.checkpoint.files, *saving.checkpoint.mark.note};
  offloader_.Run(
      node_.environment.flushers,
      [this, id = replica.id(), checkpoint = std::move(checkpoint)]() -> absl::Status {
        WEIR_TRY(node_.engine->Save(id, checkpoint));
        return node_.disk_id_file.AddRange(id);
      },
      [this, &replica, saving = std::move(saving)](const absl::Status& status) mutable {
        const std::lock_guard lock(replica);
        if (io::IsShortage(status)) return Postpone(replica, status, &Replica::AbandonSave);
        if (status.ok()) {
          node_.receipts.IssueForCheckpoint(*node_.journal, replica.id(),
                                            saving.checkpoint.mark.replay_from);
        }
        status.ok() ? replica.EndSave(std::move(saving)) : replica.Fail(status);
        on_change_(replica);
      });
}

void JobRunner::Postpone(Replica& replica, const absl::Status& cause, void (Replica::*abandon)()) {
  if (absl::IsResourceExhausted(cause)) postponements.Add();
  if (loop_.now() >= next_warning_) {
    next_warning_ = loop_.now() + kWarningPeriod;
    spdlog::warn("range {:016x} will try again: {}", replica.id(), std::string(cause.message()));
  }
  postponed_.emplace_back(&replica, abandon);
  postponed_timer_.Within(kShortagePause);
  on_change_(replica);
}

void JobRunner::RetryPostponed() {
  for (const auto& [replica, abandon] : std::exchange(postponed_, {})) {
    const std::lock_guard lock(*replica);
    (replica->*abandon)();
    on_change_(*replica);
  }
}

}  // namespace weir::replica
