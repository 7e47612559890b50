#pragma once

#include <fmt/core.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "testing/sim/world/chance.h"

namespace weir::sim {

// How much of a run is printed.
enum class Trace : uint8_t { kNothing, kEvents, kBytes };

// Virtual time, the one source of chance, and the verdict of a run.
class World {
 public:
  World(uint64_t seed, Trace trace) : chance_(seed), trace_(trace) {}

  // Since the run began.
  Duration now() const { return now_; }
  Chance& chance() { return chance_; }

  // Events due at the same time run in the order in which they were scheduled.
  void At(Duration time, Task event);
  void After(Duration delay, Task event) { At(now_ + delay, std::move(event)); }

  // Runs events until `time`, or until the run has failed.
  void RunUntil(Duration time);
  uint64_t event_count() const { return event_count_; }

  // Every disturbance has an end, known when it begins. Returns that end.
  Duration Disturb(Duration length) {
    disturbed_until_ = std::max(disturbed_until_, now_ + length);
    return now_ + length;
  }
  Duration disturbed_until() const { return disturbed_until_; }
  // Once calm, nothing starts a disturbance.
  void Calm() { calm_ = true; }
  bool calm() const { return calm_; }

  // Whether all clocks have agreed and kept pace so far.
  bool clocks_are_right() const { return clock_fault_count_ == 0; }
  int clock_fault_count() const { return clock_fault_count_; }
  void DistrustClocks() { ++clock_fault_count_; }
  // How far the memory node's wall clock has been from the true time, at the worst.
  const std::map<std::string, Duration>& clock_errors() const { return clock_errors_; }
  void NoteClockError(const std::string& node, Duration error) {
    if (error != 0ns) clock_errors_[node] = std::max(clock_errors_[node], abs(error));
  }

  // The memory nodes that have started after another one's clock went wrong.
  size_t starts_beside_wrong_clock() const { return started_beside_wrong_clock_.size(); }
  void NoteMemoryStart(const std::string& node) {
    if (clock_errors_.size() > clock_errors_.count(node)) started_beside_wrong_clock_.insert(node);
  }

  // Only the first failure is kept.
  void Fail(std::string reason);
  bool failed() const { return !failure_.empty(); }
  const std::string& failure() const { return failure_; }

  // The digest covers all that was witnessed, and when.
  void Witness(std::string_view bytes);
  uint64_t digest() const { return digest_; }

  Trace trace() const { return trace_; }
  // Names whoever acts in this event, for the trace. The name must outlive the world's events.
  void set_actor(std::string_view actor) { actor_ = actor; }
  template <class... Values>
  void Note(fmt::format_string<Values...> format, Values&&... values) const {
    if (trace_ != Trace::kNothing) Print(fmt::format(format, std::forward<Values>(values)...));
  }

 private:
  struct Due {
    Duration time;
    uint64_t order = 0;
    size_t slot = 0;

    auto operator<=>(const Due&) const = default;
  };

  void Print(std::string_view line) const;

  Chance chance_;
  Trace trace_;
  Duration now_{};
  std::vector<Due> queue_;  // A heap, earliest first.
  std::vector<Task> events_;
  std::vector<size_t> free_slots_;
  uint64_t event_count_ = 0;
  Duration disturbed_until_{};
  bool calm_ = false;
  int clock_fault_count_ = 0;
  std::map<std::string, Duration> clock_errors_;
  std::set<std::string> started_beside_wrong_clock_;
  std::string failure_;
  uint64_t digest_ = 0;
  std::string_view actor_;
};

}  // namespace weir::sim
