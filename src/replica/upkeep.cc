#include "replica/upkeep.h"

#include <algorithm>

namespace weir::replica {
namespace {

constexpr Duration kLookPeriod = 20ms;
// After a job ends. Not at once, so that one look serves several.
constexpr Duration kLookDelay = 500us;
// Above this share of the pool's log budget, the largest memtables are flushed early.
constexpr double kFlushPressure = 0.5;
// Above this, writes would soon be refused, which is worse than a slow journal.
constexpr double kUrgentPressure = 0.75;

// Merges run at the pace that would pay off the debt in this time.
constexpr double kDebtSeconds = 4;
constexpr double kMergeBytesPerSecondMin = 64 * kMiB;

}  // namespace

Upkeep::Upkeep(Node& node, io::Loop& loop)
    : node_(node),
      loop_(loop),
      offloader_(loop),
      gate_(loop, *node.journal),
      look_timer_(loop, [this] { Look(); }),
      pace_timer_(loop, [this] { StepPacedMerges(); }),
      shop_(node, loop),
      scrubber_(shop_) {}

void Upkeep::Wake() {
  if (woken_ || woken_.exchange(true) || awake_.exchange(true)) return;
  loop_.Post([this] { look_timer_.Within(kLookDelay); });
}

void Upkeep::Look() {
  bool busy = woken_.exchange(false);
  const absl::Status journal_failure = node_.journal->failure();
  const journal::Offset journal_end = node_.journal->end();
  journal::Offset needed_from = journal_end;
  std::vector<Candidate> candidates;
  for (Replica* replica : node_.All()) {
    const std::lock_guard lock(*replica);
    if (!journal_failure.ok()) replica->Fail(journal_failure);
    if (std::optional<Replica::Saving> saving = replica->BeginSave()) {
      Save(*replica, std::move(*saving));
    }
    const Replica::Survey survey = replica->Inspect(loop_.now(), journal_end);
    needed_from = std::min({needed_from, survey.journal_needed_from.value_or(journal_end),
                            replica->CarryPromise().value_or(journal_end)});
    busy = busy || survey.wants_another_look;
    candidates.push_back({replica, survey});
  }
  node_.journal->Trim(needed_from);
  node_.disk_full = node_.disk_bytes() > node_.options.disk_limit;
  gate_.SetOpen(!node_.options.ack_disk || node_.log_pressure() > kUrgentPressure);
  StartFlushes(candidates);
  StartRepairs(candidates);
  StartMerges(candidates);

  // A Wake() that found this awake has set `woken_`, and is seen here or by the next look.
  awake_ = busy;
  if (busy || (woken_ && !awake_.exchange(true))) look_timer_.Within(kLookPeriod);
}

void Upkeep::StartFlushes(std::vector<Candidate>& candidates) {
  std::ranges::stable_sort(candidates, std::greater(), [](const Candidate& candidate) {
    return candidate.survey.unflushed_bytes;
  });
  const bool pressed = node_.log_pressure() > kFlushPressure;
  // Under pressure: the largest first, and none so small that its flush would be a waste.
  const uint64_t worthwhile = candidates.empty() ? 0 : candidates[0].survey.unflushed_bytes / 2;
  for (const bool due : {true, false}) {
    for (const auto& [replica, survey] : candidates) {
      if (flush_count_ >= node_.options.job_count_max) return;
      if (!survey.can_flush || survey.flush_due != due) continue;
      if (!due && (!pressed || survey.flushing || survey.unflushed_bytes <= worthwhile)) continue;
      const std::lock_guard lock(*replica);
      Start({replica, replica->BeginFlush(), /*is_merge=*/false});
    }
  }
}

void Upkeep::StartRepairs(const std::vector<Candidate>& candidates) {
  size_t busy_count =
      std::ranges::count_if(repairs_, [](const auto& entry) { return !entry.second.idle(); });
  for (const auto& [replica, survey] : candidates) {
    if (busy_count >= node_.options.job_count_max) return;
    if (!survey.can_rebuild || repairs_.contains(replica->id())) continue;
    const std::lock_guard lock(*replica);
    std::optional<Replica::Rebuilding> rebuilding = replica->BeginRebuild();
    if (!rebuilding) continue;
    ++busy_count;
    repairs_.try_emplace(replica->id(), shop_, *replica, *std::move(rebuilding),
                         [this, id = replica->id()] {
                           repairs_.erase(id);
                           look_timer_.Within(kLookDelay);
                         });
  }
}

void Upkeep::StartMerges(std::vector<Candidate>& candidates) {
  double debt = 0;
  bool holding_up_flushes = false;
  for (const auto& [replica, survey] : candidates) {
    debt += static_cast<double>(survey.debt_bytes);
    holding_up_flushes = holding_up_flushes || survey.runs_full;
  }
  merge_bytes_per_second_ = holding_up_flushes ? std::numeric_limits<double>::infinity()
                                               : kMergeBytesPerSecondMin + 2 * debt / kDebtSeconds;

  std::ranges::stable_sort(candidates, std::greater(), [](const Candidate& candidate) {
    return std::pair(candidate.survey.runs_full, candidate.survey.merge_urgency);
  });
  for (const auto& [replica, survey] : candidates) {
    if (merge_count_ >= node_.options.job_count_max) return;
    if (survey.merge_urgency == 0) continue;
    const std::lock_guard lock(*replica);
    Start({replica, replica->BeginMerge(), /*is_merge=*/true});
  }
}

// With the replica's lock held.
void Upkeep::Start(Running running) {
  ++(running.is_merge ? merge_count_ : flush_count_);
  if (running.work.job == nullptr) return Finish(running);
  Step(std::make_unique<Running>(std::move(running)));
}

void Upkeep::Step(std::unique_ptr<Running> running) {
  const bool is_merge = running->is_merge;
  Task step = [this, running = std::move(running)]() mutable { StepNow(std::move(running)); };
  is_merge ? gate_.PassMerge(std::move(step)) : gate_.PassFlush(std::move(step));
}

void Upkeep::StepNow(std::unique_ptr<Running> running) {
  store::Job* job = running->work.job.get();
  io::Executor& executor =
      running->is_merge ? node_.environment.mergers : node_.environment.flushers;
  offloader_.Run(
      executor, [job] { return job->Step(); },
      [this, running = std::move(running)](absl::StatusOr<store::Job::Progress> progress) mutable {
        OnStepped(std::move(running), std::move(progress));
      });
}

void Upkeep::OnStepped(std::unique_ptr<Running> running,
                       absl::StatusOr<store::Job::Progress> progress) {
  {
    Replica& replica = *running->replica;
    const std::lock_guard lock(replica);
    if (!progress.ok()) {
      // A merge that meets damage has marked the file, which leads to a repair.
      if (!running->is_merge || !absl::IsDataLoss(progress.status()))
        replica.Fail(progress.status());
      look_timer_.Within(kLookDelay);
      running->work = {};
    }
    if (!progress.ok() || progress->done || replica.Outdated(running->work)) {
      return Finish(*running);
    }
  }
  if (!running->is_merge) return Step(std::move(running));
  // A merge that is served from memory still takes CPU, so no step counts as free.
  const std::chrono::duration<double> cost(
      static_cast<double>(std::max<uint64_t>(progress->bytes, 64 * kKiB)) /
      merge_bytes_per_second_);
  next_merge_step_ = std::max(next_merge_step_, loop_.now() - kLookPeriod) +
                     std::chrono::duration_cast<Duration>(cost);
  paced_.push_back(std::move(running));
  StepPacedMerges();
}

void Upkeep::StepPacedMerges() {
  if (loop_.now() < next_merge_step_) return pace_timer_.At(next_merge_step_);
  for (std::unique_ptr<Running>& running : std::exchange(paced_, {})) Step(std::move(running));
}

// With the replica's lock held.
void Upkeep::Finish(Running& running) {
  --(running.is_merge ? merge_count_ : flush_count_);
  const bool did_something = !running.is_merge || running.work.job != nullptr;
  running.is_merge ? running.replica->EndMerge(std::move(running.work))
                   : running.replica->EndFlush(std::move(running.work));
  if (did_something) look_timer_.Within(kLookDelay);
}

void Upkeep::Save(Replica& replica, Replica::Saving saving) {
  store::Checkpoint checkpoint{saving.checkpoint.files, saving.checkpoint.mark.note};
  offloader_.Run(
      node_.environment.flushers,
      [this, id = replica.id(), checkpoint = std::move(checkpoint)] {
        return node_.shelf->Save(id, checkpoint);
      },
      [this, &replica, saving = std::move(saving)](const absl::Status& status) mutable {
        const std::lock_guard lock(replica);
        status.ok() ? replica.EndSave(std::move(saving)) : replica.Fail(status);
        look_timer_.Within(kLookDelay);
      });
}

}  // namespace weir::replica
