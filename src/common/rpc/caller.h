#pragma once

#include <optional>

#include "common/base/slot_table.h"
#include "common/io/loop/loop.h"
#include "common/rpc/channel.h"
#include "common/rpc/code.h"
#include "common/rpc/overload.h"

namespace weir::rpc {

// Makes calls to one endpoint. A request type has a `kType` and a `Reply`.
//
//   request frame: type, id, fields         reply frame: id, code, fields or detail
//
// A request with `kHasParts` may get any number of parts before its reply: see Code::kPart.
// A call leaves its hints out until the handshake has shown the peer's version. So the answer to a
// read with `kNeedsHints` that was sent before then counts as kRetry.
// A reply with id 0 is the last, and stands for every call that has had none: see Server::Stop().
//
// It connects on demand, also after a break, so the caller paces its retries. Calls reach the peer
// in order, and replies may come in any. There are no time-outs: see Abandon() and Reset().
// Callbacks never run inside Call(), and are dropped if the caller is destroyed, which they may do.
class Caller final : Channel::Receiver {
 public:
  using CallId = uint64_t;
  static constexpr size_t kBulkSize = 64 * kKiB;

  Caller(io::Loop& loop, io::Endpoint endpoint) : loop_(loop), endpoint_(std::move(endpoint)) {}

  // `done` takes a const Result<Request::Reply>&. If it works on some object that will have left
  // the cache by then, `subject` names it, and its first few lines are fetched ahead.
  template <class Request, class Callback>
  CallId Call(const Request& request, Callback done, const void* subject = nullptr,
              Sheddable sheddable = Sheddable::kNo) {
    if constexpr (requires { Request::kNeedsHints; }) {
      if (!connected()) {
        using Answer = Result<typename Request::Reply>;
        auto distrust = [done = std::move(done)](const Answer& answer) mutable {
          done(IsReply(answer.code)
                   ? Answer{.code = Code::kRetry, .detail = "the connection was still being made"}
                   : answer);
        };
        return Send(request, std::move(distrust), subject, sheddable);
      }
    }
    return Send(request, std::move(done), subject, sheddable);
  }

  // Drops the callback of a call, if it is still waiting. The call may yet take effect.
  void Abandon(CallId id);
  // Closes the connection, and fails every waiting call before it returns.
  void Reset();

  const io::Endpoint& endpoint() const { return endpoint_; }
  // Takes effect at the next connection.
  void set_address(std::string address) { endpoint_.address = std::move(address); }
  size_t waiting() const { return pending_.size(); }
  size_t unsent() const { return channel_ ? channel_->stream().unsent() : 0; }
  // Whether there is a connection, perhaps still being made, and whether it has been made.
  bool open() const { return channel_.has_value(); }
  bool connected() const { return channel_ && channel_->stream().ever_connected(); }
  // Requires a connection: see io::Stream::wire_version().
  uint16_t wire_version() const { return channel_->stream().wire_version(); }
  // Over all connections. The size includes a reply that has partly arrived.
  uint64_t reply_count() const { return reply_count_; }
  uint64_t calls_size() const { return calls_size_; }
  uint64_t received_size() const {
    return replies_size_ + (channel_ ? channel_->unused_size() : 0);
  }
  // When a call of over kBulkSize was last made.
  Instant last_bulk_sent() const { return last_bulk_sent_; }
  // When the last reply came.
  Instant last_heard() const { return last_heard_; }
  // Why the last connection ended.
  const absl::Status& close_reason() const { return close_reason_; }

 private:
  struct Pending {
    template <class Callback>
    Pending(const void* its_subject, Callback callback)
        : subject(its_subject), done(std::move(callback)) {}

    const void* subject;
    absl::AnyInvocable<bool(Code, std::string_view)> done;  // False for a malformed part.
  };

  template <class Request, class Callback>
  CallId Send(const Request& request, Callback done, const void* subject, Sheddable sheddable) {
    if (!channel_) channel_.emplace(loop_.Dial(endpoint_), Channel::Role::kAsks, AsReceiver());
    const CallId id =
        pending_.Add(subject, [done = std::move(done)](Code code, std::string_view body) mutable {
          Result<typename Request::Reply> result{.code = code};
          if (code == Code::kPart) {
            result = {.is_part = true};
            if constexpr (requires { Request::kHasParts; }) {
              if (!Decode(body, result.reply)) return false;
              // A copy, as it may abandon its call.
              Callback{done}(result);
              return true;
            }
            return false;
          }
          if (code != Code::kOk) {
            result.detail = body;
          } else if (!Decode(body, result.reply)) {
            result = {.code = Code::kLost, .detail = "the peer sent a malformed reply"};
          }
          done(result);
          return true;
        });
    const auto type = static_cast<uint32_t>(Request::kType);
    const size_t size =
        sheddable == Sheddable::kNo
            ? channel_->Send(type, id, request)
            : channel_->Send(type | kSheddableFlag, id, QueueClock::StampOf(loop_.now()), request);
    calls_size_ += size;
    if (size > kBulkSize) last_bulk_sent_ = loop_.now();
    return id;
  }

  Channel::Receiver& AsReceiver() { return *this; }
  void Foresee(std::string_view frame, Channel::Distance distance) override;
  bool OnFrame(std::string_view frame) override;
  void OnClose(const absl::Status& reason) override;
  void Close(Code code, const absl::Status& reason);

  io::Loop& loop_;
  io::Endpoint endpoint_;
  std::optional<Channel> channel_;
  SlotTable<Pending> pending_;
  Instant last_heard_;
  Instant last_bulk_sent_ = Instant::min();
  uint64_t reply_count_ = 0;
  uint64_t calls_size_ = 0;
  uint64_t replies_size_ = 0;
  absl::Status close_reason_;
  Lifetime lifetime_;
};

}  // namespace weir::rpc
