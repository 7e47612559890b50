#include "memory/replica/maintenance/disk_gate.h"

#include <algorithm>

#include "common/base/counter.h"

namespace weir::replica {
namespace {

constexpr Duration kDelayQuick = 5ms;
constexpr Duration kDelayWanted = 10ms;
constexpr Duration kDelayTolerated = 20ms;
constexpr int kPausePerDelay = 2;
constexpr Duration kPauseMax = 100ms;

Counter narrowings("weir_replica_disk_narrowings_total",
                   "Times that fewer flushes and merges ran at once for a slow journal");
Counter pauses("weir_replica_disk_pauses_total", "Pauses of flushes and merges for a slow journal");

void RunFirst(std::deque<Task>& steps) {
  Task step = std::move(steps.front());
  steps.pop_front();
  step();
}

}  // namespace

void DiskGate::Pass(Kind kind, Task step) {
  lines_[kind].waiting.push_back(std::move(step));
  Probe();
  Admit();
  if (!lines_[kRead].waiting.empty()) reads_due_.Within(kPauseMax);
}

void DiskGate::OnStepEnded(Kind kind) {
  --lines_[kind].running_count;
  Admit();
}

void DiskGate::SetMode(Mode mode) {
  if (std::exchange(mode_, mode) == mode) return;
  pause_.Cancel();
  Admit();
}

void DiskGate::Probe() {
  if (probing_ || pause_.armed() || mode_ == Mode::kOpen) return;
  probing_ = true;
  journal_.WhenDurable([this, began = loop_.now()](bool /*durable*/) {
    loop_.Post([this, began] { OnProbed(loop_.now() - began); });
  });
}

void DiskGate::OnProbed(Duration delay) {
  probing_ = false;
  quick_ = delay <= kDelayQuick;
  const size_t running_count = std::max(lines_[kFlush].running_count, lines_[kMerge].running_count);
  if (delay <= (mode_ == Mode::kPatient ? kDelayWanted : kDelayTolerated)) {
    window_ = std::max(window_, running_count + 1);
  } else if (window_ > 1) {
    narrowings.Add();
    window_ = std::max<size_t>(std::min(window_, running_count + 1) / 2, 1);
  }
  clear_until_ = loop_.now();
  if (delay <= kDelayTolerated) {
    clear_until_ += kDelayTolerated;
  } else if (mode_ == Mode::kPatient) {
    pauses.Add();
    pause_.After(std::min(kPausePerDelay * (delay - kDelayWanted), kPauseMax));
  }
  Admit();
}

// One step goes, so that the work never stops altogether.
void DiskGate::EndPause() {
  for (Line& line : lines_) {
    if (line.waiting.empty()) continue;
    RunFirst(line.waiting);
    break;
  }
  Admit();
}

void DiskGate::Admit() {
  for (Line& line : lines_) {
    while (!line.waiting.empty() && HasRoom(line)) RunFirst(line.waiting);
    if (!line.waiting.empty()) Probe();
  }
}

void DiskGate::AdmitReads() {
  for (Task& read : std::exchange(lines_[kRead].waiting, {})) read();
}

bool DiskGate::HasRoom(const Line& line) const {
  if (mode_ == Mode::kOpen) return true;
  return line.running_count < window_ && (mode_ == Mode::kPressed || loop_.now() < clear_until_);
}

}  // namespace weir::replica
