#include "proxy/resp/connection/connection.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "proxy/resp/commands/commands.h"
#include "proxy/resp/metrics.h"

namespace weir::resp {
namespace {

struct Allowance {
  Parser::Limits parser;
  // Commands in flight and replies not yet sent. Past it, no command is begun.
  size_t held_size;
  // Input that is kept for a client that sends a whole pipeline before it reads any reply.
  size_t backlog_size;
};

constexpr Allowance kAuthenticated = {{}, 16 * kMiB, 128 * kMiB};
constexpr Allowance kStranger = {
    {.announced_size = 4 * kKiB, .announced_count = 10, .line_size = 4 * kKiB}, 64 * kKiB, 0};

// Input that is read whatever the connection waits for, because pausing costs system calls.
constexpr size_t kReadAheadSize = 16 * kKiB;
// Input that is read while the store answers, because a backlog can be timed only once it is here.
constexpr size_t kTimedInputSize = 4 * kMiB;
// The part of the lane's memory that all such input may take.
constexpr size_t kTimedInputDivisor = 8;
// A lane that has left input over in every turn for so long is behind.
constexpr Duration kBehindMin = 10ms;
constexpr size_t kUnreadSize = 512 * kKiB;
// A hang-up cannot be told from a half-close, after which the client still wants its replies.
constexpr Duration kHungUpPatience = 250ms;
// Unsent replies and waiting commands that stop a connection while the lane is short of memory.
constexpr size_t kThriftyUnsentSize = 64 * kKiB;

// Of a command, and of input for which it pays to fetch the window's index first.
constexpr size_t kUsualSize = 128;
constexpr size_t kWarmingSize = 4 * kKiB;
constexpr size_t kPrefetchDistance = kKiB;

// So many reads that end with a command show that a client which is never idle has no queue.
constexpr size_t kWholeReadCount = 8;
constexpr size_t kBufferUnit = 4 * kKiB;

// How long a client may read nothing while nothing else can be done for it.
constexpr Duration kReaderPatience = 10s;
constexpr Duration kFirstWatchDelay = 1ms;
constexpr Duration kWatchPeriod = 250ms;

// How long a stop waits for a gap in a client's commands, and then again for those begun.
constexpr Duration kStopPatience = 1s;
// And for an EXEC: in all, and while the client is silent.
constexpr Duration kStopExecPatience = 10s;
constexpr Duration kStopSilenceMax = 5s;
// And for reads, behind which the replies to writes may wait.
constexpr Duration kStopReadPatience = 5s;
// And for a DELRANGE to reach its last range. That leaves time for one write.
constexpr Duration kStopErasePatience = 10s;
// And for writes. That leaves time to send UNKNOWN before the node ends.
constexpr Duration kStopWritePatience = 14s;

constexpr std::string_view kNoMemory = "BUSY too many large commands are waiting on this node";
constexpr std::string_view kTooManyReads = "BUSY too many reads are waiting on this node";
constexpr std::string_view kFenced =
    "BUSY the node lost its lease, perhaps after this was sent: it stalled, or too few memory "
    "nodes answer it";

Counter commands_total("weir_resp_commands_total", "Commands received over RESP.");
Counter malformed_total("weir_resp_malformed_total",
                        "RESP connections closed because their input was malformed.");
Counter stalled_total("weir_resp_stalled_total",
                      "RESP connections closed because they did not read their replies.");
Counter evicted_total("weir_resp_evicted_total",
                      "RESP connections closed because they held the most of a full lane.");

const Allowance& AllowanceOf(const Session& session) {
  return session.authenticated ? kAuthenticated : kStranger;
}

}  // namespace

uint64_t CommandTotal() { return commands_total.value(); }

Connection::Connection(Shared& shared, int64_t id, std::unique_ptr<io::Stream> stream,
                       Task on_finished, Task on_killed)
    : Holder(shared.holdings),
      shared_(shared),
      stream_(std::move(stream)),
      on_finished_(std::move(on_finished)),
      record_(id, stream_->peer_address(), shared.loop.now(), std::move(on_killed)),
      session_(shared.options, record_),
      pipeline_(shared.loop, shared.store, shared.options, shared.requests,
                shared.connection_scheduler, *this),
      fence_(shared.loop, shared.options.origin ? &shared.options.origin->lease_periods : nullptr,
             *stream_,
             [this] {
               if (wait_ == Wait::kFence) shared_.connection_scheduler.Call(*this);
             }),
      review_timer_(shared.loop, [this] { Review(); }) {
  shared.options.clients->Add(record_);
  stream_->Start(*this);
}

void Connection::Dismiss(std::string_view error) {
  dismissed_ = true;
  QuitWith(error);
}

void Connection::QuitWith(std::string_view error) {
  session_.quitting = true;
  SubmitError(error);
  ReviewSoon();
}

void Connection::Stop() {
  stop_began_ = shared_.loop.now();
  ReviewSoon();
}

size_t Connection::OnData(std::string_view bytes) {
  // Input is still read, and dropped, so that a client that is sending gets to see its replies.
  if (session_.quitting) {
    if (session_.authenticated) last_progress_ = shared_.loop.now();
    return bytes.size();
  }
  fence_.OnReceived(bytes, next_start_);
  // A queue is cut where a window, a packet or a relay's buffer ends, and seldom with a command.
  if (next_end_ != received_size_) whole_read_count_ = 0;
  if (whole_read_count_ >= kWholeReadCount) stream_->NoteWholeInput();
  whole_read_count_ = bytes.size() % kBufferUnit == 0 ? 0 : whole_read_count_ + 1;
  pipeline_.BeginBatch();
  received_size_ += bytes.size();
  received_at_ = shared_.loop.now();
  record_.OnInput(shared_.loop.now(), received_size_);
  std::string_view input = bytes;
  if (wait_ == Wait::kInput && input_.empty() && pipeline_.empty()) burst_ = {};
  // Or a lane that is behind would read only as much as it serves, and never see its backlog. But a
  // large command is parsed as it comes, since Shed() can refuse it only then.
  const bool are_small =
      next_end_ > 0 && received_size_ - bytes.size() - next_start_ < kReadAheadSize;
  if (wait_ == Wait::kInput && are_small && bytes.size() >= kReadAheadSize && IsLaneBehind()) {
    wait_ = Wait::kTurn;
    shared_.connection_scheduler.Call(*this);
  }
  if (wait_ == Wait::kInput && input_.empty()) {
    ConnectionScheduler::Visit visit(shared_.connection_scheduler, *this);
    wait_ = RunCommands(input, visit);
    if (!input.empty()) {
      backlog_.OnQueued(received_size_, shared_.loop.now(), stream_->input_age());
      input_.Back().Append(input);
    }
    AfterCommands();
  } else {
    backlog_.OnQueued(received_size_, shared_.loop.now(), stream_->input_age());
    input_.Back().Append(input);
    wait_ == Wait::kInput ? OnCalled() : AfterCommands();
  }
  return bytes.size();
}

void Connection::OnCalled() {
  if (session_.quitting) return;
  if (wait_ == Wait::kRoom || wait_ == Wait::kLaneRoom) backlog_.OnFull(shared_.loop.now());
  // A lane that is behind may not get to a socket for long.
  if (backlog_.is_long() && IsLaneBehind() && !IsBulk()) {
    arrived_size_ = received_size_ + stream_->Acknowledge().unread;
    if (arrived_size_ > received_size_) backlog_.OnQueued(arrived_size_, shared_.loop.now(), 0ns);
  }
  ConnectionScheduler::Visit visit(shared_.connection_scheduler, *this);
  for (bool more = true; more;) {
    std::string_view input = input_.front();
    wait_ = RunCommands(input, visit);
    input_.Consume(input_.front().size() - input.size());
    more = wait_ == Wait::kInput && !session_.quitting &&
           (input.empty() ? !input_.empty() : input_.ExtendFront());
  }
  AfterCommands();
}

// Nothing points into the input afterwards.
Connection::Wait Connection::RunCommands(std::string_view& input,
                                         ConnectionScheduler::Visit& visit) {
  if (input.size() >= kWarmingSize)
    pipeline_.Warm(std::min(input.size() / kUsualSize, visit.time_left()));
  const Wait wait = BeginCommands(input, visit);
  if (next_ && !next_->plan.empty()) next_->Detach();
  pipeline_.EndRun();
  return wait;
}

Connection::Wait Connection::BeginCommands(std::string_view& input,
                                           ConnectionScheduler::Visit& visit) {
  if (record_.killed()) session_.quitting = true;
  while (!session_.quitting && (next_ || !input.empty())) {
    if (!HasRoom() || IsCutOff()) return Wait::kRoom;
    if (!visit.HasTime()) return Wait::kTurn;
    if (!next_) {
      if (fence_.Holds(parsed_size_)) return Wait::kFence;
      if (parser_.word_count_so_far() >= Request::kLongCount && !visit.HasTimeForLongStep())
        return Wait::kTurn;
      const size_t size_before = input.size();
      if (!Parse(input)) break;
      const size_t size = size_before - input.size();
      // Input that has waited is out of the cache.
      if (input.size() > kPrefetchDistance) PrefetchHead(input.substr(0, size), kPrefetchDistance);
      if (!next_) {
        visit.CountRefusal(size);
        continue;
      }
      visit.CountCommand(size, next_->is_simple());
      if (next_->is_long()) visit.CountLongStep();
    }
    const bool is_long = next_->is_long();
    if (is_long && !visit.HasTimeForLongStep()) return Wait::kTurn;
    if (session_.bulk == true) {
      // Its client has given up the protection from late writes.
      next_->birth = {};
    } else if (next_->is_write()) {
      const InputFence::Verdict verdict = fence_.Judge(next_start_, next_end_, next_->birth);
      if (verdict == InputFence::Verdict::kWait) return Wait::kFence;
      if (verdict == InputFence::Verdict::kRefuse) {
        refused_for_lease.Add();
        RefuseNext(kFenced);
        continue;
      }
    }
    if (const size_t load = pipeline_.LoadOf(*next_); AdmitNext(visit, load))
      Submit(std::move(next_), load);
    if (next_) return Wait::kLaneRoom;
    if (is_long) visit.CountLongStep();
  }
  return Wait::kInput;
}

bool Connection::AdmitNext(ConnectionScheduler::Visit& visit, size_t load) {
  const Instant now = shared_.loop.now();
  if (awaits_lane_since_ && !next_->is_write() && session_.bulk != true) {
    const Duration wait = now - *awaits_lane_since_;
    if (shared_.connection_scheduler.ShedsRead(wait) || (input_ended_ && wait > kHungUpPatience)) {
      refused_for_overload.Add();
      RefuseNext(kTooManyReads);
      return false;
    }
  }
  if (visit.Admits(pipeline_.load(), load)) return true;
  awaits_lane_since_ = awaits_lane_since_.value_or(now);
  return false;
}

bool Connection::ShedsNext() {
  using enum rpc::Overload::Kind;
  const Instant now = shared_.loop.now();
  const bool writes = next_->plan.writes();
  const size_t size = next_end_ - next_start_;
  burst_.Add(writes);
  if (!burst_.is_long() && burst_.Measure(pipeline_.size() + 1, size, 0)) ReviewPatience();
  constexpr size_t kModestCount = ConnectionScheduler::kModestCount;
  const size_t unparsed_size = std::max(received_size_, arrived_size_) - parsed_size_;
  // A client that does not read its replies has no use for a prompt refusal.
  const bool reads = unsent() <= kUnreadSize;
  const bool is_pressing =
      unparsed_size + pipeline_.size() * size >= kModestCount * size && IsSending();
  pipeline_.SetSheddable(is_pressing && reads && !IsBulk());
  backlog_.Observe(now, next_end_, unparsed_size < kModestCount * size || !reads || IsBulk());
  if (!backlog_.overloaded(now) || IsBulk()) return false;
  pipeline_.OnOverload(now + Backlog::kCalm);
  return backlog_.Sheds(now, writes ? kWrite : kRead, IsLaneBehind());
}

// A bulk load and a client that writes too fast can look exactly alike. Refusing the first loses
// its data, while holding back the second costs only its time.
bool Connection::IsBulk() const { return session_.bulk.value_or(burst_.hardly_reads()); }

bool Connection::IsSending() const {
  const Instant now = shared_.loop.now();
  return now < received_at_ + Backlog::kPause || backlog_.overflows(now);
}

bool Connection::IsLaneBehind() const { return shared_.loop.behind_for() > kBehindMin; }

void Connection::ReviewPatience() {
  pipeline_.SetPatient(session_.bulk == true || (burst_.is_long() && IsBulk()));
}

bool Connection::Parse(std::string_view& input) {
  using enum Parser::Verdict;
  const size_t size_before = input.size();
  const bool is_inline = !input.starts_with('*');
  const Parser::Verdict verdict = parser_.Next(input, AllowanceOf(session_).parser);
  parsed_size_ += size_before - input.size();
  if (verdict != kIncomplete) next_start_ = std::exchange(next_end_, parsed_size_);
  if (verdict == kNothing) {
    const std::optional<uint64_t> hash = parser_.TakeSkippedHash();
    if (hash && session_.transaction) session_.transaction->outline.AddArguments(*hash);
  }
  if (verdict == kIncomplete || verdict == kNothing) return verdict == kNothing;

  commands_total.Add();
  shared_.loop.CountRequest();
  if (verdict == kCommand) {
    next_ = shared_.requests.Take();
    Execute(session_, parser_.words(), *next_);
    awaits_lane_since_.reset();
    if (next_->plan.empty()) return true;
    if (ShedsNext()) {
      refused_for_overload.Add();
      RefuseNext(kTooFast);
    } else {
      next_->Describe();
      // Its words last only until the next one is parsed.
      if (is_inline) next_->Detach();
    }
  } else if (verdict == kTooLarge) {
    SubmitError(fmt::format("ERR {}", parser_.problem()), parser_.skipped_name());
  } else {
    malformed_total.Add();
    if (parser_.problem() == Parser::kNoTls && shared_.loop.now() >= shared_.next_warning) {
      shared_.next_warning = shared_.loop.now() + 10s;
      spdlog::warn("a Redis client tried TLS, but this node has no --tls-cert-file");
    }
    QuitWith(fmt::format("ERR Protocol error: {}", parser_.problem()));
  }
  return true;
}

void Connection::Submit(std::unique_ptr<Request> request, size_t load) {
  if (session_.resends) {
    if (session_.transaction && !session_.transaction->answered && !session_.quitting &&
        held_replies_.HasRoom()) {
      held_replies_.Add(request->reply.view());
      return shared_.requests.Return(std::move(request));
    }
    if (!held_replies_.empty()) SubmitHeldReplies();
  }
  pipeline_.Submit(std::move(request), load);
}

void Connection::SubmitHeldReplies() {
  if (session_.transaction) session_.transaction->answered = true;
  std::unique_ptr<Request> request = shared_.requests.Take();
  request->reply = held_replies_.Take(/*transaction_is_open=*/session_.transaction != nullptr);
  pipeline_.Submit(std::move(request));
}

void Connection::RefuseNext(std::string_view error) {
  next_->OnEnded(Status::Code::kBusy);
  next_->plan.Clear();
  next_->is_refused = true;
  if (!next_->bytes.empty()) next_->bytes = Buffer();
  next_->writer().Error(error);
  Submit(std::move(next_));
}

void Connection::SubmitError(std::string_view error, std::string_view command_name) {
  std::unique_ptr<Request> request = shared_.requests.Take();
  RefuseUnread(session_, command_name, error, *request);
  Submit(std::move(request));
}

void Connection::AfterCommands() {
  burst_.Measure(pipeline_.size() + (next_ ? 1 : 0), next_end_ - next_start_, input_.size());
  ReviewPatience();
  if (input_ended_ && wait_ == Wait::kInput) session_.quitting = true;
  if (session_.quitting || input_.empty()) input_ = ByteQueue();
  held_replies_.OnWaiting(/*for_input=*/wait_ == Wait::kInput && !session_.quitting);
  parser_.Trim();
  PauseOrRead();
  DeclareHeldSize();
  if (session_.quitting || stop_began_ || (AwaitsReader() && !review_timer_.armed())) ReviewSoon();
}

// A client that has only stopped sending, as `nc -N` does, still gets all its replies.
bool Connection::OnEndOfInput() {
  input_ended_ = true;
  pipeline_.StopBlocking();
  AfterCommands();
  return true;
}

void Connection::OnClose(const absl::Status& /*reason*/) { Close(); }

Buffer& Connection::Output() {
  if (stream_) return stream_->Output();
  discarded_ = Buffer();
  return discarded_;
}

void Connection::Splice(Buffer& reply) {
  if (stream_) return stream_->Splice(reply);
  Output().Append(reply.view());
  reply.Clear();
}

void Connection::OnProgress() {
  answered_at_ = shared_.loop.now();
  if (!IsSending()) pipeline_.SetSheddable(false);
  if (stream_) DeclareHeldSize();
  if (session_.quitting || stop_began_) ReviewSoon();
  if (session_.quitting) return;
  if (pipeline_.empty() && next_end_ == received_size_ && whole_read_count_ > 0)
    stream_->NoteWholeInput();
  if (wait_ == Wait::kInput || wait_ == Wait::kTurn) return;
  if (HasRoom()) {
    watched_unsent_size_ = 0;
    return shared_.connection_scheduler.Call(*this);
  }
  if (pipeline_.empty()) ReviewSoon();
}

void Connection::OnShed() { backlog_.CountRefusal(shared_.loop.now()); }

// It names no values, as those may be secret.
void Connection::OnSlow(const Slot& slot, std::span<const std::string_view> keys) {
  std::vector<std::string> words = {std::string(AllCommands()[slot.command].name)};
  for (const std::string_view key : keys) words.emplace_back(key.substr(0, SlowLog::kWordSizeMax));
  shared_.options.slow_log->Add({.unix_seconds = Duration(shared_.loop.WallTime()) / 1s,
                                 .wait = shared_.loop.now() - slot.arrived,
                                 .words = std::move(words),
                                 .client_address = record_.address,
                                 .client_name = record_.names().name});
}

void Connection::DeclareHeldSize() {
  const size_t size = held_size();
  Declare(size);
  record_.set_held_size(size);
}

size_t Connection::held_size() const {
  return input_.size() + parser_.held_size() + (next_ ? next_->held_size() : 0) +
         session_.held_size() + held_replies_.size() + pipeline_.held_size() + unsent();
}

// A large command that has not begun can be refused. Replies can only be dropped with the client.
void Connection::Shed() {
  const size_t half = held_size() / 2;
  if (next_ && next_->held_size() >= half) {
    RefuseNext(kNoMemory);
  } else if (std::string_view input = input_.front(); wait_ == Wait::kInput &&
                                                      input.size() + parser_.held_size() >= half &&
                                                      parser_.SkipUnfinished(input)) {
    SubmitError(kNoMemory, parser_.skipped_name());
    parsed_size_ += input_.front().size() - input.size();
    input_.Consume(input_.front().size() - input.size());
  } else {
    evicted_total.Add();
    return Close();
  }
  refused_for_memory.Add();
  OnCalled();
}

bool Connection::HasRoom() const {
  const size_t size_max = AllowanceOf(session_).held_size;
  const size_t unsent_size = stream_->unsent();
  if (unsent_size + pipeline_.held_size() > kThriftyUnsentSize && shared_.holdings.half_used())
    return false;
  return pipeline_.HasRoom(size_max - std::min(size_max, unsent_size));
}

bool Connection::AwaitsReader() const { return wait_ == Wait::kRoom && pipeline_.empty(); }

void Connection::PauseOrRead() {
  CountInput();
  const bool reads = ShouldRead();
  if (!reads && IsServed()) backlog_.OnOverflow(shared_.loop.now());
  stream_->Pause(!reads);
}

void Connection::CountInput() {
  shared_.input_size += input_.size() - std::exchange(counted_input_size_, input_.size());
}

// Otherwise the store stands still, which is no overload.
bool Connection::IsServed() const {
  return wait_ != Wait::kFence && shared_.loop.now() < answered_at_ + 100ms;
}

bool Connection::ShouldRead() const {
  if (wait_ == Wait::kInput || session_.quitting || input_.size() < kReadAheadSize) return true;
  // The fence takes unread input for a backlog of old bytes, so it must not cause any itself.
  const bool is_wanted = wait_ == Wait::kFence || (IsServed() && session_.bulk != true);
  if (is_wanted && input_.size() < kTimedInputSize &&
      shared_.input_size < shared_.options.held_size_max / kTimedInputDivisor) {
    return true;
  }
  return AwaitsReader() && !HasRoom() && HasBacklogRoom();
}

bool Connection::HasBacklogRoom() const {
  return input_.size() < AllowanceOf(session_).backlog_size;
}

void Connection::Review() {
  if (stream_) DeclareHeldSize();
  if (stop_began_) ReviewStop();
  if (session_.quitting) return ReviewEnd();
  if (wait_ == Wait::kInput || wait_ == Wait::kTurn) return;
  if (HasRoom()) {
    watched_unsent_size_ = 0;
    return shared_.connection_scheduler.Call(*this);
  }
  wait_ = Wait::kRoom;
  PauseOrRead();
  if (AwaitsReader()) WatchReader();
}

void Connection::ReviewEnd() {
  if (!pipeline_.empty()) return;
  if (!stream_) {
    if (!pipeline_.idle()) return;
    Task on_finished = std::move(on_finished_);
    return on_finished();
  }
  if (stop_began_) return stream_->Finish();
  if (stream_->unsent() == 0 && (input_ended_ || dismissed_)) return Close();
  if (!std::exchange(output_ended_, true)) {
    last_progress_ = shared_.loop.now();
    stream_->Finish();
  }
  WatchReader();
}

void Connection::ReviewStop() {
  const Duration waited = shared_.loop.now() - *stop_began_;
  const bool in_gap = wait_ == Wait::kInput && input_.empty() && pipeline_.empty();
  review_timer_.Within(kStopPatience - waited % kStopPatience);
  if (AwaitsExec()) return pipeline_.StopBlocking();
  if (waited >= 2 * kStopPatience) pipeline_.RefuseUnsent();
  if (waited >= kStopReadPatience) pipeline_.GiveUpReads();
  if (waited >= kStopErasePatience) pipeline_.CutErasesShort();
  if (waited >= kStopWritePatience) pipeline_.GiveUpWrites();
  if (session_.quitting || !(in_gap || IsCutOff())) return;
  session_.quitting = true;
  next_.reset();
  input_ = ByteQueue();
  stream_->Pause(false);
}

// Some clients reconnect unnoticed, and would go on without their WATCH or their MULTI.
bool Connection::AwaitsExec() const {
  const Instant now = shared_.loop.now();
  const bool is_open = session_.transaction || session_.watches || (next_ && next_->plan.is_exec);
  const bool is_silent = wait_ == Wait::kInput && pipeline_.empty() &&
                         now >= std::max(received_at_, answered_at_) + kStopSilenceMax;
  return is_open && !is_silent && !session_.quitting && now < *stop_began_ + kStopExecPatience;
}

bool Connection::IsCutOff() const {
  return stop_began_ && shared_.loop.now() >= *stop_began_ + kStopPatience && !AwaitsExec();
}

// Polls, because a stream does not say when part of its output has left.
void Connection::WatchReader() {
  const Instant now = shared_.loop.now();
  const size_t unsent_size = stream_->unsent();
  if (std::exchange(watched_unsent_size_, unsent_size) != unsent_size) {
    last_progress_ = now;
    return review_timer_.Within(kFirstWatchDelay);
  }
  if (!session_.quitting && HasBacklogRoom()) last_progress_ = now;
  if (now - last_progress_ < kReaderPatience) return review_timer_.Within(kWatchPeriod);
  stalled_total.Add();
  Close();
}

void Connection::Close() {
  shared_.options.clients->Remove(record_);
  fence_.OnClosed();
  stream_.reset();
  session_.quitting = true;
  session_.transaction.reset();
  session_.ForgetWatches();
  input_ = ByteQueue();
  next_.reset();
  CountInput();
  pipeline_.DropReplies();
  Declare(0);
  ReviewSoon();
}

}  // namespace weir::resp
