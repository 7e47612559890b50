#include "common/io/loop/inbox.h"

#include <sys/eventfd.h>

#include <thread>

namespace weir::io {

Inbox::Inbox() : doorbell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {}

Inbox::~Inbox() {
  while (poster_count_ != 0) std::this_thread::yield();
  // A task's destructor may post another.
  while (newest_ != nullptr) Drain([](Task& /*task*/) {});
}

template <class Visit>
void Inbox::Drain(Visit visit) {
  Letter* oldest = nullptr;
  for (Letter* letter = newest_.exchange(nullptr); letter != nullptr;) {
    Letter* older = std::exchange(letter->next, oldest);
    oldest = std::exchange(letter, older);
  }
  while (oldest != nullptr) {
    const std::unique_ptr<Letter> letter(oldest);
    oldest = letter->next;
    visit(letter->task);
  }
}

void Inbox::Post(Task task) {
  ++poster_count_;
  Put(std::move(task));
  Ring();
  --poster_count_;
}

void Inbox::Put(Task task) {
  auto* letter = new Letter{std::move(task), newest_};
  while (!newest_.compare_exchange_weak(letter->next, letter)) {
  }
}

void Inbox::Ring() {
  // The loop sets sleep_ and then reads newest_, so at least one of us sees the other.
  if (uint64_t sleep = sleep_; sleep != 0) {
    eventfd_write(doorbell_.get(), 1);
    sleep_.compare_exchange_strong(sleep, 0);
  }
}

bool Inbox::PrepareToSleep() {
  if (newest_ != nullptr) return false;
  sleep_ = ++sleep_count_;
  return newest_ == nullptr;
}

void Inbox::Run() {
  NoteAwake();
  if (newest_ != nullptr) Drain([](Task& task) { task(); });
}

}  // namespace weir::io
