#pragma once

#include "protocol/log/transactions.h"
#include "protocol/log/write_coder.h"

namespace weir::log {

// One of those in a record of Kind::kEntries. A record of Kind::kWrites has only the first kind.
// Its mutations follow it.
struct Entry {
  enum class Kind : uint8_t {
    kWrite,
    kDecide,  // The write of a transaction across groups, at its home. That takes effect here.
    kOpen,
    kClose,  // Its mutations are the transaction's, if it has taken effect.
    kForget,
    kNumberedClose,  // How a kClose is stored that has its transaction's number.
    kDated,          // Stored with `sent_at` before an entry that has one.
  };

  // Whether a state just behind it may show a transaction in part.
  bool is_linked() const { return kind != Kind::kWrite && kind != Kind::kForget; }

  Kind kind = Kind::kWrite;
  Write write;              // Of a kClose, only the count of mutations and the number.
  Fixed64 id;               // The intent that is closed, or whose delivery is forgotten.
  std::string_view bodies;  // A kOpen's encoded Intent. A kDecide's encoded Deliveries, as strings.
  UnixMs sent_at = 0;  // If not 0, the feed gives this time, and not that of the write's number.
};

inline bool HoldsEntries(Kind kind) { return kind == Kind::kWrites || kind == Kind::kEntries; }

// Encodes or decodes the entries of one record, in order and without their mutations.
class EntryCoder {
 public:
  // Requires HoldsEntries().
  explicit EntryCoder(Kind record_kind = Kind::kWrites) : record_kind_(record_kind) {}

  Kind record_kind() const { return record_kind_; }

  void Put(Buffer& out, const Entry& entry) {
    record_kind_ == Kind::kWrites ? writes_.Put(out, entry.write) : PutAny(out, entry);
  }
  // The entry must be new.
  [[nodiscard]] bool Get(Reader& reader, Entry& entry) {
    return record_kind_ == Kind::kWrites ? writes_.Get(reader, entry.write) : GetAny(reader, entry);
  }

 private:
  void PutAny(Buffer& out, const Entry& entry);
  bool GetAny(Reader& reader, Entry& entry);

  Kind record_kind_;
  WriteCoder writes_;
};

}  // namespace weir::log
