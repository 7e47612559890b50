#include "io/read_queue.h"

#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "io/posix_disk.h"

namespace weir::io {
namespace {

// The journal's writes wait behind what the device has been given.
constexpr size_t kDepth = 32;
// A lone read is looked for soon. Many are left to gather, so that their answers share a send.
constexpr Duration kPauseMin = 100us;
constexpr Duration kPauseForEach = 25us;
constexpr Duration kBusyPause = 500us;
constexpr Duration kPauseMax = 1ms;

}  // namespace

ReadQueue::~ReadQueue() {
  if (context_.value_or(0) != 0) syscall(SYS_io_destroy, *context_);
}

void ReadQueue::Add(const ReadRequest& request, Done done) {
  waiting_.push_back({request, std::move(done)});
  if (!std::exchange(deferred_, true)) loop_.Defer([this] { Poll(); });
}

void ReadQueue::Poll() {
  const bool fruitless = started_.size() > 0 && Gather() == 0 && waiting_.empty();
  Start();
  deferred_ = false;
  if (size() == 0) return timer_.Cancel();
  if (!waiting_.empty()) loop_.Hurry();
  pause_ = fruitless ? std::min(2 * pause_, kPauseMax)
                     : std::clamp<Duration>(started_.size() * kPauseForEach, kPauseMin, kBusyPause);
  timer_.After(waiting_.empty() ? pause_ : kPauseMin);
}

size_t ReadQueue::Gather() {
  std::array<io_event, kDepth> events;
  timespec at_once{};
  const auto count = static_cast<size_t>(
      std::max(syscall(SYS_io_getevents, *context_, 0L, kDepth, events.data(), &at_once), 0L));
  for (const io_event& event : std::span(events).first(count)) {
    Read read = started_.Take(event.data);
    const bool filled = std::cmp_equal(event.res, read.request.into.size());
    if (filled) CountDeviceRead(event.res);
    read.done(filled);
  }
  return count;
}

void ReadQueue::Start() {
  while (!waiting_.empty() && started_.size() < kDepth) {
    if (waiting_.front().request.file->descriptor() < 0 || !Open()) {
      Done done = std::move(waiting_.front().done);
      waiting_.pop_front();
      done(false);
      continue;
    }
    std::array<iocb, kDepth> blocks;
    std::array<iocb*, kDepth> list;
    size_t count = 0;
    for (; !waiting_.empty() && started_.size() < kDepth; ++count) {
      const ReadRequest request = waiting_.front().request;
      blocks[count] = {.aio_data = started_.Add(std::move(waiting_.front())),
                       .aio_rw_flags = RWF_NOWAIT,
                       .aio_lio_opcode = IOCB_CMD_PREAD,
                       .aio_fildes = static_cast<uint32_t>(request.file->descriptor()),
                       .aio_buf = reinterpret_cast<uintptr_t>(request.into.data()),
                       .aio_nbytes = request.into.size(),
                       .aio_offset = static_cast<int64_t>(request.offset)};
      list[count] = &blocks[count];
      waiting_.pop_front();
    }
    const long taken = syscall(SYS_io_submit, *context_, count, list.data());
    for (size_t i = std::max(taken, 0L); i < count; ++i) {
      started_.Take(blocks[i].aio_data).done(false);
    }
  }
}

bool ReadQueue::Open() {
  if (!context_ && syscall(SYS_io_setup, kDepth, &context_.emplace(0)) != 0) {
    spdlog::warn("cold lookups will use threads, as asynchronous reads were refused: {}",
                 std::generic_category().message(errno));
  }
  return *context_ != 0;
}

}  // namespace weir::io
