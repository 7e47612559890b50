#pragma once

#include "weir/types.h"

// The vocabulary of the change feed. A cursor is printable text that any client may use, any number
// of times. Nothing needs to be closed.
namespace weir {

inline constexpr std::chrono::milliseconds kFeedWaitMax = std::chrono::hours(1);

// The keys to follow, as in ScanQuery.
struct FeedQuery {
  std::string_view start;
  std::string_view end;
  // The id of an open snapshot at which to begin. The interval must lie inside the snapshot's.
  std::optional<std::string_view> snapshot;
  Reserved reserved = {};
};

struct FeedRead {
  std::string_view cursor;
  // Only a transaction that comes first in its page may pass this. A page also ends at about 2 MiB.
  uint64_t limit = 1000;
  // How long to wait for a change, if there is none.
  std::chrono::milliseconds wait = {};
  // A later cursor that OpenFeed() gave for this interval or a wider one. No change after it is
  // read, so the changes up to there lead to a state that the whole interval really had.
  std::optional<std::string_view> until;
  Reserved reserved = {};
};

struct Change {
  // Later releases may add kinds.
  enum class Kind : uint8_t {
    kPut,
    kErase,       // The key may have been absent.
    kEraseRange,  // All keys from `key` up to `end` are gone.
    kExpire,      // Those keys from `key` up to `end` are gone that expire by `expires_at_ms`.
  };

  Kind kind = Kind::kPut;
  // Otherwise the next change belongs to the same batch, which is a transaction. But transactions
  // across groups come in batches of many, and only those may go on in the next page.
  bool ends_transaction = true;
  std::string_view key;
  std::string_view value;
  std::string_view end;       // Exclusive. If it is empty, it is unbounded.
  int64_t expires_at_ms = 0;  // Since 1970. For a put, 0 means never.
  // When its write was sent, by the clock of the client or Redis port that sent it; 0 if unknown.
  int64_t written_at_ms = 0;
  uint64_t reserved = 0;
};

struct FeedPage {
  std::string_view cursor;  // For the next read.
  std::span<const Change> changes;
  // The cursor has reached `until`. Without that, it is past every write that was acknowledged
  // before the call. It is always set in a page without changes, and may be set in others.
  bool caught_up = false;
  Reserved reserved = {};
};

using FeedCallback = std::function<void(Status, const FeedPage&)>;

}  // namespace weir
