#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string_view>

#include "client/writes/turns.h"
#include "weir/types.h"

namespace weir::client {

// The groups of a write that has several. An owner takes the group of a write's first step for its
// home, so the client puts a step that does nothing before the caller's.
struct Spread {
  // Has room for that step.
  static size_t RoomFor(std::span<const Operation> steps);

  // For each of the caller's steps in turn. The key must last.
  void Add(const Operation& step, std::string_view key);
  // The index of the last group that is written, which so takes no lock. But a party's writes with
  // one home go out together, so a group in which clearly more of those are waiting is better.
  size_t ChooseHome(const Turns& turns, uint64_t party) const;

  absl::InlinedVector<uint64_t, 4> groups;        // Their hashes.
  absl::InlinedVector<std::string_view, 4> keys;  // One of each.
  size_t last_written = 0;
  char* steps = nullptr;  // The caller's, encoded behind the room.
};

}  // namespace weir::client
