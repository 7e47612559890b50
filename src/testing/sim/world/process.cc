#include "testing/sim/world/process.h"

#include "testing/sim/world/network.h"
#include "testing/sim/world/socket.h"

namespace weir::sim {

Host::Host(std::string name, World& world, const Physics& physics) : name(std::move(name)) {
  Chance& chance = world.chance();
  boot_offset = chance.Spread(1s, 1000h);
  if (!physics.skewed_clocks) return;
  world.DistrustClocks();
  clock_percent = static_cast<int64_t>(chance.Spread(50, 200));
  wall_offset = chance.Spread(1ms, 1000s);
  if (chance.OneIn(2)) wall_offset = -wall_offset;
}

Duration Host::Ticks(Duration now) const {
  return pace.ticks_before + std::max(now - pace.since, Duration{}) * pace.percent / 100;
}

void Host::SetPace(Duration now, int64_t percent, Duration pause) {
  pace = {std::max(pace.since, now + pause), Ticks(now), percent};
}

Loop::Loop(Network& network, Host& host)
    : io::Loop(network.world().chance().Bits()),
      network_(network),
      world_(network.world()),
      host_(host) {
  BeginTurn(ReadClock());
  Wake();  // For what is started before the first turn.
}

Loop::~Loop() {
  Stop();
  posted_.clear();  // They may own streams, which need the rest of the loop.
}

uint64_t Loop::WallTime() const {
  const Duration time = host_.wall_offset + host_.Ticks(world_.now());
  if (host_.is_memory_node) world_.NoteClockError(host_.name, time - world_.now());
  return (kWallTimeAtStart + time).count() + wall_reading_count_++;
}

void Loop::Post(Task task) {
  posted_.push_back(std::move(task));
  Wake();
}

std::unique_ptr<io::Stream> Loop::Dial(const io::Endpoint& endpoint) {
  return network_.Dial(*this, endpoint);
}

void Loop::MarkReadable(std::shared_ptr<Socket> socket) {
  readable_.push_back(std::move(socket));
  Wake();
}

void Loop::MarkWritable(std::shared_ptr<Socket> socket) {
  writable_.push_back(std::move(socket));
  Wake();
}

void Loop::Stop() {
  stopped_ = true;
  lifetime_.Renew();
}

Instant Loop::ReadClock() const {
  return Instant(host_.boot_offset + host_.Ticks(world_.now()) * host_.clock_percent / 100);
}

void Loop::Wake() {
  if (turning_ || stopped_) return;
  ScheduleTurn(world_.now() + world_.chance().Spread(500ns, network_.latency() / 2));
}

void Loop::ScheduleTurn(Duration time) {
  time = std::max(time, stalled_until_);
  if (!scheduled_.empty() && scheduled_.back() <= time) return;
  scheduled_.push_back(time);
  world_.At(time, lifetime_.Guard([this] {
    scheduled_.pop_back();
    if (world_.now() < stalled_until_) return ScheduleTurn(stalled_until_);
    Turn();
  }));
}

void Loop::Turn() {
  wall_reading_count_ = 0;
  world_.set_actor(host_.name);
  turning_ = true;
  BeginTurn(ReadClock());
  std::vector<Task> posted = std::exchange(posted_, {});
  for (const auto& socket : std::exchange(readable_, {})) socket->Read();
  for (Task& task : posted) task();
  posted.clear();
  FinishTurn();
  for (const auto& socket : std::exchange(writable_, {})) socket->Send();
  turning_ = false;
  after_turn_();

  if (!posted_.empty() || !readable_.empty() || !writable_.empty()) Wake();
  if (next_deadline() == Instant::max()) return;
  const Duration wait = std::clamp<Duration>(next_deadline() - now(), 1us, 1h);
  const Duration runs_from = std::max(world_.now(), host_.pace.since);
  ScheduleTurn(runs_from + wait * 100 / host_.clock_percent * 100 / host_.pace.percent + 2ns);
}

Executor::Executor(Network& network, const Host& host, size_t thread_count)
    : world_(network.world()),
      physics_(network.physics()),
      host_(host),
      thread_count_(thread_count) {}

void Executor::Submit(Task task) {
  if (stopped_) return;
  waiting_.push_back(std::move(task));
  StartWaiting();
}

void Executor::Stop() {
  stopped_ = true;
  lifetime_.Renew();
  waiting_.clear();
  started_.clear();
}

void Executor::StartWaiting() {
  Chance& chance = world_.chance();
  while (!waiting_.empty() && started_.size() < thread_count_) {
    const uint64_t id = ++last_id_;
    started_.emplace(id, std::move(waiting_.front()));
    waiting_.pop_front();
    const bool late = !world_.calm() && chance.OneIn(physics_.late_task_odds);
    const Duration slowest = world_.calm() ? 200us : physics_.disk_delay;
    const Duration time = late ? world_.Disturb(chance.Spread(1ms, physics_.lateness))
                               : world_.now() + chance.Spread(5us, slowest);
    world_.At(time, lifetime_.Guard([this, id] { Finish(id); }));
  }
}

void Executor::Finish(uint64_t id) {
  if (world_.now() < stalled_until_) {
    return world_.At(stalled_until_, lifetime_.Guard([this, id] { Finish(id); }));
  }
  world_.set_actor(host_.name);
  started_.extract(id).mapped()();
  StartWaiting();
}

Loop& Process::AddLoop() {
  Loop& loop = *loops_.emplace_back(std::make_unique<Loop>(network_, host_));
  threads_.push_back(&loop);
  return loop;
}

Executor& Process::AddExecutor(size_t thread_count) {
  executors_.push_back(std::make_unique<Executor>(network_, host_, thread_count));
  threads_.push_back(executors_.back().get());
  return *executors_.back();
}

void Process::StopLoops() {
  for (const auto& loop : loops_) loop->Stop();
}

void Process::Stop() {
  StopLoops();
  for (const auto& executor : executors_) executor->Stop();
}

}  // namespace weir::sim
