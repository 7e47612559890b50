// The commands that concern the connection itself.

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "proxy/resp/commands/handlers.h"

namespace weir::resp::handlers {
namespace {

constexpr size_t kNameSizeMax = 1024;

std::array<unsigned char, SHA256_DIGEST_LENGTH> Digest(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest = {};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return digest;
}

// Fails the call unless they are right. Without a password, the default user takes any.
bool CheckCredentials(const Call& call, std::string_view user, std::string_view password) {
  const std::vector<std::string> wanted = call.session.options.password.accepted();
  // Digests are compared, so that the time taken tells nothing of how much was right.
  const bool matches = std::ranges::any_of(wanted, [&](const std::string& text) {
    return CRYPTO_memcmp(Digest(password).data(), Digest(text).data(), SHA256_DIGEST_LENGTH) == 0;
  });
  if (user == "default" && (matches || wanted.empty())) return true;
  call.Fail("WRONGPASS invalid username-password pair");
  return false;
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
  reply.Integer(session.id);
  text("mode", "standalone");
  text("role", "master");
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
  if (!CheckCredentials(call, words.size() == 3 ? words[1] : "default", words.back())) return;
  call.session.authenticated = true;
  call.reply().Ok();
}

void Hello(const Call& call) {
  const Words words = call.words;
  Session& session = call.session;
  if (words.size() > 1 && words[1] != "2" && words[1] != "3") {
    return call.Fail("NOPROTO unsupported protocol version");
  }
  bool authenticated = session.authenticated;
  std::optional<std::string_view> name;
  for (size_t i = 2; i < words.size(); ++i) {
    if (Is(words[i], "auth") && i + 2 < words.size()) {
      if (!CheckCredentials(call, words[i + 1], words[i + 2])) return;
      authenticated = true;
      i += 2;
    } else if (Is(words[i], "setname") && i + 1 < words.size()) {
      name = words[++i];
      if (!CheckName(call, *name)) return;
    } else {
      return FailOption(call, words[i]);
    }
  }
  if (!authenticated) return call.Fail("NOAUTH HELLO needs AUTH first, or its own AUTH option");
  session.authenticated = true;
  if (name) session.name = *name;
  if (words.size() > 1) session.protocol = words[1] == "3" ? Protocol::kResp3 : Protocol::kResp2;
  WriteGreeting(call.reply(), session);
}

void Client(const Call& call) {
  const Words words = call.words;
  std::string& name = call.session.name;
  if (Is(words[1], "id") && words.size() == 2) {
    call.reply().Integer(call.session.id);
  } else if (Is(words[1], "getname") && words.size() == 2) {
    name.empty() ? call.reply().Null() : call.reply().Bulk(name);
  } else if (Is(words[1], "setname") && words.size() == 3) {
    if (!CheckName(call, words[2])) return;
    name = words[2];
    call.reply().Ok();
  } else if (Is(words[1], "bulk") && words.size() == 3) {
    if (!Is(words[2], "on") && !Is(words[2], "off")) return FailOption(call, words[2]);
    call.session.bulk = Is(words[2], "on");
    call.reply().Ok();
  } else if (Is(words[1], "setinfo") && words.size() == 4) {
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

}  // namespace weir::resp::handlers
