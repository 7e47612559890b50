#pragma once

#include <deque>

#include "client/router.h"
#include "commands/backup/session.h"
#include "protocol/wire/operations.h"

namespace weir::backup {

// One thread's writes. It never replaces a value, so nothing that anyone else wrote is lost, and a
// write that lands late does no harm.
class Loader {
 public:
  Loader(const Target& target, WorkerPool& worker_pool);

  // Returns once the store holds all the rows. It fails if a key has another value.
  absl::Status Load(std::span<const wire::StoredRow> rows);

 private:
  using Batch = std::span<const wire::StoredRow>;  // Of one group.

  void Send(Batch batch);
  void OnAnswer(Batch batch, Status status, std::span<const Outcome> outcomes);

  const Target& target_;
  WorkerPool& worker_pool_;
  const std::unique_ptr<io::EventLoop> loop_;
  const std::unique_ptr<client::Router> router_;
  std::vector<Operation> steps_;
  std::deque<Batch> unsent_;
  size_t in_flight_ = 0;  // Rows.
  double window_;
  bool progressed_ = false;
  // Of a write that failed, until the rest have been answered.
  Status::Code code_ = Status::Code::kOk;
  std::string message_;
};

}  // namespace weir::backup
