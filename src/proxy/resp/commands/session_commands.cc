// The commands that concern the connection itself.

#include <algorithm>

#include "proxy/resp/commands/handlers.h"

namespace weir::resp::handlers {
namespace {

constexpr size_t kNameSizeMax = 1024;

// Without a password, the default user takes any.
bool IsDefaultPassword(const Options& options, std::string_view password) {
  io::User own;
  for (const std::string& text : options.password.accepted())
    own.password_digests.push_back(io::PasswordDigest(text));
  return options.password.empty() || own.HasPassword(password);
}

// As in Session. Nothing if it has failed the call, as they are wrong.
std::optional<std::shared_ptr<io::Login>> CheckCredentials(const Call& call, std::string_view user,
                                                           std::string_view password) {
  const Options& options = call.session.options;
  if (user == io::kDefaultUser) {
    if (IsDefaultPassword(options, password)) return nullptr;
  } else if (options.users) {
    auto login = io::Login::For(options.users, std::string(user), io::PasswordDigest(password));
    if (login) return std::make_shared<io::Login>(*std::move(login));
  }
  call.Fail("WRONGPASS invalid username-password pair");
  return std::nullopt;
}

void LogIn(Session& session, std::shared_ptr<io::Login> login) {
  session.authenticated = true;
  session.record.set_user(login ? login->user().name : io::kDefaultUser);
  session.login = std::move(login);
}

bool CheckName(const Call& call, std::string_view name) {
  const auto is_visible = [](char c) { return c > ' ' && c <= '~'; };
  if (name.size() <= kNameSizeMax && std::ranges::all_of(name, is_visible)) return true;
  call.Fail("ERR a client's name is at most 1024 visible ASCII characters");
  return false;
}

void WriteGreeting(Writer reply, const Session& session) {
  const auto text = [&](std::string_view name, std::string_view value) {
    reply.Bulk(name);
    reply.Bulk(value);
  };
  reply.Map(7);
  text("server", "weir");
  text("version", kRedisVersion);
  reply.Bulk("proto");
  reply.Integer(static_cast<int64_t>(session.protocol));
  reply.Bulk("id");
  reply.Integer(session.record.id);
  text("mode", "standalone");
  text("role", session.options.is_read_only() ? "replica" : "master");
  reply.Bulk("modules");
  reply.Array(0);
}

}  // namespace

void Auth(const Call& call) {
  const Words words = call.words;
  if (words.size() > 3) return FailArity(call, "auth");
  if (words.size() == 2 && call.session.options.password.empty()) {
    return call.Fail("ERR AUTH <password> called without any password configured");
  }
  const std::string_view user = words.size() == 3 ? words[1] : io::kDefaultUser;
  const auto login = CheckCredentials(call, user, words.back());
  if (!login) return;
  LogIn(call.session, *login);
  call.reply().Ok();
}

void Hello(const Call& call) {
  const Words words = call.words;
  Session& session = call.session;
  if (words.size() > 1 && words[1] != "2" && words[1] != "3") {
    return call.Fail("NOPROTO unsupported protocol version");
  }
  std::optional<std::shared_ptr<io::Login>> login;
  std::optional<std::string_view> name;
  for (size_t i = 2; i < words.size(); ++i) {
    if (Is(words[i], "auth") && i + 2 < words.size()) {
      login = CheckCredentials(call, words[i + 1], words[i + 2]);
      if (!login) return;
      i += 2;
    } else if (Is(words[i], "setname") && i + 1 < words.size()) {
      name = words[++i];
      if (!CheckName(call, *name)) return;
    } else {
      return FailOption(call, words[i]);
    }
  }
  if (!login && !session.authenticated)
    return call.Fail("NOAUTH HELLO needs AUTH first, or its own AUTH option");
  if (login) LogIn(session, *login);
  if (name) session.record.set_name(*name);
  if (words.size() > 1) session.protocol = words[1] == "3" ? Protocol::kResp3 : Protocol::kResp2;
  WriteGreeting(call.reply(), session);
}

void Client(const Call& call) {
  const Words words = call.words;
  ClientRecord& record = call.session.record;
  if (Is(words[1], "id") && words.size() == 2) {
    call.reply().Integer(record.id);
  } else if (Is(words[1], "getname") && words.size() == 2) {
    const std::string name = record.names().name;
    name.empty() ? call.reply().Null() : call.reply().Bulk(name);
  } else if (Is(words[1], "setname") && words.size() == 3) {
    if (!CheckName(call, words[2])) return;
    record.set_name(words[2]);
    call.reply().Ok();
  } else if (Is(words[1], "bulk") && words.size() == 3) {
    if (!Is(words[2], "on") && !Is(words[2], "off")) return FailOption(call, words[2]);
    call.session.bulk = Is(words[2], "on");
    call.reply().Ok();
  } else if (Is(words[1], "info") && words.size() == 2) {
    call.reply().Verbatim(record.Describe(record.active_at()));
  } else if (Is(words[1], "list")) {
    ClientList(call);
  } else if (Is(words[1], "kill") && words.size() > 2) {
    ClientKill(call);
  } else if (Is(words[1], "setinfo") && words.size() == 4) {
    if (Is(words[2], "lib-name")) call.session.resends = words[3].starts_with("ioredis");
    call.reply().Ok();
  } else {
    FailSubcommand(call);
  }
}

void Select(const Call& call) {
  call.words[1] == "0" ? call.reply().Ok() : call.Fail("ERR DB index is out of range");
}

void Reset(const Call& call) {
  call.session.Reset();
  call.reply().Simple("RESET");
}

void Quit(const Call& call) {
  call.session.quitting = true;
  call.reply().Ok();
}

void Ping(const Call& call) {
  if (call.words.size() > 2) return FailArity(call, "ping");
  call.words.size() == 1 ? call.reply().Simple("PONG") : Echo(call);
}

void Echo(const Call& call) { call.reply().Bulk(call.words[1]); }

void Time(const Call& call) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  Writer reply = call.reply();
  reply.Array(2);
  reply.Bulk(std::to_string(now / 1s));
  reply.Bulk(std::to_string(now % 1s / 1us));
}

}  // namespace weir::resp::handlers
