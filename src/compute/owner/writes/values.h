#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>

#include "common/base/types.h"
#include "weir/types.h"

namespace weir::owner {

// As much of a value as some steps need.
struct Excerpt {
  size_t size = 0;    // Of the whole value.
  size_t offset = 0;  // Of `bytes` in it.
  std::string_view bytes;
  UnixMs deadline = 0;
};

// The current values of the keys that some transactions must read. It does not own the keys.
class Values {
 public:
  class Entry {
   public:
    Entry(std::string_view key, Value value, UnixMs deadline = 0) : key_(key), whole_(true) {
      Set(value, deadline);
    }
    explicit Entry(const Operation& step);

    std::string_view key() const { return key_; }
    // Otherwise only the value's presence and size matter.
    bool needs_bytes() const { return whole_ || !parts_.empty(); }
    // The steps only erase it and ask whether it was there, so not even its size matters.
    bool only_erased() const { return only_erased_; }
    bool known() const { return known_; }
    size_t held_size() const { return bytes_.size(); }

    // Keeps no more of the value than is needed.
    void Set(Value value, UnixMs deadline = 0);
    void SetSize(std::optional<size_t> size, UnixMs deadline = 0);
    // False if it lacks some of what is needed.
    [[nodiscard]] bool SetExcerpt(const std::optional<Excerpt>& excerpt);
    // Nothing if the key is absent.
    std::optional<Excerpt> Get() const;

    // For a key of another group, as in wire::Vote.
    struct {
      uint64_t watch = 0;
      bool is_shared = false;
    } foreign;

   private:
    friend class Values;

    std::string_view key_;
    bool whole_ = false;
    bool only_erased_ = false;
    bool known_ = false;
    absl::InlinedVector<std::pair<int32_t, int32_t>, 1> parts_;  // As in Report::kPart.
    std::optional<size_t> size_;
    size_t offset_ = 0;
    UnixMs deadline_ = 0;
    std::string bytes_;
  };

  Values() = default;
  Values(std::initializer_list<Entry> entries) : entries_(entries) { Sort(); }

  // Adds the keys that the steps must read. Sort() must follow the last call.
  // A watch must read too if its key may have a deadline.
  void Want(std::span<const Operation> steps, bool has_deadlines = false);
  void Reserve(size_t count) { entries_.reserve(count); }
  void Clear() { entries_.clear(); }
  // They must be read again.
  void Forget() {
    for (Entry& entry : entries_) entry.known_ = false;
  }
  // Leaves one entry for each key.
  void Sort() { SortFrom(0); }
  // The same, where the first so many are sorted and have lower keys than the rest.
  void SortFrom(size_t first);

  // Whether all that Want() has added for these steps is known.
  bool KnowsAll(std::span<const Operation> steps) const;

  Entry* Find(std::string_view key);
  const Entry* Find(std::string_view key) const { return const_cast<Values*>(this)->Find(key); }
  std::span<Entry> entries() { return {entries_.data(), entries_.size()}; }
  std::span<const Entry> entries() const { return {entries_.data(), entries_.size()}; }

 private:
  absl::InlinedVector<Entry, 1> entries_;
};

}  // namespace weir::owner
