#include "common/rpc/server.h"

#include <fmt/core.h>
#include "common/base/counter.h"

namespace weir::rpc {
namespace {

Counter dropped_total("weir_rpc_dropped_replies_total",
                      "Answers to reads that were dropped because the client was not reading.");
Counter evicted_total("weir_rpc_evicted_total",
                      "Clients' connections closed because they held the most of a full lane.");

Counter shed_total("weir_rpc_shed_total",
                   "Calls refused unread, because they had waited in an overloaded queue.");

bool ReadHeader(Reader& frame, uint8_t& type, ReplyTo& to) { return frame(type, to.call); }

}  // namespace

void Server::Accept(std::unique_ptr<io::Stream> stream, bool trusted, Guard guard) {
  const uint64_t id = sessions_.Add(*this);
  Session& session = *sessions_.Find(id);
  session.id = id;
  session.trusted = trusted;
  session.guard = std::move(guard);
  session.channel.emplace(std::move(stream), Channel::Role::kServes, session);
  if (holdings_) session.account.emplace(session);
  if (stopping_) End(session);
}

void Server::Fail(ReplyTo to, Code code, std::string_view detail) {
  if (Session* session = FindOpen(to)) {
    session->channel->Send(to.call, code, detail);
    OnAnswered(*session, to, 0);
  }
}

size_t Server::unsent() {
  size_t size = 0;
  for (const uint64_t id : sessions_.Ids()) size += unsent({.session = id});
  return size;
}

void Server::Stop(Task on_answered, Task on_closed) {
  stopping_ = true;
  on_answered_ = std::move(on_answered);
  on_closed_ = std::move(on_closed);
  for (const uint64_t id : sessions_.Ids()) {
    if (Session& session = sessions_[id]; session.unanswered_count == 0) End(session);
  }
  ReportStop();
}

void Server::End(Session& session) {
  session.channel->Send(uint64_t{0}, Code::kUnreachable, std::string_view("the node is stopping"));
  session.channel->stream().Finish();
  session.ended = true;
  ++ended_count_;
  ReportStop();
}

void Server::Remove(Session& session) {
  ended_count_ -= session.ended ? 1 : 0;
  sessions_.Remove(session.id);
  ReportStop();
}

void Server::ReportStop() {
  if (on_answered_ && ended_count_ == sessions_.size()) std::exchange(on_answered_, nullptr)();
  if (on_closed_ && sessions_.size() == 0) std::exchange(on_closed_, nullptr)();
}

bool Server::RefuseLaterFields(ReplyTo to, std::string_view rest) {
  uint16_t version = 0;
  if (Reader reader(rest); !reader(version) || reader.done() || version != io::kWireVersion + 1)
    return false;
  Fail(to, Code::kUnsupported,
       fmt::format(
           "that needs version {} of Weir's protocol, and the node speaks {}: upgrade it first",
           version, io::kWireVersion));
  return true;
}

bool Server::DropIfUnread(Session& session, ReplyTo to) {
  if (session.channel->stream().unsent() <= unsent_size_max_) return false;
  dropped_total.Add();
  Fail(to, Code::kRetry, "too many replies are waiting to be read");
  return true;
}

bool Server::Session::Serve(std::string_view frame, Meter::Charge charge) {
  Reader reader(frame);
  uint8_t type = 0;
  ReplyTo to{.session = id, .charge = charge};
  if (!ReadHeader(reader, type, to)) return false;
  const bool sheddable = (type & kSheddableFlag) != 0;
  type &= ~kSheddableFlag;
  QueueClock::Stamp made = 0;
  if (sheddable && !reader(made)) return false;
  if (ended) return true;
  if (charge.size == 0) ++unanswered_count;  // With a charge, it has been here before.
  if (server.stopping_) {
    server.Fail(to, Code::kElsewhere, Encoded(/*has_route=*/false));
    return true;
  }
  if (type >= server.handlers_.size() || !server.handlers_[type].run) {
    server.Fail(to, Code::kUnsupported, "this node does not serve that call");
    return true;
  }
  Entry& handler = server.handlers_[type];
  if (handler.audience == Audience::kTrusted && !trusted) {
    server.Fail(to, Code::kInvalid, "that call needs the cluster secret");
    return true;
  }
  if (guard && charge.size == 0) {
    if (const std::optional<std::string> denial = guard(type, reader.rest())) {
      server.Fail(to, Code::kDenied, *denial);
      return true;
    }
  }
  if (sheddable && server.sheds_ && charge.size == 0 &&
      Sheds(made, handler.metered ? Overload::Kind::kRead : Overload::Kind::kWrite)) {
    shed_total.Add();
    if (server.on_shed_) server.on_shed_(type, reader.rest());
    server.Fail(to, Code::kOverloaded);
    return true;
  }
  if (handler.metered && charge.size == 0) {
    to.charge = account->meter.Admit(frame);
    if (to.charge.size == 0) return true;
  }
  sheddable_ = Sheddable{sheddable};
  const bool well_formed = handler.run(to, reader.rest());
  sheddable_ = Sheddable::kNo;
  return well_formed;
}

bool Server::Session::Sheds(QueueClock::Stamp made, Overload::Kind kind) {
  const Instant now = server.loop_->now();
  const Duration wait =
      clock.WaitOf(now, made, channel->stream().input_age(), server.loop_->behind_for());
  return overload.Refuses(now, wait, kind);
}

void Server::Session::OnBuffersChanged() {
  if (account) account->OnBuffersChanged();
}

void Server::Session::OnClose(const absl::Status& /*reason*/) { server.Remove(*this); }

Server::Account::Account(Session& owner)
    : Holder(*owner.server.holdings_), session(owner), meter(*owner.server.loop_, *this) {}

void Server::Account::OnBuffersChanged() {
  Declare(held_size());
  if (unsent() == 0) meter.OnDrained();
}

size_t Server::Account::unsent() const { return session.channel->stream().unsent(); }

bool Server::Account::Begin(std::string_view call, Meter::Charge charge) {
  if (session.Serve(call, charge)) return true;
  session.server.Remove(session);
  return false;
}

void Server::Account::Refuse(std::string_view call) {
  Reader reader(call);
  uint8_t type = 0;
  ReplyTo to{.session = session.id};
  if (ReadHeader(reader, type, to)) {
    session.server.Fail(to, Code::kBusy, "this client has too many reads waiting");
  }
}

size_t Server::Account::held_size() const {
  return session.channel->unused_size() + meter.waiting_size() + unsent();
}

// The client sends its calls again on a new connection.
void Server::Account::Shed() {
  evicted_total.Add();
  session.server.Remove(session);
}

}  // namespace weir::rpc
