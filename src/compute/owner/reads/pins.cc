#include "compute/owner/reads/pins.h"

#include "common/base/counter.h"

namespace weir::owner {
namespace {

// With the longest keys, they still fit a fence's reply beside the retry table.
constexpr size_t kPinCountMax = 256;

Counter added("weir_owner_pins_total", "Pins that snapshots put on ranges");
Counter expired("weir_owner_pins_expired_total", "Pins that nobody closed in time");

}  // namespace

Pins::Pins(io::Loop& loop, Replicator& log)
    : loop_(loop), log_(log), timer_(loop, [this] { Expire(); }) {
  log.floor().ended_pins().Begin(log.epoch());
  for (const log::Pin& pin : log.state().pins) {
    if (pin.snapshot != log::kShownPin) Watch(pin);
  }
}

bool Pins::IsBacklogged() {
  while (!uncommitted_.empty() && uncommitted_.front() <= log_.commit()) uncommitted_.pop_front();
  return uncommitted_.size() >= kPinCountMax;
}

bool Pins::Add(const wire::Pin& request) {
  if (log_.state().pins.size() >= kPinCountMax) return false;
  added.Add();
  log_.KeepReadable(request.at.position);
  Log({.snapshot = request.snapshot,
       .position = request.at.position,
       .bounds = request.interval.Intersect(log_.range().bounds),
       .ttl_ms = request.ttl_ms});
  return true;
}

uint64_t Pins::Blocking() const {
  const std::vector<log::Pin>& pins = log_.state().pins;
  if (pins.size() < kPinCountMax) return 0;
  return std::ranges::min_element(pins, {}, &log::Pin::position)->snapshot;
}

bool Pins::Renew(uint64_t snapshot) {
  const log::Pin* pin = log_.state().FindPin(snapshot);
  if (pin == nullptr || snapshot == log::kShownPin) return false;
  Log(*pin);
  return true;
}

bool Pins::Remove(uint64_t snapshot) {
  if (snapshot == log::kShownPin) return false;
  ends_.erase(snapshot);
  EndedPins& ended = log_.floor().ended_pins();
  ended.Add(snapshot, log_.commit());
  const bool found = log_.state().FindPin(snapshot) != nullptr;
  // An idle log must move on, or it would have no position left that can be pinned.
  if (found || ended.forgotten() == log_.appended()) {
    log_.Append(log::Kind::kUnpin, log::Unpin{snapshot});
  }
  return found;
}

void Pins::Log(log::Pin pin) {
  pin.deadline = loop_.WallTime() + Duration(pin.ttl_ms * 1ms).count();
  log_.Append(log::Kind::kPin, pin);
  log_.MarkUrgent();
  uncommitted_.push_back(log_.appended());
  Watch(pin);
}

void Pins::Watch(const log::Pin& pin) {
  const uint64_t left = pin.deadline - std::min<uint64_t>(pin.deadline, loop_.WallTime());
  const Duration disk_id(std::min<uint64_t>(left, Duration(pin.ttl_ms * 1ms).count()));
  timer_.NoLaterThan(ends_[pin.snapshot] = loop_.now() + disk_id);
}

void Pins::Expire() {
  for (const auto& [snapshot, end] : std::map(ends_)) {
    if (end > loop_.now()) {
      timer_.NoLaterThan(end);
    } else if (Remove(snapshot)) {
      expired.Add();
    }
  }
}

}  // namespace weir::owner
