#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "proxy/resp/connection/byte_pages.h"
#include "proxy/resp/connection/key_index.h"
#include "proxy/resp/connection/ring.h"
#include "proxy/resp/connection/slots.h"

namespace weir::resp {

// A connection's commands whose replies have not left, in order: their slots, their keys, the
// replies that wait for earlier ones, and which of them touch the same keys.
class Window {
 public:
  using Number = Slot::Number;
  using Numbers = absl::InlinedVector<Number, 2>;

  static constexpr size_t kSmallReplySize = 4 * kKiB;

  explicit Window(uint64_t seed) : seed_(seed) {}

  // Commands that are answered go on coming behind a slow one for a few seconds.
  bool HasRoom() const { return small_size() < kSmallSizeMax; }
  // Before about so many commands are pushed.
  void Warm(size_t count) const { keys_.Warm(count); }

  // Gives a request that has been described the next slot, and lists its predecessors: for each of
  // its keys the latest command that names it, and every command that overlaps it where either is a
  // scan or long. A false match, between hashes or with the gaps among a request's keys, only costs
  // a wait. Unless the command is simple, its slot must keep the request until it has settled.
  Slot& Push(const Request& request, Numbers& predecessors);
  // For each command that needs the store, once its slot is settled.
  void OnSettled(Number number) { tags_[number] = kSettled; }
  // Requires that its reply has been taken.
  void Pop();

  // Requires that it has not been popped.
  Slot& at(Number number) { return slots_[number]; }
  const Slot& at(Number number) const { return slots_[number]; }
  void Prefetch(Number number) const {
    if (number - front_number() < size()) PrefetchLine(&at(number));
  }
  void PrefetchReply(Number number) const {
    if (number < end_number() && at(number).reply == Slot::Reply::kSmall)
      PrefetchHead(SmallReplyOf(at(number)));
  }
  bool IsSettled(Number number) const {
    return number < front_number() || tags_[number] == kSettled;
  }
  Number front_number() const { return slots_.front_number(); }
  Number end_number() const { return slots_.end_number(); }
  bool empty() const { return slots_.empty(); }
  size_t size() const { return slots_.size(); }

  // Of a command that is no scan.
  std::string_view LeastKeyOf(const Slot& slot) const {
    return slot.simple ? bytes_.At(slot.key_at, slot.key_size) : slot.request->least_key;
  }

  // For a reply that has a value of that size, kSmallReplySize at most. `write` is given a buffer.
  template <class Write>
  void WriteSmallReply(Slot& slot, size_t size, Write write) {
    Buffer& out = bytes_.RoomFor(size + kFramingSizeMax);
    slot.reply = Slot::Reply::kSmall;
    slot.reply_at = bytes_.end();
    const size_t size_before = out.size();
    write(out);
    slot.reply_size = out.size() - size_before;
    out.PrefetchRoom(slot.reply_size);
  }
  // Leaves the buffer empty.
  void KeepReply(Number number, Buffer& reply);
  // Between two commands of one key.
  void CopyReply(Number from, Number to);
  std::string_view SmallReplyOf(const Slot& slot) const {
    return bytes_.At(slot.reply_at, slot.reply_size);
  }
  Buffer TakeLargeReply(Number number);
  void DropLargeReplies();

  size_t large_size() const { return large_reply_size_; }
  size_t held_size() const { return small_size() + large_size(); }

 private:
  static constexpr size_t kSmallSizeMax = 64 * kMiB;
  static constexpr size_t kFramingSizeMax = 32;

  // A hash of the first `prefix_size_` bytes of a command's keys. Commands whose tags differ cannot
  // overlap, so a scan looks at few others.
  using Tag = uint16_t;
  static constexpr Tag kAnyKeys = 0;  // Its keys differ sooner.
  static constexpr Tag kSettled = 1;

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

  size_t small_size() const {
    return size() * (sizeof(Slot) + 2 * sizeof(Tag)) + keys_.held_size() + bytes_.held_size();
  }
  Keys KeysOf(const Slot& slot) const;
  Tag TagOf(const Keys& keys) const;
  void ChoosePrefixSize(const Keys& span);
  void FollowKeys(const Request& request, Numbers& predecessors);
  void FollowIfOverlapping(Number earlier, const Keys& keys, Numbers& predecessors) const;
  void FollowOverlaps(const Keys& keys, Tag tag, Numbers& predecessors) const;

  Slots slots_;
  Ring<Tag> tags_;
  KeyIndex keys_;
  // Keys and small replies, as they came. All before the front slot's key has left.
  BytePages bytes_;
  const uint64_t seed_;
  size_t large_reply_size_ = 0;
  std::vector<Span> spans_;  // In order. Some may have settled.
  // What the bounds of recent scans had in common.
  size_t prefix_size_ = 0;
  size_t next_prefix_size_ = SIZE_MAX;
  uint64_t span_count_ = 0;
  absl::flat_hash_map<Number, Buffer> large_replies_;
};

}  // namespace weir::resp
