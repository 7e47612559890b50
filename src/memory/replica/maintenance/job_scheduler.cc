#include "memory/replica/maintenance/job_scheduler.h"

#include <algorithm>

#include "common/base/counter.h"

namespace weir::replica {
namespace {

constexpr Duration kLookPeriod = 20ms;
// While only time or the disk's other users can change anything.
constexpr Duration kSlowLookPeriod = 250ms;
// After a job ends. Not at once, so that one look serves several.
constexpr Duration kLookDelay = 500us;
// A look takes some time for each replica, so it waits at least this long for each.
constexpr Duration kDelayPerReplica = 10us;
// Surveying one takes a few microseconds, mostly in cache misses. All are surveyed after this long
// for each, or four times as often if the node is short of memory or disk.
constexpr Duration kSurveyPeriodPerReplica = 400us;
// The largest memtables are flushed early while more than this share of the pool's log budget would
// be left after the flushes under way. So they follow each other, and do not come in bursts.
constexpr double kFlushPressure = 0.46;
// Above this, writes would soon be paced, which is worse than a slow journal.
constexpr double kUrgentPressure = 0.58;

// Merges run at the pace that would pay off the debt in this time.
constexpr double kDebtSeconds = 4;
constexpr double kMergeBytesPerSecondMin = 64 * kMiB;
// A purge's rewrites come on top, and can wait. They keep to this unless the node is quiet.
constexpr uint64_t kRewriteBytesPerSecond = 16 * kMiB;
constexpr double kQuietWriteRate = 256 * kKiB;
// One range's trouble may slow the node's other ranges, but never stops them.
constexpr double kBacklogMax = 0.65;

// Spare files hold at most the writes of this time.
constexpr double kSpareSeconds = 16;

// No tree is rewritten for less garbage than this.
constexpr double kSweptShareMin = 1.0 / 32;
constexpr uint64_t kTightLogShare = 32;
constexpr Duration kMeasurementPeriod = 100ms;
constexpr Duration kCrampedPatience = 1s;

Counter surveys("weir_replica_surveys_total", "Times that a replica was examined for jobs");
Counter fillings("weir_replica_disk_full_total", "Times that writes were stopped for lack of disk");

double GarbageShare(const store::TreeStats& tree) {
  return static_cast<double>(tree.garbage_bytes) / static_cast<double>(tree.stored_bytes + 1);
}

}  // namespace

JobScheduler::JobScheduler(Node& node, io::Loop& loop)
    : node_(node),
      loop_(loop),
      offloader_(loop),
      gate_(loop, *node.journal),
      look_timer_(loop, [this] { Look(); }),
      budget_(node.options),
      spare_files_(node.files_disk, loop, node.environment.flushers, gate_),
      jobs_(node, loop, offloader_, gate_,
            [this](Replica& replica) {
              changed_.insert(&replica);
              LookSoon();
            }),
      context_(node, loop),
      scrubber_(context_) {
  const Capacity capacity = MeasureCapacity();
  budget_.SetCapacity(capacity.all, capacity.journal);
}

void JobScheduler::Wake() {
  if (woken_ || woken_.exchange(true) || awake_.exchange(true)) return;
  Hurry();
}

void JobScheduler::Hurry() {
  loop_.Post([this] {
    hurried_ = true;
    LookSoon();
  });
}

void JobScheduler::LookSoon() { look_timer_.Within(std::max(kLookDelay, look_delay_)); }

void JobScheduler::Look() {
  bool busy = woken_.exchange(false);
  journal::Journal& journal = *node_.journal;
  const journal::Offset journal_end = journal.end();
  const bool relaxed =
      node_.log_pressure() <= kUrgentPressure && !budget_.verdict().tight && !hurried_;
  const auto count = static_cast<int>(candidates_.size());
  if (loop_.now() >= surveyed_at_ + count * kSurveyPeriodPerReplica / (relaxed ? 1 : 4)) {
    SurveyAll(journal_end);
  } else {
    SurveyChanged(journal_end);
    busy = true;  // It sleeps only on what it knows of all.
  }
  AssessDisk(journal_end);
  AssessBacklog(journal_end);
  gate_.SetMode(GateMode());
  KeepSpares(journal_end - node_.journal_needed_from);
  StartFlushes();
  StartRepairs();
  StartRewrite();
  StartMerges();
  mark_archiver_.StartIfDue();
  archiver_.Look(budget_.verdict().easy_room + static_cast<double>(node_.files_disk.spare_bytes()) -
                 static_cast<double>(jobs_.merge_output_bytes()));

  look_delay_ = kDelayPerReplica * count;
  // By now the journal may be trying again, and so not want room. Only a later look ends a refusal.
  bool drifting = budget_.verdict().drifting || cramped_since_ || node_.disk_exhausted ||
                  journal.wants_room() || spare_files_.active();
  for (const auto& [replica, survey] : candidates_) {
    busy = busy || survey.wants_another_look;
    drifting = drifting || survey.tidying.later;
  }
  // A Wake() that found this awake has set `woken_`, and is seen here or by the next look.
  awake_ = busy;
  if (busy || (woken_ && !awake_.exchange(true)))
    look_timer_.Within(std::max(kLookPeriod, 4 * look_delay_));
  if (drifting) look_timer_.Within(kSlowLookPeriod);
}

uint64_t JobScheduler::JournalLagMax() const {
  return std::min<uint64_t>(budget_.verdict().journal_lag_max, node_.journal_lag_max);
}

// A replica that has failed saves nothing more. So if the journal was deleted, none fails until all
// have saved what it held. No commit succeeds meanwhile.
absl::Status JobScheduler::JournalFailure() const {
  absl::Status failure = node_.journal->failure();
  if (failure.ok()) return failure;
  for (Replica* replica : node_.All()) {
    const std::lock_guard lock(*replica);
    if (replica->NeedsJournalBelow(node_.journal->deleted_below())) return absl::OkStatus();
  }
  return failure;
}

void JobScheduler::SurveyAll(journal::Offset journal_end) {
  surveyed_at_ = loop_.now();
  hurried_ = false;
  changed_.clear();
  const uint64_t promise_lag_max = JournalLagMax() / 2;
  while (!resting_promises_.empty() &&
         (journal_end - resting_promises_.begin()->first > promise_lag_max ||
          resting_promises_.begin()->first < node_.JournalWantedFrom())) {
    // Taking its lock ends its rest.
    const std::lock_guard lock(node_.Obtain(resting_promises_.begin()->second));
    resting_promises_.erase(resting_promises_.begin());
  }
  journal::Offset needed_from =
      resting_promises_.empty() ? journal_end : resting_promises_.begin()->first;

  const absl::Status journal_failure = JournalFailure();
  node_.import_shelf.Sweep(loop_.now());
  candidates_.clear();
  uint64_t retry_bytes = 0;
  uint64_t saved_log_bytes = 0;
  for (Replica* replica : node_.All()) {
    const std::lock_guard lock(*replica);
    if (replica->contents() != nullptr) retry_bytes += replica->contents()->state().retries.bytes();
    if (!journal_failure.ok()) replica->Fail(journal_failure);
    const Replica::Survey survey = Survey(*replica, journal_end);
    saved_log_bytes += survey.saved_log_bytes;
    const std::optional<journal::Offset> promise = replica->CarryPromise(promise_lag_max);
    needed_from = std::min({needed_from, survey.journal_needed_from.value_or(journal_end),
                            promise.value_or(journal_end)});
    if (survey.journal_needed_from || !replica->Rest()) {
      candidates_.push_back({replica, survey});
    } else if (promise) {
      resting_promises_.emplace(std::min(*promise, journal_end), replica->id());
    }
  }
  node_.saved_log_bytes = saved_log_bytes;
  CountHeap(pool::Arena::Use::kLog, node_.engine->memtable_heap_bytes());
  // A retry table is kept as it is, and in the note of the last checkpoint.
  CountHeap(pool::Arena::Use::kFiles, 2 * retry_bytes);
  node_.journal_needed_from = needed_from;
  TrimJournal();
}

// A journal without room needs the trimming before it can take the receipts. Under --ack memory it
// may be far behind, and only a clean stop needs them.
void JobScheduler::TrimJournal() {
  journal::Journal& journal = *node_.journal;
  const bool has_room = !journal.wants_room();
  journal.Trim(
      node_.receipts.Carry(journal, {.needed_from = node_.journal_needed_from,
                                     .wanted_from = node_.JournalWantedFrom(),
                                     .lag_max = has_room ? JournalLagMax() / 16 : 0,
                                     .waits_for_round = has_room && node_.options.ack_disk}));
  if (has_room && node_.receipts.IsCarrying(journal) && journal.failure().ok()) {
    look_timer_.Within(kLookPeriod);
  }
}

void JobScheduler::SurveyChanged(journal::Offset journal_end) {
  for (auto& [replica, survey] : candidates_) {
    if (changed_.erase(replica) == 0) continue;
    const std::lock_guard lock(*replica);
    const uint64_t saved_before = survey.saved_log_bytes;
    survey = Survey(*replica, journal_end);
    node_.saved_log_bytes += survey.saved_log_bytes - saved_before;
  }
}

Replica::Survey JobScheduler::Survey(Replica& replica, journal::Offset journal_end) {
  surveys.Add();
  if (std::optional<Replica::Saving> saving = replica.BeginSave()) {
    jobs_.Save(replica, std::move(*saving));
  }
  const bool tight = budget_.verdict().tight;
  Replica::Survey survey = replica.Inspect(loop_.now(), journal_end, JournalLagMax(), tight);
  // Only while that slows no other range.
  if (replica.puts_off_merges() && survey.tree.run_pressure == 0 && !survey.tree.runs_full &&
      !tight) {
    survey.can_merge = false;
    survey.wants_another_look = true;
  }
  return survey;
}

void JobScheduler::Start(JobRunner::Running job) {
  changed_.insert(job.replica);
  jobs_.Start(std::move(job));
}

void JobScheduler::CountHeap(pool::Arena::Use use, uint64_t bytes) {
  const uint64_t before = std::exchange(heap_bytes_[static_cast<size_t>(use)], bytes);
  if (bytes != before) node_.environment.arena.CountHeap(use, static_cast<int64_t>(bytes - before));
}

void JobScheduler::AssessDisk(journal::Offset journal_end) {
  uint64_t stored = 0;
  uint64_t garbage = 0;
  uint64_t largest = 0;
  uint64_t unsaved = node_.environment.arena.used(pool::Arena::Use::kLog);
  unsaved -= std::min<uint64_t>(unsaved, node_.saved_log_bytes);
  for (const auto& [replica, survey] : candidates_) {
    const store::TreeStats& tree = survey.tree;
    stored += tree.stored_bytes;
    garbage += tree.garbage_bytes;
    largest = std::max(largest, tree.whole_file_bytes -
                                    std::min(tree.whole_file_bytes, tree.garbage_bytes) +
                                    tree.active_bytes + tree.immutable_bytes);
  }
  // The parts of a split each count a block that they share.
  stored = std::min(stored, node_.engine->disk_bytes());
  garbage = std::min(garbage, stored);
  const bool was_full = budget_.verdict().full;
  const DiskBudget::Verdict& verdict =
      budget_.Assess({.disk_bytes = static_cast<double>(node_.disk_bytes()),
                      .stored_bytes = static_cast<double>(stored),
                      .garbage_bytes = static_cast<double>(garbage),
                      .unsaved_bytes = static_cast<double>(unsaved),
                      .largest_merge_bytes = static_cast<double>(largest),
                      .tree_count = candidates_.size(),
                      .journal_end = journal_end,
                      .journal_expansion = node_.journal->expansion()},
                     loop_.now());
  if (verdict.full && !was_full) fillings.Add();
  node_.disk_full = verdict.full;
  node_.disk_room = verdict.room;
  node_.disk_usable = verdict.limit;
  node_.disk_for_puts = verdict.put_room;
  // Beyond the limit, only deletes can lead back. So they wait only for work that is under way.
  node_.disk_exhausted = verdict.device_room <= 0 || node_.journal->wants_room() ||
                         (verdict.room <= 0 && jobs_.flush_count() + jobs_.merge_count() > 0);

  if (measuring_ || loop_.now() < next_measurement_) return;
  measuring_ = true;
  next_measurement_ = loop_.now() + kMeasurementPeriod;
  offloader_.Run(
      node_.environment.readers, [this] { return MeasureCapacity(); },
      [this](Capacity capacity) {
        measuring_ = false;
        budget_.SetCapacity(capacity.all, capacity.journal);
      });
}

DiskGate::Mode JobScheduler::GateMode() const {
  // A journal without room waits for flushes, so they must not wait for it.
  if (!node_.options.ack_disk || node_.journal->wants_room()) return DiskGate::Mode::kOpen;
  const bool pressed = node_.unsaved_log_pressure() > kUrgentPressure || node_.backlog > 0 ||
                       budget_.verdict().tight;
  return pressed ? DiskGate::Mode::kPressed : DiskGate::Mode::kPatient;
}

void JobScheduler::KeepSpares(uint64_t journal_lag) {
  const DiskBudget::Verdict& verdict = budget_.verdict();
  const bool worthwhile =
      !verdict.tight && verdict.write_rate > static_cast<double>(node_.options.recycling_rate);
  const double bytes_max =
      std::min(kSpareSeconds * verdict.write_rate,
               verdict.easy_room - static_cast<double>(node_.log_archive.disk_bytes()));
  const auto allowed = static_cast<uint64_t>(worthwhile ? std::max(bytes_max, 0.0) : 0);
  spare_files_.Look(node_.engine->disk_bytes(), node_.drops_spares ? 0 : allowed);
  // Its oldest and newest files are partly unused, and two are made ahead.
  const uint64_t needed =
      static_cast<uint64_t>(static_cast<double>(journal_lag) * node_.journal->expansion()) +
      verdict.journal_bytes / 4;
  node_.journal->Fit(verdict.journal_bytes,
                     std::min(journal_peak_.With(needed, loop_.now()), allowed));
}

JobScheduler::Capacity JobScheduler::MeasureCapacity() const {
  const auto free_bytes = [](io::Disk& disk) {
    return static_cast<double>(disk.FreeBytes().value_or(UINT64_MAX));
  };
  return {free_bytes(node_.environment.files) +
              static_cast<double>(node_.disk_bytes() + node_.log_archive.disk_bytes()),
          free_bytes(node_.environment.journal) + static_cast<double>(node_.journal->disk_bytes())};
}

// Runs count by how much is being written to their trees.
void JobScheduler::AssessBacklog(journal::Offset journal_end) {
  double weighted = 0;
  double weight = 1;
  journal::Offset oldest = journal_end;
  for (const auto& [replica, survey] : candidates_) {
    const auto bytes = static_cast<double>(survey.tree.active_bytes + survey.tree.immutable_bytes);
    weighted += bytes * survey.tree.run_pressure;
    weight += bytes;
    if (bytes > 0) oldest = std::min(oldest, survey.journal_needed_from.value_or(journal_end));
  }
  const uint64_t usual_lag = std::max(node_.options.journal_size,
                                      2 * node_.environment.arena.budget(pool::Arena::Use::kLog));
  const double by_journal =
      static_cast<double>(journal_end - oldest) / static_cast<double>(usual_lag) - 1;
  node_.backlog = kBacklogMax * std::clamp(by_journal, std::min(weighted / weight, 1.0), 1.0);
}

void JobScheduler::StartFlushes() {
  if (jobs_.flush_count() >= node_.options.job_count_max) return;
  uint64_t largest = 0;
  uint64_t sum = 0;
  uint64_t relief = 0;
  for (const auto& [replica, survey] : candidates_) {
    if (survey.flushing) relief += survey.tree.immutable_bytes;
    largest = std::max(largest, survey.unflushed_bytes);
    sum += survey.unflushed_bytes;
  }
  const double pressure = node_.unsaved_log_pressure();
  const auto budget = static_cast<double>(node_.environment.arena.budget(pool::Arena::Use::kLog));
  // Log counts in full against the disk, though a flush may find it mostly overwritten.
  const bool urgent = pressure > kUrgentPressure ||
                      (budget_.verdict().tight && sum > node_.disk_bytes() / kTightLogShare);
  const auto is_due = [&](const Replica::Survey& survey) {
    const bool pressed = urgent || pressure - static_cast<double>(relief) / budget > kFlushPressure;
    // Under pressure: none so small that its flush would be a waste.
    return survey.flush_due ||
           (pressed && !survey.flushing && survey.unflushed_bytes > largest / 2);
  };
  std::vector<const Candidate*> wanted;
  for (const Candidate& candidate : candidates_) {
    if (candidate.survey.can_flush && is_due(candidate.survey)) wanted.push_back(&candidate);
  }
  // By size alone, a steady load would keep a copy that was just imported waiting for ever, and
  // also a quiet range that holds the journal back.
  std::ranges::stable_sort(wanted, std::greater(), [](const Candidate* candidate) {
    const Replica::Survey& survey = candidate->survey;
    return std::tuple(survey.flush_awaited, survey.journal_overdue, survey.flush_due,
                      survey.unflushed_bytes);
  });
  for (const Candidate* candidate : wanted) {
    if (jobs_.flush_count() >= node_.options.job_count_max) return;
    if (!is_due(candidate->survey)) continue;
    relief += candidate->survey.unflushed_bytes;
    const std::lock_guard lock(*candidate->replica);
    Start({.replica = candidate->replica,
           .work = candidate->replica->BeginFlush(),
           .is_merge = false,
           .log_bytes = candidate->survey.unflushed_bytes});
  }
}

void JobScheduler::StartRepairs() {
  size_t busy_count =
      std::ranges::count_if(repairs_, [](const auto& entry) { return !entry.second.idle(); });
  for (const auto& [replica, survey] : candidates_) {
    if (busy_count >= node_.options.job_count_max) return;
    if (!survey.can_rebuild || repairs_.contains(replica->id())) continue;
    const std::lock_guard lock(*replica);
    std::optional<Replica::Rebuilding> rebuilding = replica->BeginRebuild();
    if (!rebuilding) continue;
    ++busy_count;
    changed_.insert(replica);
    repairs_.try_emplace(replica->id(), context_, *replica, *std::move(rebuilding),
                         [this, id = replica->id()] {
                           repairs_.erase(id);
                           changed_.insert(&node_.Obtain(id));
                           LookSoon();
                         });
  }
}

// For a purge: one at a time, and none while the other merges are behind.
void JobScheduler::StartRewrite() {
  Candidate* next = nullptr;
  for (Candidate& candidate : candidates_) {
    const Replica::Survey& survey = candidate.survey;
    if (survey.purge_stage == PurgeProgress::Stage::kRewriting || survey.tree.run_pressure > 0)
      return;
    if (survey.purge_stage == PurgeProgress::Stage::kRewriteDue && survey.can_merge)
      next = &candidate;
  }
  if (next == nullptr || jobs_.merge_slots_used() >= node_.options.job_count_max) return;
  auto& [replica, survey] = *next;
  const store::TreeStats& tree = survey.tree;
  const uint64_t output_bytes = tree.file_bytes - std::min(tree.file_bytes, tree.garbage_bytes);
  const auto needed = static_cast<double>(jobs_.merge_output_bytes() + output_bytes);
  node_.rewrite_lacks_room = needed > budget_.verdict().room;
  if (node_.rewrite_lacks_room) return;
  survey.can_merge = false;
  const std::lock_guard lock(*replica);
  const bool takes_writes = budget_.verdict().write_rate > kQuietWriteRate;
  Start({.replica = replica,
         .work = replica->BeginRewrite(),
         .is_merge = true,
         .output_bytes = output_bytes,
         .pace_max = takes_writes ? kRewriteBytesPerSecond : 0});
}

// Merges that a tree asks for go first. Then the trees that free the most for the work are
// swept, for as long as the node has too much of it.
void JobScheduler::StartMerges() {
  double debt = 0;
  double excess = -budget_.verdict().garbage_bytes_max;
  bool holding_up_flushes = false;
  std::vector<const Candidate*> wanted;
  for (const Candidate& candidate : candidates_) {
    const store::TreeStats& tree = candidate.survey.tree;
    debt += static_cast<double>(tree.debt_bytes);
    holding_up_flushes = holding_up_flushes || tree.runs_full;
    if (!candidate.survey.can_merge) {
      // A merge that is under way is taken to free what a sweep would.
      excess += static_cast<double>(tree.garbage_bytes -
                                    std::min(tree.garbage_bytes, tree.sweep.freed_bytes));
      continue;
    }
    excess += static_cast<double>(tree.garbage_bytes);
    if (tree.merge_urgency > 0 || GarbageShare(tree) >= kSweptShareMin)
      wanted.push_back(&candidate);
  }
  std::erase_if(wanted, [&](const Candidate* candidate) {
    const Replica::Survey& survey = candidate->survey;
    return excess <= 0 && survey.tree.merge_urgency == 0 && !survey.tidying.sweep;
  });
  std::ranges::stable_sort(wanted, std::greater(), [](const Candidate* candidate) {
    const store::TreeStats& tree = candidate->survey.tree;
    return std::tuple(tree.runs_full, tree.merge_urgency, tree.sweep.merit);
  });

  if (wanted.empty() || jobs_.merge_count() > 0) cramped_since_.reset();
  for (const Candidate* candidate : wanted) {
    const auto& [replica, survey] = *candidate;
    const store::TreeStats& tree = survey.tree;
    const bool sweep = tree.merge_urgency == 0;
    if (sweep && excess <= 0 && !survey.tidying.sweep) continue;
    const uint64_t output_bytes = sweep ? tree.sweep.written_bytes : tree.merge_output_bytes;
    const uint64_t sweep_bytes = sweep ? tree.sweep.read_bytes : 0;
    if (jobs_.merge_slots_used() < node_.options.job_count_max && Affords(survey, output_bytes)) {
      const std::lock_guard lock(*replica);
      Start({replica, replica->BeginMerge(sweep), /*is_merge=*/true, output_bytes, sweep_bytes});
    } else {
      debt += static_cast<double>(sweep_bytes);
    }
    excess -= static_cast<double>(sweep ? tree.sweep.freed_bytes : tree.merge_freed_bytes);
  }
  debt += static_cast<double>(jobs_.sweep_bytes());
  jobs_.PaceMerges(holding_up_flushes || budget_.verdict().full
                       ? std::numeric_limits<double>::infinity()
                       : kMergeBytesPerSecondMin + 2 * debt / kDebtSeconds);
}

// If no merge fits for some time, one passes the limit, as nothing else would free any space.
bool JobScheduler::Affords(const Replica::Survey& survey, uint64_t output_bytes) {
  const DiskBudget::Verdict& verdict = budget_.verdict();
  const auto needed = static_cast<double>(jobs_.merge_output_bytes() + output_bytes);
  if (output_bytes == 0) return true;
  if (jobs_.merge_count() > 0) return needed <= (verdict.full ? verdict.room : verdict.easy_room);
  if (needed <= verdict.room) return true;
  if (!cramped_since_) cramped_since_ = loop_.now();
  return loop_.now() >= *cramped_since_ + kCrampedPatience &&
         (needed <= verdict.device_room || survey.tree.runs_full);
}

}  // namespace weir::replica
