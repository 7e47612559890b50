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

  // Returns once the store holds all the rows, except those that have expired by its clocks. It
  // gives the size of those that it had lacked, and fails if a key has another value or deadline.
  absl::StatusOr<uint64_t> Load(std::span<const wire::StoredRow> rows);

 private:
  struct Batch {
    std::span<const wire::StoredRow> rows;  // Of one group.
    bool reads_back = false;                // The puts are followed by reads of their deadlines.
    bool may_have_applied = false;          // An earlier attempt's answer was lost.
  };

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
  uint64_t added_size_ = 0;
  bool progressed_ = false;
  // Of a write that failed, until the rest have been answered.
  Status::Code code_ = Status::Code::kOk;
  std::string message_;
};

}  // namespace weir::backup
