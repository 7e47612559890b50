#pragma once

#include <linux/aio_abi.h>

#include <deque>
#include <optional>

#include "base/slot_table.h"
#include "io/disk.h"
#include "io/loop.h"

namespace weir::io {

// As for File::Read().
struct ReadRequest {
  const File* file = nullptr;
  uint64_t offset = 0;
  std::span<char> into;
};

// Small reads for one loop, by the kernel's asynchronous I/O. A turn's reads start with one system
// call, and their ends wake nobody: they are gathered in the turns that follow.
class ReadQueue {
 public:
  // False if the read failed or could not be done this way; File::Read() then has the last word.
  using Done = absl::AnyInvocable<void(bool filled)>;

  explicit ReadQueue(Loop& loop) : loop_(loop), timer_(loop, [this] { Poll(); }) {}
  // Waits for the device, and calls no `done`.
  ~ReadQueue();

  // `done` runs later, on the loop. The file and the buffer must last until then.
  void Add(const ReadRequest& request, Done done);

  size_t size() const { return waiting_.size() + started_.size(); }

 private:
  struct Read {
    ReadRequest request;
    Done done;
  };

  void Poll();
  size_t Gather();
  void Start();
  bool Open();

  Loop& loop_;
  Timer timer_;
  Duration pause_{};
  bool deferred_ = false;
  std::optional<aio_context_t> context_;  // 0 if the kernel has refused one.
  std::deque<Read> waiting_;
  SlotTable<Read> started_;
};

}  // namespace weir::io
