#pragma once

#include <memory>
#include <span>
#include <string>
#include <variant>

#include "commands/bench/reply_parser.h"
#include "common/base/fifo.h"
#include "common/io/loop/event_loop.h"

namespace weir::bench {

// One connection to a Redis-protocol store, dialled whenever it is needed. Its user bounds the
// commands in flight.
//
// When it breaks, writes that may have reached the store fail with kUnknown and kConnectionBroke,
// and all other commands with kBusy. Nothing is sent twice.
class RespConnection final : private io::Stream::Receiver {
 public:
  using Callback = std::variant<WriteCallback, GetCallback, ScanCallback, TransactionCallback>;

  // At most `pipeline` commands are on the wire at once; the rest wait their turn.
  RespConnection(io::EventLoop& loop, std::string address, std::string password, size_t pipeline)
      : loop_(loop),
        address_(std::move(address)),
        password_(std::move(password)),
        pipeline_(pipeline) {}

  void Send(std::span<const std::string_view> words, Callback done);
  bool idle() const { return commands_.empty(); }
  // How many more commands would be sent at once. It is below 0 while some wait.
  int64_t room() const { return static_cast<int64_t>(pipeline_ - commands_.size()); }
  uint64_t ended_count() const { return ended_count_; }
  uint64_t begun_count() const { return ended_count_ + commands_.size(); }

 private:
  struct Command {
    Callback done;
    size_t size = 0;
  };

  void Dial();
  size_t OnData(std::string_view bytes) override;
  void OnClose(const absl::Status& reason) override;

  io::EventLoop& loop_;
  std::string address_;
  std::string password_;
  size_t pipeline_;

  std::unique_ptr<io::Stream> stream_;
  ReplyParser parser_;
  // The first `pipeline_` have been sent, and the bytes of the others are in `held_`.
  Fifo<Command> commands_;
  uint64_t ended_count_ = 0;
  Buffer held_;
};

}  // namespace weir::bench
