#pragma once

// A batch is one call that stands for many, its items. Each item means just what the single call
// would, and succeeds or fails by itself. Batches need wire version 14.
//
// A batch is answered in parts (see rpc::Code::kPart), so that a slow item delays no other. Each
// item is answered once, in any order. If the call itself fails, so do all items still unanswered.
//
// docs/formats/batches.md has the bytes.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/codec.h"
#include "protocol/wire/replica_calls.h"

namespace weir::wire {

inline constexpr uint16_t kFirstVersionWithBatches = 14;
// A batch with more items, or with none, is malformed.
inline constexpr size_t kBatchItemCountMax = 256;
// A sender adds nothing to a batch whose items, or whose likely answers, have reached this size.
// One who answers adds nothing to such a part.
inline constexpr size_t kBatchSizeWanted = 48 * kKiB;

// The end of one item.
struct Answer {
  uint32_t index = 0;  // Of the item in its batch, from 0.
  rpc::Code code = rpc::Code::kOk;
  // A failure's detail. Otherwise a write's outcomes, or an encoded Get::Reply.
  std::string_view body;

  void PutTo(Writer& writer) const {
    const bool is_plain = code == rpc::Code::kOk && body.empty();
    is_plain ? writer(2 * index) : writer(2 * index + 1, code, body);
  }
  bool GetFrom(Reader& reader) {
    code = rpc::Code::kOk;
    body = {};
    if (!reader(index)) return false;
    const bool is_plain = index % 2 == 0;
    index /= 2;
    return is_plain || (reader(code, body) && rpc::IsKnown(code));
  }
};

// One part of a batch's reply.
struct Answers {
  std::string_view items;  // One Answer after another: see Encode() and DecodeEach().
  WEIR_FIELDS(items)
};

// The items of one batch, as they are gathered. Each is stored as it differs from the one before.
template <class Item>
class ItemWriter {
 public:
  // Returns the item's index. Nothing that it points to is needed afterwards.
  uint32_t Add(const Item& item) {
    item.Put(bytes_, last_);
    return count_++;
  }
  void Clear() {
    bytes_.Clear();
    last_ = {};
    count_ = 0;
  }

  std::string_view bytes() const { return bytes_.view(); }
  uint32_t count() const { return count_; }
  bool full() const { return count_ == kBatchItemCountMax || bytes_.size() >= kBatchSizeWanted; }

 private:
  Buffer bytes_;
  typename Item::Context last_;
  uint32_t count_ = 0;
};

// Calls `visit` with each item, which points into the bytes. False if the batch is malformed.
template <class Item, class Visit>
[[nodiscard]] bool ReadItems(std::string_view bytes, Visit&& visit) {
  typename Item::Context last;
  size_t count = 0;
  for (Reader reader(bytes); !reader.done(); ++count) {
    Item item;
    if (count == kBatchItemCountMax || !item.Get(reader, last)) return false;
    visit(item);
  }
  return count > 0;
}

// Writes of one client and one lease period, to any ranges. The owner takes them in order.
struct WriteBatch {
  static constexpr OwnerCall kType = OwnerCall::kWriteBatch;
  static constexpr bool kHasParts = true;
  using Reply = Answers;

  // The fields are those of Write.
  struct Item {
    struct Context {
      uint64_t number = 0;
      uint64_t floor = 0;
      uint64_t party = 0;
      uint64_t deadline = 0;
    };
    void Put(Buffer& out, Context& last) const;
    bool Get(Reader& reader, Context& last);

    // Sets these fields, and no others.
    void CopyTo(Write& write) const {
      write.number = number;
      write.floor_distance = floor_distance;
      write.after_distance = after_distance;
      write.operations = operations;
      write.party = party;
      write.deadline = deadline;
      write.overdue_us = {overdue_us};
      write.in_doubt = in_doubt;
      write.withdrawn = withdrawn;
      write.insists = {insists};
    }

    uint64_t number = 0;
    uint64_t floor_distance = 0;
    uint64_t after_distance = 0;
    std::string_view operations;
    uint64_t party = 0;
    uint64_t deadline = 0;
    uint64_t overdue_us = 0;
    bool in_doubt = false;
    bool withdrawn = false;
    bool insists = false;
  };

  // What all its items have in common.
  Write Common() const {
    return {.client = client,
            .lease_period = lease_period,
            .unreached = unreached,
            .silence = {silence},
            .sent_at = sent_at};
  }

  Fixed64 client;
  uint64_t lease_period = 0;
  std::vector<std::string> unreached;
  std::optional<Silence> silence;
  std::string_view items;
  Since<15, UnixMs, IfUnknown::kOmit> sent_at{};
  WEIR_FIELDS(client, lease_period, unreached, silence, items, sent_at)
};

// Lookups in any ranges.
struct GetBatch {
  static constexpr OwnerCall kType = OwnerCall::kGetBatch;
  static constexpr bool kHasParts = true;
  using Reply = Answers;

  // The fields are those of Get.
  struct Item {
    struct Context {
      uint64_t party = 0;
    };
    void Put(Buffer& out, Context& last) const;
    bool Get(Reader& reader, Context& last);

    std::string_view key;
    uint64_t party = 0;
    Stamp at = kLatest;
    bool unchanged = false;
    bool presence_only = false;
  };

  std::string_view items;
  Since<15, Issue> issue{};  // With this, each item stands for an OrderedGet.
  WEIR_FIELDS(items, issue)
};

// An owner's lookups in one replica, at one point.
struct LookupBatch {
  static constexpr ReplicaCall kType = ReplicaCall::kLookupBatch;
  static constexpr bool kHasParts = true;
  using Reply = Answers;

  // The fields are those of Lookup.
  struct Item {
    struct Context {};
    void Put(Buffer& out, Context& last) const;
    bool Get(Reader& reader, Context& last);

    std::string_view key;
    uint64_t slack = 0;
    bool presence_only = false;
    bool for_write = false;
  };

  ReadPoint point;
  bool declinable = false;
  std::string_view items;
  WEIR_FIELDS(point, declinable, items)
};

}  // namespace weir::wire
