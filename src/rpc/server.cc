#include "rpc/server.h"

namespace weir::rpc {

void Server::Accept(std::unique_ptr<io::Stream> stream, bool trusted) {
  const uint64_t id = sessions_.Add(*this);
  Session& session = *sessions_.Find(id);
  session.id = id;
  session.trusted = trusted;
  session.channel.emplace(std::move(stream), Channel::Role::kServes, session);
}

void Server::Fail(ReplyTo to, Code code, std::string_view detail) {
  if (Session* session = sessions_.Find(to.session)) session->channel->Send(to.call, code, detail);
}

bool Server::Session::OnFrame(std::string_view frame) {
  Reader reader(frame);
  uint8_t type = 0;
  ReplyTo to{.session = id};
  if (!reader(type, to.call)) return false;
  if (type >= server.handlers_.size() || !server.handlers_[type].run) {
    server.Fail(to, Code::kInvalid, "this node does not serve that call");
    return true;
  }
  if (server.handlers_[type].audience == Audience::kTrusted && !trusted) {
    server.Fail(to, Code::kInvalid, "that call needs the cluster secret");
    return true;
  }
  return server.handlers_[type].run(to, reader.rest());
}

void Server::Session::OnClose(const absl::Status& /*reason*/) { server.sessions_.Remove(id); }

}  // namespace weir::rpc
