#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/base/fetch_ahead.h"
#include "compute/owner/uses/use.h"

namespace weir::owner {

// The uses of some keys, by the keys' hashes.
//
// Every request adds to it, mostly a new key. So the uses lie in the order of their coming, and a
// key costs one line of a small index, which can be fetched ahead. A general hash map cannot say
// where a key will go, and took an eighth of a lane's time. See journal/table-of-uses.md.
class UseTable {
 public:
  struct Entry {
    uint64_t hash = 0;
    Use use;
  };

  static constexpr size_t kCountMax = 57'000;

  std::span<const Entry> entries() const { return entries_; }
  bool full() const { return entries_.size() == kCountMax; }
  size_t memory_size() const {
    return entries_.capacity() * sizeof(Entry) + index_.size() * sizeof(Link);
  }

  void Prefetch(uint64_t hash) const {
    weir::Prefetch(&index_[HomeOf(hash)], kUsualRunLength * sizeof(Link));
  }
  const Use* Find(uint64_t hash) const {
    const Link link = index_[Search(hash)];
    return link.number == 0 ? nullptr : &entries_[link.number - 1].use;
  }
  // It must not be full.
  Use& FindOrAdd(uint64_t hash) {
    if (entries_.size() == room_) Reserve(2 * room_ + 1);
    Link& link = index_[Search(hash)];
    if (link.number != 0) return entries_[link.number - 1].use;
    PrefetchAhead(&entries_.emplace_back(hash));
    link = {TagOf(hash), static_cast<uint16_t>(entries_.size())};
    return entries_.back().use;
  }

  void Reserve(size_t count);
  // Keeps its memory.
  void Clear();

 private:
  static constexpr size_t kUsualRunLength = 6;

  struct Link {
    uint16_t tag = 0;
    uint16_t number = 0;  // Of an entry, from 1 on.
  };
  static_assert(kCountMax <= UINT16_MAX);

  static uint16_t TagOf(uint64_t hash) { return static_cast<uint16_t>(hash); }
  size_t HomeOf(uint64_t hash) const {
    return (hash * 0x9e3779b97f4a7c15 >> 32) * index_.size() >> 32;
  }
  // The place of the key's link, or the free one that it would take.
  size_t Search(uint64_t hash) const {
    for (size_t place = HomeOf(hash);; place = place + 1 == index_.size() ? 0 : place + 1) {
      const Link link = index_[place];
      if (link.number == 0 || (link.tag == TagOf(hash) && entries_[link.number - 1].hash == hash))
        return place;
    }
  }

  std::vector<Entry> entries_;
  std::vector<Link> index_ = {Link()};  // Over a quarter stays free.
  size_t room_ = 0;
};

}  // namespace weir::owner
