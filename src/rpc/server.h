#pragma once

#include <optional>

#include "base/slot_table.h"
#include "rpc/channel.h"
#include "rpc/code.h"

namespace weir::rpc {

// Where a reply goes. Replying after the connection has closed does nothing.
struct ReplyTo {
  uint64_t session = 0;
  uint64_t call = 0;
};

// Who may make a call.
enum class Audience : bool { kAll, kTrusted };

// Serves the calls that Caller makes, on one loop.
class Server {
 public:
  // `handle` takes (ReplyTo, const Request&). The views in the request last until it returns.
  template <class Request, class Handler>
  void Handle(Handler handle, Audience audience = Audience::kAll) {
    const auto type = static_cast<size_t>(Request::kType);
    if (handlers_.size() <= type) handlers_.resize(type + 1);
    handlers_[type].audience = audience;
    handlers_[type].run = [handle = std::move(handle)](ReplyTo to, std::string_view body) mutable {
      Request request;
      if (!Decode(body, request)) return false;
      handle(to, request);
      return true;
    };
  }

  void Accept(std::unique_ptr<io::Stream> stream, bool trusted = false);

  template <class Message>
  void Reply(ReplyTo to, const Message& reply) {
    if (Session* session = sessions_.Find(to.session)) {
      session->channel->Send(to.call, Code::kOk, reply);
    }
  }
  void Fail(ReplyTo to, Code code, std::string_view detail = {});

 private:
  struct Session final : Channel::Receiver {
    explicit Session(Server& owner) : server(owner) {}
    bool OnFrame(std::string_view frame) override;
    void OnClose(const absl::Status& reason) override;

    Server& server;
    uint64_t id = 0;
    bool trusted = false;
    std::optional<Channel> channel;
  };

  struct Entry {
    Audience audience = Audience::kAll;
    absl::AnyInvocable<bool(ReplyTo, std::string_view)> run;
  };

  std::vector<Entry> handlers_;
  SlotTable<Session> sessions_;
};

}  // namespace weir::rpc
