#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <vector>

#include "common/base/hash.h"
#include "common/base/types.h"

namespace weir::owner {

// The keys of a range's uncommitted writes, and of some that have committed lately.
class RecentKeys {
 public:
  // The write has committed once the commit point reaches `mark`.
  void Add(std::string_view key, Position mark) {
    const uint64_t hash = Hash(key);
    newer_.unindexed.emplace_back(hash, mark);
    newer_.mark = last_marks_[hash % last_marks_.size()] = mark;
  }

  // For a write of too many keys to list: any key may be among them.
  void AddAll(Position mark) {
    forgotten_ = mark;
    last_marks_.fill(mark);
  }

  // How far short of the commit point a replica may stand, and still have the key's last write.
  uint64_t Slack(std::string_view key, Position commit) {
    // Earlier owners' writes lie below any commit point at which this one serves.
    first_commit_ = std::min(first_commit_, commit);
    const Position mark = last_marks_[Hash(key) % last_marks_.size()];
    return commit - std::clamp(mark, first_commit_, commit);
  }

  // Whether the key may have an uncommitted write.
  bool MayContain(std::string_view key) { return MayHaveChanged(key, commit_); }

  // Whether it may have one that had not committed when the commit point stood there.
  bool MayHaveChanged(std::string_view key, Position since) {
    const uint64_t hash = Hash(key);
    return forgotten_ > since || newer_.Changed(hash, since) || older_.Changed(hash, since);
  }

  // Keeps what that needs for the present commit point, until hundreds more keys were written.
  void Watch() { watched_generation_count_ = 2; }

  // Keys are forgotten a generation at a time, which costs far less than one by one.
  void OnCommit(Position commit) {
    commit_ = commit;
    if (commit < older_.mark) return;
    if (watched_generation_count_ > 0) {
      newer_.Index();
      if (newer_.marks.size() < kWatchedCount) return;
      --watched_generation_count_;
    }
    ForgetOlder();
    std::swap(older_, newer_);
    if (watched_generation_count_ == 0 && commit >= older_.mark) ForgetOlder();
  }

 private:
  static constexpr size_t kWatchedCount = 400;

  struct Generation {
    void Index() {
      for (const auto& [hash, added] : unindexed) marks[hash] = added;
      unindexed.clear();
    }
    bool Changed(uint64_t hash, Position since) {
      if (mark <= since) return false;
      Index();
      const auto found = marks.find(hash);
      return found != marks.end() && found->second > since;
    }

    // Most generations are forgotten without ever being asked.
    std::vector<std::pair<uint64_t, Position>> unindexed;
    absl::flat_hash_map<uint64_t, Position> marks;
    Position mark = 0;
  };

  void ForgetOlder() {
    older_.unindexed.clear();
    older_.marks.clear();
    forgotten_ = std::max(forgotten_, older_.mark);
  }

  Generation older_;
  Generation newer_;
  Position commit_ = 0;
  Position forgotten_ = 0;
  int watched_generation_count_ = 0;  // So many more generations are kept until they are full.
  Position first_commit_ = UINT64_MAX;
  std::array<Position, 256> last_marks_ = {};  // By the key's hash.
};

}  // namespace weir::owner
