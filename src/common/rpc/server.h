#pragma once

#include <optional>

#include "common/base/slot_table.h"
#include "common/io/net/buffer_budget.h"
#include "common/rpc/channel.h"
#include "common/rpc/code.h"
#include "common/rpc/meter.h"
#include "common/rpc/overload.h"

namespace weir::rpc {

// Where a reply goes. Replying after the connection has closed does nothing.
struct ReplyTo {
  uint64_t session = 0;
  uint64_t call = 0;
  Meter::Charge charge;
  size_t replied_size = 0;  // In parts.
};

// Who may make a call.
enum class Audience : bool { kAll, kTrusted };

// Says why a connection may not make a call of that type with those fields; nothing if it may.
using Guard = absl::AnyInvocable<std::optional<std::string>(uint8_t type, std::string_view fields)>;

// Serves the calls that Caller makes, on one loop.
class Server {
 public:
  // `handle` takes (ReplyTo, const Request&). The views in the request last until it returns.
  template <class Request, class Handler>
  void Handle(Handler handle, Audience audience = Audience::kAll) {
    const auto type = static_cast<size_t>(Request::kType);
    if (handlers_.size() <= type) handlers_.resize(type + 1);
    handlers_[type].audience = audience;
    handlers_[type].run = [this, handle = std::move(handle)](const ReplyTo& to,
                                                             std::string_view body) mutable {
      Request request;
      Reader reader(body);
      if (!reader.Message(request)) return false;
      if (!reader.done()) return RefuseLaterFields(to, reader.rest());
      handle(to, request);
      return true;
    };
  }

  // For a server whose callers may be many or greedy; call it after Handle() and before Accept().
  // It bounds what all connections keep (io::BufferBudget), and meters these calls (Meter). They
  // must change nothing, because later calls may overtake them and their replies may be dropped.
  template <class... Requests>
  void Bound(io::Loop& loop, size_t held_size_max = io::BufferBudget::kSizeMax) {
    loop_ = &loop;
    unsent_size_max_ = std::min(kUnsentSizeMax, held_size_max / 3);
    holdings_.emplace(loop, held_size_max);
    ((handlers_.at(static_cast<size_t>(Requests::kType)).metered = true), ...);
  }

  // Refuses sheddable calls by the rule of Overload, for each connection by itself, and tells
  // `on_shed` their types and fields.
  using OnShed = absl::AnyInvocable<void(uint8_t type, std::string_view fields)>;
  void ShedUnderOverload(io::Loop& loop, OnShed on_shed = nullptr) {
    loop_ = &loop;
    sheds_ = true;
    on_shed_ = std::move(on_shed);
  }
  // For a handler: whether its call is sheddable, and so are those that it makes for it.
  Sheddable sheddable() const { return sheddable_; }

  void Accept(std::unique_ptr<io::Stream> stream, bool trusted = false, Guard guard = nullptr);

  template <class Message>
  void Reply(ReplyTo to, const Message& reply) {
    Session* session = FindOpen(to);
    if (session == nullptr || (to.charge.size > 0 && DropIfUnread(*session, to))) return;
    const size_t size = session->channel->Send(to.call, Code::kOk, reply);
    OnAnswered(*session, to, to.replied_size + size);
  }
  // Sends a part, and leaves the call open. False if the call has ended instead.
  template <class Message>
  [[nodiscard]] bool ReplyInPart(ReplyTo& to, const Message& part) {
    Session* session = FindOpen(to);
    if (session == nullptr || (to.charge.size > 0 && DropIfUnread(*session, to))) return false;
    to.replied_size += session->channel->Send(to.call, Code::kPart, part);
    if (session->account) session->account->OnPart();
    return true;
  }
  void Fail(ReplyTo to, Code code, std::string_view detail = {});

  // For the handler of a call that stands for several. Null if the connection has none.
  Guard* GuardOf(ReplyTo to) {
    Session* session = sessions_.Find(to.session);
    return session != nullptr && session->guard ? &session->guard : nullptr;
  }

  bool IsOpen(ReplyTo to) { return FindOpen(to) != nullptr; }
  // For a handler: at least how long its call waited on this machine before it was parsed.
  Duration input_age(ReplyTo to) {
    Session* session = sessions_.Find(to.session);
    return session != nullptr ? session->channel->stream().input_age() : 0ns;
  }
  // Of that call's connection, and of all.
  size_t unsent(ReplyTo to) {
    Session* session = sessions_.Find(to.session);
    return session != nullptr ? session->channel->stream().unsent() : 0;
  }
  size_t unsent();

  // Begins no more calls. Once a connection's calls are answered it gets a last reply, which says
  // that no other was begun, so that its caller is left in doubt about none. The tasks run when all
  // connections have had that, and when all have closed. Requires one answer to each call.
  void Stop(Task on_answered, Task on_closed);

 private:
  // Past this, metered replies are dropped. Only ones far larger than their charges get so far.
  static constexpr size_t kUnsentSizeMax = 64 * kMiB;

  struct Session;

  // What a session costs a server with bounds.
  struct Account final : io::BufferBudget::Holder, Meter::Host {
    explicit Account(Session& owner);
    void OnReply(ReplyTo to, size_t size) {
      if (to.charge.size > 0) meter.Settle(to.charge, size);
      Declare(held_size());
    }
    void OnPart() { Declare(held_size()); }
    void OnBuffersChanged();

    size_t unsent() const override;
    bool Begin(std::string_view call, Meter::Charge charge) override;
    void Refuse(std::string_view call) override;
    size_t held_size() const override;
    void Shed() override;

    Session& session;
    Meter meter;
  };

  struct Session final : Channel::Receiver {
    explicit Session(Server& owner) : server(owner) {}
    bool OnFrame(std::string_view frame) override { return Serve(frame, {}); }
    bool Serve(std::string_view frame, Meter::Charge charge);
    bool Sheds(QueueClock::Stamp made, Overload::Kind kind);
    void OnBuffersChanged() override;
    void OnClose(const absl::Status& reason) override;

    Server& server;
    uint64_t id = 0;
    bool trusted = false;
    bool ended = false;  // It has had its last reply.
    int64_t unanswered_count = 0;
    std::optional<Channel> channel;
    std::optional<Account> account;
    QueueClock clock;
    Overload overload;
    Guard guard;
  };

  struct Entry {
    Audience audience = Audience::kAll;
    bool metered = false;
    absl::AnyInvocable<bool(const ReplyTo&, std::string_view)> run;
  };

  // Null if it has closed, or has had its last reply.
  Session* FindOpen(ReplyTo to) {
    Session* session = sessions_.Find(to.session);
    return session != nullptr && !session->ended ? session : nullptr;
  }
  void OnAnswered(Session& session, ReplyTo to, size_t size) {
    if (session.account) session.account->OnReply(to, size);
    if (--session.unanswered_count == 0 && stopping_) End(session);
  }
  // False unless the bytes begin as the fields of the next wire version do.
  bool RefuseLaterFields(ReplyTo to, std::string_view rest);
  bool DropIfUnread(Session& session, ReplyTo to);
  void End(Session& session);
  void Remove(Session& session);
  void ReportStop();

  std::vector<Entry> handlers_;
  io::Loop* loop_ = nullptr;
  size_t unsent_size_max_ = 0;  // Low enough that a lone connection is not closed instead.
  std::optional<io::BufferBudget> holdings_;
  SlotTable<Session> sessions_;
  size_t ended_count_ = 0;  // Of the sessions.
  bool sheds_ = false;
  OnShed on_shed_;
  // Not of the object, because a handler may destroy the server.
  static inline thread_local Sheddable sheddable_ = Sheddable::kNo;
  bool stopping_ = false;
  Task on_answered_;
  Task on_closed_;
};

}  // namespace weir::rpc
