#pragma once

#include "common/base/buffer.h"
#include "common/io/loop/loop.h"

namespace weir::resp {

// Holds back the replies to a MULTI and its queued commands until their EXEC has been read.
//
// That is for a client that reconnects by itself, and sends each unanswered command again. If it
// had only some of those replies, it would send the other commands without their MULTI.
//
// A client may also await each reply, so they leave in any case once it has been silent for a
// while. From then on they leave whenever it is silent, until it sends a transaction in one piece.
class HeldReplies {
 public:
  // `on_silence` must call Take().
  HeldReplies(io::Loop& loop, Task on_silence) : timer_(loop, std::move(on_silence)) {}

  bool empty() const { return replies_.empty(); }
  size_t size() const { return replies_.size(); }
  bool HasRoom() const { return size() < kSizeMax; }

  void Add(std::string_view reply) { replies_.Append(reply); }
  // After each visit to the connection. Only a wait for input is the client's silence.
  void OnWaiting(bool for_input) {
    if (empty()) return;
    for_input ? timer_.After(awaits_replies_ ? 0ns : kPatience) : timer_.Cancel();
  }
  Buffer Take(bool transaction_is_open) {
    timer_.Cancel();
    awaits_replies_ = transaction_is_open;
    return std::exchange(replies_, Buffer());
  }

 private:
  // Longer than TCP takes to send a lost packet again.
  static constexpr Duration kPatience = 250ms;
  // More than any transaction that may still apply.
  static constexpr size_t kSizeMax = 4 * kMiB;

  Buffer replies_;
  bool awaits_replies_ = false;
  io::Timer timer_;
};

}  // namespace weir::resp
