#include "memory/node/memory_node.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <future>
#include <thread>

#include "common/base/check.h"
#include "common/base/units.h"
#include "common/io/net/lane_balancer.h"
#include "common/io/net/listener.h"
#include "memory/journal/paced_executor.h"
#include "memory/node/etcd_recorder.h"
#include "memory/node/folder_watch.h"
#include "memory/node/folders.h"
#include "memory/node/memory_budgets.h"
#include "memory/node/reserve.h"
#include "memory/node/stored_phase.h"
#include "node/addresses.h"
#include "node/descriptors.h"
#include "node/loops.h"
#include "node/memory_watch.h"
#include "node/metrics.h"
#include "node/readiness.h"
#include "protocol/lease/lease_monitor.h"

namespace weir::node {
namespace {

// A cold read holds a thread for as long as the disk takes, so these set the disk's queue depth.
constexpr size_t kReadersPerLane = 8;
constexpr Duration kRoomPause = 100ms;
// A stop leaves this much journal, which a start replays in under a second.
constexpr uint64_t kJournalSizeAtStop = 512 * kMiB;
// It gives that up if no flush ends within the first time, and in any case after the second.
constexpr Duration kFlushPatience = 5s;
constexpr Duration kFlushTimeMax = 60s;

// Empty if the kernel does not tell.
std::string MachineBoot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

class MemoryNode final : public Node {
 public:
  MemoryNode(const MemoryOptions& options, const MemoryBudgets& budgets)
      : options_(options),
        budgets_(budgets),
        arena_(pool::Arena::Create(budgets.arena)),
        readers_("reader", kReadersPerLane * options.node.lanes),
        // Spare threads, so that housekeeping and copies do not queue behind the jobs.
        flushers_("flusher", budgets.replica.job_count_max + 2, io::ThreadPool::Priority::kBatch),
        mergers_("merger", budgets.replica.job_count_max + 1, io::ThreadPool::Priority::kLow),
        loops_(options.node.access.credentials) {}
  ~MemoryNode() override { Stop().IgnoreError(); }

  absl::Status Start(bool use_reserves) {
    WEIR_TRY(OpenPorts());
    auto application = Application(options_.node, listener_->port(), metrics_.port());
    WEIR_TRY(WithRemedy(Join(application)));
    if (use_reserves) folders_.ReleaseReserves();
    const absl::Status recovered = Recover();
    folders_.KeepReserves();
    WEIR_TRY(WithRemedy(recovered));
    options_.node.access.credentials.cluster->Adopt(membership_->cluster_id());
    readiness_.emplace(options_.node.access, application.member);
    loops_.Start();
    serving_ = true;
    const control::Member& self = application.member;
    spdlog::info(
        "memory node {} serves at {}, metrics at {}; {} lanes, pool {} with {} for logs, "
        "memtables {}, journal {}, memory budget {}",
        self.name, self.address, self.metrics, self.lanes, FormatSize(budgets_.arena.budget),
        FormatSize(budgets_.arena.log_budget), FormatSize(budgets_.replica.memtable_size),
        FormatSize(budgets_.replica.journal_size), FormatSize(budgets_.memory));
    return absl::OkStatus();
  }

  absl::Status Stop() override {
    folder_watch_.reset();
    if (std::exchange(serving_, false)) {
      // First, so that nobody who asks takes it for up, and stops the next node.
      ClosePort(door_, *listener_);
      ShortenJournal();
    }
    loops_.Stop();
    if (membership_) membership_->lineage_keeper().TellSetbacksTo(nullptr);
    listener_.reset();
    lease_monitor_.reset();
    const absl::StatusOr<uint64_t> token = service_ ? CloseService() : 0;
    for (io::ThreadPool* executor :
         {&mergers_, &readers_, &flushers_, &journal_files_, &journal_writer_}) {
      executor->Stop();
    }
    if (recorder_) recorder_->Stop(token.value_or(0));
    recorder_.reset();
    service_.reset();
    membership_.reset();
    return token.status();
  }

 private:
  // Its connections go on, so this time is not spent with two copies, as a replay's would be.
  void ShortenJournal() {
    std::optional<uint64_t> flushes = service_->ShortenJournal(kJournalSizeAtStop);
    if (flushes) spdlog::info("flushing first, so that the next start is quick");
    for (Duration spent = {}, idle = {}; flushes && idle < kFlushPatience && spent < kFlushTimeMax;
         spent += kRoomPause) {
      std::this_thread::sleep_for(kRoomPause);
      const auto before = std::exchange(flushes, service_->ShortenJournal(kJournalSizeAtStop));
      idle = flushes == before ? idle + kRoomPause : Duration();
    }
  }

  absl::StatusOr<uint64_t> CloseService() {
    std::promise<absl::StatusOr<uint64_t>> promise;
    auto closed = promise.get_future();
    service_->Close([promise = std::move(promise)](auto token) mutable {
      promise.set_value(std::move(token));
    });
    for (bool told = false; closed.wait_for(kRoomPause) != std::future_status::ready;) {
      if (service_->LookForRoom() && !std::exchange(told, true)) {
        spdlog::warn(
            "the stop waits for room on the journal's device. Free a few MiB there: a kill would "
            "lose the writes that are only in memory");
      }
    }
    return closed.get();
  }

  absl::Status OpenPorts() {
    const NodeOptions& node = options_.node;
    io::Credentials credentials = node.access.credentials;
    credentials.password.clear();
    credentials.node = node.name;
    auto listener = io::Listener::Open(door_, node.listen, credentials,
                                       [this](const auto& guest) { return Direct(guest); });
    WEIR_TRY(Blame("--listen", listener.status()));
    listener_ = *std::move(listener);
    return Blame("--metrics", metrics_.Open(node.metrics));
  }

  // Touches no data until the folders are known to be this node's, in this cluster.
  absl::Status Join(control::Membership::Options& application) {
    auto folders = Folders::Open(options_.data_dir, options_.journal_dir, options_.node.name);
    WEIR_TRY(folders.status());
    folders_ = *std::move(folders);
    application.cluster_id = folders_.cluster_id();
    application.data_dir = options_.data_dir;
    application.pair_id = folders_.pair_id();
    if (folders_.used()) application.lineage = folders_.lineage();
    application.stored_level = [this] { return folders_.level(); };
    if (folders_.used()) {
      absl::StatusOr<log::Phase> phase = LoadPhase(folders_.files());
      WEIR_TRY(phase.status());
      application.stored_phase = *std::move(phase);
    }
    application.store_phase = [this](const log::Phase& phase) {
      return has_adopted_ && folders_.CheckPresent().ok() &&
             StorePhase(folders_.files(), phase).ok();
    };
    auto membership = control::Membership::Join(application);
    WEIR_TRY(membership.status());
    membership_ = *std::move(membership);
    return absl::OkStatus();
  }

  absl::Status Recover() {
    WEIR_TRY(folders_.Prepare(membership_->cluster_id()));
    for (uint32_t lane = 0; lane < options_.node.lanes; ++lane) {
      verb_loops_.push_back(&loops_.Add(fmt::format("verbs-{}", lane)));
      call_loops_.push_back(&loops_.Add(fmt::format("calls-{}", lane)));
    }
    recorder_.emplace(options_.node.access.etcd_endpoints, membership_->cluster_id(),
                      options_.node.name, membership_->start(), options_.node.etcd_timeout);
    const absl::StatusOr<EtcdRecorder::Past> past =
        recorder_->ReadMark(folders_.pair_id(), folders_.run());
    WEIR_TRY(past.status());
    environment_.emplace(replica::Environment{
        .files = folders_.files(),
        .journal = folders_.journal(),
        .arena = *arena_,
        .verb_loops = {verb_loops_.begin(), verb_loops_.end()},
        .call_loops = {call_loops_.begin(), call_loops_.end()},
        .journal_writer = paced_journal_writer_,
        .readers = readers_,
        .flushers = flushers_,
        .mergers = mergers_,
        .journal_durable_end = past->durable_end,
        .mark_is_missing = past->is_missing,
        .marked_doubt = past->doubt,
        .count_setbacks = std::bind_front(&EtcdRecorder::CountSetbacks, &*recorder_),
        .pair_id = folders_.pair_id(),
        .start = membership_->start(),
        .last_run = folders_.run(),
        .run = recorder_->run(),
        .machine_boot = MachineBoot(),
        .journal_offset_min = past->latest_end,
        .outdated_ranges = {past->outdated.begin(), past->outdated.end()},
        .missed_run = past->missed_run || folders_.lost(),
        // A mark was left under the record that etcd has now.
        .ack_may_have_changed = membership_->record_was_lost() && past->durable_end == 0,
        .has_run_number = folders_.run() != 0,
        .approve = [this](const replica::Findings& findings) { return Approve(findings); },
        .take_token =
            [this](const Beginning& process, uint32_t doubt) {
              return recorder_->TakeToken(std::bind_front(&Folders::Renew, &folders_), process,
                                          doubt);
            },
        .leave_mark =
            [this](RangeId range, auto done) {
              options_.node.ack_disk ? recorder_->MarkJournal(std::move(done))
                                     : recorder_->MarkRun(range, std::move(done));
            },
        .check_marks =
            [this](bool anew, auto done) {
              const bool needs_none = !options_.node.ack_disk && recorder_->IsRunMarked();
              needs_none ? done(true) : recorder_->CheckMarks(anew, std::move(done));
            },
        .level = [this] { return folders_.level(); },
        .raise_level = [this](uint32_t level) { return folders_.RaiseLevel(level); },
        .name = options_.node.name,
        .address_of = [this](const std::string& name) { return recorder_->AddressOf(name); },
        .memory_nodes = [this] { return recorder_->MemoryNodes(); },
        .journal_files = journal_files_});
    auto service = replica::Service::Open(*environment_, budgets_.replica);
    WEIR_TRY(service.status());
    service_ = *std::move(service);
    // Failing that, the first owner that needs it asks again.
    folders_.RaiseLevel(membership_->level()).IgnoreError();
    recorder_->Start([this] { return service_->journal_durable_end(); },
                     [this] { return HeldRanges(); },
                     [this](auto... mark) { service_->NoteMark(mark...).IgnoreError(); },
                     [this](uint64_t count) { return service_->HeedSetbacks(count); });
    membership_->lineage_keeper().TellSetbacksTo(
        [this](uint64_t count) { service_->HeedSetbacks(count); });
    folder_watch_.emplace(folders_, *service_);
    lease_monitor_.emplace(
        lease_loop_, service_->replica_sets(),
        [this](auto only, auto visit) { service_->VisitReplicas(only, visit); },
        [this] { return folders_.level(); }, environment_->memory_nodes,
        recorder_->has_run_before());
    return absl::OkStatus();
  }

  absl::Status Approve(const replica::Findings& findings) {
    WEIR_TRY(folders_.Adopt(findings));
    has_adopted_ = true;
    const absl::Status saved =
        membership_->lineage_keeper().SaveBy(std::bind_front(&Folders::SaveLineage, &folders_));
    // No recovery names new folders, so they must have its record before they have anything else.
    return folders_.used() ? absl::OkStatus() : saved;
  }

  std::vector<RangeId> HeldRanges() {
    std::vector<RangeId> ranges;
    service_->VisitReplicas(std::nullopt, [&](const Descriptor& range, Epoch, const LaneId&) {
      ranges.push_back(range.id);
    });
    return ranges;
  }

  io::Listener::Destination Direct(const io::Listener::Guest& guest) {
    if (guest.trusted && guest.service == io::Service::kVerbs) {
      const auto lane = verb_lanes_.Choose(guest);
      return {verb_loops_[*lane],
              [this, lane](auto stream) { service_->AcceptVerbs(*lane, std::move(stream)); }};
    }
    if (guest.trusted && guest.service == io::Service::kReplica) {
      const auto lane = call_lanes_.Choose(guest);
      return {call_loops_[*lane],
              [this, lane](auto stream) { service_->AcceptCalls(*lane, std::move(stream)); }};
    }
    if (guest.trusted && guest.service == io::Service::kLease) {
      return {&lease_loop_, [this](auto stream) { lease_monitor_->Accept(std::move(stream)); }};
    }
    return {};
  }

  const MemoryOptions options_;
  const MemoryBudgets budgets_;
  // Tasks left on a stopped loop may hold blocks and files, so these outlive the loops.
  Folders folders_;
  std::unique_ptr<pool::Arena> arena_;
  io::ThreadPool journal_writer_{"journal", 1};
  journal::PacedExecutor paced_journal_writer_{
      journal_writer_, journal::CommitSpacing(options_.node.ack_disk), options_.node.ack_disk};
  io::ThreadPool journal_files_{"journal-files", 1};
  io::ThreadPool readers_;
  io::ThreadPool flushers_;
  io::ThreadPool mergers_;
  Loops loops_;
  io::EventLoop& door_ = loops_.Add("accept");
  io::EventLoop& lease_loop_ = loops_.AddUrgent("leases");
  std::vector<io::EventLoop*> verb_loops_;
  std::vector<io::EventLoop*> call_loops_;
  io::LaneBalancer verb_lanes_{options_.node.lanes};
  io::LaneBalancer call_lanes_{options_.node.lanes};
  std::optional<replica::Environment> environment_;
  std::unique_ptr<replica::Service> service_;
  std::optional<EtcdRecorder> recorder_;
  std::optional<FolderWatch> folder_watch_;
  std::optional<lease::LeaseMonitor> lease_monitor_;
  std::unique_ptr<io::Listener> listener_;
  MemoryWatch memory_watch_{door_, options_.node, budgets_.memory, budgets_.usual_memory};
  std::optional<Readiness> readiness_;
  MetricsServer metrics_{door_, ProcessKind::kMemory, options_.node.access.credentials, [this] {
                           return service_->HasDiskTrouble() ? "its disk has failed, or hangs"
                                                             : readiness_->Obstacle();
                         }};
  std::atomic<bool> has_adopted_ = false;  // The folders may be written to.
  std::unique_ptr<control::Membership> membership_;
  bool serving_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartMemoryNode(const MemoryOptions& options) {
  WEIR_TRY(CheckExposure(options.node, /*resp=*/""));
  const auto budgets = PlanMemoryBudgets(options);
  WEIR_TRY(budgets.status());
  const DescriptorPlan descriptors = PlanMemoryDescriptors(
      io::DescriptorCountMax(), options.node.lanes, budgets->replica.journal_size);
  WEIR_TRY(descriptors.shortage);
  io::SetQuotas(descriptors.quotas);
  auto node = std::make_unique<MemoryNode>(options, *budgets);
  absl::Status started = node->Start(/*use_reserves=*/false);
  if (absl::IsResourceExhausted(started)) {
    // Not sooner: most starts need no room, and whatever fills the device would take it for good.
    node.reset();
    node = std::make_unique<MemoryNode>(options, *budgets);
    started = node->Start(/*use_reserves=*/true);
  }
  WEIR_TRY(started);
  return node;
}

}  // namespace weir::node
