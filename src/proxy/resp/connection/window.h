#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "common/io/loop/loop.h"
#include "proxy/resp/connection/key_index.h"
#include "proxy/resp/connection/ring.h"
#include "proxy/resp/connection/slot.h"

namespace weir::resp {

// A connection's commands whose replies have not left, in order: their slots, their keys, the
// replies that wait for earlier ones, and which of them touch the same keys.
class Window {
 public:
  using Number = Slot::Number;
  using Numbers = absl::InlinedVector<Number, 2>;

  static constexpr size_t kSmallReplySize = 4 * kKiB;

  explicit Window(io::Loop& loop) : seed_(loop.Random()), trim_timer_(loop, [this] { Trim(); }) {}

  // Whether any further request fits.
  bool HasRoom() const {
    return size() < kSizeMax && keys_.size() + Request::kLongCount < KeyIndex::kCountMax;
  }
  // Before about so many commands are pushed.
  void Warm(size_t count) const { keys_.Warm(count); }

  // Gives a request that has been described the next slot, and lists its predecessors: for each of
  // its keys the latest command that names it, and every command that overlaps it where either is a
  // scan or long. A false match, between hashes or with the gaps among a request's keys, only costs
  // a wait. Unless the command is simple, its slot must keep the request until it has settled.
  Slot& Push(const Request& request, Numbers& predecessors);
  // Before some are popped. Memory is given back once the peaks have been low for a while.
  void NotePeak();
  // Requires that its reply has been taken.
  void Pop();

  // Requires that it has not been popped. The reference lasts until the next Push().
  Slot& at(Number number) { return slots_[number]; }
  const Slot& at(Number number) const { return slots_[number]; }
  void Prefetch(Number number) const {
    if (!empty()) PrefetchLine(&at(number));
  }
  void PrefetchReply(Number number) const {
    if (number < end_number() && at(number).reply == Slot::Reply::kSmall)
      PrefetchHead(SmallReplyOf(at(number)));
  }
  bool IsSettled(Number number) const { return number < front_number() || at(number).settled(); }
  Number front_number() const { return slots_.front_number(); }
  Number end_number() const { return slots_.end_number(); }
  bool empty() const { return slots_.empty(); }
  size_t size() const { return slots_.size(); }

  // Of a command that is no scan. Views into the window last until it is next changed.
  std::string_view LeastKeyOf(const Slot& slot) const {
    return slot.simple ? BytesAt(slot.key_at, slot.key_size) : slot.request->least_key;
  }

  // For a reply that is known to be about kSmallReplySize at most. `write` is given a buffer.
  template <class Write>
  void WriteSmallReply(Slot& slot, Write write) {
    slot.reply = Slot::Reply::kSmall;
    slot.reply_at = end_offset();
    write(bytes_);
    slot.reply_size = end_offset() - slot.reply_at;
    bytes_.PrefetchRoom(slot.reply_size);
  }
  // Leaves the buffer empty.
  void KeepReply(Number number, Buffer& reply);
  void CopyReply(Number from, Number to);
  std::string_view SmallReplyOf(const Slot& slot) const {
    return BytesAt(slot.reply_at, slot.reply_size);
  }
  Buffer TakeLargeReply(Number number);
  void DropLargeReplies();

  size_t held_size() const {
    return size() * 2 * sizeof(Slot) + keys_.held_size() + bytes_.size() + large_reply_size_;
  }

 private:
  static constexpr size_t kSizeMax = 32'000;

  // A hash of the first `prefix_size_` bytes of a command's keys. Commands whose tags differ cannot
  // overlap, so a scan looks at few others.
  using Tag = uint16_t;
  static constexpr Tag kAnyKeys = 0;  // Its keys differ sooner.
  static constexpr Tag kNoKeys = 1;

  // From `least` up to `bound`.
  struct Keys {
    static Keys Of(const Request& request);
    bool Reaches(std::string_view key) const {
      return includes_bound ? key <= bound : bound.empty() || key < bound;
    }
    bool Overlaps(const Keys& other) const { return Reaches(other.least) && other.Reaches(least); }
    size_t SharedSize() const;

    std::string_view least;
    std::string_view bound;
    bool includes_bound = true;
  };

  // A scan or a long command.
  struct Span {
    Number number = 0;
    Tag tag = kAnyKeys;
  };

  uint32_t end_offset() const { return first_offset_ + bytes_.size(); }
  std::string_view BytesAt(uint32_t offset, size_t size) const {
    return {bytes_.view().data() + uint32_t{offset - first_offset_}, size};
  }
  void Trim();
  bool IsLarge() const;
  Keys KeysOf(const Slot& slot) const;
  Tag TagOf(const Keys& keys) const;
  void ChoosePrefixSize(const Keys& span);
  void FollowKeys(const Request& request, Numbers& predecessors);
  void FollowIfOverlapping(Number earlier, const Keys& keys, Numbers& predecessors) const;
  void FollowOverlaps(const Keys& keys, Tag tag, Numbers& predecessors) const;

  Ring<Slot> slots_;
  Ring<Tag> tags_;
  KeyIndex keys_;
  // Keys and small replies, as they came. All before the front slot's key has left.
  Buffer bytes_;
  uint32_t first_offset_ = 0;
  const uint64_t seed_;
  size_t large_reply_size_ = 0;
  std::vector<Span> spans_;  // In order. Some may have settled.
  // What the bounds of recent scans had in common.
  size_t prefix_size_ = 0;
  size_t next_prefix_size_ = SIZE_MAX;
  uint64_t span_count_ = 0;
  absl::flat_hash_map<Number, Buffer> large_replies_;
  // Since the last Trim().
  size_t peak_count_ = 0;
  size_t peak_key_count_ = 0;
  size_t peak_size_ = 0;
  io::Timer trim_timer_;
};

}  // namespace weir::resp
