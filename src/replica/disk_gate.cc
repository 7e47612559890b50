#include "replica/disk_gate.h"

#include <algorithm>

#include "base/counter.h"

namespace weir::replica {
namespace {

constexpr Duration kDelayWanted = 10ms;
constexpr int kPausePerDelay = 2;
constexpr Duration kPauseMax = 100ms;

Counter pauses("weir_replica_disk_pauses_total", "Pauses of flushes and merges for a slow journal");

}  // namespace

void DiskGate::SetOpen(bool open) {
  open_ = open;
  if (open) Admit(SIZE_MAX);
}

void DiskGate::Pass(std::deque<Task>& queue, Task step) {
  if (open_) return step();
  loop_.now() < clear_until_ ? step() : queue.push_back(std::move(step));
  Probe();
}

void DiskGate::Probe() {
  if (probing_ || pause_.armed()) return;
  probing_ = true;
  journal_.WhenDurable([this, began = loop_.now()](bool /*durable*/) {
    loop_.Post([this, began] {
      probing_ = false;
      const Duration delay = loop_.now() - began;
      if (delay <= kDelayWanted) {
        clear_until_ = loop_.now() + kDelayWanted;
        return Admit(SIZE_MAX);
      }
      pauses.Add();
      pause_.After(std::min(kPausePerDelay * (delay - kDelayWanted), kPauseMax));
    });
  });
}

void DiskGate::Admit(size_t count) {
  for (std::deque<Task>* queue : {&flushes_, &merges_}) {
    for (; count > 0 && !queue->empty(); --count) {
      Task step = std::move(queue->front());
      queue->pop_front();
      step();
    }
  }
  if (!flushes_.empty() || !merges_.empty()) Probe();
}

}  // namespace weir::replica
