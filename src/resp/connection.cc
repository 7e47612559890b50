#include "resp/connection.h"

#include <fmt/core.h>

#include "base/counter.h"
#include "resp/commands.h"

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

// The share of one turn of the loop that a connection may take.
constexpr size_t kTurnCommandCountMax = 1024;
constexpr size_t kTurnInputSizeMax = 1 * kMiB;

// How long a client may read nothing while nothing else can be done for it.
constexpr Duration kReaderPatience = 10s;
constexpr Duration kFirstWatchDelay = 1ms;
constexpr Duration kWatchPeriod = 250ms;

Counter commands_total("weir_resp_commands_total", "Commands received over RESP.");
Counter malformed_total("weir_resp_malformed_total",
                        "RESP connections closed because their input was malformed.");
Counter stalled_total("weir_resp_stalled_total",
                      "RESP connections closed because they did not read their replies.");

const Allowance& AllowanceOf(const Session& session) {
  return session.authenticated ? kAuthenticated : kStranger;
}

}  // namespace

Connection::Connection(Shared& shared, int64_t id, std::unique_ptr<io::Stream> stream,
                       Task on_finished)
    : shared_(shared),
      stream_(std::move(stream)),
      on_finished_(std::move(on_finished)),
      session_(shared.options, id),
      pipeline_(shared.loop, shared.store, shared.pool, *this),
      review_timer_(shared.loop, [this] { Review(); }) {
  stream_->Start(*this);
}

size_t Connection::OnData(std::string_view bytes) {
  pipeline_.BeginBatch();
  std::string_view input = bytes;
  backlog_size_ = 0;
  for (size_t count = 0; !input.empty() && !session_.quitting; ++count) {
    if (count == kTurnCommandCountMax || bytes.size() - input.size() > kTurnInputSizeMax ||
        !HasRoom()) {
      backlog_size_ = input.size();
      break;
    }
    if (!RunCommand(input)) break;
  }
  if (input_ended_ && backlog_size_ == 0) session_.quitting = true;
  if (session_.quitting) {
    // Input is still read, and dropped, so that a client that is sending gets to see its replies.
    if (!review_timer_.armed()) ReviewSoon();
    return bytes.size();
  }
  if (backlog_size_ > 0) {
    stream_->Pause(!ShouldReadAhead());
    if (input.size() < bytes.size() || !review_timer_.armed()) ReviewSoon();
  }
  return bytes.size() - input.size();
}

bool Connection::RunCommand(std::string_view& input) {
  using enum Parser::Verdict;
  const Parser::Verdict verdict = parser_.Next(input, AllowanceOf(session_).parser);
  if (verdict == kIncomplete || verdict == kNothing) return verdict == kNothing;

  commands_total.Add();
  std::unique_ptr<Request> request = shared_.pool.Take();
  if (verdict == kCommand) {
    Execute(session_, parser_.words(), *request);
  } else if (verdict == kTooLarge) {
    Refuse(session_, fmt::format("ERR {}", parser_.problem()), *request);
  } else {
    malformed_total.Add();
    Refuse(session_, fmt::format("ERR Protocol error: {}", parser_.problem()), *request);
    session_.quitting = true;
  }
  pipeline_.Submit(std::move(request));
  return true;
}

// A client that has only stopped sending, as `nc -N` does, still gets all its replies.
bool Connection::OnEndOfInput() {
  input_ended_ = true;
  if (backlog_size_ == 0) session_.quitting = true;
  ReviewSoon();
  return true;
}

void Connection::OnClose(const absl::Status& /*reason*/) { Close(); }

Buffer& Connection::Output() {
  if (stream_) return stream_->Output();
  discarded_.Clear();
  return discarded_;
}

void Connection::OnReplies() {
  if (backlog_size_ > 0 || session_.quitting) ReviewSoon();
}

bool Connection::HasRoom() const {
  const size_t size_max = AllowanceOf(session_).held_size;
  return pipeline_.HasRoom(size_max - std::min(size_max, stream_->unsent()));
}

bool Connection::AwaitsReader() const { return pipeline_.empty() && !HasRoom(); }

// While the store is what holds a client back, it is enough not to read.
bool Connection::ShouldReadAhead() const {
  return AwaitsReader() && backlog_size_ < AllowanceOf(session_).backlog_size;
}

// Runs from a timer, so never in the turn that asked for it: other connections go first.
void Connection::Review() {
  if (session_.quitting) {
    if (!pipeline_.empty()) return;
    if (!stream_) {
      Task on_finished = std::move(on_finished_);
      return on_finished();
    }
    return stream_->unsent() == 0 ? Close() : WatchReader();
  }
  if (backlog_size_ == 0) return;
  if (HasRoom()) {
    watched_unsent_size_ = 0;
    // Only resuming makes the stream offer the backlog again.
    stream_->Pause(true);
    stream_->Pause(false);
    return;
  }
  stream_->Pause(!ShouldReadAhead());
  if (AwaitsReader()) WatchReader();
}

// Polls, because a stream does not say when part of its output has left.
void Connection::WatchReader() {
  const Instant now = shared_.loop.now();
  const size_t unsent_size = stream_->unsent();
  if (std::exchange(watched_unsent_size_, unsent_size) != unsent_size) {
    last_progress_ = now;
    return review_timer_.After(kFirstWatchDelay);
  }
  if (!session_.quitting && ShouldReadAhead()) last_progress_ = now;
  if (now - last_progress_ < kReaderPatience) return review_timer_.After(kWatchPeriod);
  stalled_total.Add();
  Close();
}

void Connection::Close() {
  stream_.reset();
  session_.quitting = true;
  ReviewSoon();
}

}  // namespace weir::resp
