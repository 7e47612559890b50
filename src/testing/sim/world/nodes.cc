#include "testing/sim/world/nodes.h"

#include "compute/owner/replication/replicator.h"
#include "memory/replica/restart/disk_id_file.h"

namespace weir::sim {

void ComputeNode::Start() {
  world().Note("{} starts", name());
  process_.emplace(network_, host_);
  directory_.emplace();
  lease_holder_.emplace(process_->AddLoop(), *directory_, name(), settings_.lease_timeout);
  std::vector<Loop*> loops;
  Executor& worker = process_->AddExecutor(1);
  for (uint32_t lane = 0; lane < settings_.compute_lanes; ++lane) {
    loops.push_back(&process_->AddLoop());
    owner::Options options = settings_.owner;
    options.lane_id = lane_id(lane);
    options.worker = &worker;
    options.known_level = known_level_;
    lanes_.push_back(owner::Service::Create(*loops.back(), *directory_, *lease_holder_, options));
    loops.back()->AfterEachTurn([this, lane] {
      lanes_[lane]->VisitLogs([&](const owner::Replicator& log) { watch_(lane, log); });
    });
  }
  network_.Listen(host_, [this, loops](const io::Endpoint& endpoint) -> Network::Destination {
    const size_t lane = endpoint.lane % loops.size();
    return {loops[lane], [this, lane](auto stream) {
              lanes_[lane]->Accept(std::move(stream), /*trusted=*/true);
            }};
  });
}

bool ComputeNode::HasLog(uint32_t lane, RangeId range, Epoch epoch) const {
  if (lane >= lanes_.size()) return false;
  bool found = false;
  lanes_[lane]->VisitLogs([&](const owner::Replicator& log) {
    found = found || (log.range().id == range && log.epoch() == epoch);
  });
  return found;
}

bool ComputeNode::HasTransactions() const {
  bool found = false;
  for (const auto& lane : lanes_) {
    lane->VisitLogs([&](const owner::Replicator& log) { found |= log.state().has_transactions(); });
  }
  return found;
}

void ComputeNode::Kill() {
  network_.Listen(host_, nullptr);
  if (process_) process_->Stop();
  lanes_.clear();
  lease_holder_.reset();
  process_.reset();
  directory_.reset();
}

MemoryNode::MemoryNode(Network& network, const Settings& settings, std::string name)
    : Node(network, settings, std::move(name)), disks_(EmptyDisks()) {}

void MemoryNode::Start() {
  world().Note("{} starts", name());
  world().NoteMemoryStart(name());
  if (damaged_) ++loss_count_;
  Process& process = process_.emplace(network_, host_);
  arena_ = pool::Arena::Create(settings_.arena);
  std::vector<Loop*> verb_loops;
  std::vector<Loop*> call_loops;
  for (size_t lane = 0; lane < settings_.memory_lanes; ++lane) {
    verb_loops.push_back(&process.AddLoop());
    call_loops.push_back(&process.AddLoop());
    call_loops.back()->AfterEachTurn([this] { watch_(); });
  }
  const replica::Environment environment = {
      .files = *disks_.front(),
      .journal = *disks_.back(),
      .arena = *arena_,
      .verb_loops = {verb_loops.begin(), verb_loops.end()},
      .call_loops = {call_loops.begin(), call_loops.end()},
      .journal_writer = process.AddExecutor(1),
      .readers = process.AddExecutor(world().chance().Between(1, 4)),
      .flushers = process.AddExecutor(world().chance().Between(1, 4)),
      .mergers = process.AddExecutor(world().chance().Between(1, 4)),
      .journal_durable_end = mark_.journal_durable_end,
      .mark_is_missing = mark_.is_missing,
      .marked_doubt = mark_.doubt,
      .start = boot_id_ + 1,
      .take_token =
          [this](const Beginning& beginning, uint32_t doubt) {
            beginning_ = beginning;
            const absl::StatusOr<uint64_t> token = TakeToken();
            if (token.ok()) mark_.doubt = doubt;
            return token;
          },
      .leave_mark =
          [this](RangeId range, auto done) {
            Task on_taken = mark_watch_(range, /*covers_run=*/!settings_.replica.ack_disk);
            LeaveMark([on_taken = std::move(on_taken), done = std::move(done)](bool left) mutable {
              if (left) on_taken();
              done(left);
            });
          },
      .check_marks = [this](bool anew,
                            auto done) { anew ? LeaveMark(std::move(done)) : done(!etcd_away_); },
      .level = [this] { return level_; },
      .raise_level =
          [this](uint32_t level) {
            level_ = std::max(level_, level);
            return absl::OkStatus();
          },
      .name = name(),
      .memory_nodes =
          [this] {
            std::map<std::string, std::string> nodes;
            for (size_t index = 0; index < settings_.memory_count; ++index) {
              const std::string node = fmt::format("memory-{}", index);
              nodes[node] = node;
            }
            return nodes;
          }};
  replica::Options options = settings_.replica;
  options.known_level = known_level_;
  auto service = replica::Service::Open(environment, options);
  if (absl::IsResourceExhausted(service.status()) && disks_limited_) {
    world().Note("{} cannot start until it is given room", name());
    End();
    LimitDisks(std::nullopt);
    return Start();
  }
  if (absl::IsUnavailable(service.status())) {
    world().Note("{} cannot start until etcd answers", name());
    End();
    return Start();
  }
  if (!service.ok()) {
    return world().Fail(fmt::format("{} cannot start: {}", name(), service.status().ToString()));
  }
  service_ = *std::move(service);
  CheckDiskId();
  watch_();
  Loop* lease_loop = &process.AddLoop();
  lease_monitor_.emplace(
      *lease_loop, service_->replica_sets(),
      [this](auto only, auto visit) { service_->VisitReplicas(only, visit); },
      [this] { return level_; }, environment.memory_nodes, /*has_run_before=*/boot_id_ > 0);
  network_.Listen(host_, [=, this](const io::Endpoint& endpoint) -> Network::Destination {
    if (endpoint.service == io::Service::kLease) {
      return {lease_loop, [this](auto stream) { lease_monitor_->Accept(std::move(stream)); }};
    }
    const size_t lane = endpoint.lane % verb_loops.size();
    if (endpoint.service == io::Service::kVerbs) {
      return {verb_loops[lane],
              [this, lane](auto stream) { service_->AcceptVerbs(lane, std::move(stream)); }};
    }
    return {call_loops[lane],
            [this, lane](auto stream) { service_->AcceptCalls(lane, std::move(stream)); }};
  });
}

void MemoryNode::StopCleanly(Task stopped) {
  network_.Listen(host_, nullptr);
  process_->StopLoops();
  service_->Close([this, stopped = std::move(stopped)](absl::StatusOr<uint64_t> token) mutable {
    const absl::Status& status = token.status();
    if (token.ok() && !EtcdFails(/*one_in=*/4)) {
      mark_ = {service_->journal_durable_end(), *token, false, mark_.doubt};
    }
    const bool excused = (absl::IsResourceExhausted(status) && settings_.replica.ack_disk) ||
                         (absl::IsNotFound(status) && damaged_);
    if (!status.ok() && !excused)
      world().Fail(fmt::format("{} cannot stop: {}", name(), status.ToString()));
    world().After(1us, [this, stopped = std::move(stopped)]() mutable {
      world().Note("{} has stopped", name());
      End();
      stopped();
    });
  });
  LookForRoom();
}

void MemoryNode::LookForRoom() {
  service_->LookForRoom();
  world().After(100ms, stopping_.Guard([this] { LookForRoom(); }));
}

void MemoryNode::Kill() {
  if (!settings_.replica.ack_disk) ++loss_count_;
  End();
}

void MemoryNode::CutPower() {
  Disks left = CopyDisks();
  host_.dark = true;
  Kill();
  disks_ = std::move(left);
}

void MemoryNode::ReplaceDisks(Disks disks) {
  had_disk_fault_ = true;
  ++loss_count_;
  if (std::ranges::all_of(disks, [](const auto& disk) { return disk && disk->List()->empty(); })) {
    level_ = kFirstLevel;
  }
  for (size_t index = 0; index < disks.size(); ++index) {
    if (disks[index] != nullptr) disks_[index] = std::move(disks[index]);
  }
}

void MemoryNode::FailDiskAfter(uint64_t count) {
  had_disk_fault_ = true;
  world().chance().Pick(disks_)->FailAfter(count);
}

void MemoryNode::LimitDisks(std::optional<uint64_t> room) {
  disks_limited_ = room.has_value();
  had_disk_fault_ = true;
  for (const auto& disk : disks_) disk->SetCapacity(room ? disk->used_bytes() + *room : UINT64_MAX);
}

void MemoryNode::DamageFile(absl::FunctionRef<bool()> plan_restart) {
  Chance& chance = world().chance();
  io::MemoryDisk& disk = chance.OneIn(4) ? *disks_.back() : *disks_.front();
  std::vector<std::string> names = *disk.List();
  if (chance.OneIn(2)) std::erase_if(names, [](auto& one) { return !one.starts_with("sorted"); });
  if (names.empty()) return;
  const std::string& file = chance.Pick(names);
  const uint64_t size = *(*disk.Open(file))->Size();
  if (size == 0) return;
  world().Note("{} of {} is damaged", file, name());
  damaged_ = had_disk_fault_ = true;
  if (chance.OneIn(4) && (!file.starts_with("journal-") || plan_restart())) {
    disk.Remove(file).IgnoreError();
    // A real node looks four times a second.
    const absl::Status checked =
        service_ && chance.OneIn(2) ? service_->CheckJournalFiles() : absl::OkStatus();
    if (!checked.ok()) service_->Fail(checked);
    return;
  }
  const uint64_t byte = chance.Spread(1, size) - 1;
  if (chance.OneIn(3)) return disk.Truncate(file, byte);
  for (uint64_t bit = chance.Between(1, 2); bit > 0; --bit) disk.FlipBit(file, 8 * byte + bit);
}

MemoryNode::Disks MemoryNode::CopyDisks() {
  Disks copies;
  for (const auto& disk : disks_) copies.push_back(disk->AfterPowerCut(world().chance().Bits()));
  return copies;
}

MemoryNode::Disks MemoryNode::EmptyDisks() const {
  Disks disks(settings_.separate_journal_disk ? 2 : 1);
  for (auto& disk : disks) disk = std::make_unique<io::MemoryDisk>();
  return disks;
}

bool MemoryNode::IsFull() const {
  constexpr auto kLog = pool::Arena::Use::kLog;
  return arena_ != nullptr && arena_->used(kLog) > arena_->budget(kLog) / 10 * 6;
}

// A false alarm counts as a lost copy, so one real loss would then close ranges.
void MemoryNode::CheckDiskId() {
  const uint64_t disk_id = replica::DiskIdFile(*disks_.front()).Load()->disk_id;
  if (disk_id_ != 0 && disk_id != disk_id_ && loss_count_ == recorded_loss_count_) {
    world().Fail(name() + " has noticed a loss that did not happen");
  }
  disk_id_ = disk_id;
  at_start_ = {loss_count_, service_->journal_durable_end()};
}

bool MemoryNode::EtcdFails(uint64_t one_in) {
  return !etcd_reliable_ && world().chance().OneIn(one_in);
}

absl::StatusOr<uint64_t> MemoryNode::TakeToken() {
  took_token_ = mark_.token != 0;
  if (!EtcdFails(/*one_in=*/16)) {
    mark_.is_missing = false;
    return std::exchange(mark_.token, 0);
  }
  if (world().chance().OneIn(2)) mark_.token = 0;  // Only the answer was lost.
  return absl::UnavailableError("etcd does not answer");
}

void MemoryNode::LeaveRegularMark() {
  mark_.journal_durable_end = service_->journal_durable_end();
  service_->NoteMark(mark_.journal_durable_end, /*revision=*/0).IgnoreError();
}

void MemoryNode::LeaveMark(absl::AnyInvocable<void(bool)> done) {
  auto answer = [this, end = service_->journal_durable_end(), done = std::move(done)]() mutable {
    if (etcd_away_ || EtcdFails(/*one_in=*/64)) return done(false);
    mark_.journal_durable_end = std::max(mark_.journal_durable_end, end);
    done(true);
  };
  const Duration delay = Duration(100us) * (etcd_reliable_ ? 10 : world().chance().Spread(2, 100));
  world().After(delay, stopping_.Guard(std::move(answer)));
}

void MemoryNode::End() {
  stopping_.Renew();
  ++boot_id_;
  if (service_ && service_->journal_durable_end() > at_start_.journal_durable_end) {
    recorded_loss_count_ = at_start_.loss_count;
  }
  // Beyond the promises, no old disk may go unnoticed.
  if (service_ && (settings_.beyond_promises || world().chance().OneIn(2))) {
    mark_.journal_durable_end = service_->journal_durable_end();
  }
  network_.Listen(host_, nullptr);
  if (process_) process_->Stop();
  lease_monitor_.reset();
  service_.reset();
  process_.reset();
  arena_.reset();
}

Cluster::Cluster(Network& network, const Settings& settings) {
  for (size_t index = 0; index < settings.compute_count; ++index) {
    computes.push_back(
        std::make_unique<ComputeNode>(network, settings, fmt::format("compute-{}", index)));
  }
  for (size_t index = 0; index < settings.memory_count; ++index) {
    memories.push_back(
        std::make_unique<MemoryNode>(network, settings, fmt::format("memory-{}", index)));
  }
}

std::vector<RunningNode> Cluster::Roster() const {
  std::vector<RunningNode> roster;
  roster.reserve(computes.size());
  for (const auto& node : computes) {
    roster.push_back({node->name(), node->lane_count(), /*run=*/1, node->name()});
  }
  return roster;
}

}  // namespace weir::sim
