#pragma once

#include <sys/epoll.h>

#include <optional>
#include <span>

#include "common/base/byte_queue.h"
#include "common/base/clock.h"
#include "common/base/slot_table.h"
#include "common/io/loop/event_loop.h"
#include "common/io/loop/inbox.h"
#include "common/io/loop/loop_totals.h"
#include "common/io/loop/periods.h"
#include "common/io/loop/stall_watch.h"
#include "common/io/loop/thread_pool.h"
#include "common/io/net/handshake_triage.h"
#include "common/io/net/resolver.h"

namespace weir::io {

class ConnectionPool;
class Crew;
class Watcher;

// The only EventLoop, as this folder's sockets see it. Descriptors are level-triggered, so one
// read a turn is enough and what it leaves behind is reported again.
//
// Under Run(), a turn visits every ready socket, and shares its time among them. It takes answers
// first, and sends the replies that they lead to before it reads requests.
//
// A busy loop keeps a cadence: it polls at the start of each step of a period, and sends on a
// socket once in the period. Timers and left-over input add turns, but no packets. With many peers,
// the period also grows with its sends: see Periods.
//
// The connections accepted on plain ports, the crowd, may be thousands. They have an epoll of their
// own, of which a turn takes only some, so the cluster's own connections are served in every turn.
class EpollLoop final : public EventLoop {
 public:
  explicit EpollLoop(Credentials credentials);
  ~EpollLoop() override;
  // Must succeed before any other use.
  absl::Status Start();

  static EpollLoop& Of(EventLoop& loop) { return static_cast<EpollLoop&>(loop); }

  Instant ExactNow() const override { return Now(); }
  Duration Uptime() const override;
  uint64_t WallTime() const override;
  void Post(Task task) override { inbox_.Post(std::move(task)); }
  std::unique_ptr<Stream> Dial(const Endpoint& endpoint) override;
  std::unique_ptr<Stream> DialPlain(const std::string& address) override;
  void Turn(Duration timeout) override;
  void RefreshClock() override { BeginTurn(Now()); }
  void Run() override;
  void Stop() override;

  // Posts to another loop, and wakes that only once this one's deferred tasks have run.
  void PostSoon(EpollLoop& to, Task task);

  // Whether Run() is turning it, or the lane that turns it.
  bool running() const { return turner_->stall_watch_.has_value(); }
  // Whether it is a network loop.
  bool relays() const { return relays_; }
  // One of its crew's, or else this loop.
  EpollLoop& NetworkLoop(size_t choice);
  bool urgent() const { return now() < hurried_until(); }
  // Only a loop that has many shares a connection, so those that carry one know it too.
  void NoteManyPeers() { NotePeerCount(kFewPeersMax + 1); }
  bool has_many_peers() const { return peer_count() > kFewPeersMax; }
  ConnectionPool& connections() { return *connections_; }
  const Credentials& credentials() const { return credentials_; }
  // Shared by all streams; its contents last for one OnEvents() call.
  std::span<char> read_buffer() { return {read_buffer_.get(), kReadBufferSize}; }
  // How many bytes a connection of the crowd may move now. It reports them with CountCrowdBytes().
  size_t crowd_ration() const {
    return crowd_size_ < kCrowdSizeMax ? kReadBufferSize : kLeanRation;
  }
  void CountCrowdBytes(size_t size) { crowd_size_ += size; }
  // Each connection of the crowd that was ready at that time has been served since.
  Instant crowd_served_until() const { return crowd_served_until_; }
  // A socket was read or written. If that `fell_short` of all there was to move, the rest should
  // not wait.
  void CountSocketCall(bool fell_short) {
    ++socket_call_count_;
    fell_short_ |= fell_short;
  }
  // Bytes of Weir's own protocol are about to leave on one socket.
  void CountSend() { turner_->periods().CountSend(); }
  LoopTotals& totals() { return turner_->totals_; }
  Resolver& resolver() { return resolver_; }
  // Where TLS handshakes are computed. The crowd's give way to all else. Newcomers queue apart, or
  // in a storm those that have begun would all time out behind them.
  Executor& securer(bool for_crowd, bool for_newcomer);
  HandshakeTriage& triage(bool for_crowd) { return triages_[for_crowd ? 1 : 0]; }
  // Holds TLS records on their way to or from a socket, for one call.
  Buffer& record_buffer() { return record_buffer_; }
  // Empty, except while a socket has borrowed it.
  ByteQueue& send_queue() { return send_queue_; }
  // What its streams keep allocated for their next traffic.
  size_t& kept_capacity() { return kept_capacity_; }

 private:
  friend class Crew;
  friend class EventLoop;
  friend class Watcher;

  // Also the most that one stream reads in a turn.
  static constexpr size_t kReadBufferSize = 256 * kKiB;
  static constexpr size_t kEventCountMax = 256;
  static constexpr size_t kCrowdEventCountMax = 128;
  static constexpr size_t kCrowdSizeMax = 1 * kMiB;
  static constexpr size_t kLeanRation = 8 * kKiB;

  // For a network loop. Its events wake `home`.
  void StartAsNetworkLoop(EpollLoop& home);
  // One turn, which waits for nothing. Returns when it needs the next: see Crew::Deadline().
  Instant TurnFor(EpollLoop& lane, bool polls);

  Periods& periods();
  Duration StepLength();
  Instant step_end() const { return step_start_ + step_length_; }
  // Sleeps through the rest of the step, unless there is work. Returns whether it is over.
  bool AwaitStep();
  // Begins the next step if this one is over, or joins the one that another lane has begun.
  void FollowPeriods();
  // Gives sockets their next send, as far as that phase has.
  void RenewSends(Phase phase);
  bool has_own_backlog() const {
    return (fell_short_ && running()) || !revisits_.empty() || behind();
  }
  bool has_backlog() const;
  void WaitAndTurn(Instant deadline, bool polls);
  // All of a turn that follows its poll. Returns when it ended.
  Instant Work(std::span<const epoll_event> ready);
  std::span<epoll_event> Wait(Instant deadline);
  // Lists the watchers to visit, by rank. Returns whether the crowd is among them.
  bool ListVisits(std::span<const epoll_event> ready);
  void HandleInput(std::span<const epoll_event> ready);
  // What other lanes of its crew have read for it meanwhile, or it would miss the period's sends.
  void HandleLateInput();
  // Visits each once, and those with input left again until `end`. Leaves the list empty.
  void Visit(std::vector<uint64_t>& ids, Instant end);
  void ServeCrowd(Instant end);
  // The end of one of `count` equal shares of the time until `end`.
  Instant ShareOf(Instant end, size_t count) const;
  void RingDoorbells();
  void FlushReplies();
  void FlushAll();

  const Credentials credentials_;
  std::shared_ptr<Crew> crew_;  // It outlasts the inbox, whose tasks may own its streams.
  size_t seat_ = 0;
  bool relays_ = false;
  EpollLoop* turner_ = this;  // For a network loop, the lane that turns it or last did.
  FileDescriptor epoll_;
  FileDescriptor crowd_epoll_;
  size_t crowd_size_ = 0;  // Moved in this turn.
  uint64_t socket_call_count_ = 0;
  size_t kept_capacity_ = 0;
  SlotTable<Watcher*> watchers_;
  std::vector<EpollLoop*> unrung_;
  std::vector<uint64_t> dirty_;
  std::vector<uint64_t> held_;      // Their output waits for the next period.
  std::vector<uint64_t> revisits_;  // They have input left.
  std::vector<uint64_t> answer_visits_;
  std::vector<uint64_t> other_visits_;
  std::array<epoll_event, kCrowdEventCountMax> crowd_events_{};
  std::span<epoll_event> crowd_ready_;  // Those of them that have yet to be served.
  Instant crowd_polled_at_;             // No later than they were reported.
  Instant crowd_served_until_;
  bool has_had_crowd_ = false;
  bool fell_short_ = false;
  Phase phase_;
  Instant turn_start_;
  Periods own_periods_;
  Duration paced_spacing_{};
  Instant step_start_;
  Duration step_length_{};  // 0 if sends keep to no cadence.
  Duration send_time_{};    // Of recent turns.
  std::array<epoll_event, kEventCountMax> events_{};
  std::unique_ptr<char[]> read_buffer_;
  Buffer record_buffer_;
  ByteQueue send_queue_;
  std::array<HandshakeTriage, 2> triages_;
  bool stopping_ = false;
  LoopTotals totals_;
  std::optional<StallWatch> stall_watch_;  // During Run(): a caller of Turn() keeps its own time.
  Inbox inbox_;                            // Its tasks may own watchers.
  Resolver resolver_{*this};               // Its threads post to the inbox.
  std::array<std::optional<ThreadPool>, 4> securers_;  // So do theirs.
  std::unique_ptr<ConnectionPool> connections_;
};

// Owns a socket and hears when it is ready. It may be destroyed in its own OnEvents().
class Watcher {
 public:
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;

 protected:
  // The order within a turn. A read's answer is held until the verbs that confirm it are seen, and
  // answers make room for requests.
  enum class Rank : uint8_t { kCompletions, kAnswers, kOther };

  static Rank RankOfAnswers(Service service) {
    return service == Service::kVerbs ? Rank::kCompletions : Rank::kAnswers;
  }

  explicit Watcher(EpollLoop& loop, bool in_crowd = false, Rank rank = Rank::kOther)
      : loop_(loop), id_(loop.watchers_.Add(this)), in_crowd_(in_crowd), rank_(rank) {
    loop.has_had_crowd_ |= in_crowd;
  }
  ~Watcher();

  // There may be no events, after Revisit().
  virtual void OnEvents(uint32_t events) = 0;
  // Runs last in a turn in which MarkDirty() was called. It must not call a receiver.
  virtual void Flush() {}

  EpollLoop& loop() const { return loop_; }
  const FileDescriptor& socket() const { return socket_; }
  bool in_crowd() const { return in_crowd_; }

  // Stops watching the present socket, and returns it.
  FileDescriptor Exchange(FileDescriptor socket);
  // Errors and hang-ups are reported whatever `events` says.
  absl::Status Watch(uint32_t events);

  void MarkDirty() {
    if (!std::exchange(dirty_, true)) loop_.dirty_.push_back(id_);
  }

  // Has OnEvents() called again soon, whether or not the socket is ready.
  void Revisit() {
    if (!std::exchange(listed_, true)) loop_.revisits_.push_back(id_);
  }

  // Uses up this period's send. If that is gone, Flush() runs again in the next period.
  bool TakeSend() {
    const bool is_first = has_send();
    used_renewal_ = renewal_count();
    if (is_first || loop_.step_length_ == 0ns) return true;
    if (loop_.urgent() && !loop_.has_many_peers()) return true;
    if (!std::exchange(held_, true)) loop_.held_.push_back(id_);
    return false;
  }

  // Returns a function that tells whether this watcher still exists.
  auto AliveCheck() const {
    return [&watchers = loop_.watchers_, id = id_] { return watchers.Find(id) != nullptr; };
  }

 private:
  friend class EpollLoop;

  uint64_t renewal_count() const { return loop_.phase_.renewal_count(rank_ == Rank::kOther); }
  bool has_send() const { return used_renewal_ != renewal_count(); }
  int epoll() const { return (in_crowd_ ? loop_.crowd_epoll_ : loop_.epoll_).get(); }

  EpollLoop& loop_;
  const uint64_t id_;
  const bool in_crowd_;
  const Rank rank_;
  FileDescriptor socket_;
  std::optional<uint32_t> watched_;
  uint32_t events_ = 0;  // For its next visit.
  Instant polled_at_;    // When the crowd's epoll last reported it.
  uint64_t used_renewal_ = 0;
  bool dirty_ = false;
  bool held_ = false;
  bool listed_ = false;  // For a visit.
};

}  // namespace weir::io
