#pragma once

#include <deque>

#include "commands/backup/contents.h"
#include "commands/backup/progress.h"
#include "commands/backup/session.h"
#include "protocol/wire/secondary_calls.h"

namespace weir::backup {

// One thread's share of a loading phase. All that it sends gives keys the values that they have at
// the phase's target. So its calls need no order, and any number of processes may repeat them.
//
// For that, a range delete is never replayed over keys that outlive it. Those intervals are read
// instead, and so are all keys when they are loaded anew. Only what differs is then written.
class PointLoader {
 public:
  PointLoader(const Target& target, WorkerPool& worker_pool, Session& session,
              const log::Phase& phase, RateLimit& limit);
  ~PointLoader();

  // Returns once all has committed. `progress` may be null.
  absl::Status Load(const Contents& contents, const Bounds& stretch, Progress* progress);
  // The same for a phase that falls back, which needs no files.
  absl::Status FallBack(const Bounds& keys);

 private:
  using Rows = std::span<const wire::StoredRow>;

  struct Piece {
    Bounds interval;
    std::string rows;  // Without any, the interval is cleared.
  };

  absl::Status Finish();
  absl::Status Replace(const Bounds& keys, Rows rows);
  absl::Status Add(const wire::StoredRow& row);
  void ClosePiece();
  // Sends and waits until no more than so many bytes are unanswered.
  absl::Status Drain(size_t size_left);
  void Send(Piece piece);
  void OnAnswer(Piece piece, const rpc::Result<Route>& result);
  void Queue(Piece piece);

  const Target& target_;
  WorkerPool& worker_pool_;
  Session& session_;
  const log::Phase& phase_;
  RateLimit& limit_;
  Retries retries_{target_, worker_pool_};
  Buffer open_rows_;
  Bounds open_keys_;  // From its first key to its range's end.
  std::string last_key_;
  std::deque<Piece> unsent_;
  size_t unsent_size_ = 0;
  size_t sent_size_ = 0;
  size_t window_;
  // Once a range has refused a clear, intervals are read, and their keys are erased one by one.
  bool clears_ = true;
  std::vector<Bounds> uncleared_;
  // Of a call that failed, until the rest have been answered.
  Status::Code code_ = Status::Code::kOk;
  std::string message_;
};

}  // namespace weir::backup
