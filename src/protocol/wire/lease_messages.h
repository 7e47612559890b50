#pragma once

// What a compute node and a memory node tell each other about leases. Each frame is a type and one
// message. It only says when to take over, and when a compute node is fenced.

#include "protocol/topology/route.h"

namespace weir::wire {

enum class LeaseMessage : uint8_t {
  kHello = 1,
  kBeat = 2,
  kClaim = 3,
  kDoubt = 4,
  kServed = 5,
  kEcho = 6,
  kNudge = 7,
  kVacancy = 8,
  kAlarm = 9,
  kRenewal = 10,
  kRenewed = 11,
};

// How soon the next beat follows.
enum class Pace : uint8_t { kRare, kSlow, kBrisk };

inline constexpr Duration kRareBeatPeriod = 2s;
inline constexpr Duration kSlowBeatPeriod = 250ms;

// How long a step of a fail-over may take before the next is tried, for a lease with that time-out.
// A standby waits so long for a beat, and a memory node for a successor to take up its offer.
constexpr Duration FailoverStep(Duration timeout) {
  return std::max(std::min<Duration>(timeout, 15ms), timeout * 15 / 100);
}

constexpr Duration BeatPeriod(Pace pace, Duration timeout) {
  if (pace == Pace::kBrisk) return timeout / 4;
  return pace == Pace::kSlow ? kSlowBeatPeriod : kRareBeatPeriod;
}

// From the compute node, first. Its lease lasts while it beats and the connection is open.
struct Hello {
  static constexpr LeaseMessage kType = LeaseMessage::kHello;

  std::string node;
  uint32_t timeout_us = 0;
  WEIR_FIELDS(node, timeout_us)
};

struct Beat {
  static constexpr LeaseMessage kType = LeaseMessage::kBeat;

  Pace pace = Pace::kSlow;
  bool wants_echo = false;  // Only release 0.4 does.
  bool watch = false;       // Raise the alarm if the next one is overdue.
  bool reluctant = false;   // Rank this node last among successors.
  // At the rare pace, how much longer than usual the next may take.
  Since<14, uint32_t, IfUnknown::kOmit> delay_ms;
  WEIR_FIELDS(pace, wants_echo, watch, reluctant, delay_ms)
};

// The lease covers a range that this lane serves or is taking over; with epoch 0, no longer.
struct Claim {
  static constexpr LeaseMessage kType = LeaseMessage::kClaim;

  Fixed64 range;
  uint32_t lane = 0;
  Epoch epoch = 0;
  WEIR_FIELDS(range, lane, epoch)
};

// A client is looking for the owner of one of that node's ranges, so the node should beat now.
struct Doubt {
  static constexpr LeaseMessage kType = LeaseMessage::kDoubt;

  std::string node;
  WEIR_FIELDS(node)
};

// That node's beat is overdue. From a memory node that watches it to a few compute nodes, which
// pass it on to every memory node.
struct Alarm {
  static constexpr LeaseMessage kType = LeaseMessage::kAlarm;

  std::string node;
  WEIR_FIELDS(node)
};

// From a range's owner, and passed on to every other compute node.
struct Served {
  static constexpr LeaseMessage kType = LeaseMessage::kServed;

  Route route;
  WEIR_FIELDS(route)
};

// Asks the memory node to witness that the compute node is running and in reach: see
// lease::LeasePeriods.
struct Renewal {
  static constexpr LeaseMessage kType = LeaseMessage::kRenewal;

  Fixed64 asked;                               // By the compute node's clock.
  Since<14, bool, IfUnknown::kOmit> is_brief;  // The answer need not name replica sets.
  WEIR_FIELDS(asked, is_brief)
};

// The last replica set of a copy that is gone. For the copies that a node has forgotten, it is the
// list of all memory nodes.
struct FreedSet {
  std::vector<std::string> members;
  uint64_t age = 0;  // In nanoseconds.
  WEIR_FIELDS(members, age)

  bool operator==(const FreedSet&) const = default;
};

// The rest come from the memory node.
struct Renewed {
  static constexpr LeaseMessage kType = LeaseMessage::kRenewed;

  Fixed64 asked;
  Fixed64 clock;  // The memory node's, in nanoseconds from a random start.
  // Those of all its copies, at first and whenever they have changed.
  Since<12, std::optional<std::vector<std::vector<std::string>>>, IfUnknown::kOmit> replica_sets;
  // With those.
  Since<13, std::vector<FreedSet>, IfUnknown::kOmit> freed_sets;
  WEIR_FIELDS(asked, clock, replica_sets, freed_sets)
};

struct Echo {
  static constexpr LeaseMessage kType = LeaseMessage::kEcho;
  WEIR_FIELDS()
};

// Asks for a beat at once.
struct Nudge {
  static constexpr LeaseMessage kType = LeaseMessage::kNudge;
  WEIR_FIELDS()
};

// No lease covers a range of which this node has a replica, and it is the receiver's turn.
//
// The successor shows it to the range's other replicas. Those that agree send it back, seconded,
// whether they hold the range or not: they may have missed the split that made it.
struct Vacancy {
  static constexpr LeaseMessage kType = LeaseMessage::kVacancy;

  Descriptor range;
  Epoch promised = 0;
  uint32_t valid_us = 0;  // It is repeated within this time if it still holds.
  bool seconded = false;
  WEIR_FIELDS(range, promised, valid_us, seconded)
};

// Calls `handle` with the message in a frame. False if it is malformed or not one of these.
template <class... Messages, class Handler>
[[nodiscard]] bool DispatchLeaseMessage(std::string_view frame, Handler handle) {
  Reader reader(frame);
  LeaseMessage type{};
  const auto attempt = [&]<class Message>(Message message) {
    if (type != Message::kType || !Decode(reader.rest(), message)) return false;
    handle(message);
    return true;
  };
  return reader(type) && (attempt(Messages{}) || ...);
}

}  // namespace weir::wire
