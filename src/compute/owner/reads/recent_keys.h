#pragma once

#include <algorithm>

#include "common/base/fifo.h"
#include "common/base/types.h"
#include "compute/owner/key_slots.h"

namespace weir::owner {

// Where in a range's log each key was last written. Keys are named by their hashes. It is nearly
// exact for the uncommitted records and a few before them, and never names too early a place.
//
// A key's slot has the tick of its last write, and the range has the last tick of each record.
class RecentKeys {
 public:
  explicit RecentKeys(KeySlots& slots) : slots_(slots), forgotten_{slots.tick()} {}

  // The write has committed once the commit point reaches `mark`.
  void Add(uint64_t hash, Position mark) {
    slots_.NoteWrite(KeySlots::KeyOf(hash));
    if (records_.empty() || records_.back().mark != mark) {
      records_.Push({.mark = mark});
      watched_count_ -= watched_count_ > 0 ? 1 : 0;
    }
    records_.items().back().tick = slots_.tick();
  }

  // For a write of too many keys to list: any key may be among them.
  void AddAll(Position mark) { all_mark_ = mark; }

  // How far short of the commit point a replica may stand, and still have the key's last write.
  uint64_t Slack(uint64_t hash, Position commit) {
    // Earlier owners' writes lie below any commit point at which this one serves.
    first_commit_ = std::min(first_commit_, commit);
    return commit - std::clamp(MarkOf(hash), first_commit_, commit);
  }

  // Whether the key may have a write that had not committed when the commit point stood there.
  bool MayHaveChanged(uint64_t hash, Position since) const { return MarkOf(hash) > since; }

  // The key's last write has committed once the commit point reaches this.
  Position MarkOf(uint64_t hash) const {
    const Tick tick = slots_.LastWriteOf(KeySlots::KeyOf(hash));
    if (tick <= forgotten_.tick || records_.empty()) return std::max(all_mark_, forgotten_.mark);
    // A later tick than the last record's is another range's.
    const auto all_but_last = records_.items().first(records_.size() - 1);
    const auto earlier_count =
        std::ranges::lower_bound(all_but_last, tick, {}, &Record::tick) - all_but_last.begin();
    return std::max(all_mark_, records_.items()[earlier_count].mark);
  }

  // Keeps what that needs for the present commit point, until hundreds more records were written.
  void Watch() { watched_count_ = kWatchedCount; }

  void OnCommit(Position commit) {
    const size_t count_max = kKeptCount + (watched_count_ > 0 ? kWatchedCount : 0);
    while (records_.size() > count_max && records_.front().mark <= commit)
      forgotten_ = records_.Pop();
  }

 private:
  static constexpr size_t kKeptCount = 16;
  static constexpr size_t kWatchedCount = 400;

  struct Record {
    Tick tick = 0;  // Of its last write.
    Position mark = 0;
  };

  KeySlots& slots_;
  Record forgotten_;  // The last of those that are no longer kept.
  Position all_mark_ = 0;
  Position first_commit_ = UINT64_MAX;
  size_t watched_count_ = 0;  // For so many more records, it keeps more.
  Fifo<Record> records_;
};

}  // namespace weir::owner
