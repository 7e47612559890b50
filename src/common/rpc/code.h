#pragma once

#include <cstdint>
#include <string_view>

#include "common/base/codec.h"

namespace weir::rpc {

// How a call ended. Unless it says otherwise, a failure's detail is a sentence for people.
enum class Code : uint8_t {
  kOk = 0,
  // This attempt had no effect and never will.
  kInvalid = 1,       // The request is wrong, and would be wrong again.
  kBusy = 2,          // Overload, or no quorum.
  kRetry = 3,         // A race with a split, a move or a restart. Try again soon.
  kElsewhere = 4,     // Not this lane's key. Detail: an encoded optional<Route>, its best guess.
  kStaleNumber = 5,   // The write's number is below the floor. Detail: a Fixed64 to pass instead.
  kOutOfOrder = 6,    // The write that this one must follow has not arrived.
  kExpired = 7,       // The position to read at is no longer kept.
  kRevoked = 8,       // The ticket was revoked by a fence or a restart.
  kDamaged = 9,       // A checksum or a disk failed.
  kTooLarge = 10,     // The request or its answer is past a limit.
  kUnreachable = 11,  // No connection came about, or the peer stopped before it began the call.
  kOverloaded = 14,   // The call was sheddable, and had waited in an overloaded queue. No detail.
  kUnsupported = 15,  // The call, a field of it or the data's level needs a later release.
  kDenied = 16,       // The connection's user may not do that.
  // This attempt may take effect.
  kUncertain = 12,  // The owner logged the write but lost the range before it committed.
  kLost = 13,       // Made locally: the connection broke.
  // Only on the wire, and only for a request with `kHasParts`: like kOk, but more replies follow.
  kPart = 17,
};

// Whether an overloaded server may refuse a call unread. It is so for a caller that goes on sending
// however late the answers are.
enum class Sheddable : bool { kNo, kYes };
// Added to such a call's type. The time at which it was made follows its id.
inline constexpr uint8_t kSheddableFlag = 64;

// False for a code of a later release.
inline bool IsKnown(Code code) { return code <= Code::kDenied; }

// Whether the peer sent it.
inline bool IsReply(Code code) { return code != Code::kUnreachable && code != Code::kLost; }

// Whether another attempt would end in the same way, or is unwelcome.
inline bool IsFinal(Code code) {
  return code == Code::kBusy || code == Code::kInvalid || code == Code::kTooLarge ||
         code == Code::kDamaged || code == Code::kOverloaded || code == Code::kUnsupported ||
         code == Code::kDenied;
}

// The end of a call. The views in it last until the callback returns.
template <class Reply>
struct Result {
  Code code = Code::kOk;
  Reply reply;              // Only for kOk.
  std::string_view detail;  // Only for failures.
  bool is_part = false;     // The call goes on, and its callback will run again.

  bool ok() const { return code == Code::kOk; }
};

// The reply to a call that returns nothing.
struct Done {
  WEIR_FIELDS()
};

}  // namespace weir::rpc
