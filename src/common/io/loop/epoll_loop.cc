#include "common/io/loop/epoll_loop.h"

#include <fmt/core.h>
#include <sys/prctl.h>

#include <algorithm>
#include <thread>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/counter.h"
#include "common/io/loop/crew.h"
#include "common/io/net/connection_pool.h"

namespace weir::io {
namespace {

// The kernel's default of 50 us would dwarf the injected latency of a verb.
constexpr Duration kTimerSlack = 1us;
// Sleeping costs about this much CPU, so a shorter wait is cheaper polled, and ends on time.
constexpr Duration kCrowdPollPeriod = 1ms;
constexpr Duration kPollLength = 15us;
// Turns closer together than this are not worth a sleep.
constexpr Duration kSpacingMin = 50us;
// A turn's time for input. Answers finish work, so they may take most of it, but not all.
constexpr Duration kInputTimeMin = 800us;
constexpr Duration kInputTimeMax = 3ms;
// A turn's sends cost much the same however little they carry, so its input may take this many
// times as long. Otherwise a loop with many peers would do little but send.
constexpr int kInputTimePerSendTime = 3;
// With many peers, a period lasts this long for each of its sends. Virtual networks may carry only
// some tens of thousands of packets a second for each machine, and delay all of them past that.
constexpr Duration kTimePerSend = 100us;
constexpr Duration kBusyMemory = 500ms;
// The rest of a longer turn is a stall.
constexpr Duration kBusyTurnMax = 10ms;

// No watcher has so low an id.
constexpr uint64_t kCrowdId = 1;
constexpr uint64_t kNetworkLoopId = 2;

Counter turn_count("weir_loop_turns_total", "Turns of all event loops.");

// For what no loop can run without.
void Require(bool succeeded, std::string_view call) {
  if (!succeeded) fmt::print(stderr, "{}: {}\n", call, std::string(SocketError(errno).message()));
  WEIR_CHECK(succeeded);
}

uint64_t RandomSeed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

}  // namespace

absl::StatusOr<std::unique_ptr<EventLoop>> EventLoop::Open(Credentials credentials) {
  auto loop = std::make_unique<EpollLoop>(std::move(credentials));
  if (absl::Status status = loop->Start(); !status.ok()) return status;
  return loop;
}

std::unique_ptr<EventLoop> EventLoop::Create(Credentials credentials) {
  auto loop = Open(std::move(credentials));
  if (!loop.ok()) fmt::print(stderr, "{}\n", std::string(loop.status().message()));
  WEIR_CHECK(loop.ok());
  return *std::move(loop);
}

void EventLoop::FormCrew(std::span<EventLoop* const> lanes) {
  if (lanes.size() < 2) return;
  const auto crew = std::make_shared<Crew>(lanes);
  for (size_t seat = 0; seat < lanes.size(); ++seat) {
    EpollLoop::Of(*lanes[seat]).crew_ = crew;
    EpollLoop::Of(*lanes[seat]).seat_ = seat;
  }
}

EpollLoop::EpollLoop(Credentials credentials)
    : EventLoop(RandomSeed()),
      credentials_(std::move(credentials)),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      crowd_epoll_(epoll_create1(EPOLL_CLOEXEC)),
      read_buffer_(std::make_unique_for_overwrite<char[]>(kReadBufferSize)),
      connections_(std::make_unique<ConnectionPool>(*this)) {}

EpollLoop::~EpollLoop() = default;

absl::Status EpollLoop::Start() {
  epoll_event ring{.events = EPOLLIN | EPOLLET, .data = {.u64 = 0}};
  epoll_event crowd{.events = EPOLLIN, .data = {.u64 = kCrowdId}};
  if (!epoll_ || !crowd_epoll_ || !inbox_.doorbell() ||
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, inbox_.doorbell().get(), &ring) != 0 ||
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, crowd_epoll_.get(), &crowd) != 0) {
    const absl::Status cause = SocketError(errno);
    return absl::UnavailableError("cannot create an event loop: " + std::string(cause.message()));
  }
  RefreshClock();
  return absl::OkStatus();
}

void EpollLoop::StartAsNetworkLoop(EpollLoop& home) {
  relays_ = true;
  epoll_event ring{.events = EPOLLIN, .data = {.u64 = kNetworkLoopId}};
  Require(Start().ok() && epoll_ctl(home.epoll_.get(), EPOLL_CTL_ADD, epoll_.get(), &ring) == 0,
          "cannot create an event loop");
}

EpollLoop& EpollLoop::NetworkLoop(size_t choice) {
  return crew_ ? crew_->network_loop(choice) : *this;
}

Duration EpollLoop::Uptime() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

uint64_t EpollLoop::WallTime() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::unique_ptr<Stream> EpollLoop::Dial(const Endpoint& endpoint) {
  if (auto stream = shortcut_ ? shortcut_(endpoint) : nullptr) return stream;
  if (!has_many_peers()) return connections_->Dial(endpoint, Sharing::kOneLane);
  EpollLoop& carrier = NetworkLoop(std::hash<std::string>()(endpoint.address));
  if (&carrier == this) return connections_->Dial(endpoint, Sharing::kAllLanes);
  return carrier.connections().DialFor(*this, endpoint);
}

std::unique_ptr<Stream> EpollLoop::DialPlain(const std::string& address) {
  return std::make_unique<SocketStream>(*this, address, std::nullopt);
}

Executor& EpollLoop::securer(bool for_crowd, bool for_newcomer) {
  std::optional<ThreadPool>& pool = securers_[(for_crowd ? 2 : 0) + (for_newcomer ? 1 : 0)];
  if (!pool) {
    pool.emplace("tls", 2, for_crowd ? ThreadPool::Priority::kLow : ThreadPool::Priority::kNormal);
  }
  return *pool;
}

void EpollLoop::Turn(Duration timeout) {
  RefreshClock();
  // What runs here may be just what the caller is waiting for.
  if (next_deadline() <= now()) timeout = 0ns;
  FinishTurn();
  FlushAll();
  WaitAndTurn(now() + std::min(timeout, Instant::max() - now()), /*polls=*/true);
}

void EpollLoop::Run() {
  prctl(PR_SET_TIMERSLACK, kTimerSlack.count());
  stall_watch_.emplace(*this);
  totals_.Publish(stall_watch_->name());
  StallWatch::Usage usage = stall_watch_->usage();
  Turn(0ns);
  Instant turn_end = Now();
  for (Duration busy_time{}; !stopping_;) {
    WaitAndTurn(Instant::max(), AwaitStep());
    const Instant last_end = std::exchange(turn_end, Now());
    busy_time += turn_end - turn_start_;
    const StallWatch::Usage last_usage = std::exchange(usage, stall_watch_->usage());
    totals_.Add(LoopTotals::kCpu, usage.running - last_usage.running);
    totals_.Add(LoopTotals::kRunnable, usage.runnable - last_usage.runnable);
    totals_.Add(LoopTotals::kAsleep, turn_start_ - last_end);
    set_busy_share((busy_share() * kBusyMemory + std::min(turn_end - turn_start_, kBusyTurnMax)) /
                   (kBusyMemory + (turn_end - last_end)));
    const uint64_t call_count = socket_call_count_ + (crew_ ? crew_->socket_call_count() : 0);
    const Duration spacing =
        pacer_.Spacing(now(), WallTime(), {request_count(), call_count, busy_time});
    paced_spacing_ = spacing / (spacing_halved() ? 2 : 1);
    if (crew_ && has_many_peers()) paced_spacing_ = crew_->AgreeOnSpacing(seat_, paced_spacing_);
  }
  step_length_ = 0ns;
  RenewSends({phase_.number + 2});
  FlushAll();
  connections_->StopServing();
  if (crew_) crew_->Leave(seat_);
  stall_watch_.reset();
  stopping_ = false;
}

bool EpollLoop::has_backlog() const {
  return has_own_backlog() || (crew_ && crew_->Deadline(seat_) == Instant::min());
}

Periods& EpollLoop::periods() {
  return crew_ && has_many_peers() ? crew_->periods() : own_periods_;
}

Duration EpollLoop::StepLength() {
  if (!running()) return 0ns;
  const Duration owed = periods().length();
  // Short turns must not cost a loop that is behind more sends than long ones would.
  const Duration least = std::max(paced_spacing_, has_backlog() ? pacer_.spacing_max() / 2 : 0ns);
  const Duration length = urgent() ? owed / 2 : periods().is_half() ? owed : std::max(least, owed);
  return length > kSpacingMin ? length : 0ns;
}

bool EpollLoop::AwaitStep() {
  step_length_ = StepLength();
  set_spacing(std::max(periods().is_half() ? 0ns : paced_spacing_, periods().length()));
  if (step_length_ == 0ns || Now() >= step_end()) return true;
  if (has_backlog() || (hurried() && (!urgent() || next_deadline() <= Now()))) return false;
  // Away from epoll, so that what arrives meanwhile costs its sender no wake-up.
  std::this_thread::sleep_until(step_end());
  stall_watch_->OnPaused(step_end(), Now());
  return true;
}

void EpollLoop::FollowPeriods() {
  Periods& periods = this->periods();
  const Instant start = periods.start();
  if (start != step_start_) step_length_ = StepLength();
  if (const Duration overtime = now() - start - step_length_; overtime >= 0ns) {
    const Periods::Limits limits{.time_per_send = has_many_peers() ? kTimePerSend : 0ns,
                                 .whole_max = pacer_.spacing_max(),
                                 .period_max = pacer_.spacing_max() * 5 / 2};
    if (periods.EndStep(start, now(), overtime, limits) && &periods != &own_periods_) {
      crew_->HoldSends(now());
    }
  }
  step_start_ = periods.start();
  const Phase phase = periods.phase();
  if (phase == phase_) return;
  step_length_ = StepLength();
  if (phase.renewal_count(true) != phase_.renewal_count(true)) totals_.Add(LoopTotals::kPeriods);
  RenewSends(phase);
}

void EpollLoop::RenewSends(Phase phase) {
  phase_ = phase;
  std::erase_if(held_, [this](uint64_t id) {
    Watcher** watcher = watchers_.Find(id);
    if (watcher == nullptr) return true;
    if (!(*watcher)->has_send()) return false;
    (*watcher)->held_ = false;
    (*watcher)->MarkDirty();
    return true;
  });
}

void EpollLoop::Stop() {
  Post([this] { stopping_ = true; });
}

void EpollLoop::WaitAndTurn(Instant deadline, bool polls) {
  if (!held_.empty()) deadline = std::min(deadline, step_end());
  if (crew_) deadline = std::min(deadline, std::max(crew_->Deadline(seat_), now()));
  const bool reads = polls || has_backlog();
  const Instant due = has_backlog() ? now() : std::min(deadline, next_deadline());
  const auto ready = reads ? Wait(due) : std::span<epoll_event>();
  inbox_.NoteAwake();
  RefreshClock();
  turn_start_ = now();
  if (crew_) crew_->BeginTurn(seat_);
  if (polls) FollowPeriods();
  if (stall_watch_) stall_watch_->OnTurnBegun(due);
  const auto is_ring = [](const epoll_event& event) { return event.data.u64 == kNetworkLoopId; };
  if (crew_ && reads) crew_->Receive(seat_, std::ranges::any_of(ready, is_ring));
  const Instant end = Work(ready);
  turn_count.Add();
  if (stall_watch_) stall_watch_->OnTurnEnded(end);
}

Instant EpollLoop::TurnFor(EpollLoop& lane, bool polls) {
  turner_ = &lane;
  step_length_ = lane.step_length_;
  const auto ready = polls ? Wait(Instant()) : std::span<epoll_event>();
  RefreshClock();
  Work(ready);
  // Streams that have just drained say so in deferred tasks.
  if (next_deadline() <= now()) Work({});
  inbox_.PrepareToSleep();
  return has_own_backlog() ? Instant::min() : next_deadline();
}

Instant EpollLoop::Work(std::span<const epoll_event> ready) {
  fell_short_ = false;
  if (ready.size() == kEventCountMax) NoteInputLeft();
  HandleInput(ready);
  if (crew_ && has_many_peers() && spacing() > 0ns && !has_own_backlog()) HandleLateInput();
  FinishTurn();
  const Instant sends_start = Now();
  FlushAll();
  const Instant end = Now();
  // A turn whose sends were held says nothing about their cost.
  send_time_ = std::max(end - sends_start, send_time_ * 3 / 4);
  NoteBacklog(!revisits_.empty() || !crowd_ready_.empty());
  return end;
}

std::span<epoll_event> EpollLoop::Wait(Instant deadline) {
  timespec timeout{};
  const timespec* limit = &timeout;
  if (deadline == Instant::max()) {
    if (inbox_.PrepareToSleep()) limit = nullptr;
  } else if (const Duration left = deadline - Now();
             left > kPollLength && inbox_.PrepareToSleep()) {
    timeout = {.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
  }
  const int count = epoll_pwait2(epoll_.get(), events_.data(), kEventCountMax, limit, nullptr);
  Require(count >= 0 || errno == EINTR, "epoll_pwait2 (Linux 5.11 or later)");
  return std::span(events_).first(std::max(count, 0));
}

bool EpollLoop::ListVisits(std::span<const epoll_event> ready) {
  bool has_crowd = !crowd_ready_.empty();
  for (const epoll_event& event : ready) {
    has_crowd |= event.data.u64 == kCrowdId;
    if (Watcher** watcher = watchers_.Find(event.data.u64)) {
      (*watcher)->events_ = event.events;
      (*watcher)->Revisit();
    }
  }
  size_t completion_count = 0;
  for (const uint64_t id : revisits_) {
    Watcher** watcher = watchers_.Find(id);
    if (watcher == nullptr) continue;
    const Watcher::Rank rank = (*watcher)->rank_;
    (rank == Watcher::Rank::kOther ? other_visits_ : answer_visits_).push_back(id);
    if (rank == Watcher::Rank::kCompletions) {
      std::swap(answer_visits_[completion_count++], answer_visits_.back());
    }
  }
  revisits_.clear();
  return has_crowd;
}

void EpollLoop::HandleInput(std::span<const epoll_event> ready) {
  const Duration input_time = std::clamp(std::max(spacing(), kInputTimePerSendTime * send_time_),
                                         kInputTimeMin, kInputTimeMax);
  const Duration request_time_min = input_time / 4;
  const Instant answers_end = now() + input_time - request_time_min;
  set_share_end(ShareOf(answers_end, 1));
  inbox_.Run();
  const bool has_crowd = ListVisits(ready);
  const bool has_answers = !answer_visits_.empty();
  Visit(answer_visits_, std::max(answers_end, Now() + request_time_min));
  const Duration left = std::max(now() + input_time - Now(), request_time_min);
  if (running() && !relays() && has_answers && (has_crowd || !other_visits_.empty())) {
    set_share_end(Now() + input_time / 2);
    RunDeferred();
    FlushReplies();
    RefreshClock();
  }
  const Instant end = Now() + left;
  Visit(other_visits_, has_crowd ? end - left / 2 : end);
  // Only a poll shows since when a quiet crowd has been so.
  if (has_crowd || (has_had_crowd_ && now() >= crowd_polled_at_ + kCrowdPollPeriod))
    ServeCrowd(std::max(end, Now() + left / 2));
  // For what the loop sends to itself.
  set_share_end(ShareOf(Now() + input_time / 2, 1));
}

void EpollLoop::HandleLateInput() {
  crew_->AwaitReaders();
  const Duration input_time = std::max(spacing(), kInputTimeMin) / 2;
  inbox_.Run();
  ListVisits({});
  Visit(answer_visits_, Now() + input_time);
  Visit(other_visits_, Now() + input_time);
  set_share_end(ShareOf(Now() + input_time, 1));
}

Instant EpollLoop::ShareOf(Instant end, size_t count) const {
  if (!running()) return Instant::max();
  const Instant start = Now();
  return start + (end - start) / static_cast<int64_t>(count);
}

void EpollLoop::Visit(std::vector<uint64_t>& ids, Instant end) {
  const auto earlier_count = std::ssize(revisits_);
  while (!ids.empty()) {
    for (size_t i = 0; i < ids.size(); ++i) {
      Watcher** watcher = watchers_.Find(ids[i]);
      if (watcher == nullptr) continue;
      set_share_end(ShareOf(end, ids.size() - i));
      (*watcher)->listed_ = false;
      (*watcher)->OnEvents(std::exchange((*watcher)->events_, 0));
    }
    ids.clear();
    if (!running() || Now() >= end) return;
    ids.assign(revisits_.begin() + earlier_count, revisits_.end());
    revisits_.resize(earlier_count);
  }
}

// Epoll puts what it has reported behind what it has not, so all get their turn. And when it
// reports one again, it has reported all that were ready the last time.
void EpollLoop::ServeCrowd(Instant end) {
  if (crowd_ready_.empty()) {
    crowd_polled_at_ = Now();
    const int count = epoll_wait(crowd_epoll_.get(), crowd_events_.data(), kCrowdEventCountMax, 0);
    if (count < 0) return;
    crowd_ready_ = std::span(crowd_events_).first(count);
  }
  const bool has_more = std::to_address(crowd_ready_.end()) == std::to_address(crowd_events_.end());
  if (has_more) NoteInputLeft();
  crowd_size_ = 0;
  set_share_end(ShareOf(end, 1));
  while (!crowd_ready_.empty()) {
    const epoll_event event = crowd_ready_.front();
    crowd_ready_ = crowd_ready_.subspan(1);
    if (Watcher** watcher = watchers_.Find(event.data.u64)) {
      const Instant last_poll = std::exchange((*watcher)->polled_at_, crowd_polled_at_);
      crowd_served_until_ = std::max(crowd_served_until_, last_poll);
      (*watcher)->OnEvents(event.events);
    }
    if (ShareIsUsed()) break;
  }
  if (crowd_ready_.empty() && !has_more) crowd_served_until_ = crowd_polled_at_;
}

void EpollLoop::PostSoon(EpollLoop& to, Task task) {
  to.inbox_.Put(std::move(task));
  // The crew turns a network loop at the end of a lane's turn.
  if (!to.relays() && std::ranges::count(unrung_, &to) == 0) unrung_.push_back(&to);
}

void EpollLoop::RingDoorbells() {
  for (EpollLoop* loop : unrung_) loop->inbox_.Ring();
  unrung_.clear();
}

// Calls wait for the end of the turn, since its requests will add to them.
void EpollLoop::FlushReplies() {
  RingDoorbells();
  std::erase_if(dirty_, [this](uint64_t id) {
    Watcher** watcher = watchers_.Find(id);
    if (watcher == nullptr || (*watcher)->rank_ != Watcher::Rank::kOther) return false;
    (*watcher)->dirty_ = false;
    (*watcher)->Flush();
    return true;
  });
}

void EpollLoop::FlushAll() {
  RingDoorbells();
  for (const uint64_t id : dirty_) {
    if (Watcher** watcher = watchers_.Find(id)) {
      (*watcher)->dirty_ = false;
      (*watcher)->Flush();
    }
  }
  dirty_.clear();
  if (crew_) crew_->EndTurn(seat_);
}

Watcher::~Watcher() {
  Exchange(FileDescriptor());
  loop_.watchers_.Remove(id_);
}

FileDescriptor Watcher::Exchange(FileDescriptor socket) {
  if (watched_) epoll_ctl(epoll(), EPOLL_CTL_DEL, socket_.get(), nullptr);
  watched_.reset();
  return std::exchange(socket_, std::move(socket));
}

absl::Status Watcher::Watch(uint32_t events) {
  if (watched_ == events) return absl::OkStatus();
  epoll_event event{.events = events, .data = {.u64 = id_}};
  const int operation = watched_ ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
  if (epoll_ctl(epoll(), operation, socket_.get(), &event) != 0) {
    return SocketError(errno);
  }
  watched_ = events;
  return absl::OkStatus();
}

}  // namespace weir::io
