#pragma once

// What a range's log says of a secondary cluster. See docs/secondary.md.

#include <string>
#include <vector>

#include "common/base/keys.h"
#include "common/base/types.h"

namespace weir::log {

inline constexpr uint32_t kSecondaryLevel = 4;
// In place of a snapshot: the pin at which a range is read while it loads. It has no time limit.
inline constexpr uint64_t kShownPin = 0;

// One state of a primary, as a backup has saved it.
struct BackupPoint {
  std::string primary;  // The ids of the cluster and of the backup's folder.
  uint64_t folder = 0;
  uint64_t number = 0;  // It rises within one folder. 0 in place of no point.
  UnixMs time = 0;      // By the backup's clock, so only for display and expiry.
  WEIR_FIELDS(primary, folder, number, time)

  bool operator==(const BackupPoint&) const = default;
  bool empty() const { return number == 0; }
};

// A cluster goes through one sequence of phases. The first range's log decides what each is, and
// the next is proposed only once all ranges have entered the last. So no range shows a point until
// all have stopped showing the one before, and none is written to while another shows it unpinned.
struct Phase {
  enum class Kind : uint8_t {
    kWritable,
    kShown,    // Read-only, and its keys are those of `point`.
    kLoading,  // It takes the rows of `target`, and goes on showing `point`.
    kHidden,   // It has loaded `point`. Reads wait.
  };

  // A recovery that finds no range served sets the numbers back. A process from before it may then
  // bring any number, but its phases rank below the next load and the next change of role.
  struct Rank {
    uint64_t term = 0;
    Epoch mended = 0;
    uint64_t number = 0;
    WEIR_FIELDS(term, mended, number)

    auto operator<=>(const Rank&) const = default;
  };

  uint64_t number = 0;
  Kind kind = Kind::kWritable;
  std::string primary;  // The id of the cluster that it follows; empty if it is only demoted.
  BackupPoint point;    // Empty until it has loaded one, and after a demotion.
  BackupPoint target;
  // If not 0, all keys are loaded, and not only the changes since `point`. That mends the ranges
  // which were spoiled in epochs up to this one: those that its proposer knew of.
  Epoch anew = 0;
  uint64_t folder = 0;   // The id of the folder that it follows, beside `primary`.
  uint64_t term = 0;     // Counts the changes of role: of read_only(), `primary` or `folder`.
  Epoch mended = 0;      // From 0 at a demotion, it rises with each load anew, to `anew` at least.
  BackupPoint promoted;  // The last point at which it was promoted, whatever came after.
  // While it follows, all ranges take this for the time. The first range moves it on with each
  // point: to that point's time, but not past its own clocks, in case the backup's is wrong.
  UnixMs expired = 0;
  WEIR_FIELDS(number, kind, primary, point, target, anew, folder, term, mended, promoted, expired)

  bool operator==(const Phase&) const = default;
  bool read_only() const { return kind != Kind::kWritable; }
  bool follows() const { return read_only() && !primary.empty(); }
  // It undoes a load, by giving keys the values that they have at the point that is shown.
  bool falls_back() const { return kind == Kind::kLoading && target == point && anew == 0; }
  Rank rank() const { return {term, mended, number}; }
  UnixMs AgeAt(UnixMs now) const { return now > point.time ? now - point.time : 0; }

  // `next` as the phase after this one: with its rank, `promoted` and `expired` filled in.
  Phase Then(Phase next) const;
  // The only phase that may follow a writable one, so it needs no word from the first range.
  Phase Demoted() const { return Then({.kind = Kind::kShown}); }
};

// Adds the keys to intervals that are in order, and of which none touches the next.
void Unite(std::vector<Bounds>& intervals, Bounds keys);

// Kind::kPhase: replaces the one in the range's state.
struct Secondary {
  Phase phase;
  // If not 0, the epoch in which it was recovered or was found to have missed a phase. A later
  // recovery has a higher one.
  Epoch spoiled = 0;
  // In the first range: the keys of the whole cluster that this phase has loaded.
  std::vector<Bounds> loaded;
  WEIR_FIELDS(phase, spoiled, loaded)

  bool operator==(const Secondary&) const = default;
  bool valid() const { return phase.number != 0 && phase.kind <= Phase::Kind::kHidden; }
  bool read_only() const { return phase.read_only(); }
  bool follows() const { return phase.follows(); }
  // A join carries none of this, and needs the rows of a whole point.
  bool allows_seal() const {
    return !follows() || (spoiled == 0 && phase.kind == Phase::Kind::kShown);
  }
  bool HasLoaded(const Bounds& keys) const;

  // Ignores a phase that is not later. `epoch` is the owner's.
  void Enter(const Phase& next, Epoch epoch);
  void NoteLoaded(Bounds keys) { Unite(loaded, std::move(keys)); }
  Secondary RecoveredIn(Epoch epoch) const { return {phase, valid() ? epoch : 0}; }
};

}  // namespace weir::log
