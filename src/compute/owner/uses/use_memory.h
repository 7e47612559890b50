#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <vector>

#include "common/base/fetch_ahead.h"
#include "common/io/loop/loop.h"
#include "compute/owner/uses/use.h"

namespace weir::owner {

// Who has used each of a lane's keys, by the keys' hashes. It is exact as far back as its memory
// lasts, and what it has forgotten counts for all keys.
//
// Uses go into the open volume. A full one is closed and never changes again, so a lane that takes
// a range over can copy the volumes that it lacks.
class UseMemory {
 public:
  UseMemory(io::Loop& loop, size_t size_max) : loop_(loop), size_max_(size_max) {}

  void Prefetch(uint64_t hash) const { PrefetchKey(open_.uses, hash); }
  void Note(uint64_t hash, Instant time, Sender sender) {
    if (open_.uses.size() == kKeyCountMax) CloseVolume();
    open_.began = std::min(open_.began, time);
    open_.any.Note(time, sender);
    open_.uses[hash].Note(time, sender);
  }
  // A result before `since` says only that there was no such use since.
  Instant LastNotBy(uint64_t hash, Sender sender, Instant since) const;

  std::vector<Fixed64> VolumeIds() const;
  // Puts one unknown volume that may have uses from between those times into the reply. If there is
  // none it returns false, and takes all older uses into `rest`.
  bool Export(Instant since, Instant until, std::span<const Fixed64> known,
              wire::RecallUses::Reply& reply, Use& rest);
  void Import(const wire::RecallUses::Reply& reply);

 private:
  // What a table of 65,535 places holds.
  static constexpr size_t kKeyCountMax = 57'000;

  struct Volume {
    uint64_t id = 0;
    Instant began = Instant::max();  // It tells of no request that came earlier.
    Use any;
    absl::flat_hash_map<uint64_t, Use> uses;
  };

  static size_t SizeOf(const Volume& volume);
  void CloseVolume();
  void Shelve(Volume volume);

  io::Loop& loop_;
  const size_t size_max_;
  Volume open_;
  std::deque<Volume> closed_;  // By their last uses.
  size_t closed_size_ = 0;
  Use forgotten_;
};

}  // namespace weir::owner
