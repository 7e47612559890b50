#include "memory/replica/service.h"

#include <atomic>
#include <deque>

#include "common/base/check.h"
#include "memory/replica/call_server.h"
#include "memory/replica/clock/clock_keeper.h"
#include "memory/replica/clock/saved_time.h"
#include "memory/replica/inventory.h"
#include "memory/replica/maintenance/job_scheduler.h"
#include "memory/replica/restart/recovery.h"
#include "protocol/pool/verb_server.h"

namespace weir::replica {
namespace {

class MemoryService final : public Service {
 public:
  MemoryService(const Environment& environment, const Options& options)
      : node_(environment, options) {}

  absl::Status Start() {
    if (node_.options.ack_disk) node_.files_disk.SliceWrites();
    const Environment& environment = node_.environment;
    const auto saved_time =
        LoadSteadyTime(environment.files, environment.last_run, environment.machine_boot);
    WEIR_TRY(saved_time.status());
    WEIR_TRY(Recover(node_));
    // This run may be too short to save a time of its own. A full device must not stop the start.
    if (const uint32_t level = environment.level(); *saved_time && level < kSavedTimeLevel)
      SaveSteadyTime(environment.files, **saved_time, level, environment.run,
                     environment.machine_boot)
          .IgnoreError();
    clock_keeper_.emplace(node_, *node_.environment.call_loops.back(), *saved_time);
    for (io::Loop* loop : node_.environment.call_loops) call_servers_.emplace_back(node_, *loop);
    for (io::Loop* loop : node_.environment.verb_loops) {
      verb_servers_.push_back(pool::VerbServer::Create(
          *loop, *node_.regions,
          [this](absl::AnyInvocable<void(bool)> done) {
            node_.journal->WhenDurable(std::move(done));
          },
          [this] { node_.journal->StartCommit(); }, node_.options.verb_latency));
    }
    job_scheduler_.emplace(node_, *node_.environment.call_loops.front());
    node_.wake_job_scheduler = [this] { job_scheduler_->Wake(); };
    node_.hurry_job_scheduler = [this] { job_scheduler_->Hurry(); };
    job_scheduler_->Wake();
    gauges_.emplace(node_, *node_.environment.call_loops.back());
    return absl::OkStatus();
  }

  void AcceptVerbs(size_t lane, std::unique_ptr<io::Stream> stream) override {
    verb_servers_[lane]->Accept(std::move(stream));
  }

  void AcceptCalls(size_t lane, std::unique_ptr<io::Stream> stream) override {
    call_servers_[lane].Accept(std::move(stream));
  }

  void VisitReplicas(
      std::optional<RangeId> only,
      absl::FunctionRef<void(const Descriptor&, Epoch, const LaneId&)> visit) override {
    for (Replica* replica : only ? std::vector{node_.Find(*only)} : node_.All()) {
      if (replica == nullptr) continue;
      const std::lock_guard lock(*replica);
      const Contents* contents = replica->contents();
      if (contents == nullptr && !only) continue;
      const Descriptor unknown{replica->id()};
      visit(contents ? contents->state().range : unknown, replica->promised(), replica->holder());
    }
  }

  const ReplicaSets& replica_sets() const override { return node_.replica_sets; }

  Replica* Find(RangeId range) override { return node_.Find(range); }

  log::Note NoteOf(RangeId range) const override { return node_.notes.Of(range); }

  uint64_t journal_durable_end() override { return node_.journal->durable_end(); }

  absl::Status NoteMark(uint64_t end, uint64_t revision) override {
    return node_.evidence_file.NoteMark(end, revision);
  }

  // A node that cannot save the doubt must not go on voting without it.
  uint64_t HeedSetbacks(uint64_t count) override {
    if (const absl::Status saved = replica::HeedSetbacks(node_, count); !saved.ok()) Fail(saved);
    return node_.evidence_file.record().testimony.setbacks;
  }

  bool HasDiskTrouble() override { return !DiskTrouble(node_).empty(); }

  absl::Status CheckJournalFiles() override { return node_.journal->CheckFiles(); }

  void Fail(const absl::Status& cause) override {
    node_.journal->Fail(cause);
    node_.wake_job_scheduler();
  }

  std::optional<uint64_t> ShortenJournal(uint64_t size) override {
    const journal::Offset needed_from = node_.journal_needed_from;
    if (node_.journal->end() - needed_from <= size &&
        needed_from >= node_.journal->deleted_below()) {
      return std::nullopt;
    }
    node_.journal_lag_max = size;
    node_.wake_job_scheduler();
    return node_.flush_count.load();
  }

  void Close(absl::AnyInvocable<void(absl::StatusOr<uint64_t>)> done) override {
    stop_ = PrepareToStop(node_);
    on_closed_ = std::move(done);
    if (node_.options.ack_disk) node_.journal->StopWaitingForRoom();
    RecordStop();
  }

  bool LookForRoom() override {
    if (stop_wants_room_.exchange(false)) {
      RecordStop();
      return true;
    }
    const bool waiting = node_.journal->wants_room();
    node_.journal->LookForRoom();
    return waiting;
  }

 private:
  void RecordStop() {
    node_.journal->WhenDurable([this](bool durable) {
      if (!durable) return std::exchange(on_closed_, nullptr)(node_.journal->failure());
      stop_.journal_end = node_.journal->durable_end();
      absl::StatusOr<uint64_t> token = SaveCleanStop(node_.environment.files, stop_);
      if (absl::IsResourceExhausted(token.status())) {
        // Under --ack disk a stop without a record loses nothing.
        if (!node_.options.ack_disk) return stop_wants_room_.store(true);
        token = 0;
      }
      std::exchange(on_closed_, nullptr)(std::move(token));
    });
  }

  Node node_;
  CleanStop stop_;
  absl::AnyInvocable<void(absl::StatusOr<uint64_t>)> on_closed_;
  std::atomic<bool> stop_wants_room_ = false;
  std::optional<JobScheduler> job_scheduler_;
  std::optional<Gauges> gauges_;
  std::optional<ClockKeeper> clock_keeper_;
  std::deque<CallServer> call_servers_;
  std::vector<std::unique_ptr<pool::VerbServer>> verb_servers_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Service>> Service::Open(const Environment& environment,
                                                       const Options& options) {
  auto service = std::make_unique<MemoryService>(environment, options);
  WEIR_TRY(service->Start());
  return service;
}

}  // namespace weir::replica
